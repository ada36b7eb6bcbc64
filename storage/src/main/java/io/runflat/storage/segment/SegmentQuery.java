package io.runflat.storage.segment;

import org.jspecify.annotations.Nullable;

/** What to read from a segment. */
public sealed interface SegmentQuery {
    long UNKNOWN_POSITION = -1;

    /**
     * About {@code sizeBytes} of batches, from the one that contains {@code offset}.
     *
     * @param positionHint where a sequential reader's last read ended, which saves the index lookup
     */
    record ReadBatches(long offset, long positionHint, int sizeBytes) implements SegmentQuery {}

    /** Like {@link ReadBatches}, but whole compressed blocks stay compressed, and {@code sizeBytes} counts them so. */
    record ReadStored(long offset, long positionHint, int sizeBytes) implements SegmentQuery {}

    /**
     * Checks the batches from the one that contains {@code fromOffset}, until it reaches {@code toOffset} or has read
     * about {@code sizeBytes}. It continues after corruption.
     *
     * @param startHint where the previous check ended, which saves the index lookup
     */
    record Verify(long fromOffset, @Nullable IndexEntry startHint, long toOffset, int sizeBytes)
            implements SegmentQuery {}

    /** The first batch that ends above {@code fromOffset} and reaches {@code timestampMs}. */
    record FindTimestamp(long timestampMs, long fromOffset) implements SegmentQuery {}

    /** The highest timestamp of the batches that end above {@code fromOffset}. */
    record FindMaxTimestamp(long fromOffset) implements SegmentQuery {}
}
