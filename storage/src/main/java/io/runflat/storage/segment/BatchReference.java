package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.storage.file.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The record in a segment for a batch that is stored in another file.
 *
 * @param fileIndex a shared file, or {@link #REPAIR_FILE}, which only format version 1 wrote
 * @param copyPosition the position in the segment's copy file, which exists before the shared file is deleted
 */
record BatchReference(
        long baseOffset,
        long endOffset,
        long maxTimestampMs,
        int sizeBytes,
        int batchChecksum,
        int fileIndex,
        long position,
        long copyPosition) {
    static final int SIZE = RecordBatches.HEADER_SIZE;
    static final int REPAIR_FILE = -1;

    /** No batch starts with this byte, because its base offset is not negative. */
    static final byte TAG = (byte) 0xFE;

    private static final long MAX_POSITION = 1L << 40;
    private static final int CHECKSUM_INDEX = SIZE - Integer.BYTES;

    static BatchReference createReference(ByteBuf batches, int index, int fileIndex, long position, long copyPosition) {
        return new BatchReference(
                RecordBatches.getBaseOffset(batches, index),
                RecordBatches.getEndOffset(batches, index),
                RecordBatches.getMaxTimestamp(batches, index),
                RecordBatches.getSize(batches, index),
                RecordBatches.getChecksum(batches, index),
                fileIndex,
                position,
                copyPosition);
    }

    /** Returns null if the record is damaged. */
    static @Nullable BatchReference decodeReference(ByteBuf buffer, int index, long segmentId) {
        ByteBuffer input = buffer.nioBuffer(index, SIZE).slice();
        if (input.getInt(CHECKSUM_INDEX) != Checksums.computeChecksum(segmentId, input, 0, CHECKSUM_INDEX)) {
            return null;
        }
        return new BatchReference(
                input.position(1).getLong(),
                input.getLong(),
                input.getLong(),
                input.getInt(),
                input.getInt(),
                input.getInt(),
                input.getLong(),
                input.getLong());
    }

    /** Bounds what a read of the batch allocates and where it seeks. */
    boolean isPlausibleIn(Segment segment) {
        return baseOffset < endOffset
                && endOffset <= segment.endOffset()
                && sizeBytes >= RecordBatches.HEADER_SIZE
                && sizeBytes <= segment.maxBatchBytes()
                && position >= 0
                && position <= MAX_POSITION
                && copyPosition >= 0
                && copyPosition <= segment.sharedBytes();
    }

    ByteBuffer encodeReference(long segmentId) {
        ByteBuffer output = ByteBuffer.allocate(SIZE).put(TAG);
        output.putLong(baseOffset).putLong(endOffset).putLong(maxTimestampMs);
        output.putInt(sizeBytes).putInt(batchChecksum);
        output.putInt(fileIndex).putLong(position).putLong(copyPosition);
        return output.putInt(CHECKSUM_INDEX, Checksums.computeChecksum(segmentId, output, 0, CHECKSUM_INDEX))
                .clear();
    }
}
