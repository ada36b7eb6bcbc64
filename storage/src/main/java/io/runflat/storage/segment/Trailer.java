package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.file.Checksums;
import java.nio.ByteBuffer;

/**
 * Ties a plain batch or a compressed block to the segment that it was written for. It is the checksum of that record's
 * header, salted with the segment's ID. The header has the checksum of the content.
 */
final class Trailer {
    static final int SIZE = Integer.BYTES;

    private Trailer() {}

    /** Does not change the position of {@code header}. */
    static ByteBuffer encodeTrailer(Segment segment, ByteBuffer header) {
        return ByteBuffer.allocate(SIZE).putInt(0, computeChecksum(segment, header));
    }

    static boolean isExpectedTrailer(Segment segment, ByteBuf buffer, int index, int headerBytes, int recordBytes) {
        return buffer.getInt(index + recordBytes) == computeChecksum(segment, buffer.nioBuffer(index, headerBytes));
    }

    private static int computeChecksum(Segment segment, ByteBuffer header) {
        return Checksums.computeChecksum(segment.id(), header, header.position(), header.remaining());
    }
}
