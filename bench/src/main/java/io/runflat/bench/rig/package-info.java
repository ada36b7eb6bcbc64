/** A temporary local cluster with pinned CPUs, memory limits and loop-mounted disks, and its cleanup. */
@NullMarked
package io.runflat.bench.rig;

import org.jspecify.annotations.NullMarked;
