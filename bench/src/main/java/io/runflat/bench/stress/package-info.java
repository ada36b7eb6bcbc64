/** Drives each API of a temporary cluster at its limits, beside a checked client. */
@NullMarked
package io.runflat.bench.stress;

import org.jspecify.annotations.NullMarked;
