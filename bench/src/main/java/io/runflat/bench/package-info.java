/** Tools that reach a cluster only as a client and as a process launcher. */
@NullMarked
package io.runflat.bench;

import org.jspecify.annotations.NullMarked;
