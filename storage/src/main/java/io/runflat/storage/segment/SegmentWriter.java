package io.runflat.storage.segment;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.file.BlockWriter;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.memory.BatchRun;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Appends to and repairs segment files, without syncing: the WAL covers appended data until the next checkpoint. Both
 * operations are idempotent. Owned by the background loop.
 */
public final class SegmentWriter {
    private final DirectoryContext context;
    private final SegmentFiles files;
    private final ByteBuffer staging;
    private final ReadBuffer readBuffer;

    public SegmentWriter(DirectoryContext context, SegmentFiles files) {
        this.context = context;
        this.files = files;
        this.staging = Blocks.allocateBuffer(context.config().segments().ioBytes());
        this.readBuffer = new ReadBuffer(context.background().getLoop());
    }

    /** Returns the description of {@code segment} with {@code runs} appended. */
    public Segment appendRuns(Segment segment, List<BatchRun> runs) throws IOException {
        long firstBatchPosition;
        try (FileHandle file = openDataFile(segment)) {
            BlockWriter writer = createWriter(file, Blocks.alignUp(segment.endPosition()));
            if (segment.endPosition() == 0) {
                writer.putBytes(segment.createDataHeader());
            }
            firstBatchPosition = writer.getPosition();
            for (BatchRun run : runs) {
                writer.putBytes(run.createView());
            }
            writer.finishWriting(Segment.PADDING);
        }
        return indexRuns(segment, runs, firstBatchPosition);
    }

    private Segment indexRuns(Segment segment, List<BatchRun> runs, long firstBatchPosition) throws IOException {
        long firstSlot = segment.endPosition() / segment.indexIntervalBytes() + 1;
        long nextSlotPosition = firstSlot * segment.indexIntervalBytes();
        long position = firstBatchPosition;
        long maxTimestampMs = segment.maxTimestampMs();
        int maxBatchBytes = segment.maxBatchBytes();
        ByteBuf slots = Unpooled.buffer();
        for (BatchRun run : runs) {
            ByteBuf buffer = run.getBuffer();
            for (int index = run.index(); index < run.index() + run.length(); ) {
                int size = RecordBatches.getSize(buffer, index);
                position += size;
                maxBatchBytes = Math.max(maxBatchBytes, size);
                maxTimestampMs = Math.max(maxTimestampMs, RecordBatches.getMaxTimestamp(buffer, index));
                for (; nextSlotPosition <= position; nextSlotPosition += segment.indexIntervalBytes()) {
                    IndexEntry entry =
                            new IndexEntry(RecordBatches.getEndOffset(buffer, index), position, maxTimestampMs);
                    slots.writeBytes(entry.encodeEntry(segment.id()));
                }
                index += size;
            }
        }
        if (slots.isReadable()) {
            writeIndexSlots(segment, firstSlot, slots.nioBuffer());
        }
        return new Segment(
                segment.partitionId(),
                segment.id(),
                segment.baseOffset(),
                runs.getLast().endOffset(),
                position,
                segment.batchBytes() + position - firstBatchPosition,
                maxTimestampMs,
                maxBatchBytes,
                segment.indexIntervalBytes(),
                segment.createdMs(),
                context.clock().getWallClockMs());
    }

    private void writeIndexSlots(Segment segment, long firstSlot, ByteBuffer slots) throws IOException {
        try (FileHandle file =
                context.fileSystem().openFile(SegmentFiles.getIndexPath(context, segment), OpenMode.BUFFERED)) {
            if (firstSlot == 1) {
                file.write(segment.createIndexHeader(), 0);
            }
            file.write(slots, firstSlot * IndexEntry.SIZE);
        }
    }

    /** Rewrites each corrupt range of {@code segment} whose first batch is among {@code batches}. */
    public void repairSegment(Segment segment, EpochHistory epochs, ByteBuf batches) throws IOException {
        long offset = Math.max(segment.baseOffset(), RecordBatches.getBaseOffset(batches, 0));
        int index = 0;
        while (offset < segment.endOffset() && RecordBatches.isValid(batches, index, batches.capacity())) {
            try (SegmentScanner scanner =
                    new SegmentScanner(context, segment, epochs, readBuffer, staging.capacity())) {
                long seekOffset = offset;
                scanner.seekToLastEntry(entry -> entry.offset() <= seekOffset);
                while (RecordBatches.isValid(batches, index, batches.capacity())
                        && (RecordBatches.getBaseOffset(batches, index) < scanner.getNextOffset()
                                || scanner.nextBatch(true))) {
                    if (RecordBatches.getBaseOffset(batches, index) < scanner.getNextOffset()) {
                        index += RecordBatches.getSize(batches, index);
                    }
                }
                if (scanner.isAtEnd()) {
                    return;
                }
                IndexEntry end = scanner.findEndOfCorruption();
                offset = rewriteRange(segment, epochs, scanner, end, batches.slice(index, batches.capacity() - index));
                if (offset < end.offset()) {
                    return;
                }
            }
        }
    }

    /**
     * Writes batches from the scanner's position toward {@code end}, and returns the offset reached. They are written
     * without the original padding between them, so they always fit.
     */
    private long rewriteRange(
            Segment segment, EpochHistory epochs, SegmentScanner scanner, IndexEntry end, ByteBuf batches)
            throws IOException {
        long position = scanner.getNextPosition();
        long offset = scanner.getNextOffset();
        int length = 0;
        while (offset < end.offset()
                && SegmentScanner.isExpectedBatch(batches, length, batches.capacity(), offset, epochs)
                && position + length + RecordBatches.getSize(batches, length) <= end.position()) {
            offset = RecordBatches.getEndOffset(batches, length);
            length += RecordBatches.getSize(batches, length);
        }
        if (length == 0) {
            return offset;
        }
        CodeProbes.recordHit("storage.segment_repair");
        long endPosition = offset == end.offset() ? end.position() : position + length;
        try (FileHandle file = openDataFile(segment)) {
            BlockWriter writer = createWriter(file, Blocks.alignDown(position));
            writer.putBytes(
                    position == Segment.HEADER_SIZE
                            ? segment.createDataHeader()
                            : readEnclosingBlock(file, position).limit((int) (position % BLOCK_SIZE)));
            ByteBuffer lastBlock = readEnclosingBlock(file, endPosition);
            writer.putBytes(batches.nioBuffer(0, length));
            writer.padTo(endPosition, Segment.PADDING);
            if (endPosition % BLOCK_SIZE != 0 && endPosition < segment.endPosition()) {
                writer.putBytes(lastBlock.position((int) (endPosition % BLOCK_SIZE)));
            }
            writer.finishWriting(Segment.PADDING);
        }
        files.syncFile(SegmentFiles.getDataPath(context, segment));
        files.syncDirectory();
        return offset;
    }

    /** Bytes beyond the end of the file are zero. */
    private ByteBuffer readEnclosingBlock(FileHandle file, long position) throws IOException {
        ByteBuffer block = readBuffer.prepareBuffer(BLOCK_SIZE);
        file.read(block, Blocks.alignDown(position));
        return ByteBuffer.allocate(BLOCK_SIZE).put(block.flip()).clear();
    }

    private FileHandle openDataFile(Segment segment) throws IOException {
        files.recordUnsyncedWrite(segment);
        return context.fileSystem().openFile(SegmentFiles.getDataPath(context, segment), OpenMode.DIRECT_WRITE);
    }

    private BlockWriter createWriter(FileHandle file, long position) {
        return new BlockWriter(file, position, staging, context.scheduler()::recordWrite);
    }
}
