package io.runflat.storage.log;

import io.netty.buffer.Unpooled;
import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.storage.CompactionState;
import io.runflat.storage.LogConfig;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteRanges;
import io.runflat.storage.WriteTimes;
import io.runflat.storage.io.DirectoryIoStatus;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.Replacement;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.wal.EntryHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adopts the heads of one tiered log, and evicts the segments that they cover. Consecutive remote offsets become one
 * hole, so the heap does not grow with the retention. Owned by the shard's event loop.
 */
final class RemoteRangeTracker implements RemoteRanges {
    /** While space is low, each check evicts this fraction of the covered segments. */
    private static final int LOW_SPACE_EVICTION_DIVISOR = 4;

    private final JournaledLog log;
    private final LogState state;
    private final PurgeGuard purgeGuard;
    private final Consumer<Runnable> absentRangeRemover;
    private final ColdLogReader coldReader;
    private final DirectoryIoStatus status;

    private Runnable checkListener = () -> {};
    private boolean isEvictionEnabled;
    private long localRetentionMs = LogConfig.UNLIMITED;
    private long localRetentionBytes = LogConfig.UNLIMITED;
    /** Survives a crash, and describes the log while it has {@link #durableGeneration}. */
    private @Nullable RemoteHead durableHead;

    private int durableGeneration;
    private long submittedBarrierNumber;
    private long completedBarrierNumber;
    /** The highest batch boundary that has expired in {@link #expiryGeneration}. */
    private long expiredOffset;

    private int expiryGeneration;

    /**
     * {@code absentRangeRemover} runs a mutation, and counts the offsets that it removes as absent until it is durable.
     */
    RemoteRangeTracker(
            JournaledLog log, PurgeGuard purgeGuard, Consumer<Runnable> absentRangeRemover, ColdLogReader coldReader) {
        this.log = log;
        this.state = log.state;
        this.purgeGuard = purgeGuard;
        this.absentRangeRemover = absentRangeRemover;
        this.coldReader = coldReader;
        this.status = log.shard.services.context().status();
    }

    @Override
    public boolean adoptHead(RemoteHead head) {
        if (log.isClosed() || !isInLog(head) || !extendsCurrentHead(head)) {
            return false;
        }
        CodeProbes.recordHit("storage.remote_head_adopted");
        absentRangeRemover.accept(() -> {
            if (log.bypass.isActive()) {
                // The entry must follow the batches that the head covers, but its start offset must precede later ones.
                log.bypass.requestJournalUpdate();
                log.raiseStartOffset(head.logStartOffset());
            }
            log.recordRemovalOfDamage();
            List<Segment> removed = state.adoptRemoteHead(head);
            log.bypass.runAfterUpdate(
                    EntryHeader.Type.REMOTE_HEAD,
                    () -> log.journal.logMutation(EntryHeader.Type.REMOTE_HEAD, head.writeTo(Unpooled.buffer())));
            log.deleteSegmentsWhenDurable(removed);
        });
        awaitDurability(head);
        if (!log.bypass.isActive()) {
            mergeRemoteHoles(head);
        }
        log.shard.loop.execute(this::notifyReadReady);
        return true;
    }

    private boolean isInLog(RemoteHead head) {
        int epoch = state.epochs.findEpochOfOffset(head.getEndOffset() - 1);
        return head.getEndOffset() > state.getStartOffset()
                && head.getEndOffset() <= state.tail.getCommittedOffset()
                && epoch == head.lastMarker().epoch()
                && head.lastMarker().matchesId(state.epochs.findEpochMarkerId(epoch));
    }

    /** No offset that is remote now may be left uncovered. */
    private boolean extendsCurrentHead(RemoteHead head) {
        RemoteHead current = state.getRemoteHead();
        if (current == null) {
            return true;
        }
        return head.getEndOffset() > current.getEndOffset()
                && head.lostRanges().stream().noneMatch(lost -> {
                    OffsetRange remote = state.findRemoteRange(Math.max(lost.startOffset(), state.getStartOffset()));
                    return remote != null && remote.startOffset() < lost.endOffset();
                });
    }

    private void awaitDurability(RemoteHead head) {
        int generation = state.getGeneration();
        long barrierNumber = ++submittedBarrierNumber;
        log.submitBarrier(this, () -> {
            completedBarrierNumber = barrierNumber;
            durableHead = head;
            durableGeneration = generation;
        });
    }

