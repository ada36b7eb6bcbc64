package io.runflat.replication;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.storage.AbortedBatches;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.history.SummaryScan;
import org.jspecify.annotations.Nullable;

/**
 * Identifies all aborted batches from one offset of a log up to {@code endOffset}.
 *
 * @param status that of reading the abort batches of a summary; only with {@link ReadStatus#OK} is the lookup usable
 * @param scan null outside a summary
 */
public record AbortLookup(
        ReadStatus status,
        long endOffset,
        AbortedBatches index,
        @Nullable SummaryScan scan) {
    /** Returns the offsets whose abort batches a lookup from {@code offset} needs, or null if the index suffices. */
    public static @Nullable OffsetRange findScanRange(AbortedBatches index, long offset) {
        OffsetRange summary = index.findSummary(offset);
        return summary != null && summary.containsOffset(offset) ? new OffsetRange(offset, summary.endOffset()) : null;
    }

    /** Requires that {@link #findScanRange} returns null. */
    public static AbortLookup createWithoutScan(AbortedBatches index, long offset) {
        OffsetRange summary = index.findSummary(offset);
        return new AbortLookup(ReadStatus.OK, summary == null ? Long.MAX_VALUE : summary.startOffset(), index, null);
    }

    public static AbortLookup createFromScan(ReadStatus status, AbortedBatches index, SummaryScan scan) {
        return new AbortLookup(status, scan.getDecidedOffset(), index, scan);
    }

    /** Returns whether the batch at {@code batchIndex} has aborted records. */
    public boolean isAborted(ByteBuf source, int batchIndex) {
        if (!RecordBatches.isTransactional(source, batchIndex) || RecordBatches.isControl(source, batchIndex)) {
            return false;
        }
        long producerId = RecordBatches.getProducerId(source, batchIndex);
        long baseOffset = RecordBatches.getBaseOffset(source, batchIndex);
        return index.isAborted(producerId, baseOffset) || (scan != null && scan.isAborted(producerId, baseOffset));
    }
}
