/** What commands share: options, units, waits, files and child processes. */
@NullMarked
package io.runflat.local;

import org.jspecify.annotations.NullMarked;
