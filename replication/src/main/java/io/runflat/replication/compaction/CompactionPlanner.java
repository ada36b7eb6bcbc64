package io.runflat.replication.compaction;

import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.CleanupPolicy;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.HeldRange;
import io.runflat.storage.LogConfig;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides what to compact, from the present ranges of one log. */
final class CompactionPlanner {
    /**
     * Uncompacted bytes do not count for {@code retention.bytes}, so a log above that limit keeps them below this
     * fraction of it.
     */
    static final double MAX_DIRTY_RETENTION_FRACTION = 0.25;

    /**
     * The ranges of a section that a pass may rewrite, of which those from the clean offset to {@code endOffset} are
     * dirty.
     *
     * @param dirtyRangeBytes the size of the ranges with any dirty offset, which {@code retention.bytes} omits entirely
     */
    private record Backlog(
            long endOffset, double dirtyBytes, long dirtyRangeBytes, double totalBytes, boolean hasOverdueRange) {}

    private final PartitionLog log;
    private final CleanupPolicy policy;
    private final long segmentMs;
    private final double laggingBytes;
    private final long retentionBytes;
    private final boolean needsSpace;

    /**
     * The runs of consecutive intact ranges. Keys are applied beyond one only if a peer supplies the offsets in
     * between.
     */
    private final List<List<HeldRange>> sections = new ArrayList<>();

    /**
     * The absent ranges that wait for space, which compaction may have to free. A pass reads their keys from a peer.
     */
    private final List<OffsetRange> blockedRanges;

    /** A record at or above this offset may still be aborted, so it supersedes none. */
    private final long lastStableOffset;

    private final long heldEndOffset;
    private final long expiredOffset;

    /** Adds the present clean offset to {@code history}. */
    CompactionPlanner(ReplicaState replica, CleanOffsetHistory history) {
        this.log = replica.getLog();
        this.policy = replica.getTopic().config().getCleanupPolicy();
        this.segmentMs = replica.getTopic().config().segmentMs();
        this.retentionBytes = policy.deletes() ? replica.getTopic().config().retentionBytes() : LogConfig.UNLIMITED;
        this.laggingBytes = getLaggingBytes(replica.getTopic().config());
        this.needsSpace = replica.getSpace().needsCompaction();
        this.blockedRanges = needsSpace || !replica.getDirectory().hasSpareSpace()
                ? log.getRanges().listAbsentRanges().stream()
                        .map(AbsentRange::range)
                        .toList()
                : List.of();
        this.lastStableOffset = log.getTransactionHistory().getLastStableOffset(Long.MAX_VALUE);
        List<HeldRange> ranges = log.getRanges().listHeldRanges();
        this.heldEndOffset = ranges.isEmpty() ? 0 : ranges.getLast().range().endOffset();
        long endOffset = -1;
        for (HeldRange held : ranges) {
            OffsetRange corrupt = log.getDamage().findCorruptRange(held.range().startOffset());
            if ((corrupt == null || corrupt.startOffset() >= held.range().endOffset()) && !hasForgottenAborts(held)) {
                if (held.range().startOffset() != endOffset) {
                    sections.add(new ArrayList<>());
                }
                sections.getLast().add(held);
                endOffset = held.range().endOffset();
            }
        }
        List<HeldRange> section = findFirstSection();
        long nowMs = replica.getShard().getTimeMs();
        history.recordCleanOffset(
                section.isEmpty() ? log.getStartOffset() : findCleanOffset(section),
                log.getRanges().hasUndurableReplacement()
                        ? CleanOffsetHistory.NOT_DURABLE
                        : replica.getDirectory().getDurableSequence(),
                nowMs,
                policy.deleteRetentionMs());
        this.expiredOffset =
                history.updateExpiredOffset(findWitnessSequence(replica), nowMs, policy.deleteRetentionMs());
    }

    /** A pass would take the aborted records of such a range for committed ones. */
    private boolean hasForgottenAborts(HeldRange held) {
        long startOffset = Math.max(held.range().startOffset(), log.getStartOffset());
        return held.times().compaction().getCleanOffset(startOffset)
                < log.getTransactionHistory().getPurgeOffset();
    }

