package io.runflat.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.CompactionState;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.HeldRange;
import io.runflat.storage.LogConfig;
import io.runflat.storage.LogRanges;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeAuditor;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.RangeWriter;
import io.runflat.storage.ReadAuditor;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteRanges;
import io.runflat.storage.WorkClass;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.Replacement;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentWriter;
import io.runflat.storage.wal.EntryHeader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Describes the ranges of one log and publishes their replacements. Owned by the shard's event loop. */
final class RangeTracker implements LogRanges {
    private final JournaledLog log;
    private final LogState state;
    private final DamageTracker damage;
    private final ColdLogReader coldReader;
    private final RangeReader reader;
    private final PurgeGuard purgeGuard;
    private final PartialExtentSizes extentSizes;

    /** The first absent offset before each replacement or deletion that is not yet durable, in WAL order. */
    private final Deque<Long> undurableAbsentOffsets = new ArrayDeque<>(0);

    private long requiredCleanOffset;
    private @Nullable RangeAuditor auditor;
    private @Nullable AuditGate auditGate;
    private @Nullable RemoteRangeTracker remote;

    RangeTracker(JournaledLog log, DamageTracker damage, ColdLogReader coldReader) {
        this.log = log;
        this.state = log.state;
        this.damage = damage;
        this.coldReader = coldReader;
        this.reader = new RangeReader(log, damage);
        this.purgeGuard = new PurgeGuard(log);
        this.extentSizes = new PartialExtentSizes(log, this);
    }

    @Override
    public void setAuditor(RangeAuditor auditor) {
        this.auditor = auditor;
    }

    @Override
    public @Nullable RangeAuditor getAuditor() {
        return auditor;
    }

    @Override
    public List<AbsentRange> listAbsentRanges() {
        if (!state.extents.hasHoles()) {
            return List.of();
        }
        List<AbsentRange> ranges = new ArrayList<>();
        for (Extent hole : state.extents.getHoles()) {
            long offset = Math.max(hole.startOffset(), state.getFirstBatchOffset());
            while (offset < hole.endOffset()) {
                OffsetRange omitted = findLostOrRemoteRange(offset);
                long endOffset = omitted == null ? hole.endOffset() : Math.min(hole.endOffset(), omitted.startOffset());
                if (Math.max(offset, state.getStartOffset()) < endOffset) {
                    ranges.add(
                            new AbsentRange(new OffsetRange(offset, endOffset), hole.estimateBytes(offset, endOffset)));
                }
                offset = omitted == null ? hole.endOffset() : omitted.endOffset();
            }
        }
        return ranges;
    }

    private @Nullable OffsetRange findLostOrRemoteRange(long offset) {
        OffsetRange lost = state.integrity.lostRanges.findRange(offset);
        OffsetRange remoteRange = state.findRemoteRange(offset);
        return lost == null || (remoteRange != null && remoteRange.startOffset() < lost.startOffset())
                ? remoteRange
                : lost;
    }

    @Override
    public @Nullable OffsetRange findRemoteRange(long offset) {
        return state.findRemoteRange(offset);
    }

    @Override
    public RemoteRanges getRemote() {
        if (remote == null) {
            remote = new RemoteRangeTracker(log, purgeGuard, this::removeAbsentRange, coldReader);
        }
        return remote;
    }

    void checkRemoteRetention() {
        if (remote != null) {
            remote.checkRetention();
        }
    }

    @Override
    public long getContiguousDurableOffset() {
        long offset = Math.min(log.journal.getDurableOffset(), findFirstAbsentOffset());
        return undurableAbsentOffsets.isEmpty() ? offset : Math.min(offset, Collections.min(undurableAbsentOffsets));
    }

    @Override
    public boolean isUnsorted(long offset) {
        Extent extent = state.extents.findExtent(offset);
        return extent != null
                && extent.isHeld()
                && log.shard.services.segmentFiles().isUnsorted(extent.segment());
    }

    @Override
    public long estimateBytes(long startOffset, long endOffset) {
        if (log.isClosed()) {
            // The memory of its tail may have been released.
            return 0;
        }
        return state.measureUnflushedBytes(startOffset, Math.min(endOffset, state.tail.getEndOffset()))
                + state.extents.listExtents(startOffset, endOffset).stream()
                        .mapToLong(extent -> extent.estimateBytes(startOffset, endOffset))
                        .sum();
    }

