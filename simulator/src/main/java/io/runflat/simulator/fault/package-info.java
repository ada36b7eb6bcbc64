/** Fault injection. */
@NullMarked
package io.runflat.simulator.fault;

import org.jspecify.annotations.NullMarked;
