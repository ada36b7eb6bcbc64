/** A cluster of node processes on this machine. */
@NullMarked
package io.runflat.bench.cluster;

import org.jspecify.annotations.NullMarked;
