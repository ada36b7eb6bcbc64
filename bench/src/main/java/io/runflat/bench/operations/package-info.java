/** Closed-loop timings of single client operations, each of which checks its result. */
@NullMarked
package io.runflat.bench.operations;

import org.jspecify.annotations.NullMarked;
