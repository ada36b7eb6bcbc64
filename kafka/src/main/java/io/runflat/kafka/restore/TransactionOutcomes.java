package io.runflat.kafka.restore;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.history.SummaryScan;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads ahead of a copy until a batch's transaction has ended. As on a broker, the batch is then committed unless an
 * abort batch covers it, because compaction removes commit batches. It does not pass a missing range, which may have
 * that abort batch.
 */
final class TransactionOutcomes {
    enum Outcome {
        COMMITTED,
        ABORTED,
        UNKNOWN
    }

    private final BatchCursor cursor;
    private final Map<Long, Long> lastControlOffsetsByProducerId = new HashMap<>();
    private SummaryScan aborts = createScan(0);

    /** The highest offset whose batch compaction has removed. */
    private long lastRemovedOffset = -1;

    /** The cursor has stopped at a missing range that ends here. */
    private long stopOffset = -1;

    TransactionOutcomes(BatchCursor.Source source) {
        this.cursor = new BatchCursor(source, 0);
    }

    /** {@code batch} is transactional, and its offset ascends from call to call. */
    Outcome findOutcome(ByteBuf batch) throws ObjectStoreException {
        long producerId = RecordBatches.getProducerId(batch, 0);
        long endOffset = RecordBatches.getEndOffset(batch, 0);
        if (cursor.getOffset() <= endOffset) {
            cursor.skipTo(endOffset);
            lastControlOffsetsByProducerId.clear();
            aborts = createScan(endOffset);
        }
        while (!hasControlBatchFrom(producerId, endOffset) && endOffset >= stopOffset) {
            switch (cursor.readStep()) {
                case null -> stopOffset = Long.MAX_VALUE;
                case BatchCursor.Step.Gap gap -> stopOffset = gap.range().endOffset();
                case BatchCursor.Step.Batch next -> recordBatch(next.bytes());
            }
        }
        if (aborts.isAborted(producerId, RecordBatches.getBaseOffset(batch, 0))) {
            return Outcome.ABORTED;
        }
        // A compaction pass ends at the last stable offset, and removes aborted batches in offset order.
        return hasControlBatchFrom(producerId, endOffset) || lastRemovedOffset >= endOffset
                ? Outcome.COMMITTED
                : Outcome.UNKNOWN;
    }

    private boolean hasControlBatchFrom(long producerId, long offset) {
        return lastControlOffsetsByProducerId.getOrDefault(producerId, -1L) >= offset;
    }

    private void recordBatch(ByteBuf batch) {
        long endOffset = RecordBatches.getEndOffset(batch, 0);
        aborts.acceptBatches(batch, 0, RecordBatches.getSize(batch, 0), endOffset);
        if (RecordBatches.isControl(batch, 0)) {
            lastControlOffsetsByProducerId.put(RecordBatches.getProducerId(batch, 0), endOffset - 1);
        } else if (RecordBatches.isGap(batch, 0)) {
            lastRemovedOffset = endOffset - 1;
        }
    }

    private static SummaryScan createScan(long startOffset) {
        return new SummaryScan(new OffsetRange(startOffset, Long.MAX_VALUE));
    }
}
