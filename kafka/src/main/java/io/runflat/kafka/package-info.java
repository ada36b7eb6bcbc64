/** The Kafka protocol front end of a broker. */
@NullMarked
package io.runflat.kafka;

import org.jspecify.annotations.NullMarked;
