package io.runflat.kafka.codec;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** A response's records field as ranges of buffers that stay valid until {@code sendResponse} returns. */
public final class BufferedRecords implements BaseRecords {
    /** Below this size, a copy into the response's fields costs less than two more entries in a gathering write. */
    private static final int MIN_REFERENCED_BYTES = 4096;

    record Range(ByteBuf buffer, int index, int length) {
        boolean isSmall() {
            return length < MIN_REFERENCED_BYTES;
        }
    }

    private final List<Range> ranges = new ArrayList<>(1);
    private int sizeBytes;

    public void addRange(ByteBuf buffer, int index, int length) {
        sizeBytes += length;
        Range last = ranges.isEmpty() ? null : ranges.getLast();
        @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares contents.
        boolean adjacent = last != null && last.buffer == buffer && last.index + last.length == index;
        if (last != null && adjacent) {
            ranges.set(ranges.size() - 1, new Range(buffer, last.index, last.length + length));
        } else {
            ranges.add(new Range(buffer, index, length));
        }
    }

    /** The bytes that the encoder copies instead of referencing. */
    public int getSmallRangeBytes() {
        int byteCount = 0;
        for (Range range : ranges) {
            byteCount += range.isSmall() ? range.length : 0;
        }
        return byteCount;
    }

    List<Range> getRanges() {
        return ranges;
    }

    @Override
    public int sizeInBytes() {
        return sizeBytes;
    }

    @Override
    public RecordsSend<? extends BaseRecords> toSend() {
        throw new UnsupportedOperationException("only ResponseEncoder writes BufferedRecords");
    }
}
