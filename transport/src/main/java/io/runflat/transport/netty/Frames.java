package io.runflat.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.Checks;
import io.runflat.transport.Connection;
import java.util.zip.CRC32C;

/** The frame format: payload size (int32), CRC32C of the payload (int32), payload. */
final class Frames {
    static final int HEADER_SIZE = 8;
    static final int CHECKSUM_OFFSET = 4;

    private Frames() {}

    static ByteBuf allocateMessage(ByteBufAllocator allocator, int expectedSize) {
        return allocator.ioBuffer(HEADER_SIZE + expectedSize).setIndex(HEADER_SIZE, HEADER_SIZE);
    }

    /** Writes the header into the space before the reader index, so that the frame is one buffer and one write. */
    static ByteBuf prependHeader(ByteBuf message) {
        int size = message.readableBytes();
        int headerIndex = message.readerIndex() - HEADER_SIZE;
        Checks.checkState(
                headerIndex >= 0 && size <= Connection.MAX_MESSAGE_SIZE,
                "Message is too large or not from allocateMessage: size=%s, headerIndex=%s",
                size,
                headerIndex);
        return message.setInt(headerIndex, size)
                .setInt(headerIndex + CHECKSUM_OFFSET, computeChecksum(message, message.readerIndex(), size))
                .readerIndex(headerIndex);
    }

    static int computeChecksum(ByteBuf buffer, int index, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.internalNioBuffer(index, length));
        return (int) checksum.getValue();
    }
}
