/** One data directory as a whole: its identity, recovery, health and lifecycle. */
@NullMarked
package io.runflat.storage.directory;

import org.jspecify.annotations.NullMarked;
