package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the batches of an extent and verifies every byte. The batch checksum omits three fields: the base offset
 * must continue the previous batch, the leader epoch must match the epoch history, and a wrong length fails the checksum.
 * A missing or short file looks like corruption. A referenced batch is read only by {@link #loadBatch}.
 */
final class SegmentScanner implements Closeable {
    /** The first read of a segment with references assumes its mean density. Copied batches need larger reads. */
    private static final int READ_GROWTH_FACTOR = 4;

    private final DirectoryContext context;
    private final Extent extent;
    private final Segment segment;
    private final EpochHistory epochs;
    private final ReadBuffer readBuffer;
    private final int maxReadBytes;
    private final @Nullable FileHandle file;
    private int readBytes;
    private @Nullable SegmentIndex index;
    private ByteBuf window = Unpooled.EMPTY_BUFFER;
    private long windowPosition;
    private long nextOffset;
    private long nextPosition;
    private int batchIndex;
    private @Nullable BatchReference reference;
    private long positionBeforeReference;
    private ByteBuf referencedBatch = Unpooled.EMPTY_BUFFER;

    /** Not null if the reference at the next offset is intact, but its batch is not. */
    private @Nullable IndexEntry endOfBrokenReference;

    SegmentScanner(DirectoryContext context, Extent extent, EpochHistory epochs, ReadBuffer readBuffer, int readBytes)
            throws IOException {
        this.context = context;
        this.extent = extent;
        this.segment = extent.segment();
        this.epochs = epochs;
        this.readBuffer = readBuffer;
        this.maxReadBytes = readBytes;
        this.readBytes = segment.hasReferences() ? scaleReadBytes(segment, readBytes) : readBytes;
        this.file = openIfPresent(context, segment);
    }

    /** A small part of the file describes {@code readBytes} of batches. The constant term shortens seeks. */
    private static int scaleReadBytes(Segment segment, int readBytes) {
        long scaledBytes = 2L * readBytes * segment.endPosition() / segment.batchBytes();
        return (int) Math.min(readBytes, scaledBytes + segment.indexIntervalBytes() / 4);
    }

    private static @Nullable FileHandle openIfPresent(DirectoryContext context, Segment segment) throws IOException {
        try {
            return context.fileSystem()
                    .openFile(SegmentFiles.getDataPath(context, segment), FileSystem.OpenMode.DIRECT_READ);
        } catch (NoSuchFileException e) {
            CodeProbes.recordHit("storage.segment_missing");
            return null;
        }
    }

    /** Holds the current batch from {@link #loadBatch} until the next call that reads. */
    ByteBuf getWindow() {
        return reference != null ? referencedBatch : window;
    }

    int getBatchIndex() {
        return reference != null ? 0 : batchIndex;
    }

    int getBatchBytes() {
        return reference != null ? reference.sizeBytes() : RecordBatches.getSize(window, batchIndex);
    }

    long getBatchTimestampMs() {
        return reference != null ? reference.maxTimestampMs() : RecordBatches.getMaxTimestamp(window, batchIndex);
    }

    /**
     * Passes to {@code handler} those loaded batches that end above {@code fromOffset} and belong to the extent. Returns
     * false if the handler has ended the iteration.
     */
    boolean visitBatches(long fromOffset, RecordBatches.BatchHandler handler) {
        return RecordBatches.visitBatches(
                getWindow(),
                getBatchIndex(),
                getBatchIndex() + getBatchBytes(),
                Math.max(fromOffset, extent.startOffset()),
                extent.endOffset(),
                handler);
    }

    /** Only format version 1 stored placeholders, and never by reference. */
    boolean isAtPlaceholder() {
        return reference == null && RecordBatches.isPlaceholder(window, batchIndex);
    }

    /** Null if the current batch is in the segment itself. */
    @Nullable
    BatchReference getReference() {
        return reference;
    }

    /** The end offset of the last verified batch. */
    long getNextOffset() {
        return nextOffset;
    }

    /** The file position after the last verified batch, before any padding. */
    long getNextPosition() {
        return nextPosition;
    }

    boolean isAtEnd() {
        return nextOffset >= extent.endOffset();
    }

    void seekTo(long offset, long position) {
        nextOffset = offset;
        nextPosition = position;
        endOfBrokenReference = null;
    }

    /** Moves to the last index entry that satisfies {@code condition}, and returns it. */
    IndexEntry seekToLastEntry(Predicate<IndexEntry> condition) throws IOException {
        IndexEntry entry = getIndex().findLastEntry(extent.firstEntry(), condition);
        seekTo(entry.offset(), entry.position());
        return entry;
    }

    /** Returns where verified reading can resume after the batch at the next offset turned out to be corrupt. */
    IndexEntry findEndOfCorruption() throws IOException {
        if (file == null) {
            return new IndexEntry(segment.endOffset(), segment.endPosition(), segment.maxTimestampMs());
        }
        return endOfBrokenReference != null ? endOfBrokenReference : getIndex().findEntryAbove(nextOffset);
    }

    /** Moves to the next batch. Returns false at the end, at corruption, or where a read is needed but not allowed. */
    boolean nextBatch(boolean allowRead) throws IOException {
        if (isAtEnd()) {
            return false;
        }
        long position = nextPosition;
        while (loadRange(position, 1, allowRead) && window.getByte(toIndex(position)) == Segment.PADDING) {
            position++;
        }
        if (!loadRange(position, RecordBatches.HEADER_SIZE, allowRead)) {
            return false;
        }
        reference = null;
        if (window.getByte(toIndex(position)) == BatchReference.TAG) {
            return nextReference(position);
        }
        int size = RecordBatches.getSize(window, toIndex(position));
        if (size < RecordBatches.HEADER_SIZE
                || size > segment.maxBatchBytes()
                || !loadRange(position, size, allowRead)) {
            return false;
        }
        if (!isExpectedBatch(window, toIndex(position), toIndex(position) + size, nextOffset, epochs)) {
            return false;
        }
        batchIndex = toIndex(position);
        seekTo(RecordBatches.getEndOffset(window, batchIndex), position + size);
        return true;
    }

    /** Makes the bytes of the current batch available. If they are corrupt, moves back before it and returns false. */
    boolean loadBatch() throws IOException {
        BatchReference current = reference;
        if (current == null) {
            return true;
        }
        ByteBuf batch = new ReferenceReader(context, segment, epochs, readBuffer).readBatch(current);
        if (batch == null) {
            IndexEntry end = new IndexEntry(nextOffset, nextPosition, current.maxTimestampMs());
            seekTo(current.baseOffset(), positionBeforeReference);
            endOfBrokenReference = end;
            return false;
        }
        referencedBatch = batch;
        return true;
    }

    private boolean nextReference(long position) {
        BatchReference decoded = BatchReference.decodeReference(window, toIndex(position), segment.id());
        if (decoded == null || decoded.baseOffset() != nextOffset || !decoded.isPlausibleIn(segment)) {
            return false;
        }
        reference = decoded;
        positionBeforeReference = nextPosition;
        seekTo(decoded.endOffset(), position + BatchReference.SIZE);
        return true;
    }

    static boolean isExpectedBatch(ByteBuf buffer, int index, int endIndex, long baseOffset, EpochHistory epochs) {
        if (!RecordBatches.isValid(buffer, index, endIndex)
                || RecordBatches.getBaseOffset(buffer, index) != baseOffset) {
            return false;
        }
        // The history has no epoch for batches below the start of the log, which are skipped but never served.
        int epoch = epochs.findEpochOfOffset(baseOffset);
        return epoch < 0 || epoch == RecordBatches.getLeaderEpoch(buffer, index);
    }

    private boolean loadRange(long position, int length, boolean allowRead) throws IOException {
        if (position + length > segment.endPosition()) {
            return false;
        }
        if (!isInWindow(position, length) && allowRead && file != null) {
            windowPosition = Blocks.alignDown(position);
            long endPosition = Math.min(segment.endPosition(), Math.max(position + length, windowPosition + readBytes));
            ByteBuffer buffer = readBuffer.prepareBuffer((int) (Blocks.alignUp(endPosition) - windowPosition));
            file.read(buffer, windowPosition);
            window = Unpooled.wrappedBuffer(buffer.flip());
            readBytes = (int) Math.min(maxReadBytes, (long) READ_GROWTH_FACTOR * readBytes);
        }
        return isInWindow(position, length);
    }

    private boolean isInWindow(long position, int length) {
        return position >= windowPosition && position + length <= windowPosition + window.capacity();
    }

    private int toIndex(long position) {
        return (int) (position - windowPosition);
    }

    SegmentIndex getIndex() throws IOException {
        if (index == null) {
            window = Unpooled.EMPTY_BUFFER; // The index shares the read buffer.
            index = SegmentIndex.loadIndex(
                    context.fileSystem(), SegmentFiles.getIndexPath(context, segment), segment, readBuffer);
        }
        return index;
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
