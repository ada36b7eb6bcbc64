package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchVisitor;
import io.runflat.storage.OffsetRange;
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
            case SegmentQuery.ReadStored read -> readStored(read);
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
        // One read of the requested size would end in a batch, of which the next query would read much again.
        boolean hasLargeBatches = !segment.isDense() && segment.maxBatchBytes() > read.sizeBytes() / 4;
        if (hasLargeBatches) {
            scanner.limitReadBytes(Math.max(read.sizeBytes() / 8, segment.indexIntervalBytes() / 4));
        }
        if (segment.hasReferences()) {
            // The share of references varies within a segment, so only the batches that were read predict the next.
            boolean needsSeek = read.positionHint() == SegmentQuery.UNKNOWN_POSITION;
            scanner.startWithReadBytes(
                    Math.max(read.sizeBytes() / 32, needsSeek ? segment.indexIntervalBytes() / 4 : 1));
        }
        if (!seekToBatch(read.offset(), read.positionHint()) || !scanner.loadBatch()) {
            return describeCorruption();
        }
        if (scanner.isAtPlaceholder()) {
            return describePlaceholder();
        }
        int capacityBytes = chooseChunkBytes(read, hasLargeBatches);
        RecordBatches.BatchHandler appender = (buffer, index) -> {
            int sizeBytes = RecordBatches.getSize(buffer, index);
            if (chunk == null) {
                chunk = budget.allocateChunk(
                        Math.max(capacityBytes, sizeBytes), RecordBatches.getBaseOffset(buffer, index));
            } else if (!chunk.hasSpace(sizeBytes)) {
                return false;
            }
            chunk.appendBatch(buffer, index, sizeBytes);
            return true;
        };
        boolean isWhole = scanner.visitBatches(read.offset(), appender);
        Chunk result = Objects.requireNonNull(chunk);
        // With many readers, the requested size is less than a block.
        long endPosition = isWhole ? scanner.getNextPosition() : scanner.getPreviousPosition();
        long startPosition =
                endPosition - (scanner.getReference() == null ? scanner.getStoredBytes() : BatchReference.SIZE);
        try {
            while (isWhole
                    && !scanner.hasReachedReadLimit()
                    && advanceToNextBatch(read, result, endPosition - startPosition, hasLargeBatches)
                    && !scanner.isAtPlaceholder()
                    && result.hasSpace(scanner.getBatchBytes())
                    && result.getSizeBytes() + scanner.getBatchBytes() <= read.sizeBytes()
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

    /** {@code fileBytes} is the part of the segment's file that has yielded the batches of {@code result}. */
    private boolean advanceToNextBatch(
            SegmentQuery.ReadBatches read, Chunk result, long fileBytes, boolean hasLargeBatches) throws IOException {
        int remainingBytes = read.sizeBytes() - result.getSizeBytes();
        if (!segment.hasReferences()) {
            return scanner.nextBatchWithin(
                    remainingBytes,
                    hasLargeBatches || allowsFurtherRead(result.getSizeBytes(), result.getCapacityBytes()));
        }
        scanner.setExpectedBytes(Math.clamp(fileBytes * remainingBytes / result.getSizeBytes(), 0, read.sizeBytes()));
        return scanner.nextBatchWithin(remainingBytes, remainingBytes > read.sizeBytes() / 8);
    }

    private ReadResult readStored(SegmentQuery.ReadStored read) throws IOException {
        scanner.disableReadScaling();
        if (!seekToBatch(read.offset(), read.positionHint()) || !prepareCopy(read.offset())) {
            return describeCorruption();
        }
        if (scanner.isAtPlaceholder()) {
            return describePlaceholder();
        }
        int maxBytes = (int) Math.min(read.sizeBytes(), segment.estimateStoredBytes(Long.MAX_VALUE));
        ByteBuf data = budget.allocateBuffer(Math.max(maxBytes, measureCopy(read.offset())));
        long endOffset;
        long endPosition;
        try {
            do {
                copyData(read.offset(), data);
                endOffset = Math.min(scanner.getNextOffset(), extent.endOffset());
                endPosition = scanner.getNextPosition();
            } while (!scanner.hasReachedReadLimit()
                    && scanner.nextBatch(allowsFurtherRead(data.writerIndex(), maxBytes))
                    && !scanner.isAtPlaceholder()
                    && data.isWritable(measureCopy(read.offset()))
                    && prepareCopy(read.offset()));
        } catch (IOException e) {
            data.release();
            throw e;
        }
        BlockHeader first = BlockHeader.decodeHeader(data, 0, data.writerIndex());
        long startOffset = first != null ? first.baseOffset() : RecordBatches.getBaseOffset(data, 0);
        return new ReadResult.Stored(data, new OffsetRange(startOffset, endOffset), endPosition);
    }

    private @Nullable ByteBuf findWholeBlock(long fromOffset) {
        return scanner.isAtPartialBlock(fromOffset) ? null : scanner.getStoredBlock();
    }

    private int measureCopy(long fromOffset) {
        ByteBuf block = findWholeBlock(fromOffset);
        return block != null ? block.readableBytes() : scanner.getBatchBytes();
    }

    private boolean prepareCopy(long fromOffset) throws IOException {
        return findWholeBlock(fromOffset) != null || scanner.loadBatch();
    }

    private void copyData(long fromOffset, ByteBuf output) {
        ByteBuf block = findWholeBlock(fromOffset);
        if (block != null) {
            output.writeBytes(block);
        } else {
            scanner.visitBatches(fromOffset, (buffer, index) -> {
                output.writeBytes(buffer, index, RecordBatches.getSize(buffer, index));
                return true;
            });
        }
    }

    /**
     * A query is paced and allocated by its requested size, so data that is less dense than the mean must not leave it
     * nearly empty.
     */
    private boolean allowsFurtherRead(int sizeBytes, int capacityBytes) {
        return segment.isDense() && sizeBytes < capacityBytes / 2;
    }

    private int chooseChunkBytes(SegmentQuery.ReadBatches read, boolean hasLargeBatches) {
        if (segment.isDense() || !scanner.isInline()) {
            return (int) Math.min(read.sizeBytes(), segment.batchBytes());
        }
        long remainingBytes = segment.endPosition() - scanner.getNextPosition() + scanner.getBatchBytes();
        int windowBytes =
                hasLargeBatches ? read.sizeBytes() : scanner.getWindow().capacity() - scanner.getBatchIndex();
        return (int) Math.min(Math.min(windowBytes, read.sizeBytes()), remainingBytes);
    }

    private boolean seekToBatch(long offset, long positionHint) throws IOException {
        if (positionHint != SegmentQuery.UNKNOWN_POSITION) {
            scanner.seekTo(offset, positionHint);
            // The previous read may have ended at the limit of its range, so a mismatch here does not prove corruption.
            if (scanner.nextBatch(true)) {
                return true;
            }
        }
        scanner.seekToLastEntry(entry -> entry.offset() <= offset);
        while (scanner.nextBatch(true)) {
            if (scanner.getNextOffset() > offset) {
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
            if (scanner.getNextOffset() <= fromOffset) {
                continue;
            }
            if (!scanner.isAtPartialBlock(fromOffset)) {
                maxTimestampMs = Math.max(maxTimestampMs, scanner.getBatchTimestampMs());
            } else if (scanner.loadBatch()) {
                scanner.visitBatches(fromOffset, (buffer, index) -> {
                    maxTimestampMs = Math.max(maxTimestampMs, RecordBatches.getMaxTimestamp(buffer, index));
                    return true;
                });
            } else {
                break;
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
