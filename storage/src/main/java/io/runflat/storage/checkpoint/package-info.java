/** Checkpoints: the state of all logs in one file, which makes the older WAL files unnecessary. */
@NullMarked
package io.runflat.storage.checkpoint;

import org.jspecify.annotations.NullMarked;
