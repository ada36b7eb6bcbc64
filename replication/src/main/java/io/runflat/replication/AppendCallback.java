package io.runflat.replication;

/** Receives the result of {@link Partition#append} exactly once, on the shard's event loop, possibly inline. */
@FunctionalInterface
public interface AppendCallback {
    /** With {@link PartitionError#NONE}, the batch is committed at {@code baseOffset}; otherwise the offset is -1. */
    void onAppendComplete(PartitionError error, long baseOffset);

    /**
     * Identifies the batch's client connection, or is 0 for an append of the broker itself. Among the idempotent batches
     * with one ID, the partition gets all in order from the first that it gets, except those that cannot be retried.
     */
    default long getConnectionId() {
        return 0;
    }
}
