/** Validation and search inside record batches, compressed or not. */
@NullMarked
package io.runflat.kafka.record;

import org.jspecify.annotations.NullMarked;
