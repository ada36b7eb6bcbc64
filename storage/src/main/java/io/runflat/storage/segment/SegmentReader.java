package io.runflat.storage.segment;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.EventLoop;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchVisitor;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.io.MonitoredLoop;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.MemoryBudget;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Runs queries on the read loops. Callers first get their cost from the background budget. A file is open only during a query. Thread-safe. */
public final class SegmentReader {
    private final DirectoryContext context;
    private final MemoryBudget budget;
    private final List<ReadBuffer> readBuffers;

    public SegmentReader(DirectoryContext context, MemoryBudget budget, List<EventLoop> readLoops) {
        this.context = context;
        this.budget = budget;
        this.readBuffers = readLoops.stream()
                .map(loop -> new ReadBuffer(new MonitoredLoop(loop)))
                .toList();
    }

    public List<MonitoredLoop> getLoops() {
        return readBuffers.stream().map(ReadBuffer::getLoop).toList();
    }

    /** {@code callback} runs on any thread. {@code epochs} must not change. */
    public void submitQuery(Segment segment, EpochHistory epochs, SegmentQuery query, Consumer<ReadResult> callback) {
        if (context.status().isStopped()) {
            callback.accept(new ReadResult.Unavailable());
            return;
        }
        int readBytes = switch (query) {
            case SegmentQuery.ReadBatches read -> read.sizeBytes();
            case SegmentQuery.Verify verify ->
                Math.min(verify.sizeBytes(), context.config().segments().ioBytes());
            default ->
                Math.min(
                        2 * segment.indexIntervalBytes(),
                        context.config().segments().ioBytes());
        };
        ReadBuffer buffer = findLeastBusyBuffer();
        buffer.getLoop().submitTask(0, () -> {
            ReadResult result = new ReadResult.Unavailable();
            if (!context.status().isStopped()) {
                try (SegmentScanner scanner = new SegmentScanner(context, segment, epochs, buffer, readBytes)) {
                    result = runQuery(scanner, segment, query);
                } catch (IOException e) {
                    context.status().failDirectory(e);
                }
            }
            callback.accept(result);
        });
    }

    /**
     * Verifies the batches from the one that contains {@code fromOffset}, on the calling thread and without pacing. Only
     * for a directory that is not in use. Returns false if the visitor has ended the scan.
     */
    public boolean scanSegment(Segment segment, EpochHistory epochs, long fromOffset, BatchVisitor visitor)
            throws IOException {
        int readBytes = context.config().segments().ioBytes();
        try (SegmentScanner scanner = new SegmentScanner(context, segment, epochs, readBuffers.getFirst(), readBytes)) {
            scanner.seekToLastEntry(entry -> entry.offset() <= fromOffset);
            while (!scanner.isAtEnd()) {
                if (!scanner.nextBatch(true) || !scanner.loadBatch()) {
                    IndexEntry end = scanner.findEndOfCorruption();
                    if (end.offset() > fromOffset) {
                        visitor.visitCorruptRange(scanner.getNextOffset(), end.offset());
                    }
                    scanner.seekTo(end.offset(), end.position());
                } else if (scanner.getNextOffset() > fromOffset && scanner.isAtPlaceholder()) {
                    ReadResult.Corrupt range = describePlaceholder(scanner);
                    visitor.visitCorruptRange(range.startOffset(), range.endOffset());
                } else if (scanner.getNextOffset() > fromOffset
                        && !visitor.visitBatch(scanner.getWindow(), scanner.getBatchIndex())) {
                    return false;
                }
            }
        }
        return true;
    }

    private ReadBuffer findLeastBusyBuffer() {
        ReadBuffer best = readBuffers.getFirst();
        for (ReadBuffer buffer : readBuffers) {
            if (buffer.getLoop().getPendingCount() < best.getLoop().getPendingCount()) {
                best = buffer;
            }
        }
        return best;
    }

    private ReadResult runQuery(SegmentScanner scanner, Segment segment, SegmentQuery query) throws IOException {
        return switch (query) {
            case SegmentQuery.ReadBatches read -> readBatches(scanner, segment, read);
            case SegmentQuery.Verify verify -> new SegmentVerifier(scanner, segment, verify).verifyBatches();
            case SegmentQuery.FindTimestamp find -> findTimestamp(scanner, find.timestampMs(), find.fromOffset());
            case SegmentQuery.FindMaxTimestamp find -> findMaxTimestamp(scanner, find.fromOffset());
        };
    }

