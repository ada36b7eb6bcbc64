/** The operating system's file system, and helpers for direct I/O. */
@NullMarked
package io.runflat.storage.file;

import org.jspecify.annotations.NullMarked;
