package io.runflat.storage.log;

import io.runflat.common.DirectoryHealth;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.RangeWriter;
import io.runflat.storage.WorkClass;
import io.runflat.storage.segment.Extent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the intact batches of an extent without trailers to a new segment, which has them. A rewrite that cannot
 * continue leaves the remaining offsets to the next scrub pass. Owned by the shard's event loop.
 */
final class SegmentRewrite {
    private final WalBackedLog log;
    private final ShardResources shard;
    private final ScrubPacer pacer;
    private final Extent source;
    private final OffsetRange range;
    private @Nullable RangeWriter writer;

    private SegmentRewrite(WalBackedLog log, ScrubPacer pacer, Extent source, OffsetRange range) {
        this.log = log;
        this.shard = log.core.shard;
        this.pacer = pacer;
        this.source = source;
        this.range = range;
    }

    /** Returns the rewrite of the first committed, undamaged offsets between the limits that lack trailers. */
    static @Nullable SegmentRewrite findNext(WalBackedLog log, ScrubPacer pacer, long minOffset, long maxOffset) {
        if (log.core.isClosed()) {
            return null;
        }
        long firstOffset = Math.max(minOffset, log.getStartOffset());
        long limitOffset = Math.min(maxOffset, log.getCommittedOffset());
        for (Extent extent : log.state.extents.listExtents(firstOffset, limitOffset)) {
            if (extent.isHeld() && !extent.segment().hasTrailers()) {
                OffsetRange range =
                        findUndamagedRange(log.state.integrity, Math.max(firstOffset, extent.startOffset()));
                long endOffset = Math.min(range.endOffset(), Math.min(extent.endOffset(), limitOffset));
                if (range.startOffset() < endOffset) {
                    return new SegmentRewrite(log, pacer, extent, new OffsetRange(range.startOffset(), endOffset));
                }
            }
        }
        return null;
    }

    private static OffsetRange findUndamagedRange(LogIntegrity integrity, long minOffset) {
        long startOffset = minOffset;
        while (integrity.findEndOfDamage(startOffset) > startOffset) {
            startOffset = integrity.findEndOfDamage(startOffset);
        }
        long endOffset = Long.MAX_VALUE;
        for (OffsetRanges damagedRanges : List.of(integrity.corruptRanges, integrity.lostRanges)) {
            OffsetRange damaged = damagedRanges.findRange(startOffset);
            if (damaged != null) {
                endOffset = Math.min(endOffset, damaged.startOffset());
            }
        }
        return new OffsetRange(startOffset, endOffset);
    }

    OffsetRange getRange() {
        return range;
    }

    /** {@code onFinished} runs in a later task, unless the directory fails. */
    void start(Runnable onFinished) {
        copyBatches(range.startOffset(), onFinished);
    }

    private void copyBatches(long offset, Runnable onFinished) {
        if (!canContinue()) {
            abortRewrite(onFinished);
            return;
        }
        log.ranges.readUnauditedRange(offset, range.endOffset(), RangeEncoding.STORED, WorkClass.SCRUB, data -> {
            // At new damage, the data may come from the tail, which is not compacted.
            if (data instanceof RangeData.Records records
                    && records.times().compaction().equals(source.segment().compaction())) {
                writeBatches(records, onFinished);
            } else {
                abortRewrite(onFinished);
            }
        });
    }

    private void writeBatches(RangeData.Records records, Runnable onFinished) {
        if (writer == null) {
            writer = log.ranges.createCopyWriter(
                    source, new OffsetRange(records.range().startOffset(), range.endOffset()));
        }
        RangeWriter current = writer;
        long expectedEndOffset = records.range().endOffset();
        long delayNanos = pacer.recordRead(records.data().readableBytes());
        current.appendData(records.data(), () -> {
            if (current.getEndOffset() < expectedEndOffset) {
                abortRewrite(onFinished);
            } else if (current.getEndOffset() < range.endOffset()) {
                shard.loop.scheduleNanos(delayNanos, () -> copyBatches(current.getEndOffset(), onFinished));
            } else {
                current.commitRange(source.segment().getTimes(), _ -> shard.loop.scheduleNanos(delayNanos, onFinished));
            }
        });
    }

    /** The copy must not fill the directory, nor hold space while the scrub pauses. */
    boolean canContinue() {
        var status = shard.services.context().status();
        return log.core.containsExtent(source)
                && status.getHealth() == DirectoryHealth.HEALTHY
                && status.hasSpareSpace();
    }

    private void abortRewrite(Runnable onFinished) {
        if (writer != null) {
            writer.abortRange();
        }
        shard.loop.execute(onFinished);
    }
}
