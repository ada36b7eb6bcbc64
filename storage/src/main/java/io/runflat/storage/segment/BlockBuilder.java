package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.storage.file.BlockCompressor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Collects consecutive batches of one leader epoch for one compressed block. Owned by one thread. */
public final class BlockBuilder {
    private final int targetBytes;
    private ByteBuffer batches = ByteBuffer.allocate(0);
    private ByteBuffer payload = ByteBuffer.allocate(0);
    private ByteBuf batchView = Unpooled.EMPTY_BUFFER;
    private int lastIndex;
    private long maxTimestampMs;

    /** A block exceeds {@code targetBytes} only if it has one batch. */
    public BlockBuilder(int targetBytes) {
        this.targetBytes = Math.min(targetBytes, BlockHeader.MAX_BATCH_BYTES);
        clearBatches();
    }

    public void clearBatches() {
        batches.clear();
        maxTimestampMs = Long.MIN_VALUE;
    }

    public boolean canAddBatch(ByteBuf buffer, int index) {
        int sizeBytes = RecordBatches.getSize(buffer, index);
        return batches.position() == 0
                ? sizeBytes <= BlockHeader.MAX_BATCH_BYTES
                : sizeBytes <= targetBytes - batches.position()
                        && RecordBatches.getLeaderEpoch(buffer, index) == RecordBatches.getLeaderEpoch(batchView, 0);
    }

    /** Adds the batch at {@code index} of {@code view}. */
    public void addBatch(ByteBuffer view, int index, int sizeBytes) {
        if (batches.position() == 0 && batches.capacity() < Math.max(sizeBytes, targetBytes)) {
            int capacity =
                    Math.clamp(2L * batches.capacity(), Math.max(sizeBytes, targetBytes), BlockHeader.MAX_BATCH_BYTES);
            batches = ByteBuffer.allocateDirect(capacity);
            payload = ByteBuffer.allocateDirect(capacity);
            batchView = Unpooled.wrappedBuffer(batches);
        }
        lastIndex = batches.position();
        batches.put(lastIndex, view, index, sizeBytes).position(lastIndex + sizeBytes);
        maxTimestampMs = Math.max(maxTimestampMs, RecordBatches.getMaxTimestamp(batchView, lastIndex));
    }

    public ByteBuf getBatches() {
        return batchView.slice(0, batches.position());
    }

    /** Returns null if the batches should be stored plain. */
    public @Nullable BlockHeader compressBatches() {
        int payloadBytes = BlockCompressor.compressBlock(
                BlockCompressor.Level.SMALL, batches.slice(0, batches.position()), payload.clear());
        if (payloadBytes == BlockCompressor.NOT_COMPRESSED) {
            return null;
        }
        return new BlockHeader(
                RecordBatches.getBaseOffset(batchView, 0),
                RecordBatches.getEndOffset(batchView, lastIndex),
                maxTimestampMs,
                RecordBatches.getLeaderEpoch(batchView, 0),
                batches.position(),
                payloadBytes,
                BlockHeader.computePayloadChecksum(payload.limit(payloadBytes)));
    }

    /** The result of the last {@link #compressBatches}. */
    public ByteBuffer getPayload() {
        return payload.slice();
    }
}