    @Override
    public void setLocalRetention(long retentionMs, long retentionBytes) {
        isEvictionEnabled = true;
        status.requestUsageChecks();
        localRetentionMs = retentionMs;
        localRetentionBytes = retentionBytes;
    }

    /**
     * Evicts the stale offsets that {@code head} covers, since the peers may have evicted their replacement. Any other
     * range stays, because it may be the last good copy. A crash that keeps a hole also keeps the head, which precedes
     * it in the WAL.
     */
    private void evictStaleRanges(RemoteHead head) {
        OffsetRange stale = purgeGuard.findStaleRange(0);
        while (stale != null) {
            OffsetRange covered = head.findCoveredRange(stale.startOffset());
            if (covered == null) {
                return;
            }
            long endOffset = Math.min(covered.endOffset(), stale.endOffset());
            if (covered.startOffset() < endOffset) {
                CodeProbes.recordHit("storage.stale_range_evicted");
                OffsetRange range = new OffsetRange(covered.startOffset(), endOffset);
                absentRangeRemover.accept(() -> replaceWithHole(range, head, range.endOffset()));
                log.shard.loop.execute(this::notifyReadReady);
            }
            stale = purgeGuard.findStaleRange(endOffset);
        }
    }

    @Override
    public void reportExpiry(long endOffset) {
        expiredOffset = endOffset;
        expiryGeneration = state.getGeneration();
        if (endOffset > state.getStartOffset()) {
            log.reportExpiry(endOffset);
        }
    }

    @Override
    public long measureLocalBytes(long offset) {
        long committedOffset = state.tail.getCommittedOffset();
        long sizeBytes = state.measureUnflushedBytes(offset, committedOffset);
        for (Extent extent : state.extents.listExtents(offset, committedOffset)) {
            if (extent.isHeld() && extent.coversSegment() && extent.startOffset() >= offset) {
                sizeBytes += extent.getSizeBytes();
            }
        }
        return sizeBytes;
    }

    @Override
    public @Nullable Long findMaxTimestamp(long offset) {
        Long maxTimestampMs = null;
        for (OffsetRange range = state.findRemoteRange(Math.max(offset, state.getStartOffset()));
                range != null;
                range = state.findRemoteRange(range.endOffset())) {
            for (Extent hole : state.extents.listExtents(range.startOffset(), range.endOffset())) {
                long timestampMs = hole.segment().maxTimestampMs();
                maxTimestampMs = maxTimestampMs == null ? timestampMs : Math.max(maxTimestampMs, timestampMs);
            }
        }
        return maxTimestampMs;
    }

    @Override
    public @Nullable ClusterTime getClusterTime() {
        return log.shard.getClusterTime();
    }

    @Override
    public void setCheckListener(Runnable listener) {
        checkListener = listener;
    }

    @Override
    public void notifyReadReady() {
        log.notifyListener(PartitionLog.Listener::onReadReady);
    }

    void checkRetention() {
        evictSegments();
        checkListener.run();
    }

    private void evictSegments() {
        RemoteHead head = state.getRemoteHead();
        if (head == null || log.bypass.isActive()) {
            return;
        }
        evictStaleRanges(head);
        if (expiryGeneration == state.getGeneration()) {
            // A hole has no other known boundary, so the epoch history would keep every marker above its start.
            log.raiseFirstBatchOffset(expiredOffset);
        }
        if (durableHead == null || durableGeneration != state.getGeneration()) {
            if (completedBarrierNumber == submittedBarrierNumber) {
                awaitDurability(head);
            }
        } else if (isEvictionEnabled) {
            for (Extent extent : selectEvictedExtents(durableHead, head)) {
                CodeProbes.recordHit("storage.segment_evicted");
                replaceWithHole(new OffsetRange(extent.startOffset(), extent.endOffset()), head, 0);
            }
        }
        mergeRemoteHoles(head);
    }

    /** Both heads must cover an extent: a crash may restore the older one, and the newer may have a lost range. */
    private List<Extent> selectEvictedExtents(RemoteHead durable, RemoteHead current) {
        List<Extent> covered = state.extents.listExtents(0, durable.getEndOffset()).stream()
                .filter(extent -> extent.isHeld() && coversExtent(durable, extent) && coversExtent(current, extent))
                .toList();
        int countForSpace = !status.hasSpareSpace()
                ? covered.size()
                : status.isMostlyUsed() ? Math.ceilDiv(covered.size(), LOW_SPACE_EVICTION_DIVISOR) : 0;
        long followingBytes = state.getSizeBytes();
        List<Extent> evicted = new ArrayList<>();
        for (Extent extent : covered) {
            followingBytes -= extent.getSizeBytes();
            if (evicted.size() < countForSpace || exceedsLocalRetention(extent, followingBytes) || isDamaged(extent)) {
                evicted.add(extent);
            }
        }
        return evicted;
    }

