package io.runflat.common;

import org.jspecify.annotations.Nullable;

/**
 * Decides whether a read of batches that are not in memory may start, so that a client causes only the reads that its
 * response can take. Owned by the shard's event loop.
 */
public interface ReadRequester {
    /** For the broker's own readers, each of which bounds its reads and uses their results at once. */
    ReadRequester INTERNAL = new ReadRequester() {
        @Override
        public int getDemandBytes() {
            return 0;
        }

        @Override
        public PendingRead admitRead(Object source, long offset, int sizeBytes, int maxBatchBytes) {
            return PendingRead.INTERNAL;
        }
    };

    /** Returns how many bytes the requester would take now. Reading more is read-ahead. */
    int getDemandBytes();

    /**
     * Returns null if the read must not start. The requester then asks again by itself. A source calls this also for a
     * load that is in progress, and completes the result when that ends.
     *
     * @param source identifies the disk, store or peers, whose stall must not delay the reads of other sources
     * @param sizeBytes an estimate of what the read returns
     * @param maxBatchBytes an upper bound for the size of its first batch, or 0 if that is unknown
     */
    @Nullable
    PendingRead admitRead(Object source, long offset, int sizeBytes, int maxBatchBytes);
}
