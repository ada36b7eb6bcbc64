/** The contract between connections and request handlers. */
@NullMarked
package io.runflat.kafka.api;

import org.jspecify.annotations.NullMarked;
