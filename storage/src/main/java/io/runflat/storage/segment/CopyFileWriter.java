package io.runflat.storage.segment;

import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.file.BlockWriter;
import io.runflat.storage.history.EpochTable;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.segment.IncompleteCopies.Omission;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the copy file of a segment that gets no more references, in steps. The references already contain their
 * positions there, so neither the segment nor its log changes. After an exception, only {@link #deleteFile} is allowed.
 * Owned by the background loop.
 *
 * <p>Only verified batches are copied. A first copy that lacks any retains their shared files. A later copy replaces it
 * only if it lacks none.
 */
final class CopyFileWriter {

    /** Leader epochs are verified when the copy is read. */
    private static final EpochHistory NO_EPOCHS = new EpochTable(() -> 0);

    private final DirectoryContext context;
    private final SegmentFiles files;
    private final SharedFiles sharedFiles;
    private final SegmentWriter writer;
    private final Segment segment;
    private final Queue<Extent> remainingExtents;
    private final boolean replacesCopy;
    private final Path temporaryPath;
    private final SegmentOwner owner;
    private IndexEntry cursor;
    private SharedRange nextRange;
    private long endPosition;
    private @Nullable Omission omission;

    /** Whether unreadable references precede the cursor, so that the next one bounds their shared files. */
    private boolean followsUnknownReferences;

    /** The bytes of the last, incomplete block, which the next step writes again. */
    private ByteBuffer partialBlock = ByteBuffer.allocate(0);

    /** {@code extents} are of one segment, in offset order. */
    CopyFileWriter(
            DirectoryContext context,
            SegmentFiles files,
            SegmentWriter writer,
            List<Extent> extents,
            SegmentOwner owner) {
        this.context = context;
        this.files = files;
        this.sharedFiles = files.getSharedFiles();
        this.writer = writer;
        this.segment = extents.getLast().segment();
        this.remainingExtents = new ArrayDeque<>(extents);
        this.replacesCopy = !sharedFiles.containsSegment(segment);
        this.temporaryPath = SegmentFiles.getPath(context, segment, Segment.SORT_SUFFIX);
        this.owner = owner;
        this.cursor = extents.getFirst().firstEntry();
        this.nextRange = new SharedRange(segment.firstSharedIndex(), 0, 0);
    }

    /** Returns false if the segment was deleted, or if this copy cannot replace the previous one. */
    boolean isNeeded() {
        return replacesCopy
                ? omission == null && sharedFiles.getIncompleteCopies().containsSegment(segment)
                : sharedFiles.containsSegment(segment);
    }

    boolean isComplete() {
        return remainingExtents.isEmpty();
    }

    /** Large batches are read individually, which skips the garbage between them. So is the previous copy. */
    boolean usesWindow() {
        return !replacesCopy && segment.hasSmallReferences(context.config().sharing());
    }

    long getSegmentId() {
        return segment.id();
    }

    long getWrittenBytes() {
        return endPosition;
    }

    /** The batch that the next step starts with, or a range before it. */
    SharedRange getNextRange() {
        return nextRange;
    }

    /**
     * Runs one step. If it {@link #usesWindow}, it ends at the first batch outside of {@code window}. Corrupt and
     * missing batches are reported for repair, and do not stop the copy.
     */
    void copyBatches(SharedFileWindow window, ReadBuffer readBuffer, IntConsumer onWrite) throws IOException {
        int ioBytes = context.config().segments().ioBytes();
        Extent extent = remainingExtents.element();
        List<ReadResult.Corrupt> corruptRanges = new ArrayList<>();
        try (FileHandle file = context.fileSystem().openFile(temporaryPath, OpenMode.DIRECT_WRITE);
                SegmentScanner scanner = new SegmentScanner(context, extent, NO_EPOCHS, readBuffer, ioBytes)) {
            BlockWriter output = writer.createWriter(file, endPosition - partialBlock.remaining(), onWrite);
            output.putBytes(partialBlock);
            scanner.seekTo(cursor.offset(), cursor.position());
            int scannedBytes = 0;
            while (scannedBytes < ioBytes && !scanner.isAtEnd() && !scanner.hasReachedReadLimit()) {
                if (!scanner.decodeNextBatch(true)) {
                    IndexEntry end = scanner.findEndOfCorruption();
                    if (end.offset() > extent.startOffset()) {
                        omitBatches(cursor.offset(), end.offset(), corruptRanges);
                        followsUnknownReferences = true;
                    }
                    cursor = end;
                    break;
                }
                scannedBytes += scanner.getBatchBytes();
                IndexEntry next = new IndexEntry(scanner.getNextOffset(), scanner.getNextPosition(), Long.MIN_VALUE);
                BatchReference reference = scanner.getReference();
                if (reference != null
                        && reference.fileIndex() != BatchReference.REPAIR_FILE
                        && reference.endOffset() > extent.startOffset()) {
                    nextRange = new SharedRange(reference.fileIndex(), reference.position(), reference.sizeBytes());
                    boundUnknownReferences(reference.fileIndex());
                    if (usesWindow() && !window.containsRange(nextRange)) {
                        break;
                    }
                    ByteBuffer batch = usesWindow() ? findIntactBatch(window, reference) : readBatch(scanner);
                    if (batch == null) {
                        omitBatches(reference.baseOffset(), reference.endOffset(), corruptRanges);
                        scanner.seekTo(next.offset(), next.position());
                    } else {
                        output.padTo(reference.copyPosition(), Segment.PADDING);
                        output.putBytes(batch);
                    }
                }
                cursor = next;
            }
            endPosition = output.getPosition();
            partialBlock = output.copyPartialBlock();
            output.finishWriting(Segment.PADDING);
        }
        corruptRanges.forEach(range -> owner.reportCorruption(segment, range));
        if (cursor.offset() >= extent.endOffset()) {
            remainingExtents.remove();
            cursor = isComplete() ? cursor : remainingExtents.element().firstEntry();
        }
    }

    /** Merges the offsets with the last of {@code ranges} if they are adjacent. */
    private void omitBatches(long startOffset, long endOffset, List<ReadResult.Corrupt> ranges) {
        omission = new Omission(new OffsetRange(startOffset, endOffset), nextRange.fileIndex(), nextRange.fileIndex())
                .mergeWith(omission);
        boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().endOffset() == startOffset;
        long mergedStartOffset = isAdjacent ? ranges.removeLast().startOffset() : startOffset;
        ranges.add(new ReadResult.Corrupt(mergedStartOffset, endOffset, false));
    }

    private void boundUnknownReferences(int lastFileIndex) {
        if (followsUnknownReferences && omission != null) {
            omission = new Omission(omission.offsets(), lastFileIndex, lastFileIndex).mergeWith(omission);
        }
        followsUnknownReferences = false;
    }

    private @Nullable ByteBuffer findIntactBatch(SharedFileWindow window, BatchReference reference) {
        ByteBuffer batch = window.findBatch(nextRange);
        return batch != null && ReferenceReader.isReferencedBatch(Unpooled.wrappedBuffer(batch), reference, NO_EPOCHS)
                ? batch
                : null;
    }

    private static @Nullable ByteBuffer readBatch(SegmentScanner scanner) throws IOException {
        return scanner.loadBatch() ? scanner.getWindow().nioBuffer() : null;
    }

    /** Makes the copy durable, and only then releases the shared files of the batches that it contains. */
    void publishFile() throws IOException {
        FileSystem fileSystem = context.fileSystem();
        try (FileHandle file = fileSystem.openFile(temporaryPath, OpenMode.DIRECT_WRITE)) {
            file.sync();
        }
        boundUnknownReferences(sharedFiles.getLastPossibleIndex(segment));
        if (omission != null) {
            sharedFiles.getIncompleteCopies().retainFiles(segment, omission);
        }
        fileSystem.renameFile(temporaryPath, SegmentFiles.getPath(context, segment, Segment.COPY_SUFFIX));
        files.syncDirectory();
        CodeProbes.recordHit(usesWindow() ? "storage.segment_sorted" : "storage.segment_copied");
        sharedFiles.removeSegment(segment);
        if (omission == null) {
            sharedFiles.getIncompleteCopies().releaseFiles(segment);
        }
    }

    void deleteFile() throws IOException {
        context.fileSystem().deleteIfExists(temporaryPath);
    }
}
