package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.RecordBatches;

/**
 * What a follower must know to continue after committed offsets that no replica could supply.
 *
 * @param maxTimestampMs an upper bound for the lost records
 * @param sequences the encoded producer sequences that the leader remembers of the lost batches
 */
public record LostRange(OffsetRange range, long maxTimestampMs, byte[] sequences) {
    private static final int HEADER_SIZE = 3 * Long.BYTES + Integer.BYTES;

    public static LostRange readFrom(ByteBuf input) {
        checkFormat(input.isReadable(HEADER_SIZE), "Lost range is truncated: readableBytes=%s", input.readableBytes());
        OffsetRange range = new OffsetRange(input.readLong(), input.readLong());
        long maxTimestampMs = input.readLong();
        int length = input.readInt();
        checkFormat(
                length >= 0 && input.isReadable(length),
                "Lost range has an invalid sequence length: length=%s",
                length);
        return new LostRange(range, maxTimestampMs, ByteBufUtil.getBytes(input.readSlice(length)));
    }

    public ByteBuf writeTo(ByteBuf output) {
        output.writeLong(range.startOffset()).writeLong(range.endOffset()).writeLong(maxTimestampMs);
        return output.writeInt(sequences.length).writeBytes(sequences);
    }

    /** Decodes the valid batch at {@code index}, with which format version 1 describes a lost range. */
    public static LostRange readPlaceholder(ByteBuf buffer, int index) {
        int length = RecordBatches.getSize(buffer, index) - RecordBatches.HEADER_SIZE;
        return new LostRange(
                new OffsetRange(RecordBatches.getBaseOffset(buffer, index), RecordBatches.getEndOffset(buffer, index)),
                RecordBatches.getMaxTimestamp(buffer, index),
                ByteBufUtil.getBytes(buffer, index + RecordBatches.HEADER_SIZE, length));
    }
}
