package io.runflat.replication.state;

import io.runflat.storage.PartitionLog;

/**
 * The latest interval of offsets that a replica replayed from its WAL or appended after their commit. Their local write times
 * can be later than their commit times. Earlier intervals are dropped, since size retention waits for this one, and repeated
 * faults must not suspend it. Owned by the shard's event loop.
 */
public final class LateAppends {
    private final PartitionLog log;
    private long startOffset;
    private long endOffset;

    /** Starts with the replayed offsets of {@code log}, which has just been opened. */
    LateAppends(PartitionLog log) {
        this.log = log;
        this.startOffset = log.getRanges().getReplayStartOffset();
        this.endOffset = log.getEndOffset();
    }

    /** Adds the offsets from the log end to {@code highWatermark}. They extend an interval that reaches the newest segment. */
    void recordLeaderHighWatermark(long highWatermark) {
        long logEndOffset = log.getEndOffset();
        if (highWatermark > logEndOffset) {
            boolean extendsInterval =
                    startOffset < endOffset && endOffset > log.getRanges().findRangeStart(findFlushedOffset() - 1);
            startOffset = extendsInterval ? Math.min(startOffset, logEndOffset) : logEndOffset;
            endOffset = highWatermark;
        }
    }

    /** Returns the interval's end if the range that starts at {@code offset} overlaps the interval, and otherwise {@code offset}. */
    public long skipInterval(long offset) {
        return startOffset < endOffset && offset >= log.getRanges().findRangeStart(startOffset)
                ? Math.max(offset, endOffset)
                : offset;
    }

    private long findFlushedOffset() {
        return log.getRanges().findRangeStart(log.getEndOffset());
    }
}
