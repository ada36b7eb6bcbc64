package io.runflat.storage.segment;

import io.runflat.storage.memory.Chunk;

/** The outcome of a {@link SegmentQuery}. */
public sealed interface ReadResult {
    /**
     * Verified batches. The receiver owns {@code chunk}.
     *
     * @param endPosition the file position after the last batch
     */
    record Batches(Chunk chunk, long endPosition) implements ReadResult {}

    record FoundBatch(byte[] batch) implements ReadResult {}

    record NoMatch() implements ReadResult {}

    record MaxTimestamp(long timestampMs) implements ReadResult {}

    record Corrupt(long startOffset, long endOffset) implements ReadResult {}

    /** The directory has failed or is closed. */
    record Unavailable() implements ReadResult {}
}
