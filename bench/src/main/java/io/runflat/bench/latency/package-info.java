/** Latency recording, by fault window and partition class. */
@NullMarked
package io.runflat.bench.latency;

import org.jspecify.annotations.NullMarked;
