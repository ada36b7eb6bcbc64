/** Conversions between the broker's types and the Kafka protocol's. */
@NullMarked
package io.runflat.kafka.protocol;

import org.jspecify.annotations.NullMarked;
