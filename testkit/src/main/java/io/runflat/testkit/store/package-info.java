/** A deterministic object store with the faults of a real one. */
@NullMarked
package io.runflat.testkit.store;

import org.jspecify.annotations.NullMarked;
