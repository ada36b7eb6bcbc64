package io.runflat.storage.segment;

import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.file.BlockWriter;
import io.runflat.storage.history.EpochTable;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the copy file of a segment that gets no more references, in steps. The references already contain their
 * positions there, so neither the segment nor its log changes. After an exception, only {@link #deleteFile} is allowed.
 * Owned by the background loop.
 */
final class CopyFileWriter {

    /** Leader epochs are verified when the copy is read. */
    private static final EpochHistory NO_EPOCHS = new EpochTable(() -> 0);

    private final DirectoryContext context;
    private final SegmentFiles files;
    private final SegmentWriter writer;
    private final Segment segment;
    private final Path temporaryPath;
    private final CorruptionListener corruptionListener;
    private IndexEntry cursor;
    private SharedRange nextRange;
    private long endPosition;

    /** The bytes of the last, incomplete block, which the next step writes again. */
    private ByteBuffer partialBlock = ByteBuffer.allocate(0);

    CopyFileWriter(
            DirectoryContext context,
            SegmentFiles files,
            SegmentWriter writer,
            Segment segment,
            Path temporaryPath,
            CorruptionListener corruptionListener) {
        this.context = context;
        this.files = files;
        this.writer = writer;
        this.segment = segment;
        this.temporaryPath = temporaryPath;
        this.corruptionListener = corruptionListener;
        this.cursor = IndexEntry.createFirstEntry(segment);
        this.nextRange = new SharedRange(segment.firstSharedIndex(), 0, 0);
    }

    /** Returns false if the segment was deleted, or another writer has copied it. */
    boolean isNeeded() {
        return files.getSharedFiles().containsSegment(segment);
    }

    boolean isComplete() {
        return cursor.offset() >= segment.endOffset();
    }

    long getSegmentId() {
        return segment.id();
    }

    /** The batch that the next step starts with, or a range before it. */
    SharedRange getNextRange() {
        return nextRange;
    }

    /**
     * Runs one step. With a {@code window}, it ends at the first batch outside of it; otherwise it reads each batch.
     * Corrupt and missing batches are reported for repair, and do not stop the copy.
     */
    void copyBatches(@Nullable SharedFileWindow window, ReadBuffer readBuffer, IntConsumer onWrite) throws IOException {
        int ioBytes = context.config().segments().ioBytes();
        List<ReadResult.Corrupt> corruptRanges = new ArrayList<>();
        try (FileHandle file = context.fileSystem().openFile(temporaryPath, OpenMode.DIRECT_WRITE);
                SegmentScanner scanner =
                        new SegmentScanner(context, Extent.coverSegment(segment), NO_EPOCHS, readBuffer, ioBytes)) {
            BlockWriter output = writer.createWriter(file, endPosition - partialBlock.remaining(), onWrite);
            output.putBytes(partialBlock);
            scanner.seekTo(cursor.offset(), cursor.position());
            int scannedBytes = 0;
            while (scannedBytes < ioBytes && !scanner.isAtEnd() && !scanner.hasReachedReadLimit()) {
                if (!scanner.decodeNextBatch(true)) {
                    skipCorruption(scanner, corruptRanges);
                    break;
                }
                scannedBytes += scanner.getBatchBytes();
                BatchReference reference = scanner.getReference();
                if (reference != null && reference.fileIndex() != BatchReference.REPAIR_FILE) {
                    nextRange = new SharedRange(reference.fileIndex(), reference.position(), reference.sizeBytes());
                    if (window != null && !window.containsRange(nextRange)) {
                        break;
                    }
                    ByteBuffer batch = window != null ? window.findBatch(nextRange) : readBatch(scanner);
                    if (batch == null && window == null) {
                        skipCorruption(scanner, corruptRanges);
                        break;
                    }
                    if (window != null && !isIntactBatch(batch, reference)) {
                        addCorruptRange(corruptRanges, reference.baseOffset(), reference.endOffset());
                    }
                    if (batch != null) {
                        output.padTo(reference.copyPosition(), Segment.PADDING);
                        output.putBytes(batch);
                    }
                }
                cursor = new IndexEntry(scanner.getNextOffset(), scanner.getNextPosition(), Long.MIN_VALUE);
            }
            endPosition = output.getPosition();
            partialBlock = output.copyPartialBlock();
            output.finishWriting(Segment.PADDING);
        }
        corruptRanges.forEach(range -> corruptionListener.reportCorruption(segment, range));
    }

    private void skipCorruption(SegmentScanner scanner, List<ReadResult.Corrupt> corruptRanges) throws IOException {
        long startOffset = cursor.offset();
        cursor = scanner.findEndOfCorruption();
        addCorruptRange(corruptRanges, startOffset, cursor.offset());
    }

    /** Merges the range with the last of {@code ranges} if they are adjacent. */
    private static void addCorruptRange(List<ReadResult.Corrupt> ranges, long startOffset, long endOffset) {
        boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().endOffset() == startOffset;
        long mergedStartOffset = isAdjacent ? ranges.removeLast().startOffset() : startOffset;
        ranges.add(new ReadResult.Corrupt(mergedStartOffset, endOffset, false));
    }

    private static boolean isIntactBatch(@Nullable ByteBuffer batch, BatchReference reference) {
        return batch != null && ReferenceReader.isReferencedBatch(Unpooled.wrappedBuffer(batch), reference, NO_EPOCHS);
    }

    private static @Nullable ByteBuffer readBatch(SegmentScanner scanner) throws IOException {
        return scanner.loadBatch() ? scanner.getWindow().nioBuffer() : null;
    }

    /** Makes the complete copy durable, and only then releases the segment's shared files. */
    void publishFile() throws IOException {
        FileSystem fileSystem = context.fileSystem();
        try (FileHandle file = fileSystem.openFile(temporaryPath, OpenMode.DIRECT_WRITE)) {
            file.sync();
        }
        fileSystem.renameFile(temporaryPath, SegmentFiles.getPath(context, segment, Segment.COPY_SUFFIX));
        files.syncDirectory();
        CodeProbes.recordHit("storage.segment_copied");
        files.getSharedFiles().removeSegment(segment);
    }

    void deleteFile() throws IOException {
        context.fileSystem().deleteIfExists(temporaryPath);
    }
}
