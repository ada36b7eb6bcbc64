/** The {@code cluster}, {@code bench} and {@code demo} commands. */
@NullMarked
package io.runflat.bench.command;

import org.jspecify.annotations.NullMarked;
