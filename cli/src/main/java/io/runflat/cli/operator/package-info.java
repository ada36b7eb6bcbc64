/** The commands that inspect and change a running cluster, or read a data directory. */
@NullMarked
package io.runflat.cli.operator;

import org.jspecify.annotations.NullMarked;
