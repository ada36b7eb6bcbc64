package io.runflat.kafka.fetch;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A response's records field as ranges of buffers that stay valid until the response is encoded. */
final class BufferedRecords {
    static final class Range {
        final ByteBuf buffer;
        final int index;
        int length;

        @Nullable
        Range next;

        private Range(ByteBuf buffer, int index) {
            this.buffer = buffer;
            this.index = index;
        }
    }

    private @Nullable Range firstRange;
    private @Nullable Range lastRange;
    private int sizeBytes;

    @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares contents.
    void addRange(ByteBuf buffer, int index, int length) {
        Range range = lastRange;
        if (range == null) {
            range = new Range(buffer, index);
            firstRange = range;
        } else if (range.buffer != buffer || range.index + range.length != index) {
            range.next = new Range(buffer, index);
            range = range.next;
        }
        lastRange = range;
        range.length += length;
        sizeBytes += length;
    }

    @Nullable
    Range getFirstRange() {
        return firstRange;
    }

    int getSizeBytes() {
        return sizeBytes;
    }
}
