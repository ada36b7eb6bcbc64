package io.runflat.replication.compaction;

import io.runflat.common.ClusterClock;
import io.runflat.metadata.CleanupPolicy;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.CompactionState;
import io.runflat.storage.HeldRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides what to compact, from the present ranges of one log. */
final class CompactionPlanner {
    private final PartitionLog log;
    private final CleanupPolicy policy;
    private final long segmentMs;
    private final ClusterClock clock;

    /** The runs of consecutive intact ranges. Keys are applied only within one, since the offsets between two are unknown. */
    private final List<List<HeldRange>> sections = new ArrayList<>();

    private final long heldEndOffset;

    CompactionPlanner(ReplicaState replica, ClusterClock clock) {
        this.log = replica.getLog();
        this.policy = replica.getTopic().config().getCleanupPolicy();
        this.segmentMs = replica.getTopic().config().segmentMs();
        this.clock = clock;
        List<HeldRange> ranges = log.getRanges().listHeldRanges();
        this.heldEndOffset = ranges.isEmpty() ? 0 : ranges.getLast().range().endOffset();
        long endOffset = -1;
        for (HeldRange held : ranges) {
            OffsetRange corrupt = log.getDamage().findCorruptRange(held.range().startOffset());
            if (corrupt == null || corrupt.startOffset() >= held.range().endOffset()) {
                if (held.range().startOffset() != endOffset) {
                    sections.add(new ArrayList<>());
                }
                sections.getLast().add(held);
                endOffset = held.range().endOffset();
            }
        }
    }

    /**
     * Returns the offset below which this replica needs no tombstone: it has had no superseded record there for {@code
     * delete.retention.ms}.
     */
    long findExpiredOffset() {
        List<HeldRange> section = findFirstSection();
        if (section.isEmpty()) {
            return log.getStartOffset();
        }
        long cutoffMs = clock.getExpirationCutoffMs(policy.deleteRetentionMs());
        long offset = findCleanOffset(section);
        for (HeldRange held : section) {
            CompactionState state = held.times().compaction();
            if (state.hasTombstones() && state.tombstoneTimeMs() >= cutoffMs) {
                offset = Math.min(offset, Math.max(held.range().startOffset(), state.purgeOffset()));
            }
        }
        return Math.max(offset, log.getStartOffset());
    }

    /** Returns a plan that only removes the tombstones below {@code limitOffset}, or null if there are none. */
    @Nullable
    CompactionPlan planPurge(long limitOffset) {
        List<HeldRange> section = findFirstSection();
        if (section.isEmpty()) {
            return null;
        }
        long cleanOffset = findCleanOffset(section);
        CompactionPlan plan = new CompactionPlan(section, cleanOffset, cleanOffset, limitPurgeOffset(limitOffset));
        return section.stream().anyMatch(plan::purgesRange) ? plan : null;
    }

    /**
     * Returns a plan for the first section that is due, or null.
     *
     * @param requestedOffset a peer waits for the log to be clean up to this offset
     */
    @Nullable
    CompactionPlan planCleaning(long purgeOffset, long requestedOffset) {
        for (List<HeldRange> section : sections) {
            long cleanOffset = findCleanOffset(section);
            long dirtyEndOffset = findDueOffset(section, cleanOffset, requestedOffset);
            if (dirtyEndOffset > cleanOffset) {
                return new CompactionPlan(section, cleanOffset, dirtyEndOffset, limitPurgeOffset(purgeOffset));
            }
        }
        return null;
    }

    /** The last record stays, because some clients reach the end of a log only by reading it. */
    private long limitPurgeOffset(long offset) {
        return Math.min(Math.min(offset, findExpiredOffset()), log.getCommittedOffset() - 1);
    }

    private long findDueOffset(List<HeldRange> section, long cleanOffset, long requestedOffset) {
        long minLagCutoffMs = clock.getExpirationCutoffMs(policy.minLagMs());
        long maxWaitCutoffMs = clock.getExpirationCutoffMs(policy.getMaxWaitMs());
        long rollCutoffMs = Math.max(maxWaitCutoffMs, clock.getExpirationCutoffMs(segmentMs));
        boolean isOverdue = cleanOffset < requestedOffset;
        long endOffset = cleanOffset;
        double totalBytes = 0;
        double dirtyBytes = 0;
        for (HeldRange held : section) {
            OffsetRange range = held.range();
            if (range.endOffset() > cleanOffset) {
                long writeTimeMs = held.times().writeTimeMs();
                boolean isActive = range.endOffset() == heldEndOffset
                        && !held.times().compaction().isCompacted()
                        && writeTimeMs >= rollCutoffMs
                        && range.startOffset() >= requestedOffset;
                if (isActive || writeTimeMs >= minLagCutoffMs) {
                    break;
                }
                isOverdue |= writeTimeMs < maxWaitCutoffMs;
                dirtyBytes += (double) held.sizeBytes()
                        * (range.endOffset() - Math.max(cleanOffset, range.startOffset()))
                        / (range.endOffset() - range.startOffset());
                endOffset = range.endOffset();
            }
            totalBytes += (double) held.sizeBytes();
        }
        return isOverdue || dirtyBytes >= policy.minDirtyRatio() * totalBytes ? endOffset : cleanOffset;
    }

    /** Returns no ranges unless the section begins at the log start. */
    private List<HeldRange> findFirstSection() {
        return !sections.isEmpty() && sections.getFirst().getFirst().range().startOffset() <= log.getStartOffset()
                ? sections.getFirst()
                : List.of();
    }

    private long findCleanOffset(List<HeldRange> section) {
        long offset = section.getLast().range().endOffset();
        for (HeldRange held : section) {
            offset = Math.min(
                    offset,
                    held.times().compaction().getCleanOffset(held.range().startOffset()));
        }
        return Math.max(offset, log.getStartOffset());
    }
}
