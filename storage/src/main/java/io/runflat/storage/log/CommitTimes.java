package io.runflat.storage.log;

import io.runflat.common.ClusterTime;
import io.runflat.storage.segment.Extent;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Bounds the ages of one log's extents: by the monotonic clock since this process has known them, and by their stored
 * write times, which it derives from that clock. Owned by the shard's event loop.
 *
 * <p>A segment whose write time no checkpoint has stored counts from the restart. Storing that time takes up to twice
 * {@code storage.scrub.interval.ms}.
 */
final class CommitTimes {
    private final LogState state;
    private final ShardResources shard;

    /** All offsets below a key were committed by its monotonic time. */
    private NavigableMap<Long, Long> timesByEndOffset = Collections.emptyNavigableMap();

    private long committedOffset = -1;
    private long lastCommitMs;
    private int generation;

    CommitTimes(LogState state, ShardResources shard) {
        this.state = state;
        this.shard = shard;
    }

    /** Records the new commits, and sets the write times that are unknown or of another timeline. */
    void stampExtents() {
        if (generation != state.getGeneration()) {
            generation = state.getGeneration();
            timesByEndOffset = Collections.emptyNavigableMap();
            committedOffset = -1;
        }
        if (committedOffset != state.tail.getCommittedOffset()) {
            committedOffset = state.tail.getCommittedOffset();
            lastCommitMs = shard.loop.getClock().getMonotonicMs();
        }
        if (state.extents.isEmpty()) {
            return;
        }
        if (timesByEndOffset.ceilingKey(state.extents.findLastEnd(Long.MAX_VALUE)) == null) {
            NavigableMap<Long, Long> updated = new TreeMap<>();
            for (Extent extent : state.extents.getExtents()) {
                Map.Entry<Long, Long> known = timesByEndOffset.ceilingEntry(extent.endOffset());
                updated.put(extent.endOffset(), known != null ? known.getValue() : lastCommitMs);
            }
            timesByEndOffset = updated;
        }
        ClusterTime time = shard.getClusterTime();
        if (time != null) {
            updateWriteTimes(time);
        }
    }

    /** Commits are in offset order, so the write time of an extent also bounds those of its predecessors. */
    private void updateWriteTimes(ClusterTime time) {
        Map<Long, Long> changesByEndOffset = new HashMap<>();
        long boundMs = ClusterTime.UNKNOWN_MS;
        for (Extent extent : state.extents.getExtents().reversed()) {
            long storedMs = extent.segment().writeTimeMs();
            boundMs = Math.min(boundMs, time.isOnTimeline(storedMs) ? storedMs : deriveWriteTimeMs(extent, time));
            if (boundMs != storedMs) {
                changesByEndOffset.put(extent.endOffset(), boundMs);
            }
        }
        if (!changesByEndOffset.isEmpty()) {
            state.extents.replaceWriteTimes(extent -> changesByEndOffset.getOrDefault(
                    extent.endOffset(), extent.segment().writeTimeMs()));
        }
    }

    /**
     * Waits for a reading from after the commit. An extrapolated one would be too low after a suspension of the
     * machine, which the monotonic clock omits, and too high after an outage of the controllers.
     */
    private long deriveWriteTimeMs(Extent extent, ClusterTime time) {
        Map.Entry<Long, Long> known = timesByEndOffset.ceilingEntry(extent.endOffset());
        return known != null && known.getValue() < time.requestTimeMs()
                ? time.toWriteTimeMs(known.getValue())
                : ClusterTime.UNKNOWN_MS;
    }

    /** Returns a lower bound of the time since the offsets below {@code endOffset} were committed. */
    long getMinAgeMs(long endOffset) {
        Map.Entry<Long, Long> known = timesByEndOffset.ceilingEntry(endOffset);
        long localAgeMs = known == null || generation != state.getGeneration()
                ? 0
                : shard.loop.getClock().getMonotonicMs() - known.getValue();
        ClusterTime time = shard.getClusterTime();
        Extent extent = state.extents.findExtent(endOffset - 1);
        return time == null || extent == null
                ? localAgeMs
                : Math.max(localAgeMs, time.getMinAgeMs(extent.segment().writeTimeMs()));
    }
}
