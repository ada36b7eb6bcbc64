/** Scheduling, pacing and supervision of one directory's blocking file operations. */
@NullMarked
package io.runflat.storage.io;

import org.jspecify.annotations.NullMarked;
