package io.runflat.replication;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** The changes that clients make to a leader's log. */
public interface AppendablePartition extends PartitionStatus {
    /**
     * Appends one validated batch, in call order, and completes when the high watermark covers it. Overwrites the
     * batch's base offset and leader epoch. Waits briefly for a handover or for memory. A duplicate from an idempotent
     * producer completes with the original offset.
     */
    void append(AppendRequest request, AppendCallback callback);

    /** Appends a batch of the broker itself. */
    default void append(ByteBuf source, int index, int length, int timeoutMs, AppendCallback callback) {
        append(new AppendRequest(null, timeoutMs).setBatch(source, index, length), callback);
    }

    /**
     * On the leader, asks the coordinator to abort the producer's open transaction in all its partitions. One that is
     * already decided keeps its outcome.
     */
    void requestAbort(long producerId);

    /**
     * On a confirmed leader, returns an offset up to the high watermark that covers every commit before the monotonic
     * {@code fromNanos}, and no batch that was passed to {@link #append} after {@code toNanos}. Returns
     * {@link #UNKNOWN_OFFSET} if none is known.
     */
    long findEndOffsetBetween(long fromNanos, long toNanos);

    /**
     * On the leader, raises the log start offset to {@code offset}, which is at most the high watermark. Completes once
     * the new start offset is committed and no other replica serves the records below it.
     */
    void advanceLogStartOffset(long offset, int timeoutMs, Consumer<PartitionError> callback);
}
