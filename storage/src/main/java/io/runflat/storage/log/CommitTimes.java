package io.runflat.storage.log;

import io.runflat.common.Clock;
import io.runflat.common.ClusterClock;
import io.runflat.storage.segment.Extent;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Bounds the commit times of one log's extents by the monotonic clock, and derives their stored write times. A stored
 * write time is never lowered, because the clock that contradicts it may be the wrong one. Owned by the shard's event
 * loop.
 */
final class CommitTimes {
    private final LogState state;
    private final Clock clock;

    /** All offsets below a key were committed by its monotonic time. */
    private NavigableMap<Long, Long> timesByEndOffset = new TreeMap<>();

    private long committedOffset = -1;
    private long lastCommitMs;
    private int generation;

    CommitTimes(LogState state, Clock clock) {
        this.state = state;
        this.clock = clock;
    }

    /** Records the new commits, and sets the write times that a flush has left unknown. */
    void stampExtents(RetentionTimes times) {
        if (generation != state.getGeneration()) {
            generation = state.getGeneration();
            timesByEndOffset.clear();
            committedOffset = -1;
        }
        if (committedOffset != state.tail.getCommittedOffset()) {
            committedOffset = state.tail.getCommittedOffset();
            lastCommitMs = clock.getMonotonicMs();
        }
        if (timesByEndOffset.ceilingKey(state.extents.findLastEnd(Long.MAX_VALUE)) == null) {
            NavigableMap<Long, Long> updated = new TreeMap<>();
            for (Extent extent : state.extents.getExtents()) {
                Map.Entry<Long, Long> known = timesByEndOffset.ceilingEntry(extent.endOffset());
                updated.put(extent.endOffset(), known != null ? known.getValue() : lastCommitMs);
            }
            timesByEndOffset = updated;
        }
        if (times.isConfirmed()) {
            state.extents.replaceWriteTimes(extent -> extent.segment().writeTimeMs() == ClusterClock.UNKNOWN_TIME_MS
                    ? times.getWriteTimeMs() - getMinAgeMs(extent.endOffset(), times.getMonotonicMs())
                    : extent.segment().writeTimeMs());
        }
    }

    /** See {@link ClusterClock#getTotalStepMs}. */
    void raiseWriteTimes(long stepMs) {
        state.extents.replaceWriteTimes(
                extent -> Math.min(extent.segment().writeTimeMs(), ClusterClock.UNKNOWN_TIME_MS - stepMs) + stepMs);
    }

    /** Returns a lower bound of the time since the offsets below {@code endOffset} were committed. */
    long getMinAgeMs(long endOffset) {
        return getMinAgeMs(endOffset, clock.getMonotonicMs());
    }

    private long getMinAgeMs(long endOffset, long nowMs) {
        Map.Entry<Long, Long> known = timesByEndOffset.ceilingEntry(endOffset);
        return known == null || generation != state.getGeneration() ? 0 : nowMs - known.getValue();
    }
}
