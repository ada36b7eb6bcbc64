package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.file.BlockCompressor;
import io.runflat.storage.file.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Starts a compressed block: consecutive whole batches of one leader epoch, as one zstd frame. Nothing in a block
 * depends on its file or position, so another replica can verify and store it without decompressing it.
 *
 * @param batchBytes the size of the batches
 * @param payloadBytes the size of the frame, which follows the header
 */
public record BlockHeader(
        long baseOffset,
        long endOffset,
        long maxTimestampMs,
        int leaderEpoch,
        int batchBytes,
        int payloadBytes,
        int payloadChecksum) {
    public static final int SIZE = 45;

    /** No batch starts with this byte, because its base offset is not negative. */
    static final byte TAG = (byte) 0xFD;

    /** Bounds what a reader allocates. A larger batch is stored plain. */
    static final int MAX_BATCH_BYTES = 2 << 20;

    private static final int CHECKSUM_INDEX = SIZE - Integer.BYTES;

    /** Returns null unless an intact header starts at {@code index} and ends by {@code endIndex}. */
    public static @Nullable BlockHeader decodeHeader(ByteBuf buffer, int index, int endIndex) {
        if (endIndex - index < SIZE || buffer.getByte(index) != TAG) {
            return null;
        }
        ByteBuffer input = buffer.nioBuffer(index, SIZE).slice();
        BlockHeader header = new BlockHeader(
                input.position(1).getLong(),
                input.getLong(),
                input.getLong(),
                input.getInt(),
                input.getInt(),
                input.getInt(),
                input.getInt());
        boolean isValid = input.getInt() == Checksums.computeChecksum(0, input, 0, CHECKSUM_INDEX)
                && header.baseOffset < header.endOffset
                && 0 < header.payloadBytes
                && header.payloadBytes < header.batchBytes
                && header.batchBytes <= MAX_BATCH_BYTES;
        return isValid ? header : null;
    }

    static int computePayloadChecksum(ByteBuffer payload) {
        return Checksums.computeChecksum(0, payload, payload.position(), payload.remaining());
    }

    public ByteBuffer encodeHeader() {
        ByteBuffer output = ByteBuffer.allocate(SIZE).put(TAG);
        output.putLong(baseOffset).putLong(endOffset).putLong(maxTimestampMs);
        output.putInt(leaderEpoch).putInt(batchBytes).putInt(payloadBytes).putInt(payloadChecksum);
        return output.putInt(Checksums.computeChecksum(0, output, 0, CHECKSUM_INDEX))
                .flip();
    }

    /** The size of the header and the payload. */
    public int getStoredBytes() {
        return SIZE + payloadBytes;
    }

    /**
     * Returns whether the block at {@code index} ends by {@code endIndex}, is intact and matches {@code epochs}. A
     * rollback may have given other epochs to the offsets from {@code limitOffset} on.
     */
    boolean isExpectedBlock(ByteBuf buffer, int index, int endIndex, EpochHistory epochs, long limitOffset) {
        // The history has no epoch for batches below the start of the log, which are skipped but never served.
        int epoch = epochs.findEpochOfOffset(Math.min(endOffset, limitOffset) - 1);
        return getStoredBytes() <= endIndex - index
                && (epoch < 0 || epoch == leaderEpoch)
                && hasIntactPayload(buffer, index);
    }

    public boolean hasIntactPayload(ByteBuf buffer, int index) {
        return payloadChecksum == computePayloadChecksum(buffer.nioBuffer(index + SIZE, payloadBytes));
    }

    /** Decompresses the block at {@code index} of a direct buffer. Returns null unless all of its batches are valid. */
    public @Nullable ByteBuf decompressBatches(ByteBuf buffer, int index, ByteBuffer target) {
        if (!BlockCompressor.decompressBlock(buffer.nioBuffer(index + SIZE, payloadBytes), target)) {
            return null;
        }
        ByteBuf batches = Unpooled.wrappedBuffer(target);
        long offset = baseOffset;
        for (int position = 0; position < batchBytes; position += RecordBatches.getSize(batches, position)) {
            if (!RecordBatches.isValid(batches, position, batchBytes)
                    || RecordBatches.getBaseOffset(batches, position) != offset
                    || RecordBatches.getLeaderEpoch(batches, position) != leaderEpoch) {
                return null;
            }
            offset = RecordBatches.getEndOffset(batches, position);
        }
        return offset == endOffset ? batches : null;
    }
}