    private boolean coversExtent(RemoteHead head, Extent extent) {
        return head.coversRange(Math.max(extent.startOffset(), state.getStartOffset()), extent.endOffset());
    }

    private boolean exceedsLocalRetention(Extent extent, long followingBytes) {
        return (localRetentionBytes != LogConfig.UNLIMITED && followingBytes >= localRetentionBytes)
                || (localRetentionMs != LogConfig.UNLIMITED
                        && log.commitTimes.getMinAgeMs(extent.endOffset()) > localRetentionMs);
    }

    private boolean isDamaged(Extent extent) {
        return state.integrity.hasDamage(extent.startOffset(), extent.endOffset());
    }

    /** Also removes the losses that were declared before a head covered them, and stores a peer's purge offset. */
    private void mergeRemoteHoles(RemoteHead head) {
        for (OffsetRange range = state.findRemoteRange(state.getFirstBatchOffset());
                range != null && range.startOffset() < head.getEndOffset();
                range = state.findRemoteRange(range.endOffset())) {
            List<Extent> holes = state.extents.listExtents(range.startOffset(), range.endOffset());
            long purgeOffset = getRequiredPurgeOffset(range);
            if (holes.size() > 1
                    || holes.stream()
                            .anyMatch(hole -> hole.segment().compaction().purgeOffset() < purgeOffset)
                    || state.integrity.hasDamage(range.startOffset(), range.endOffset())) {
                replaceWithHole(range, head, 0);
            }
        }
    }

    /** Objects record no purge offset, so a log that has skipped {@code range} learns it only from its leader. */
    private long getRequiredPurgeOffset(OffsetRange range) {
        long offset = purgeGuard.getRequiredCleanOffset();
        return offset > range.startOffset() ? Math.min(offset, range.endOffset()) : 0;
    }

    /**
     * The write time of the last offset also bounds those of the others.
     *
     * @param staleEndOffset see {@link ExtentMap#getStaleEndOffset}
     */
    private void replaceWithHole(OffsetRange range, RemoteHead head, long staleEndOffset) {
        long startOffset = range.startOffset();
        long endOffset = range.endOffset();
        List<Extent> replaced = state.extents.listExtents(startOffset, endOffset);
        long sizeBytes = state.measureUnflushedBytes(startOffset, endOffset);
        boolean isFlushed = sizeBytes == 0 && !replaced.isEmpty();
        long maxTimestampMs = isFlushed ? Long.MIN_VALUE : head.entry().maxTimestampMs();
        long purgeOffset = getRequiredPurgeOffset(range);
        long cleanOffset = Math.max(staleEndOffset, purgeOffset);
        for (Extent extent : replaced) {
            sizeBytes += extent.estimateBytes(startOffset, endOffset);
            maxTimestampMs = Math.max(maxTimestampMs, extent.segment().maxTimestampMs());
            CompactionState compaction = extent.segment().compaction();
            if (compaction.isCompacted()) {
                cleanOffset = Math.max(cleanOffset, extent.isHeld() ? endOffset : compaction.cleanOffset());
                purgeOffset =
                        Math.max(purgeOffset, compaction.getPurgeOffset(extent.startOffset(), extent.endOffset()));
            }
        }
        Segment hole = Segment.createHole(state.partitionId, range, sizeBytes, maxTimestampMs)
                .withTimes(new WriteTimes(
                        isFlushed ? replaced.getLast().segment().writeTimeMs() : ClusterTime.UNKNOWN_MS,
                        new CompactionState(cleanOffset, purgeOffset, CompactionState.NO_TOMBSTONES)));
        Replacement replacement = new Replacement(hole, 0, null);
        log.recordRemovalOfDamage();
        List<Segment> unused = state.replaceRange(replacement);
        log.journal.logMutation(EntryHeader.Type.REPLACE, replacement.encodeReplacement(Unpooled.buffer()));
        log.deleteSegmentsWhenDurable(unused);
        coldReader.removeWindows(startOffset, endOffset);
    }
}
