package io.runflat.storage.log;

import io.runflat.common.ClusterClock;
import io.runflat.storage.LogConfig;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.segment.Extent;

/** Applies the retention limits of one log. Owned by the shard's event loop. */
final class LogRetention {
    private final JournaledLog log;
    private final LogState state;

    /** The committed offset at the last check. Everything below it was committed by {@link #lastCommitTimeMs}. */
    private long stampedOffset = -1;

    private int stampedGeneration;
    private long lastCommitTimeMs = ClusterClock.UNKNOWN_TIME_MS;

    LogRetention(JournaledLog log) {
        this.log = log;
        this.state = log.state;
    }

    /** A flush leaves the segment's write time unknown, and this check lowers it to the time of the last commit. */
    void applyRetention(RetentionTimes times) {
        if (stampedOffset != state.tail.getCommittedOffset() || stampedGeneration != state.getGeneration()) {
            stampedOffset = state.tail.getCommittedOffset();
            stampedGeneration = state.getGeneration();
            lastCommitTimeMs = ClusterClock.UNKNOWN_TIME_MS;
        }
        lastCommitTimeMs = Math.min(lastCommitTimeMs, times.getWriteTimeMs());
        state.extents.limitWriteTimes(lastCommitTimeMs);
        long expiredEndOffset = findExpiredEnd(times);
        if (expiredEndOffset > state.getStartOffset()) {
            log.raiseStartOffset(expiredEndOffset);
            log.notifyListener(PartitionLog.Listener::onReadReady);
        }
    }

    /** Stops at unflushed or absent offsets, whose size and times only the replicas that hold them know. */
    private long findExpiredEnd(RetentionTimes times) {
        LogConfig config = log.getConfig();
        long endOffset = state.getStartOffset();
        long remainingBytes = state.getSizeBytes();
        for (Extent extent : state.extents.getExtents()) {
            if (extent.startOffset() > endOffset
                    || (!extent.isHeld()
                            && state.integrity.lostRanges.findEndOfRange(endOffset) < extent.endOffset())) {
                break;
            }
            remainingBytes -= extent.isHeld() ? extent.getSizeBytes() : 0;
            boolean exceedsSize =
                    config.retentionBytes() != LogConfig.UNLIMITED && remainingBytes >= config.retentionBytes();
            if (!exceedsSize && !times.isExpired(extent.segment(), config.retentionMs())) {
                break;
            }
            endOffset = extent.endOffset();
        }
        return endOffset;
    }
}