    @Override
    public List<HeldRange> listHeldRanges() {
        return state.extents.getExtents().stream()
                .filter(Extent::isHeld)
                .map(extent -> new HeldRange(
                        new OffsetRange(extent.startOffset(), extent.endOffset()),
                        extent.getSizeBytes(),
                        extent.segment().getTimes()))
                .toList();
    }

    @Override
    public long getMaxSegmentBytes() {
        return log.getMaxSegmentBytes();
    }

    @Override
    public long getMinAgeMs(long endOffset) {
        return log.commitTimes.getMinAgeMs(endOffset);
    }

    @Override
    public long findRangeStart(long offset) {
        Extent extent = state.extents.findExtent(offset);
        return extent != null ? extent.startOffset() : state.extents.findLastEnd(offset);
    }

    @Override
    public void readRange(
            long offset, long endOffset, RangeEncoding encoding, WorkClass workClass, Consumer<RangeData> callback) {
        long firstOffset = Math.max(offset, state.getStartOffset());
        Runnable read = () -> reader.readRange(
                offset, Math.min(endOffset, findReadLimit(firstOffset)), encoding, workClass, callback);
        if (auditGate != null && auditGate.findReadLimit(firstOffset) == firstOffset) {
            auditGate.awaitAudit(firstOffset, read);
        } else {
            read.run();
        }
    }

    @Override
    public void readUnauditedRange(
            long offset, long endOffset, RangeEncoding encoding, WorkClass workClass, Consumer<RangeData> callback) {
        reader.readRange(offset, endOffset, encoding, workClass, callback);
    }

    /** See {@link AuditGate#findReadLimit}. */
    long findReadLimit(long offset) {
        return auditGate == null ? Long.MAX_VALUE : auditGate.findReadLimit(offset);
    }

    /** See {@link AuditGate#requestAudit}. */
    ReadStatus requestAudit(long offset) {
        return Objects.requireNonNull(auditGate).requestAudit(offset);
    }

    /** A log that has no segment without trailers never gets one. */
    @Override
    public void setReadAuditor(ReadAuditor readAuditor) {
        boolean needsAudits = state.extents.getExtents().stream()
                .anyMatch(extent -> extent.isHeld() && !extent.segment().hasTrailers());
        auditGate = needsAudits ? new AuditGate(log, readAuditor) : null;
    }

    @Override
    public RangeWriter createWriter(long startOffset, long endOffset, WorkClass workClass) {
        return new ReplacementWriter(
                log, damage, purgeGuard, new OffsetRange(startOffset, endOffset), workClass, this::publishReplacement);
    }

    /**
     * Returns a writer for an unchanged copy of {@code source}. It replaces nothing once a part of that is replaced.
     */
    RangeWriter createCopyWriter(Extent source, OffsetRange range) {
        return new ReplacementWriter(log, damage, purgeGuard, range, WorkClass.SCRUB, (replacement, onDurable) -> {
            if (log.containsExtent(source)) {
                CodeProbes.recordHit("storage.segment_rewritten");
                publishReplacement(replacement, onDurable);
            } else {
                log.shard.services.segmentFiles().deleteSegments(List.of(replacement.segment()));
                onDurable.run();
            }
        });
    }

    @Override
    public int measureValidPrefix(ByteBuf data, OffsetRange range) {
        return SegmentWriter.measureValidPrefix(
                data, range.startOffset(), Math.min(range.endOffset(), state.tail.getCommittedOffset()), state.epochs);
    }

    @Override
    public long getTruncatableBytes(OffsetRange range) {
        Extent extent = findTruncatableExtent(range.endOffset());
        return extent == null ? 0 : extent.segment().batchBytes();
    }

    @Override
    public void reportExpiry(long endOffset) {
        if (endOffset > state.getStartOffset()) {
            log.reportExpiry(endOffset);
        }
    }

    @Override
    public void setRequiredCleanOffset(long offset) {
        requiredCleanOffset = offset;
    }

    @Override
    public boolean requestFlush(long endOffset) {
        log.flushProgress.requiredEndOffset = endOffset;
        return state.tail.getFlushedOffset() < endOffset && state.tail.getFlushableBytes() > 0;
    }

    @Override
    public boolean canFlush() {
        return !log.shard.services.context().status().hasRecentDiskFullError();
    }

    @Override
    public void recordCompactedSize(OffsetRange range, CompactionState compaction, long sizeBytes) {
        Extent extent = state.extents.findExtent(range.startOffset());
        if (log.getConfig().retentionBytes() != LogConfig.UNLIMITED
                && extent != null
                && range.equals(new OffsetRange(extent.startOffset(), extent.endOffset()))
                && compaction.equals(extent.segment().compaction())) {
            extentSizes.recordSize(extent, sizeBytes);
        }
    }