    private ReadResult readBatches(SegmentScanner scanner, Segment segment, SegmentQuery.ReadBatches read)
            throws IOException {
        if (!seekToBatch(scanner, read) || !scanner.loadBatch()) {
            return describeCorruption(scanner);
        }
        if (scanner.isAtPlaceholder()) {
            return describePlaceholder(scanner);
        }
        Chunk chunk = budget.allocateChunk(
                chooseChunkBytes(scanner, segment, read),
                RecordBatches.getBaseOffset(scanner.getWindow(), scanner.getBatchIndex()));
        long endPosition;
        try {
            do {
                chunk.appendBatch(scanner.getWindow(), scanner.getBatchIndex(), scanner.getBatchBytes());
                endPosition = scanner.getNextPosition();
            } while (scanner.nextBatch(allowsFurtherRead(segment, chunk))
                    && !scanner.isAtPlaceholder()
                    && chunk.hasSpace(scanner.getBatchBytes())
                    && scanner.loadBatch());
        } catch (IOException e) {
            chunk.releaseBuffer();
            throw e;
        }
        return new ReadResult.Batches(chunk, endPosition);
    }

    /** A query is paced and allocated by its requested size, so a run of copied batches must not leave it nearly empty. */
    private static boolean allowsFurtherRead(Segment segment, Chunk chunk) {
        return segment.hasReferences() && chunk.getSizeBytes() < chunk.getCapacityBytes() / 2;
    }

    private static int chooseChunkBytes(SegmentScanner scanner, Segment segment, SegmentQuery.ReadBatches read) {
        if (segment.hasReferences()) {
            return (int) Math.max(scanner.getBatchBytes(), Math.min(read.sizeBytes(), segment.batchBytes()));
        }
        long remainingBytes = segment.endPosition() - scanner.getNextPosition() + scanner.getBatchBytes();
        return (int) Math.min(scanner.getWindow().capacity() - scanner.getBatchIndex(), remainingBytes);
    }

    private static boolean seekToBatch(SegmentScanner scanner, SegmentQuery.ReadBatches read) throws IOException {
        if (read.positionHint() != SegmentQuery.UNKNOWN_POSITION) {
            scanner.seekTo(read.offset(), read.positionHint());
            // A repair may have moved the batch, so a mismatch here does not prove corruption.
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

    private static ReadResult findTimestamp(SegmentScanner scanner, long timestampMs, long fromOffset)
            throws IOException {
        scanner.seekToLastEntry(entry -> entry.offset() <= fromOffset || entry.maxTimestampMs() < timestampMs);
        while (scanner.nextBatch(true)) {
            if (scanner.getNextOffset() > fromOffset && scanner.getBatchTimestampMs() >= timestampMs) {
                if (!scanner.loadBatch()) {
                    break;
                }
                if (scanner.isAtPlaceholder()) {
                    return describePlaceholder(scanner);
                }
                return new ReadResult.FoundBatch(
                        ByteBufUtil.getBytes(scanner.getWindow(), scanner.getBatchIndex(), scanner.getBatchBytes()));
            }
        }
        return scanner.isAtEnd() ? new ReadResult.NoMatch() : describeCorruption(scanner);
    }

    private static ReadResult findMaxTimestamp(SegmentScanner scanner, long fromOffset) throws IOException {
        scanner.seekToLastEntry(entry -> entry.offset() <= fromOffset);
        long maxTimestampMs = Long.MIN_VALUE;
        while (scanner.nextBatch(true)) {
            if (scanner.getNextOffset() > fromOffset) {
                maxTimestampMs = Math.max(maxTimestampMs, scanner.getBatchTimestampMs());
            }
        }
        return scanner.isAtEnd() ? new ReadResult.MaxTimestamp(maxTimestampMs) : describeCorruption(scanner);
    }

    private static ReadResult describeCorruption(SegmentScanner scanner) throws IOException {
        return new ReadResult.Corrupt(
                scanner.getNextOffset(), scanner.findEndOfCorruption().offset(), false);
    }

    private static ReadResult.Corrupt describePlaceholder(SegmentScanner scanner) {
        return new ReadResult.Corrupt(
                RecordBatches.getBaseOffset(scanner.getWindow(), scanner.getBatchIndex()),
                scanner.getNextOffset(),
                true);
    }
}
