/** The storage interface: data directories and the partition logs in them. No method waits for a disk. */
@NullMarked
package io.runflat.storage;

import org.jspecify.annotations.NullMarked;
