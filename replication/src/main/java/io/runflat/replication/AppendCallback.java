package io.runflat.replication;

/** Receives the result of {@link Partition#append} exactly once, on the shard's event loop, possibly inline. */
@FunctionalInterface
public interface AppendCallback {
    long UNKNOWN_OFFSET = -1;
    long NO_TIMESTAMP = -1;

    /**
     * With {@link PartitionError#NONE}, the batch is committed at {@code baseOffset}. That is {@link #UNKNOWN_OFFSET}
     * with an error, and for some retries of a client that {@linkplain ClientProfile#hasUniqueSequences has unique
     * sequences}. {@code logAppendTimeMs} is that of the stored batch, which may be an earlier attempt, or
     * {@link #NO_TIMESTAMP}.
     */
    void onAppendComplete(PartitionError error, long baseOffset, long logAppendTimeMs);

    default void failAppend(PartitionError error) {
        onAppendComplete(error, UNKNOWN_OFFSET, NO_TIMESTAMP);
    }
}
