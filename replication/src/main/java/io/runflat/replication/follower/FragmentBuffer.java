package io.runflat.replication.follower;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Reassembles the one batch that a connection receives in fragments. */
final class FragmentBuffer {
    private ByteBuf batch = Unpooled.EMPTY_BUFFER;
    private long streamId;
    private int totalBytes;

    long getStreamId() {
        return streamId;
    }

    /**
     * Returns the batch after its last fragment, and the caller releases it. A first fragment replaces an incomplete
     * batch.
     */
    @Nullable
    ByteBuf addFragment(Connection connection, long fragmentStreamId, int batchBytes, int position, ByteBuf fragment) {
        checkFormat(
                batchBytes <= Connection.MAX_MESSAGE_SIZE && (long) position + fragment.readableBytes() <= batchBytes,
                "Fragment exceeds its batch, or the batch is too large: position=%s, batchBytes=%s",
                position,
                batchBytes);
        if (position == 0) {
            discardBatch();
            batch = connection.allocateMessage(batchBytes);
            streamId = fragmentStreamId;
            totalBytes = batchBytes;
        }
        checkFormat(
                fragmentStreamId == streamId && batchBytes == totalBytes && position == batch.readableBytes(),
                "Fragment does not continue the previous one: streamId=%s, position=%s",
                fragmentStreamId,
                position);
        if (batch.writeBytes(fragment).readableBytes() < totalBytes) {
            return null;
        }
        ByteBuf completeBatch = batch;
        batch = Unpooled.EMPTY_BUFFER;
        return completeBatch;
    }

    void discardBatch() {
        batch.release();
        batch = Unpooled.EMPTY_BUFFER;
    }
}
