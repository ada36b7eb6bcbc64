/** The memory limits of client connections. */
@NullMarked
package io.runflat.kafka.memory;

import org.jspecify.annotations.NullMarked;
