/** The {@code runflat} command line. */
@NullMarked
package io.runflat.cli;

import org.jspecify.annotations.NullMarked;
