package io.runflat.storage.log;

import io.runflat.storage.LogConfig;
import io.runflat.storage.segment.Extent;

/**
 * Finds the offsets of one log that exceed its retention limits. Sizes and ages are lower bounds that hold on every
 * replica, because all of them delete what the leader finds. Owned by the shard's event loop.
 *
 * <p>A segment exceeds {@code retention.bytes} if that many committed bytes follow it. Absent and lost ranges do not
 * count, nor do ranges that a peer has compacted further, or a partly repaired segment before it is measured. With
 * {@code compact,delete}, gap batches and open or aborted transactions do not count. Uncompacted records count only if
 * those younger than {@code min.compaction.lag.ms} alone reach the limit, or a pass has measured what it would leave of
 * them.
 */
final class LogRetention {
    private final JournaledLog log;
    private final LogState state;
    private final RangeTracker ranges;
    private final PartialExtentSizes sizes;
    private final LagWindow lagWindow;

    LogRetention(JournaledLog log, RangeTracker ranges) {
        this.ranges = ranges;
        this.sizes = ranges.getExtentSizes();
        this.lagWindow = new LagWindow(log);
        this.log = log;
        this.state = log.state;
    }

    void checkRetention() {
        log.commitTimes.stampExtents();
        ranges.checkRemoteRetention();
        if (state.extents.isEmpty()) {
            return;
        }
        sizes.removeOutdatedMeasurements();
        long endOffset = Math.max(findEndByTime(), findEndBySize());
        if (endOffset > state.getStartOffset()) {
            log.reportExpiry(endOffset);
        }
    }

    private long findEndByTime() {
        long retentionMs = log.getConfig().retentionMs();
        long endOffset = 0;
        if (retentionMs == LogConfig.UNLIMITED) {
            return endOffset;
        }
        for (Extent extent : state.extents.getExtents()) {
            if (log.commitTimes.getMinAgeMs(extent.endOffset()) <= retentionMs) {
                break;
            }
            endOffset = extent.endOffset();
        }
        return endOffset;
    }

    /**
     * Returns the end of the last extent that is followed by {@code retention.bytes}. The sum omits uncommitted
     * batches, absent extents of unknown size, and the extents that a peer or a due pass may compact further.
     */
    private long findEndBySize() {
        LogConfig config = log.getConfig();
        if (config.retentionBytes() == LogConfig.UNLIMITED) {
            return 0;
        }
        // The sums are not added, because a peer may have applied the uncompacted keys to the clean extents.
        long cleanBytes = 0;
        long uncompactedStartOffset = findCountedStartOffset();
        long unflushedOffset = Math.max(uncompactedStartOffset, state.extents.findLastEnd(Long.MAX_VALUE));
        long uncompactedBytes = sizes.mayOmitAbortsFrom(unflushedOffset)
                ? 0
                : state.measureUnflushedBytes(unflushedOffset, state.tail.getCommittedOffset());
        long highestCleanOffset = 0;
        for (Extent extent : state.extents.getExtents().reversed()) {
            if (Math.max(cleanBytes, uncompactedBytes) >= config.retentionBytes()) {
                return extent.endOffset();
            }
            long cleanOffset = extent.segment().compaction().cleanOffset();
            if (!config.isCompacted() && log.bypass.hasDropped(extent)) {
                uncompactedBytes += extent.getSizeBytes();
            } else if (extent.isHeld() && cleanOffset >= highestCleanOffset) {
                if (!config.isCompacted()
                        || (extent.startOffset() >= uncompactedStartOffset
                                && !extent.segment().compaction().isCompacted())) {
                    uncompactedBytes += sizes.measureMinBytes(extent);
                } else if (Math.max(extent.endOffset(), ranges.getRequiredCleanOffset()) <= cleanOffset) {
                    cleanBytes += sizes.measureMinBytes(extent);
                }
            }
            highestCleanOffset = Math.max(highestCleanOffset, cleanOffset);
        }
        return 0;
    }

    /** Returns the offset from which no replica may compact the log yet. */
    private long findCountedStartOffset() {
        LogConfig config = log.getConfig();
        if (!config.isCompacted()) {
            return 0;
        }
        return config.minCompactionLagMs() > 0
                ? lagWindow.advanceStartOffset(config.minCompactionLagMs())
                : state.tail.getEndOffset();
    }
}
