/** Runs a cluster of the production classes under faults, from one seed. See docs/development/simulation.md. */
@NullMarked
package io.runflat.simulator;

import org.jspecify.annotations.NullMarked;
