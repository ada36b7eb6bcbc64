/** Segment files: the committed batches of one log, with a sparse index. Written in the background, read on demand. */
@NullMarked
package io.runflat.storage.segment;

import org.jspecify.annotations.NullMarked;
