/** Alternating runs of Runflat and Apache Kafka on the same rig. */
@NullMarked
package io.runflat.bench.compare;

import org.jspecify.annotations.NullMarked;
