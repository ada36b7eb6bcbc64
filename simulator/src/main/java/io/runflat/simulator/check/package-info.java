/** The checks of the promises in docs/concepts/guarantees.md. A violation is an {@link java.lang.AssertionError}. */
@NullMarked
package io.runflat.simulator.check;

import org.jspecify.annotations.NullMarked;
