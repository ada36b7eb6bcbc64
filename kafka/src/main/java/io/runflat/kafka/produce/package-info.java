/** Produce and InitProducerId. */
@NullMarked
package io.runflat.kafka.produce;

import org.jspecify.annotations.NullMarked;
