/** The framing, decoding and encoding of Kafka requests and responses. */
@NullMarked
package io.runflat.kafka.codec;

import org.jspecify.annotations.NullMarked;
