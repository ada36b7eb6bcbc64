package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
 * Appends to and repairs segment files. An append is not synced, because the WAL covers it until the next checkpoint. Both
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

    /** Rewrites the corrupt ranges that {@code batches} cover. Data below {@code firstBatchOffset} is never read. */
    public void repairSegment(Segment segment, EpochHistory epochs, ByteBuf batches, long firstBatchOffset)
            throws IOException {
        if (new SegmentRepair(context, this, readBuffer, segment, epochs)
                .repairRanges(batches.slice(), firstBatchOffset)) {
            files.syncFile(SegmentFiles.getDataPath(context, segment));
            files.syncDirectory();
        }
    }

    FileHandle openDataFile(Segment segment) throws IOException {
        files.recordUnsyncedWrite(segment);
        return context.fileSystem().openFile(SegmentFiles.getDataPath(context, segment), OpenMode.DIRECT_WRITE);
    }

    BlockWriter createWriter(FileHandle file, long position) {
        return new BlockWriter(file, position, staging, context.scheduler()::recordWrite);
    }
}
