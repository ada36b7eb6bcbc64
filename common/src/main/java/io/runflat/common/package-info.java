/** Identifiers and the abstractions through which state machines receive time and threads. */
@NullMarked
package io.runflat.common;

import org.jspecify.annotations.NullMarked;
