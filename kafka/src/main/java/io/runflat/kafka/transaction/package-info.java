/** The Kafka APIs of transactions. */
@NullMarked
package io.runflat.kafka.transaction;

import org.jspecify.annotations.NullMarked;
