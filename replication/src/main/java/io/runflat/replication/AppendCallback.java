package io.runflat.replication;

/** Receives the result of {@link Partition#append} exactly once, on the shard's event loop, possibly inline. */
@FunctionalInterface
public interface AppendCallback {
    /** With {@link PartitionError#NONE}, the batch is committed at {@code baseOffset}; otherwise the offset is -1. */
    void onAppendComplete(PartitionError error, long baseOffset);
}
