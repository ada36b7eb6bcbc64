package io.runflat.storage;

import org.jspecify.annotations.Nullable;

/**
 * A log's index of aborted transactions. To bound its heap, it omits those that lie wholly within a <i>summary</i>. A
 * {@link io.runflat.storage.history.SummaryScan} finds them by their abort batches.
 */
public interface AbortedBatches {
    /**
     * Returns whether the index has a transaction with the batch at {@code baseOffset}, and so a committed abort batch.
     * The offset is at or above the log start, and not in a {@link LogRanges#findStaleRange stale range}.
     */
    boolean isAborted(long producerId, long baseOffset);

    /** Returns the first summary that ends above {@code offset}. Its offsets are committed batch boundaries. */
    @Nullable
    OffsetRange findSummary(long offset);

    /**
     * Returns whether {@code offset} is in the summary of a range that an import could not read. The index may then
     * also lack an aborted transaction that ends after that summary.
     */
    boolean isInUnreadRange(long offset);
}
