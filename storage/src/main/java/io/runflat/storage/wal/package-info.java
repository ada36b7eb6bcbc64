/** The write-ahead log: a stream of entries from all logs of a directory, cut into frames in recycled files. */
@NullMarked
package io.runflat.storage.wal;

import org.jspecify.annotations.NullMarked;
