package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.file.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A batch boundary in a segment. Slot {@code k} of an index file holds the first batch end at or after position
 * {@code k} times the index interval; slot 0 holds the file header.
 *
 * @param maxTimestampMs the highest timestamp in the segment before the boundary
 */
public record IndexEntry(long offset, long position, long maxTimestampMs) {
    static final int SIZE = 28;

    private static final int CHECKSUM_INDEX = SIZE - Integer.BYTES;

    /** The boundary before the first batch, which no slot stores. */
    public static IndexEntry createFirstEntry(Segment segment) {
        return new IndexEntry(segment.baseOffset(), Segment.HEADER_SIZE, Long.MIN_VALUE);
    }

    /** Returns null if the slot is damaged or was never written. */
    static @Nullable IndexEntry decodeEntry(ByteBuffer slots, int slot, long segmentId) {
        int index = slot * SIZE;
        if (slots.getInt(index + CHECKSUM_INDEX)
                != Checksums.computeChecksum(segmentId, slots, index, CHECKSUM_INDEX)) {
            return null;
        }
        ByteBuffer input = slots.slice(index, SIZE);
        IndexEntry entry = new IndexEntry(input.getLong(), input.getLong(), input.getLong());
        return entry.position > 0 ? entry : null;
    }

    static IndexEntry readFrom(ByteBuf input) {
        return new IndexEntry(input.readLong(), input.readLong(), input.readLong());
    }

    void writeTo(ByteBuf output) {
        output.writeLong(offset).writeLong(position).writeLong(maxTimestampMs);
    }

    ByteBuffer encodeEntry(long segmentId) {
        ByteBuffer output =
                ByteBuffer.allocate(SIZE).putLong(offset).putLong(position).putLong(maxTimestampMs);
        return output.putInt(Checksums.computeChecksum(segmentId, output, 0, CHECKSUM_INDEX))
                .flip();
    }
}
