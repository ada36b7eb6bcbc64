package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.file.BlockWriter;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.memory.BatchRun;
import io.runflat.storage.wal.BatchLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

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

    /** Returns the description of {@code segment} with {@code runs} appended, by reference where {@code locations} allow. */
    public Segment appendRuns(Segment segment, List<BatchRun> runs, List<BatchLocation> locations) throws IOException {
        SegmentAppend append = new SegmentAppend(context, files.getSharedFiles(), segment, locations);
        try (FileHandle file = openDataFile(segment)) {
            BlockWriter writer = createWriter(file, Blocks.alignUp(segment.endPosition()));
            if (segment.endPosition() == 0) {
                writer.putBytes(segment.createDataHeader());
            }
            for (BatchRun run : runs) {
                append.writeRun(run, writer);
            }
            writer.finishWriting(Segment.PADDING);
        }
        if (append.getSlots().hasRemaining()) {
            writeIndexSlots(segment, append.getFirstSlot(), append.getSlots());
        }
        Segment written = append.describeSegment();
        if (written.sharedBytes() > segment.sharedBytes()) {
            files.getSharedFiles().putSegment(written);
        }
        return written;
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

    /** Rewrites the corrupt ranges that {@code patch} covers, and verifies them and the batch after them. */
    public ReadResult.Verified repairSegment(Segment segment, EpochHistory epochs, SegmentPatch patch)
            throws IOException {
        ByteBuf batches = patch.batches();
        if (new SegmentRepair(context, this, readBuffer, segment, epochs, patch).repairRanges()) {
            files.syncFiles(List.of(SegmentFiles.getDataPath(context, segment)));
            files.syncDirectory();
        }
        long endOffset = 0;
        for (int index = 0;
                RecordBatches.isValid(batches, index, batches.writerIndex());
                index += RecordBatches.getSize(batches, index)) {
            endOffset = RecordBatches.getEndOffset(batches, index);
        }
        long firstOffset = RecordBatches.getBaseOffset(batches, 0);
        // Starting one offset earlier shows whether a placeholder now precedes the batches.
        long fromOffset = patch.lostOffset() < firstOffset ? firstOffset - 1 : firstOffset;
        return rebuildIndex(
                segment, epochs, new SegmentQuery.Verify(fromOffset, null, endOffset + 1, Integer.MAX_VALUE));
    }

    /** Runs {@code query} and writes the missing slots that it passes. On this loop, no repair can move them meanwhile. */
    public ReadResult.Verified rebuildIndex(Segment segment, EpochHistory epochs, SegmentQuery.Verify query)
            throws IOException {
        int readBytes = Math.min(query.sizeBytes(), staging.capacity());
        try (SegmentScanner scanner = new SegmentScanner(context, segment, epochs, readBuffer, readBytes)) {
            SegmentVerifier verifier = new SegmentVerifier(scanner, segment, query);
            ReadResult.Verified result = verifier.verifyBatches();
            for (Map.Entry<Integer, IndexEntry> slot :
                    verifier.getEntriesBySlot().entrySet()) {
                if (!scanner.getIndex().hasSlot(slot.getKey())) {
                    CodeProbes.recordHit("storage.index_slot_rebuilt");
                    writeIndexSlots(segment, slot.getKey(), slot.getValue().encodeEntry(segment.id()));
                }
            }
            return result;
        }
    }

    /** Durably adds {@code batches} to the repair file of {@code segment}, and returns their position. */
    long appendToRepairFile(Segment segment, ByteBuf batches) throws IOException {
        Path path = SegmentFiles.getPath(context, segment, Segment.REPAIR_SUFFIX);
        try (FileHandle file = context.fileSystem().openFile(path, OpenMode.DIRECT_WRITE)) {
            long position = Blocks.alignUp(file.getSize());
            BlockWriter writer = createRepairWriter(file, position);
            writer.putBytes(batches.nioBuffer());
            writer.finishWriting(Segment.PADDING);
            file.sync();
            files.syncDirectory();
            return position;
        }
    }

    FileHandle openDataFile(Segment segment) throws IOException {
        files.recordUnsyncedWrite(segment);
        return context.fileSystem().openFile(SegmentFiles.getDataPath(context, segment), OpenMode.DIRECT_WRITE);
    }

    BlockWriter createWriter(FileHandle file, long position) {
        return new BlockWriter(file, position, staging, context.scheduler()::recordWrite);
    }

    /** The caller of a repair paces it, so its writes do not delay flushes. */
    BlockWriter createRepairWriter(FileHandle file, long position) {
        return new BlockWriter(file, position, staging, _ -> {});
    }
}
