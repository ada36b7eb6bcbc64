package io.runflat.storage;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;

public final class ElementCounts {
    private ElementCounts() {}

    /** Reads a count and checks that as many elements of {@code elementBytes} follow. */
    public static int readCount(ByteBuf input, int elementBytes) {
        int count = input.isReadable(Integer.BYTES) ? input.readInt() : -1;
        checkFormat(
                count >= 0 && count <= input.readableBytes() / elementBytes,
                "Element count is missing or exceeds the remaining bytes: count=%s, readableBytes=%s",
                count,
                input.readableBytes());
        return count;
    }
}
