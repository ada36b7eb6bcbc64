package io.runflat.storage.log;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.storage.AbortedBatches;
import io.runflat.storage.LogRanges;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.WorkClass;
import io.runflat.storage.segment.Extent;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures the extents of one log that are compacted, may have aborted batches that compaction will remove, or are only
 * a part of their segment, by reading each once. Neither the segment's size nor its file positions give a lower bound
 * of their batches without gaps. Owned by the shard's event loop.
 */
final class PartialExtentSizes {
    /**
     * {@code sizeBytes} is the size of the batches from the start of {@code extent} to {@code endOffset}, without gaps,
     * and with {@code omitsAborts} also without aborted batches.
     */
    private record Measurement(Extent extent, boolean omitsAborts, long endOffset, long sizeBytes) {}

    private final JournaledLog log;
    private final LogRanges ranges;
    private final Map<Long, Measurement> measurementsByStartOffset = new HashMap<>();
    private boolean isReading;

    PartialExtentSizes(JournaledLog log, LogRanges ranges) {
        this.log = log;
        this.ranges = ranges;
    }

    /** Discards the measurements of extents that were deleted or replaced, wholly or partly. */
    void removeOutdatedMeasurements() {
        measurementsByStartOffset.values().removeIf(measurement -> !log.containsExtent(measurement.extent()));
    }

    /** Saves the read of {@code extent}, whose batches have {@code sizeBytes} without gaps. */
    void recordSize(Extent extent, long sizeBytes) {
        measurementsByStartOffset.put(
                extent.startOffset(), new Measurement(extent, false, extent.endOffset(), sizeBytes));
    }

    /**
     * Returns a lower bound of the size of the held {@code extent}. It is exact once the reads that this call starts
     * have ended.
     */
    long measureMinBytes(Extent extent) {
        boolean omitsGaps =
                log.getConfig().isCompacted() && extent.segment().compaction().isCompacted();
        boolean omitsAborts = !omitsGaps && mayOmitAbortsFrom(extent.startOffset());
        if (omitsAborts
                && extent.endOffset() > log.state.getTransactionHistory().getLastStableOffset(Long.MAX_VALUE)) {
            return 0;
        }
        if (extent.coversSegment() && !omitsGaps && !omitsAborts) {
            return extent.getSizeBytes();
        }
        Measurement previous = measurementsByStartOffset.get(extent.startOffset());
        Measurement current = previous == null || previous.omitsAborts() != omitsAborts
                ? new Measurement(extent, omitsAborts, extent.startOffset(), 0)
                : new Measurement(extent, omitsAborts, previous.endOffset(), previous.sizeBytes());
        // The size of the oldest extent decides no deletion. Retries of a corrupt range would block the other extents.
        if (!isReading
                && extent.startOffset() > log.state.getStartOffset()
                && !((omitsGaps || omitsAborts)
                        && log.state.integrity.corruptRanges.containsOffset(current.endOffset()))) {
            readNextChunk(current);
        }
        return current.sizeBytes();
    }

    /** Returns whether compaction may remove an open or aborted transaction's batch at or above {@code offset}. */
    boolean mayOmitAbortsFrom(long offset) {
        return log.getConfig().isCompacted()
                && log.state.getTransactionHistory().mayHaveBatchFrom(offset);
    }

    /** Counts every transactional batch of a summary, because the index omits their aborts. */
    private int measureMaxAbortedBytes(ByteBuf batches) {
        AbortedBatches aborts = log.state.getTransactionHistory();
        int sizeBytes = 0;
        for (int index = batches.readerIndex();
                index < batches.writerIndex();
                index += RecordBatches.getSize(batches, index)) {
            long offset = RecordBatches.getBaseOffset(batches, index);
            OffsetRange summary = aborts.findSummary(offset);
            if (RecordBatches.isTransactional(batches, index)
                    && (RecordBatches.isControl(batches, index)
                            || (summary != null && summary.containsOffset(offset))
                            || aborts.isAborted(RecordBatches.getProducerId(batches, index), offset))) {
                sizeBytes += RecordBatches.getSize(batches, index);
            }
        }
        return sizeBytes;
    }

    private void readNextChunk(Measurement measurement) {
        Extent extent = measurement.extent();
        isReading = measurement.endOffset() < extent.endOffset();
        if (!isReading) {
            return;
        }
        ranges.readRange(
                measurement.endOffset(), extent.endOffset(), RangeEncoding.BATCHES, WorkClass.BACKFILL, data -> {
                    isReading = false;
                    // A read of a corrupt range returns the tail's batches, which are not compacted.
                    if (data instanceof RangeData.Records records
                            && log.containsExtent(extent)
                            && records.times()
                                    .compaction()
                                    .equals(extent.segment().compaction())) {
                        Measurement next = new Measurement(
                                extent,
                                measurement.omitsAborts(),
                                records.range().endOffset(),
                                measurement.sizeBytes()
                                        + RecordBatches.measureBytesWithoutGaps(records.data())
                                        - (measurement.omitsAborts() ? measureMaxAbortedBytes(records.data()) : 0));
                        measurementsByStartOffset.put(extent.startOffset(), next);
                        readNextChunk(next);
                    }
                });
    }
}
