package io.runflat.storage.segment;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchVisitor;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.MemoryBudget;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers one query with a scanner, on an I/O thread. The offsets of a query are within the extent. */
final class ExtentQueries {
    private final SegmentScanner scanner;
    private final Extent extent;
    private final Segment segment;
    private final MemoryBudget budget;

    private @Nullable Chunk chunk;
    private byte @Nullable [] foundBatch;
    private long maxTimestampMs = Long.MIN_VALUE;

    ExtentQueries(SegmentScanner scanner, Extent extent, MemoryBudget budget) {
        this.scanner = scanner;
        this.extent = extent;
        this.segment = extent.segment();
        this.budget = budget;
    }

    ReadResult runQuery(SegmentQuery query) throws IOException {
        return switch (query) {
            case SegmentQuery.ReadBatches read -> readBatches(read);
            case SegmentQuery.Verify verify -> new SegmentVerifier(scanner, extent, verify).verifyBatches();
            case SegmentQuery.FindTimestamp find -> findTimestamp(find.timestampMs(), find.fromOffset());
            case SegmentQuery.FindMaxTimestamp find -> findMaxTimestamp(find.fromOffset());
        };
    }

    /** Returns false if the visitor has ended the scan. */
    boolean visitBatches(long fromOffset, BatchVisitor visitor) throws IOException {
        scanner.seekToLastEntry(entry -> entry.offset() <= fromOffset);
        while (!scanner.isAtEnd()) {
            long startOffset = Math.max(scanner.getNextOffset(), extent.startOffset());
            boolean isIntact = scanner.nextBatch(true) && scanner.loadBatch();
            if (!isIntact) {
                IndexEntry end = scanner.findEndOfCorruption();
                scanner.seekTo(end.offset(), end.position());
            }
            if (scanner.getNextOffset() <= fromOffset) {
                continue;
            }
            if (!isIntact || scanner.isAtPlaceholder()) {
                visitor.visitCorruptRange(startOffset, Math.min(scanner.getNextOffset(), extent.endOffset()));
            } else if (!scanner.visitBatches(fromOffset, visitor::visitBatch)) {
                return false;
            }
        }
        return true;
    }

    private ReadResult readBatches(SegmentQuery.ReadBatches read) throws IOException {
        if (!seekToBatch(read) || !scanner.loadBatch()) {
            return describeCorruption();
        }
        if (scanner.isAtPlaceholder()) {
            return describePlaceholder();
        }
        int capacityBytes = chooseChunkBytes(read);
        RecordBatches.BatchHandler appender = (buffer, index) -> {
            if (chunk == null) {
                chunk = budget.allocateChunk(capacityBytes, RecordBatches.getBaseOffset(buffer, index));
            }
            chunk.appendBatch(buffer, index, RecordBatches.getSize(buffer, index));
            return true;
        };
        scanner.visitBatches(read.offset(), appender);
        Chunk result = Objects.requireNonNull(chunk);
        long endPosition = scanner.getNextPosition();
        try {
            while (scanner.nextBatch(allowsFurtherRead(result))
                    && !scanner.isAtPlaceholder()
                    && result.hasSpace(scanner.getBatchBytes())
                    && scanner.loadBatch()) {
                scanner.visitBatches(read.offset(), appender);
                endPosition = scanner.getNextPosition();
            }
        } catch (IOException e) {
            result.releaseBuffer();
            throw e;
        }
        return new ReadResult.Batches(result, endPosition);
    }

    /** A query is paced and allocated by its requested size, so a run of copied batches must not leave it nearly empty. */
    private boolean allowsFurtherRead(Chunk result) {
        return segment.hasReferences() && result.getSizeBytes() < result.getCapacityBytes() / 2;
    }

    private int chooseChunkBytes(SegmentQuery.ReadBatches read) {
        if (segment.hasReferences()) {
            return (int) Math.max(scanner.getBatchBytes(), Math.min(read.sizeBytes(), segment.batchBytes()));
        }
        long remainingBytes = segment.endPosition() - scanner.getNextPosition() + scanner.getBatchBytes();
        return (int) Math.min(scanner.getWindow().capacity() - scanner.getBatchIndex(), remainingBytes);
    }

    private boolean seekToBatch(SegmentQuery.ReadBatches read) throws IOException {
        if (read.positionHint() != SegmentQuery.UNKNOWN_POSITION) {
            scanner.seekTo(read.offset(), read.positionHint());
            // The previous read may have ended inside a gap batch, so a mismatch here does not prove corruption.
            if (scanner.nextBatch(true)) {
                return true;
            }
        }
        scanner.seekToLastEntry(entry -> entry.offset() <= read.offset());
        while (scanner.nextBatch(true)) {
            if (scanner.getNextOffset() > read.offset()) {
                return true;
            }
        }
        return false;
    }

    private ReadResult findTimestamp(long timestampMs, long fromOffset) throws IOException {
        scanner.seekToLastEntry(entry -> entry.offset() <= fromOffset || entry.maxTimestampMs() < timestampMs);
        while (scanner.nextBatch(true)) {
            if (scanner.getNextOffset() > fromOffset && scanner.getBatchTimestampMs() >= timestampMs) {
                if (!scanner.loadBatch()) {
                    break;
                }
                if (scanner.isAtPlaceholder()) {
                    return describePlaceholder();
                }
                scanner.visitBatches(fromOffset, (buffer, index) -> {
                    if (RecordBatches.getMaxTimestamp(buffer, index) >= timestampMs
                            && !RecordBatches.isGap(buffer, index)) {
                        foundBatch = ByteBufUtil.getBytes(buffer, index, RecordBatches.getSize(buffer, index));
                    }
                    return foundBatch == null;
                });
                if (foundBatch != null) {
                    return new ReadResult.FoundBatch(foundBatch);
                }
            }
        }
        return scanner.isAtEnd() ? new ReadResult.NoMatch() : describeCorruption();
    }

    private ReadResult findMaxTimestamp(long fromOffset) throws IOException {
        scanner.seekToLastEntry(entry -> entry.offset() <= fromOffset);
        while (scanner.nextBatch(true)) {
            if (scanner.getNextOffset() > fromOffset) {
                maxTimestampMs = Math.max(maxTimestampMs, scanner.getBatchTimestampMs());
            }
        }
        return scanner.isAtEnd() ? new ReadResult.MaxTimestamp(maxTimestampMs) : describeCorruption();
    }

    private ReadResult describeCorruption() throws IOException {
        return new ReadResult.Corrupt(
                scanner.getNextOffset(), scanner.findEndOfCorruption().offset(), false);
    }

    private ReadResult describePlaceholder() {
        return new ReadResult.Corrupt(
                RecordBatches.getBaseOffset(scanner.getWindow(), scanner.getBatchIndex()),
                scanner.getNextOffset(),
                true);
    }
}
