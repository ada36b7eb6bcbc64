/** Latency recording, by fault window and partition class. */
@NullMarked
package io.runflat.workload.latency;

import org.jspecify.annotations.NullMarked;
