/** Deterministic time, processes and event loops. Everything that shares a scheduler runs on one thread. */
@NullMarked
package io.runflat.testkit;

import org.jspecify.annotations.NullMarked;