    PartialExtentSizes getExtentSizes() {
        return extentSizes;
    }

    long getRequiredCleanOffset() {
        return requiredCleanOffset;
    }

    @Override
    public long getCompactedEndOffset() {
        return state.extents.getCompactedEndOffset();
    }

    @Override
    public boolean admitRange(OffsetRange range, CompactionState compaction) {
        return purgeGuard.admitRange(range, compaction);
    }

    @Override
    public @Nullable OffsetRange findStaleRange(long offset) {
        return purgeGuard.findStaleRange(offset);
    }

    @Override
    public boolean hasUndurableReplacement() {
        return !undurableAbsentOffsets.isEmpty();
    }

    @Override
    public long getPurgeOffset() {
        return purgeGuard.getPurgeOffset();
    }

    @Override
    public void setPeerPurgeOffset(long offset) {
        purgeGuard.setPeerPurgeOffset(offset);
    }

    /** The deletion of an absent range raises the contiguous durable offset only once a crash cannot undo it. */
    void raiseStartOffset(long offset) {
        if (!log.isClosed() && offset > state.getStartOffset() && state.extents.hasHoles()) {
            removeAbsentRange(() -> log.raiseStartOffset(offset));
        } else {
            log.raiseStartOffset(offset);
        }
    }

    private void removeAbsentRange(Runnable mutation) {
        retainAbsentOffset();
        mutation.run();
        if (log.bypass.cancelDeferredAction(this)) {
            // The last two changes become durable together.
            undurableAbsentOffsets.add(
                    Math.min(undurableAbsentOffsets.removeLast(), undurableAbsentOffsets.removeLast()));
        }
        log.submitBarrier(this, this::releaseAbsentOffset);
    }

    private void retainAbsentOffset() {
        undurableAbsentOffsets.add(findFirstAbsentOffset());
    }

    private void releaseAbsentOffset() {
        undurableAbsentOffsets.remove();
        log.notifyListener(PartitionLog.Listener::onDurableAdvanced);
    }

    long findFirstAbsentOffset() {
        List<AbsentRange> ranges = listAbsentRanges();
        return ranges.isEmpty() ? Long.MAX_VALUE : ranges.getFirst().range().startOffset();
    }

    /** Truncates the files with an unused suffix, since a crash may have preceded or undone their truncation. */
    void repeatTruncations() {
        for (Extent extent : state.extents.getExtents()) {
            if (extent.endOffset() < extent.segment().endOffset()
                    && findTruncatableExtent(extent.endOffset()) != null) {
                log.shard.submitter.submitBarrier(() -> truncateFile(extent));
            }
        }
    }

    /** A truncation frees nothing in shared files. */
    private @Nullable Extent findTruncatableExtent(long endOffset) {
        Extent extent = state.extents.findTruncatableExtent(endOffset);
        return extent == null
                        || log.shard.services.segmentFiles().getSharedFiles().containsSegment(extent.segment())
                ? null
                : extent;
    }

    private void truncateFile(Extent extent) {
        DirectoryServices services = log.shard.services;
        EpochHistory epochs = state.epochs.createCopy();
        services.context()
                .background()
                .submitTask(0, () -> services.segmentWriter().truncateFile(extent, epochs));
    }

    private void publishReplacement(Replacement replacement, Runnable onDurable) {
        CodeProbes.recordHit("storage.range_replaced");
        log.bypass.updateJournal();
        retainAbsentOffset();
        log.recordRemovalOfDamage();
        List<Segment> unused = state.replaceRange(replacement);
        long baseOffset = replacement.segment().baseOffset();
        // Determined now, because a later replacement may not be durable at the barrier.
        Extent prefix = findTruncatableExtent(baseOffset);
        log.journal.logMutation(EntryHeader.Type.REPLACE, replacement.encodeReplacement(Unpooled.buffer()));
        coldReader.removeWindows(
                replacement.segment().baseOffset(), replacement.segment().endOffset());
        log.shard.submitter.submitBarrier(() -> {
            // Separate from retention's deletions, which on a full disk may run before their WAL entries are durable.
            log.shard.services.segmentFiles().deleteSegments(unused);
            if (prefix != null && baseOffset < prefix.segment().endOffset()) {
                truncateFile(prefix);
            }
            releaseAbsentOffset();
            onDurable.run();
        });
        log.notifyListener(PartitionLog.Listener::onReadReady);
    }
}