    private static long findWitnessSequence(ReplicaState replica) {
        BrokerInfo broker = replica.getShard().findBroker(replica.getShard().getBrokerId());
        return broker == null
                ? 0
                : broker.directories().stream()
                        .filter(directory ->
                                directory.id().equals(replica.getDirectory().getId()))
                        .mapToLong(BrokerInfo.Directory::witnessSequence)
                        .findAny()
                        .orElse(0);
    }

    /**
     * Returns the offset below which this replica needs no tombstone: it has had no superseded record there for
     * {@code delete.retention.ms}, and the controller would recognize a disk that has one.
     */
    long findExpiredOffset() {
        return expiredOffset;
    }

    /**
     * Returns the end of the offsets that a pass may map. A partly compacted range counts even while its age is
     * unknown.
     */
    long findBacklogEndOffset(long requestedOffset) {
        return sections.stream()
                .mapToLong(section -> measureBacklog(section, findCleanOffset(section), requestedOffset)
                        .endOffset())
                .reduce(log.getRanges().getCompactedEndOffset(), Math::max);
    }

    CompactionPlan planMeasurement(BacklogMeasurement measurement, long purgeOffset) {
        List<HeldRange> section = findLastSection();
        long cleanOffset = findCleanOffset(section);
        return new CompactionPlan(section, cleanOffset, cleanOffset, limitPurgeOffset(purgeOffset), measurement);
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
     * @param requestedOffset a peer or size retention waits for the log to be clean up to this offset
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

    /** Returns a plan for the first run of sections that blocked ranges join or follow, and that is due, or null. */
    @Nullable
    CompactionPlan planAcrossAbsentRanges(long purgeOffset) {
        for (List<HeldRange> run : joinSections()) {
            long cleanOffset =
                    findCleanOffset(run, skipBlockedRanges(run.getLast().range().endOffset(), 0));
            long endOffset = Math.min(
                    lastStableOffset,
                    skipBlockedRanges(measureBacklog(run, cleanOffset, 0).endOffset(), policy.minLagMs()));
            // The keys of an absent range may supersede any number of bytes, so the dirty ratio does not apply.
            if (endOffset > cleanOffset
                    && (hasBlockedOffset(cleanOffset, endOffset) || findDueOffset(run, cleanOffset, 0) > cleanOffset)) {
                return new CompactionPlan(run, cleanOffset, endOffset, limitPurgeOffset(purgeOffset));
            }
        }
        return null;
    }

    /** Concatenates the sections that only blocked ranges separate. Returns nothing if no range is blocked. */
    private List<List<HeldRange>> joinSections() {
        List<List<HeldRange>> runs = new ArrayList<>();
        if (blockedRanges.isEmpty()) {
            return runs;
        }
        long nextOffset = -1;
        for (List<HeldRange> section : sections) {
            if (section.getFirst().range().startOffset() != nextOffset) {
                runs.add(new ArrayList<>());
            }
            runs.getLast().addAll(section);
            nextOffset = skipBlockedRanges(section.getLast().range().endOffset(), 0);
        }
        return runs;
    }

    /**
     * Returns the first offset from {@code offset} that is in no blocked range with an age of at least
     * {@code minAgeMs}.
     */
    private long skipBlockedRanges(long offset, long minAgeMs) {
        long nextOffset = offset;
        for (OffsetRange range : blockedRanges) {
            if (range.containsOffset(nextOffset) && log.getRanges().getMinAgeMs(range.endOffset()) >= minAgeMs) {
                nextOffset = range.endOffset();
            }
        }
        return nextOffset;
    }

    private boolean hasBlockedOffset(long startOffset, long endOffset) {
        return blockedRanges.stream()
                .anyMatch(range -> range.startOffset() < endOffset && range.endOffset() > startOffset);
    }

    /** Returns the uncompacted bytes from which compaction lags the writes. */
    static double getLaggingBytes(TopicConfig config) {
        return 2 * MAX_DIRTY_RETENTION_FRACTION * config.retentionBytes() + config.segmentBytes();
    }

    /**
     * Returns whether the due pass of {@code replica} cannot wait for the background budget, because of
     * {@code retention.bytes} or disk space.
     */
    static boolean isLagging(ReplicaState replica) {
        return replica.getSpace().needsCompaction()
                || (replica.getTopic().config().retentionBytes() != LogConfig.UNLIMITED
                        && new CompactionPlanner(replica, new CleanOffsetHistory()).hasLaggingSection());
    }

    private boolean hasLaggingSection() {
        return sections.stream()
                .map(section -> measureBacklog(section, findCleanOffset(section), 0))
                .anyMatch(backlog -> exceedsSpaceLimit(backlog, laggingBytes));
    }

    private boolean exceedsSpaceLimit(Backlog backlog, double minDirtyBytes) {
        boolean exceedsRetention = retentionBytes != LogConfig.UNLIMITED
                && backlog.totalBytes() > retentionBytes
                && backlog.dirtyRangeBytes() >= minDirtyBytes;
        return backlog.dirtyBytes() > 0 && (exceedsRetention || needsSpace);
    }

    /** The last record stays, because some clients reach the end of a log only by reading it. */
    private long limitPurgeOffset(long offset) {
        return Math.min(Math.min(offset, findExpiredOffset()), log.getCommittedOffset() - 1);
    }

    private long findDueOffset(List<HeldRange> section, long cleanOffset, long requestedOffset) {
        Backlog backlog = measureBacklog(section, cleanOffset, requestedOffset);
        boolean isDue = cleanOffset < requestedOffset
                || backlog.hasOverdueRange()
                || exceedsSpaceLimit(backlog, MAX_DIRTY_RETENTION_FRACTION * retentionBytes)
                || backlog.dirtyBytes() >= policy.minDirtyRatio() * backlog.totalBytes();
        return isDue ? backlog.endOffset() : cleanOffset;
    }

    private Backlog measureBacklog(List<HeldRange> section, long cleanOffset, long requestedOffset) {
        boolean isOverdue = false;
        long endOffset = cleanOffset;
        double totalBytes = 0;
        double dirtyBytes = 0;
        long dirtyRangeBytes = 0;
        for (HeldRange held : section) {
            OffsetRange range = held.range();
            if (range.endOffset() > cleanOffset) {
                // A log without space receives no write that would end the newest segment.
                boolean isActive = range.endOffset() == heldEndOffset
                        && !needsSpace
                        && !held.times().compaction().isCompacted()
                        && !isOlderThan(held, Math.min(policy.getMaxWaitMs(), segmentMs))
                        && range.startOffset() >= requestedOffset;
                if (isActive || range.endOffset() > lastStableOffset || !isOlderThan(held, policy.minLagMs())) {
                    break;
                }
                isOverdue |= isOlderThan(held, policy.getMaxWaitMs());
                dirtyBytes += (double) held.sizeBytes()
                        * (range.endOffset() - Math.max(cleanOffset, range.startOffset()))
                        / (range.endOffset() - range.startOffset());
                dirtyRangeBytes += held.sizeBytes();
                endOffset = range.endOffset();
            }
            totalBytes += (double) held.sizeBytes();
        }
        return new Backlog(endOffset, dirtyBytes, dirtyRangeBytes, totalBytes, isOverdue);
    }

    private boolean isOlderThan(HeldRange held, long ageMs) {
        return log.getRanges().getMinAgeMs(held.range().endOffset()) > ageMs;
    }

    /** Returns no ranges unless the section begins at the log start. */
    private List<HeldRange> findFirstSection() {
        return !sections.isEmpty() && sections.getFirst().getFirst().range().startOffset() <= log.getStartOffset()
                ? sections.getFirst()
                : List.of();
    }

    /** Returns no ranges unless only unflushed batches follow the section. */
    List<HeldRange> findLastSection() {
        return !sections.isEmpty()
                        && sections.getLast().getLast().range().endOffset()
                                == log.getRanges().findRangeStart(log.getEndOffset())
                ? sections.getLast()
                : List.of();
    }

    private long findCleanOffset(List<HeldRange> section) {
        return findCleanOffset(section, section.getLast().range().endOffset());
    }

    private long findCleanOffset(List<HeldRange> ranges, long limitOffset) {
        long offset = limitOffset;
        for (HeldRange held : ranges) {
            offset = Math.min(
                    offset,
                    held.times().compaction().getCleanOffset(held.range().startOffset()));
        }
        return Math.max(offset, log.getStartOffset());
    }
}
