package io.runflat.replication.leader;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.replication.protocol.LeaderMessages;
import io.runflat.replication.state.ShardContext;

/**
 * Sends a large batch in fragments, so that the other streams of its connection get their turns in between. One batch
 * per connection is in transit, which bounds the memory at both ends.
 */
final class FragmentSender {
    /** The other streams wait behind so many bytes of fragments. */
    static final int WINDOW_BYTES = 1024 * 1024;

    private final ShardContext shard;
    private final int fragmentBytes;

    /** The reader index is the count of sent bytes. */
    private ByteBuf batch = Unpooled.EMPTY_BUFFER;

    private long batchStreamId;
    private int unacknowledgedBytes;
    private long lastFragmentNanos;

    /** True from a fragment until the follower echoes the send time of a later message. */
    private boolean awaitingEcho;

    FragmentSender(ShardContext shard, int fragmentBytes) {
        this.shard = shard;
        this.fragmentBytes = fragmentBytes;
    }

    /** Retains the batch, unless another one is in transit. The stream then offers it again in its next turn. */
    void offerBatch(long streamId, ByteBuf source, int index, int length) {
        if (!batch.isReadable()) {
            CodeProbes.recordHit("replication.batch_fragmented");
            batch = source.retainedSlice(index, length);
            batchStreamId = streamId;
        }
    }

    boolean hasBatch(long streamId) {
        return batch.isReadable() && batchStreamId == streamId;
    }

    /** Credit for other data counts too, so that a busy connection does not starve the batch. */
    void addCredit(int creditBytes) {
        unacknowledgedBytes = Math.max(0, unacknowledgedBytes - creditBytes);
    }

    void recordEcho(long echoedTimeNanos) {
        if (echoedTimeNanos - lastFragmentNanos > 0) {
            awaitingEcho = false;
        }
    }

    boolean isTransferring() {
        return batch.isReadable() || awaitingEcho;
    }

    /** Writes nothing if the window is full. Returns the follower's log end offset afterwards. */
    long writeNextFragment(ByteBuf message) {
        int length = Math.min(Math.min(fragmentBytes, WINDOW_BYTES - unacknowledgedBytes), batch.readableBytes());
        if (length > 0) {
            unacknowledgedBytes += length;
            lastFragmentNanos = shard.getLoop().getClock().getMonotonicNanos();
            awaitingEcho = true;
            LeaderMessages.writeFragment(message, batchStreamId, batch, length);
        }
        if (batch.isReadable()) {
            return RecordBatches.getBaseOffset(batch, 0);
        }
        long endOffset = RecordBatches.getEndOffset(batch, 0);
        releaseBatch();
        return endOffset;
    }

    boolean isWindowFull() {
        return unacknowledgedBytes >= WINDOW_BYTES;
    }

    void cancelBatch(long streamId) {
        if (hasBatch(streamId)) {
            releaseBatch();
        }
    }

    private void releaseBatch() {
        batch.release();
        batch = Unpooled.EMPTY_BUFFER;
    }
}
