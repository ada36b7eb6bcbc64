package io.runflat.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** Receives the result of {@link Partition#append} exactly once, on the shard's event loop, possibly inline. */
@FunctionalInterface
public interface AppendCallback {
    long UNKNOWN_OFFSET = -1;

    /**
     * With {@link PartitionError#NONE}, the batch is committed at {@code baseOffset}. That is {@link #UNKNOWN_OFFSET}
     * with an error, and for some retries of a client that {@linkplain #hasUniqueSequences has unique sequences}.
     */
    void onAppendComplete(PartitionError error, long baseOffset);

    /** Called before the completion if the stored batch, which may be an earlier attempt, has a LogAppendTime. */
    default void setLogAppendTime(long timestampMs) {}

    /**
     * Returns whether the batch should get a retriable error instead of waiting for a partition that has committed
     * nothing since {@code stallStartMs}, a monotonic time.
     */
    default boolean shouldFailDuringStall(long stallStartMs) {
        return false;
    }

    /**
     * Returns a copy of a batch that must wait, at index 0. The callback owns the copy and accounts for its memory,
     * until {@link #releaseBatchCopy} or the completion. There is at most one copy at a time.
     */
    default ByteBuf copyBatch(ByteBuf source, int index, int length) {
        return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(source, index, length));
    }

    /** Called when the batch's bytes are no longer needed, whether or not it was copied. Idempotent. */
    default void releaseBatchCopy() {}

    /**
     * Returns whether the topic's settings forbid appending the batch now. It can still succeed as the retry of a batch
     * that they allowed. Only its header is known to be valid.
     */
    default boolean violatesTopicRules() {
        return false;
    }

    /** Returns null for an append of the broker itself. */
    default @Nullable AppendOrigin getOrigin() {
        return null;
    }

    /**
     * Returns whether the client never gives a sequence to other records within a producer epoch, and retries only its
     * oldest unacknowledged batch. A later sequence in the log then proves that a retried batch was stored.
     */
    default boolean hasUniqueSequences() {
        return false;
    }

    /** Returns whether the client's retries have the timestamps of the first attempt. */
    default boolean keepsTimestampsInRetries() {
        return false;
    }

    /**
     * Returns whether two batches with different bytes have the same keys, values and headers, as when a client builds
     * its retry anew. Each buffer holds one whole batch at index 0.
     */
    default boolean haveSameRecords(ByteBuf batch, ByteBuf storedBatch) {
        return false;
    }
}
