package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.storage.file.Checksums;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Ties a plain batch or a compressed block to the segment that it was written for. It is the checksum of that record's
 * header, salted with the segment's ID. The header has the checksum of the content.
 */
final class Trailer {
    static final int SIZE = Integer.BYTES;

    private final CRC32C checksum = new CRC32C();

    /** The salt, and the header of the current record. */
    private final ByteBuffer input =
            ByteBuffer.allocate(Long.BYTES + Math.max(RecordBatches.HEADER_SIZE, BlockHeader.SIZE));

    private final ByteBuffer encoded = ByteBuffer.allocate(SIZE);

    Trailer(Segment segment) {
        input.putLong(0, segment.id());
    }

    /** The result is valid until the next call. Does not change the position of {@code source}. */
    ByteBuffer encodeTrailer(ByteBuffer source, int headerIndex, int headerBytes) {
        input.put(Long.BYTES, source, headerIndex, headerBytes);
        checksum.reset();
        checksum.update(input.array(), 0, Long.BYTES + headerBytes);
        return encoded.clear().putInt(0, (int) checksum.getValue());
    }

    static boolean isExpectedTrailer(Segment segment, ByteBuf buffer, int index, int headerBytes, int recordBytes) {
        return buffer.getInt(index + recordBytes)
                == Checksums.computeChecksum(
                        segment.id(), buffer.nioBuffer(index, headerBytes).slice(), 0, headerBytes);
    }
}
