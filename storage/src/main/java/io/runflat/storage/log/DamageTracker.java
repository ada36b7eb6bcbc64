package io.runflat.storage.log;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.CodeProbes;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.LogDamage;
import io.runflat.storage.LostRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.history.BatchSequence;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.IndexEntry;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentQuery;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Records what reads, the scrub and repairs find in one log. Owned by the shard's event loop.
 *
 * <p>A corrupt range extends to the next index entry. Above 1,024 ranges in a log, the nearest ones are merged.
 */
final class DamageTracker implements LogDamage {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamageTracker.class);
    /** A corrupt range is read again at most this often, which finds a file that was restored. */
    private static final long RECHECK_INTERVAL_MS = 1_000;

    /** Keeps a description near 26 KiB. A range with more sequences takes several. */
    private static final int MAX_LOST_SEQUENCES = 1_024;

    private final JournaledLog log;
    private final ShardResources shard;
    private final Runnable onFirstCorruption;
    private final LogState state;
    private final LogIntegrity integrity;
    private final Set<Long> listedSegmentIds = new HashSet<>();
    private long nextRecheckMs = Long.MIN_VALUE;
    private long nextSweepMs;
    private long sweepOffset;
    private boolean sweepRunning;

    DamageTracker(JournaledLog log, Runnable onFirstCorruption) {
        this.log = log;
        this.shard = log.shard;
        this.onFirstCorruption = onFirstCorruption;
        this.state = log.state;
        this.integrity = state.integrity;
        this.nextSweepMs = shard.getTickTimeMs() + RECHECK_INTERVAL_MS;
    }

    @Override
    public @Nullable OffsetRange findCorruptRange(long offset) {
        return integrity.corruptRanges.findRange(offset);
    }

    @Override
    public @Nullable OffsetRange findLostRange(long offset) {
        return integrity.lostRanges.findRange(offset);
    }

    @Override
    public boolean markLost(OffsetRange range) {
        long offset = Math.max(range.startOffset(), state.getFirstBatchOffset());
        Extent extent = state.extents.findExtent(offset);
        long endOffset = extent != null && !extent.isHeld()
                ? extent.endOffset()
                : integrity.corruptRanges.findEndOfRange(offset);
        RemoteHead head = state.getRemoteHead();
        OffsetRange covered = head == null ? null : head.findCoveredRange(offset);
        if (covered != null) {
            endOffset = Math.min(endOffset, covered.startOffset());
        }
        boolean isNew = addLostRange(offset, Math.min(range.endOffset(), endOffset));
        if (isNew) {
            shard.loop.execute(() -> {
                log.notifyListener(PartitionLog.Listener::onReadReady);
                log.notifyListener(PartitionLog.Listener::onDurableAdvanced);
            });
        }
        return isNew;
    }

    @Override
    public LostRange describeLostRange(long offset, long endOffset) {
        // The timestamp is an upper bound only within its extent.
        Extent extent = Objects.requireNonNull(state.extents.findExtent(offset));
        long limitOffset =
                Math.min(extent.endOffset(), Math.min(endOffset, integrity.lostRanges.findEndOfRange(offset)));
        limitOffset = Math.min(limitOffset, offset + Integer.MAX_VALUE);
        List<BatchSequence> sequences = state.producers.listCommittedBatches(offset, limitOffset);
        if (sequences.size() > MAX_LOST_SEQUENCES) {
            limitOffset = sequences.get(MAX_LOST_SEQUENCES).baseOffset();
            sequences = sequences.subList(0, MAX_LOST_SEQUENCES);
        }
        return new LostRange(
                new OffsetRange(offset, limitOffset),
                extent.segment().maxTimestampMs(),
                ByteBufUtil.getBytes(BatchSequence.encodeSequences(sequences)));
    }

    /**
     * Returns the status of a read at {@code offset} of {@code extent}, or null if the data is held and no damage is
     * known.
     */
    @Nullable
    ReadStatus checkOffset(Extent extent, long offset) {
        boolean isCorrupt = extent.isHeld() && integrity.corruptRanges.containsOffset(offset);
        if (isCorrupt && shard.getTickTimeMs() >= nextRecheckMs) {
            nextRecheckMs = shard.getTickTimeMs() + RECHECK_INTERVAL_MS;
            recheckExtent(extent, offset, null, () -> {});
        }
        if (integrity.lostRanges.containsOffset(offset)) {
            return ReadStatus.LOST;
        }
        if (!extent.isHeld()) {
            return ReadStatus.ABSENT;
        }
        return isCorrupt ? ReadStatus.FAILED : null;
    }

    /**
     * Reads the start of the next corrupt range again, so that a restored file is used even if no consumer asks for it.
     */
    void recheckNextRange() {
        if (sweepRunning || shard.getTickTimeMs() < nextSweepMs) {
            return;
        }
        OffsetRange range = integrity.corruptRanges.findRange(sweepOffset);
        long offset = range == null ? 0 : Math.max(sweepOffset, range.startOffset());
        Extent extent = state.extents.findNextHeldExtent(offset);
        if (range == null || extent == null) {
            sweepOffset = 0;
            nextSweepMs = shard.getTickTimeMs() + RECHECK_INTERVAL_MS;
            return;
        }
        sweepOffset = Math.min(range.endOffset(), extent.endOffset());
        sweepRunning = true;
        recheckExtent(extent, Math.max(offset, extent.startOffset()), null, () -> sweepRunning = false);
    }

    /** Verifies the batch at {@code offset}, unless it is the first of its segment. */
    void verifyBatch(long offset, Runnable onFinished) {
        Extent extent = state.extents.findExtent(offset);
        if (extent == null || !extent.isHeld() || extent.segment().baseOffset() == offset || log.isClosed()) {
            onFinished.run();
        } else {
            verifyExtent(
                    extent,
                    new SegmentQuery.Verify(
                            offset, null, offset + 1, shard.config.segments().ioBytes()),
                    false,
                    _ -> onFinished.run());
        }
    }

    /**
     * Records the findings before it runs {@code callback}. {@code rebuildsIndex} also writes the missing index slots.
     */
    void verifyExtent(Extent extent, SegmentQuery.Verify query, boolean rebuildsIndex, Consumer<ReadResult> callback) {
        EpochHistory epochs = state.epochs.createCopy();
        Consumer<ReadResult> handler = result -> shard.loop.execute(() -> {
            boolean isCurrent = log.containsExtent(extent);
            if (isCurrent && result instanceof ReadResult.Verified verified) {
                recordVerification(extent, verified);
            } else if (rebuildsIndex && !state.extents.usesSegment(extent.segment())) {
                // The write may have recreated the index of a segment that was deleted meanwhile.
                log.deleteSegmentsWhenDurable(List.of(extent.segment()));
            }
            callback.accept(isCurrent ? result : new ReadResult.Unavailable());
        });
        if (!rebuildsIndex) {
            shard.services.segmentReader().submitQuery(extent, epochs, query, handler);
            return;
        }
        shard.services.context().background().submitTask(0, () -> {
            ReadResult result = new ReadResult.Unavailable();
            try {
                result = shard.services.segmentWriter().rebuildIndex(extent, epochs, query);
            } finally {
                handler.accept(result);
            }
        });
    }

    /** Ignores the offsets of {@code range} that {@code segment} no longer provides. */
    void recordSegmentCorruption(Segment segment, ReadResult.Corrupt range) {
        for (Extent extent : List.copyOf(state.extents.listExtents(range.startOffset(), range.endOffset()))) {
            if (extent.isHeld() && extent.segment().id() == segment.id()) {
                recordCorruption(extent, range);
            }
        }
    }

    /**
     * See {@link io.runflat.storage.segment.SegmentOwner#listUndamagedExtents}. One call runs at a time per segment.
     */
    void listUndamagedExtents(Segment segment, Consumer<List<Extent>> callback) {
        long firstOffset = state.getFirstBatchOffset();
        List<Extent> extents =
                state.extents.listExtents(Math.max(firstOffset, segment.baseOffset()), Long.MAX_VALUE).stream()
                        .filter(extent -> extent.isHeld() && extent.segment().id() == segment.id())
                        .map(extent -> new Extent(
                                extent.segment(),
                                Math.max(firstOffset, extent.startOffset()),
                                extent.endOffset(),
                                extent.firstEntry()))
                        .toList();
        if (!extents.isEmpty()
                && extents.stream().noneMatch(extent -> integrity.hasDamage(extent.startOffset(), extent.endOffset()))
                && listedSegmentIds.add(segment.id())) {
            log.submitBarrier(() -> {
                listedSegmentIds.remove(segment.id());
                callback.accept(extents);
            });
        }
    }

    void recordCorruption(Extent extent, ReadResult.Corrupt range) {
        long startOffset = Math.max(range.startOffset(), Math.max(extent.startOffset(), state.getFirstBatchOffset()));
        long endOffset = Math.min(range.endOffset(), extent.endOffset());
        if (startOffset >= endOffset) {
            return;
        }
        if (endOffset <= state.getStartOffset()) {
            log.raiseFirstBatchOffset(endOffset);
        } else if (range.isPlaceholder()) {
            if (integrity.corruptRanges.removeRange(startOffset, endOffset)) {
                log.recordIntegrityChange();
            }
            addLostRange(startOffset, endOffset);
        } else {
            addCorruptRange(extent.segment(), startOffset, endOffset);
        }
    }

    /** Continues as long as it finds intact batches where corruption was known. */
    private void recheckExtent(Extent extent, long offset, @Nullable IndexEntry startHint, Runnable onFinished) {
        var query = new SegmentQuery.Verify(
                offset, startHint, extent.endOffset(), shard.config.segments().ioBytes() / 4);
        verifyExtent(extent, query, false, result -> {
            if (result instanceof ReadResult.Verified verified
                    && verified.corruptRanges().isEmpty()) {
                long nextOffset = Math.max(offset, verified.end().offset());
                OffsetRange next = integrity.corruptRanges.findRange(nextOffset);
                if (next != null && Math.max(nextOffset, next.startOffset()) < extent.endOffset()) {
                    IndexEntry hint = next.containsOffset(nextOffset) ? verified.end() : null;
                    nextRecheckMs = shard.getTickTimeMs() + RECHECK_INTERVAL_MS;
                    recheckExtent(extent, Math.max(nextOffset, next.startOffset()), hint, onFinished);
                    return;
                }
            }
            onFinished.run();
        });
    }

    private void addCorruptRange(Segment segment, long startOffset, long endOffset) {
        boolean isFirst = !integrity.isDamaged();
        if (!integrity.addCorruptRange(startOffset, endOffset)) {
            return;
        }
        CodeProbes.recordHit("storage.segment_corruption");
        // A missing segment has thousands of ranges.
        LOGGER.atLevel(isFirst ? Level.WARN : Level.DEBUG)
                .log(
                        "Partition {} has corrupt or missing segment data at {}, in segments/{}.*. It is repaired from other replicas; replace the disk if this recurs",
                        state.partitionId,
                        new OffsetRange(startOffset, endOffset),
                        segment.getBaseName());
        nextRecheckMs = shard.getTickTimeMs() + RECHECK_INTERVAL_MS;
        log.recordIntegrityChange();
        if (isFirst) {
            onFirstCorruption.run();
        }
        log.notifyListener(listener -> listener.onCorruptionFound(startOffset, endOffset));
    }

    private boolean addLostRange(long startOffset, long endOffset) {
        boolean isNew = integrity.lostRanges.addRange(startOffset, endOffset);
        if (isNew) {
            publishLostRange();
        }
        return isNew;
    }

    /**
     * Persists a new lost range. The listener runs in its own task, because the caller may be inside a fetch or an
     * append.
     */
    void publishLostRange() {
        log.recordIntegrityChange();
        shard.loop.execute(() -> log.notifyListener(PartitionLog.Listener::onLostRangeAdded));
    }

    /** A scan may pass offsets that its segment no longer provides. Those findings are ignored. */
    private void recordVerification(Extent extent, ReadResult.Verified result) {
        result.corruptRanges().forEach(range -> recordCorruption(extent, range));
        long offset = Math.max(result.startOffset(), extent.startOffset());
        long endOffset = Math.min(result.end().offset(), extent.endOffset());
        boolean changed = false;
        for (ReadResult.Corrupt range : result.corruptRanges()) {
            changed |= integrity.removeDamage(offset, Math.min(range.startOffset(), endOffset));
            offset = Math.max(offset, range.endOffset());
        }
        if (integrity.removeDamage(offset, endOffset) || changed) {
            log.recordIntegrityChange();
        }
    }
}
