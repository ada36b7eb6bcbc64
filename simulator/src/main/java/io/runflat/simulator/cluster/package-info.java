/** The simulated machines, and the consensus log that stands in for Ratis. */
@NullMarked
package io.runflat.simulator.cluster;

import org.jspecify.annotations.NullMarked;
