package io.runflat.storage.log;

import io.runflat.storage.segment.Extent;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Finds the offsets of one log that are younger than {@code min.compaction.lag.ms}. A segment's write time is that of
 * its last record, so it does not bound the age of the others. Owned by the shard's event loop.
 */
final class LagWindow {
    private static final int MAX_SAMPLE_COUNT = 16;

    /** The offsets from {@code endOffset} were appended after {@code monotonicMs}. */
    private record Sample(long monotonicMs, long endOffset) {}

    private final JournaledLog log;
    private final Deque<Sample> samples = new ArrayDeque<>(0);
    private boolean samplesCoverLag;

    LagWindow(JournaledLog log) {
        this.log = log;
    }

    /**
     * Samples the log end, and returns the offset from which all records are younger than the positive {@code lagMs}.
     */
    long advanceStartOffset(long lagMs) {
        long nowMs = log.shard.loop.getClock().getMonotonicMs();
        if (samples.isEmpty() || nowMs - samples.getLast().monotonicMs() > lagMs / MAX_SAMPLE_COUNT) {
            samples.addLast(new Sample(nowMs, log.state.tail.getEndOffset()));
        }
        samplesCoverLag |= samples.removeIf(sample -> nowMs - sample.monotonicMs() >= lagMs);
        long startOffset = samples.getFirst().endOffset();
        if (!samplesCoverLag) {
            // Before the first sample, a record is younger than the last record of the preceding extent.
            for (Extent extent : log.state.extents.getExtents().reversed()) {
                if (!extent.isHeld() || log.commitTimes.getMinAgeMs(extent.endOffset()) >= lagMs) {
                    break;
                }
                startOffset = Math.min(startOffset, extent.endOffset());
            }
        }
        // A follower may append records long after their commit, so only a leader's own epoch has accurate times.
        return Math.max(startOffset, log.state.epochs.findEpochStartOffset(log.state.epochs.getEndEpoch()));
    }
}
