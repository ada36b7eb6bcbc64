package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.memory.Chunk;
import java.util.List;

/** The outcome of a {@link SegmentQuery}. */
public sealed interface ReadResult {
    /**
     * Verified batches. The receiver owns {@code chunk}.
     *
     * @param endPosition the file position at which the next read starts
     */
    record Batches(Chunk chunk, long endPosition) implements ReadResult {}

    /** Verified batches and compressed blocks. The receiver owns {@code data}. */
    record Stored(ByteBuf data, OffsetRange range, long endPosition) implements ReadResult {}

    record FoundBatch(byte[] batch) implements ReadResult {}

    record NoMatch() implements ReadResult {}

    record MaxTimestamp(long timestampMs) implements ReadResult {}

    /** {@code isPlaceholder} means that the bytes are valid, but stand for lost records. */
    record Corrupt(long startOffset, long endOffset, boolean isPlaceholder) implements ReadResult {}

    /**
     * The batches from {@code startOffset} to {@code end} are intact, except for {@code corruptRanges}.
     *
     * @param hasMissingSlots false if the query had no need to load the index
     */
    record Verified(
            long startOffset, IndexEntry end, List<Corrupt> corruptRanges, int readBytes, boolean hasMissingSlots)
            implements ReadResult {}

    /** The directory has failed or is closed. */
    record Unavailable() implements ReadResult {}
}
