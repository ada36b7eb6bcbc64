package io.runflat.storage.log;

import io.runflat.common.RecordBatches;
import io.runflat.storage.LogRanges;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.WorkClass;
import io.runflat.storage.segment.Extent;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures the extents of one log that are compacted or only a part of their segment, by reading each once. Neither the
 * segment's size nor its file positions give a lower bound of their batches without gaps. Owned by the shard's event
 * loop.
 */
final class PartialExtentSizes {
    /**
     * {@code sizeBytes} is the size of the batches from the start of {@code extent} to {@code endOffset}, without gaps.
     */
    private record Measurement(Extent extent, long endOffset, long sizeBytes) {}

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
        measurementsByStartOffset.put(extent.startOffset(), new Measurement(extent, extent.endOffset(), sizeBytes));
    }

    /**
     * Returns a lower bound of the size of the held {@code extent}. It is exact once the reads that this call starts
     * have ended.
     */
    long measureMinBytes(Extent extent) {
        boolean omitsGaps =
                log.getConfig().isCompacted() && extent.segment().compaction().isCompacted();
        if (extent.coversSegment() && !omitsGaps) {
            return extent.getSizeBytes();
        }
        Measurement previous = measurementsByStartOffset.get(extent.startOffset());
        Measurement current = previous == null
                ? new Measurement(extent, extent.startOffset(), 0)
                : new Measurement(extent, previous.endOffset(), previous.sizeBytes());
        // The size of the oldest extent decides no deletion. Retries of a corrupt range would block the other extents.
        if (!isReading
                && extent.startOffset() > log.state.getStartOffset()
                && !(omitsGaps && log.state.integrity.corruptRanges.containsOffset(current.endOffset()))) {
            readNextChunk(current);
        }
        return current.sizeBytes();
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
                                records.range().endOffset(),
                                measurement.sizeBytes() + RecordBatches.measureBytesWithoutGaps(records.data()));
                        measurementsByStartOffset.put(extent.startOffset(), next);
                        readNextChunk(next);
                    }
                });
    }
}
