package io.runflat.storage;

/** Identifies the batches of aborted transactions. */
public interface AbortedBatches {
    /**
     * Returns whether the transactional batch at {@code baseOffset} has a committed abort batch. The offset is at or
     * above the log start, and not in a {@link LogRanges#findStaleRange stale range}.
     */
    boolean isAborted(long producerId, long baseOffset);
}
