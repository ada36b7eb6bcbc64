package io.runflat.storage.segment;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.DiskFullException;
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
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends to segment files, idempotently. A flush is not synced, because the WAL covers it until the next checkpoint. A
 * copy is synced before it replaces a range. Owned by the background loop.
 */
public final class SegmentWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentWriter.class);

    private final DirectoryContext context;
    private final SegmentFiles files;
    private final ByteBuffer staging;
    private final ReadBuffer readBuffer;
    private final BlockBuilder blockBuilder;

    public SegmentWriter(DirectoryContext context, SegmentFiles files) {
        this.context = context;
        this.files = files;
        this.blockBuilder = new BlockBuilder(context.config().segments().indexIntervalBytes());
        this.staging = Blocks.allocateBuffer(context.config().segments().ioBytes());
        this.readBuffer = new ReadBuffer(context.background().getLoop());
    }

    /**
     * Returns the description of {@code segment} with {@code runs} appended, by reference where {@code locations}
     * allow. Small batches are referenced only if {@code defers}.
     */
    public Segment appendRuns(
            Segment segment, List<BatchRun> runs, List<BatchLocation> locations, boolean defers, boolean compresses)
            throws IOException {
        SegmentAppend append = new SegmentAppend(
                context, files.getSharedFiles(), blockBuilder, segment, locations, defers, compresses);
        files.recordUnsyncedWrite(segment);
        Segment written = writeAppend(segment, append, context.scheduler()::recordWrite, output -> {
            for (BatchRun run : runs) {
                append.writeData(run.getBuffer(), run.index(), run.createView(), output);
            }
        });
        if (written.sharedBytes() > segment.sharedBytes()) {
            files.getSharedFiles().putSegment(written);
        }
        return written;
    }

    /**
     * Appends the longest prefix of {@code data} that continues {@code segment}, matches {@code epochs} and ends by
     * {@code limitOffset}. Blocks are stored as they are. May modify {@code data}. The caller paces the write, so it
     * does not delay flushes.
     */
    public Segment appendCopy(Segment segment, ByteBuf data, long limitOffset, EpochHistory epochs) throws IOException {
        int length = measureValidPrefix(data, segment.endOffset(), limitOffset, epochs);
        if (length == 0) {
            return segment;
        }
        SegmentAppend append =
                new SegmentAppend(context, files.getSharedFiles(), blockBuilder, segment, List.of(), false, true);
        return writeAppend(
                segment, append, _ -> {}, output -> append.writeData(data, 0, data.nioBuffer(0, length), output));
    }

    /** Makes a copy durable. {@code successor} is the extent that now has the offset after it. */
    public Replacement syncReplacement(Segment segment, @Nullable Extent successor) throws IOException {
        files.recordUnsyncedWrite(segment);
        files.syncFiles(List.of(SegmentFiles.getDataPath(context, segment)));
        files.syncDirectory();
        if (successor == null || !successor.isHeld() || successor.startOffset() == segment.endOffset()) {
            return new Replacement(segment, 0, null);
        }
        Segment next = successor.segment();
        SegmentIndex index = SegmentIndex.loadIndex(context, next, readBuffer);
        return new Replacement(
                segment,
                next.id(),
                index.findLastEntry(successor.firstEntry(), entry -> entry.offset() <= segment.endOffset()));
    }

    /** Returns whether the files of {@code segment} exist, and their permissions allow {@link #truncateFile}. */
    public boolean canTruncateFile(Segment segment) throws IOException {
        return canTruncateFile(SegmentFiles.getDataPath(context, segment))
                && (!segment.hasReferences()
                        || canTruncateFile(SegmentFiles.getPath(context, segment, Segment.COPY_SUFFIX)));
    }

    private boolean canTruncateFile(Path path) throws IOException {
        try (FileHandle file = openForTruncation(path)) {
            return file != null;
        }
    }

    /**
     * Frees the blocks after the last batch of {@code extent}, also in the copy file, unless a batch or reference on
     * the way is corrupt or the file is not writable.
     */
    public void truncateFile(Extent extent, EpochHistory epochs) throws IOException {
        Segment segment = extent.segment();
        long endPosition;
        long copyEndPosition = -1;
        try (SegmentScanner scanner = new SegmentScanner(context, extent, epochs, readBuffer, staging.capacity())) {
            if (segment.hasReferences()) {
                scanner.seekTo(extent.firstEntry().offset(), extent.firstEntry().position());
            } else {
                scanner.seekToLastEntry(entry -> entry.offset() < extent.endOffset());
            }
            while (!scanner.isAtEnd()) {
                if (!scanner.nextBatch(true)) {
                    return;
                }
                BatchReference reference = scanner.getReference();
                if (reference != null && reference.fileIndex() != BatchReference.REPAIR_FILE) {
                    copyEndPosition = reference.copyPosition() + reference.sizeBytes();
                }
                context.background().getLoop().recordProgress();
            }
            endPosition = scanner.getNextPosition();
        }
        if (copyEndPosition >= 0) {
            truncateFile(SegmentFiles.getPath(context, segment, Segment.COPY_SUFFIX), copyEndPosition);
        }
        truncateFile(SegmentFiles.getDataPath(context, segment), endPosition);
    }

    private void truncateFile(Path path, long endPosition) throws IOException {
        try (FileHandle file = openForTruncation(path)) {
            if (file != null) {
                CodeProbes.recordHit("storage.segment_truncated");
                file.truncate(Blocks.alignUp(endPosition));
            }
        }
    }

    private @Nullable FileHandle openForTruncation(Path path) throws IOException {
        try {
            return context.fileSystem().exists(path)
                    ? context.fileSystem().openFile(path, OpenMode.DIRECT_WRITE)
                    : null;
        } catch (AccessDeniedException e) {
            LOGGER.warn("Permission to truncate {} is denied, so it is freed only as a whole", path);
            return null;
        }
    }

    /**
     * Returns the length of the prefix that {@link #appendCopy} accepts. Clips a gap batch at {@code limitOffset} in
     * place.
     */
    public static int measureValidPrefix(ByteBuf data, long startOffset, long limitOffset, EpochHistory epochs) {
        int index = 0;
        long offset = startOffset;
        while (offset < limitOffset) {
            BlockHeader block = BlockHeader.decodeHeader(data, index, data.writerIndex());
            boolean isValid = block != null
                    ? block.baseOffset() == offset
                            && block.isExpectedBlock(data, index, data.writerIndex(), epochs, Long.MAX_VALUE)
                    : SegmentScanner.isExpectedBatch(data, index, data.writerIndex(), offset, epochs)
                            && !RecordBatches.isPlaceholder(data, index);
            if (!isValid) {
                break;
            }
            if (block == null && RecordBatches.isGap(data, index)) {
                data.setBytes(index, RecordBatches.clipGap(data, index, offset, limitOffset));
            }
            long endOffset = block != null ? block.endOffset() : RecordBatches.getEndOffset(data, index);
            if (endOffset > limitOffset
                    || epochs.findEpochOfOffset(endOffset - 1) != epochs.findEpochOfOffset(offset)) {
                break;
            }
            offset = endOffset;
            index += block != null ? block.getStoredBytes() : RecordBatches.getSize(data, index);
        }
        return index;
    }

    private interface Content {
        void writeContent(BlockWriter output) throws IOException;
    }

    private Segment writeAppend(Segment segment, SegmentAppend append, IntConsumer onWrite, Content content)
            throws IOException {
        try (FileHandle file =
                context.fileSystem().openFile(SegmentFiles.getDataPath(context, segment), OpenMode.DIRECT_WRITE)) {
            BlockWriter output = new BlockWriter(file, Blocks.alignUp(segment.endPosition()), staging, onWrite);
            if (segment.endPosition() == 0) {
                output.putBytes(segment.createDataHeader());
            }
            content.writeContent(output);
            append.writePendingBatches(output);
            output.finishWriting(Segment.PADDING);
        }
        if (append.getSlots().hasRemaining()) {
            writeIndexSlots(segment, append.getFirstSlot(), append.getSlots());
        }
        return append.describeSegment();
    }

    /**
     * Replaces an index that was restored with another owner, or that has a bad block, which the kernel reads before a
     * partial write. The scrub rebuilds its slots.
     */
    private void writeIndexSlots(Segment segment, long firstSlot, ByteBuffer slots) throws IOException {
        try {
            writeIndexFile(segment, firstSlot, slots.duplicate());
        } catch (IOException e) {
            Path path = SegmentFiles.getIndexPath(context, segment);
            if (!(e instanceof AccessDeniedException) && (e instanceof DiskFullException || !hasBadBlock(path))) {
                throw e;
            }
            CodeProbes.recordHit("storage.index_replaced");
            context.fileSystem().deleteIfExists(path);
            writeIndexFile(segment, firstSlot, slots);
        }
    }

    private boolean hasBadBlock(Path path) throws IOException {
        ByteBuffer block = Blocks.allocateBuffer(BLOCK_SIZE);
        try (FileHandle file = context.fileSystem().openFile(path, OpenMode.DIRECT_READ)) {
            for (long position = 0; position < file.getSize(); position += BLOCK_SIZE) {
                context.blockReader().readBlocks(file, path, block.clear(), position);
                if (context.blockReader().isBadBlock(path, position)) {
                    return true;
                }
            }
            return false;
        }
    }

    private void writeIndexFile(Segment segment, long firstSlot, ByteBuffer slots) throws IOException {
        try (FileHandle file =
                context.fileSystem().openFile(SegmentFiles.getIndexPath(context, segment), OpenMode.BUFFERED)) {
            if (firstSlot == 1) {
                file.write(segment.createIndexHeader(), 0);
            }
            file.write(slots, firstSlot * IndexEntry.SIZE);
        }
    }

    /** Runs {@code query} and writes the missing slots that it passes. */
    public ReadResult.Verified rebuildIndex(Extent extent, EpochHistory epochs, SegmentQuery.Verify query)
            throws IOException {
        Segment segment = extent.segment();
        int readBytes = Math.min(query.sizeBytes(), staging.capacity());
        try (SegmentScanner scanner = new SegmentScanner(context, extent, epochs, readBuffer, readBytes)) {
            SegmentVerifier verifier = new SegmentVerifier(scanner, extent, query);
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

    BlockWriter createWriter(FileHandle file, long position, IntConsumer onWrite) {
        return new BlockWriter(file, position, staging, onWrite);
    }
}
