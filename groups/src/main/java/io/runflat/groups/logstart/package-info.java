/**
 * Asks partition leaders for their log start, which replaces a committed position in a deleted topic.
 *
 * <p>Without that offset in 2 s, or while a deletion of records is uncommitted, an offset fetch that includes the
 * partition fails with the retriable {@code COORDINATOR_LOAD_IN_PROGRESS}. The metric
 * {@code runflat_group_committed_offset} reports such a position as 0.
 */
@NullMarked
package io.runflat.groups.logstart;

import org.jspecify.annotations.NullMarked;
