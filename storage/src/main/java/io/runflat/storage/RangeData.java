package io.runflat.storage;

import io.netty.buffer.ByteBuf;

/** The result of {@link LogRanges#readRange}. */
public sealed interface RangeData {
    /**
     * Verified consecutive data. {@code data} is valid only during the callback.
     *
     * @param range starts below the requested offset if that is inside a batch, and above it if that is deleted
     * @param heldEndOffset the end of the data that is stored together with this data and shares its {@code times}
     */
    record Records(ByteBuf data, OffsetRange range, long heldEndOffset, WriteTimes times) implements RangeData {}

    /** The log is certain to have no good copy from the requested offset up to {@code endOffset}. */
    record Missing(long endOffset) implements RangeData {}

    /**
     * The log holds no good copy of the requested offset, but its {@link RemoteHead} covers it up to {@code endOffset}.
     */
    record Remote(long endOffset) implements RangeData {}

    /** The log cannot tell now whether it has the data. */
    record Unavailable() implements RangeData {}
}
