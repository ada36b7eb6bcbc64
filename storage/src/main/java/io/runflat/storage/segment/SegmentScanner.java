package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the batches, references and compressed blocks of an extent, and verifies every byte. The batch checksum
 * omits three fields: the base offset must continue the previous batch, the leader epoch must match the epoch history,
 * and a wrong length fails the checksum. A {@link Trailer} shows that the bytes were written for this segment. In a
 * segment without trailers, the index {@link #verifyInterval does}. A missing, short or foreign file looks like
 * corruption. Only {@link #loadBatch} reads a referenced batch or decompresses a block. The "current batch" of a block
 * is all of its batches.
 */
final class SegmentScanner implements Closeable {
    /** The first read of a segment with references assumes its mean density. Copied batches need larger reads. */
    private static final int READ_GROWTH_FACTOR = 4;

    private final DirectoryContext context;
    private final Extent extent;
    private final Segment segment;
    private final EpochHistory epochs;
    private final ReadBuffer readBuffer;
    private final ReferenceReader referenceReader;
    private final @Nullable FileHandle file;
    private final int trailerBytes;
    private int maxReadBytes;
    private int readBytes;

    /** Bounds the next read without affecting the growth of {@link #readBytes}. */
    private int expectedBytes = Integer.MAX_VALUE;

    /** A larger plain batch is not read. */
    private int maxLoadedBatchBytes = Integer.MAX_VALUE;

    /** Null until the header is read, which only a segment without trailers needs. */
    private @Nullable Boolean foreignFile;

    private OffsetRange verifiedInterval = new OffsetRange(0, 0);
    private @Nullable SegmentIndex index;
    private ByteBuf window = Unpooled.EMPTY_BUFFER;
    private long windowPosition;
    private long nextOffset;
    private long nextPosition;
    private int batchIndex;
    private @Nullable BatchReference reference;
    private @Nullable BlockHeader block;
    private long previousPosition;

    /** The content of the current reference or block. */
    private ByteBuf loadedBatches = Unpooled.EMPTY_BUFFER;

    /** Not null if the reference or block at the next offset is intact, but its content is not. */
    private @Nullable IndexEntry endOfBrokenContent;

    SegmentScanner(DirectoryContext context, Extent extent, EpochHistory epochs, ReadBuffer readBuffer, int readBytes)
            throws IOException {
        this.context = context;
        this.extent = extent;
        this.segment = extent.segment();
        this.epochs = epochs;
        this.readBuffer = readBuffer;
        this.referenceReader =
                new ReferenceReader(context, segment, epochs, readBuffer.getReferenceBuffer(), readBytes);
        this.maxReadBytes = readBytes;
        this.readBytes = scaleReadBytes(segment, readBytes);
        this.trailerBytes = segment.hasTrailers() ? Trailer.SIZE : 0;
        this.file = openIfPresent(context, segment);
    }

    /**
     * A small part of the file describes {@code readBytes} of batches. With references, the constant term shortens
     * seeks.
     */
    private static int scaleReadBytes(Segment segment, int readBytes) {
        if (!segment.hasReferences()) {
            return segment.isDense()
                    ? (int) Math.min(readBytes, segment.estimateStoredBytes(readBytes) + FileSystem.BLOCK_SIZE)
                    : readBytes;
        }
        long scaledBytes = 2L * readBytes * segment.endPosition() / segment.batchBytes();
        return (int) Math.min(readBytes, scaledBytes + segment.indexIntervalBytes() / 4);
    }

    private static @Nullable FileHandle openIfPresent(DirectoryContext context, Segment segment) throws IOException {
        FileHandle file = StoredFiles.openIfReadable(context.fileSystem(), SegmentFiles.getDataPath(context, segment));
        if (file == null) {
            CodeProbes.recordHit("storage.segment_missing");
        }
        return file;
    }

    /** Holds the current batch from {@link #loadBatch} until the next call that reads. */
    ByteBuf getWindow() {
        return isInline() ? window : loadedBatches;
    }

    int getBatchIndex() {
        return isInline() ? batchIndex : 0;
    }

    int getBatchBytes() {
        if (block != null) {
            return block.batchBytes();
        }
        return reference != null ? reference.sizeBytes() : RecordBatches.getSize(window, batchIndex);
    }

    /** What the current batch or block takes on the disk. */
    int getStoredBytes() {
        return block != null ? block.getStoredBytes() : getBatchBytes();
    }

    long getBatchTimestampMs() {
        if (block != null) {
            return block.maxTimestampMs();
        }
        return reference != null ? reference.maxTimestampMs() : RecordBatches.getMaxTimestamp(window, batchIndex);
    }

    /**
     * Passes to {@code handler} those loaded batches that end above {@code fromOffset} and belong to the extent.
     * Returns false if the handler has ended the iteration.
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
        return isInline() && RecordBatches.isPlaceholder(window, batchIndex);
    }

    /** Whether the current batch is stored plain in the segment itself. */
    boolean isInline() {
        return reference == null && block == null;
    }

    /** Returns whether the current batch is a block with offsets below {@code fromOffset} or outside the extent. */
    boolean isAtPartialBlock(long fromOffset) {
        return block != null
                && (block.baseOffset() < Math.max(fromOffset, extent.startOffset())
                        || block.endOffset() > extent.endOffset());
    }

    /** Returns the stored bytes of the current block, or null if the scanner is not at a block. */
    @Nullable
    ByteBuf getStoredBlock() {
        return block == null ? null : window.slice(batchIndex, block.getStoredBytes());
    }

    /** The file position before the current block or reference. */
    long getPreviousPosition() {
        return previousPosition;
    }

    /** Makes the next read take {@code readBytes} of the file, however many batches that is. */
    void disableReadScaling() {
        readBytes = segment.hasReferences() ? readBytes : maxReadBytes;
    }

    /** Makes each read take {@code sizeBytes} of the file, or what completes the current batch. */
    void limitReadBytes(int sizeBytes) {
        maxReadBytes = Math.min(maxReadBytes, sizeBytes);
        readBytes = Math.min(readBytes, sizeBytes);
    }

    /** Makes the reads start with {@code sizeBytes} of the file, and grow from there. */
    void startWithReadBytes(int sizeBytes) {
        readBytes = Math.min(readBytes, sizeBytes);
    }

    /** Sets how much more of the file the caller expects to need. A read still completes the current batch. */
    void setExpectedBytes(int sizeBytes) {
        expectedBytes = sizeBytes;
    }

    /** Like {@link #nextBatch}, but reads no plain batch above {@code maxBytes}. */
    boolean nextBatchWithin(int maxBytes, boolean allowRead) throws IOException {
        maxLoadedBatchBytes = segment.hasTrailers() ? maxBytes : Integer.MAX_VALUE;
        boolean hasBatch = nextBatch(allowRead);
        maxLoadedBatchBytes = Integer.MAX_VALUE;
        return hasBatch;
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

    ReferenceReader getReferenceReader() {
        return referenceReader;
    }

    /** Returns whether a query that may return a prefix must end. */
    boolean hasReachedReadLimit() {
        return referenceReader.hasReachedReadLimit();
    }

    boolean isAtEnd() {
        return nextOffset >= extent.endOffset();
    }

    void seekTo(long offset, long position) {
        nextOffset = offset;
        nextPosition = position;
        endOfBrokenContent = null;
    }

    /** Moves to the last index entry that satisfies {@code condition}, and returns it. */
    IndexEntry seekToLastEntry(Predicate<IndexEntry> condition) throws IOException {
        IndexEntry entry = getIndex().findLastEntry(extent.firstEntry(), condition);
        seekTo(entry.offset(), entry.position());
        return entry;
    }

    /** Returns where verified reading can resume after the batch at the next offset turned out to be corrupt. */
    IndexEntry findEndOfCorruption() throws IOException {
        if (file == null || isForeignFile()) {
            return new IndexEntry(segment.endOffset(), segment.endPosition(), segment.maxTimestampMs());
        }
        return endOfBrokenContent != null ? endOfBrokenContent : getIndex().findEntryAbove(nextOffset);
    }

    /** Moves to the next batch. Returns false at the end, at corruption, or where a read is needed but not allowed. */
    boolean nextBatch(boolean allowRead) throws IOException {
        return !isAtEnd() && (segment.hasTrailers() || verifyInterval(allowRead)) && decodeNextBatch(allowRead);
    }

    /**
     * Verifies all batches between the index entries around the next offset. Blocks of another segment cut a batch at
     * one of their ends, or change the highest timestamp, which the entries record under the segment's ID.
     */
    private boolean verifyInterval(boolean allowRead) throws IOException {
        if (verifiedInterval.containsOffset(nextOffset)) {
            return true;
        }
        if (index == null && !allowRead) {
            return false;
        }
        long offset = nextOffset;
        long position = nextPosition;
        IndexEntry start = getIndex().findLastEntry(extent.firstEntry(), entry -> entry.offset() <= offset);
        IndexEntry end = getIndex().findEntryAbove(offset);
        long sizeBytes = end.position() - start.position();
        // Without its entries, an interval could be the whole segment.
        boolean hasEntries =
                sizeBytes <= 2L * segment.indexIntervalBytes() + segment.maxBatchBytes() + FileSystem.BLOCK_SIZE;
        boolean isIntact = !hasEntries || scanInterval(start, end, allowRead);
        seekTo(offset, position);
        if (isIntact) {
            verifiedInterval = new OffsetRange(start.offset(), end.offset());
        }
        return isIntact;
    }

    private boolean scanInterval(IndexEntry start, IndexEntry end, boolean allowRead) throws IOException {
        if (isForeignFile()) {
            return false;
        }
        // One read for the interval. If the file is short, the scan decides whether the extent needs the rest.
        boolean _ = loadRange(start.position(), (int) Math.max(1, end.position() - start.position()), allowRead);
        seekTo(start.offset(), start.position());
        long maxTimestampMs = Long.MIN_VALUE;
        boolean hasOriginalBatches = true;
        while (nextOffset < end.offset() && !isAtEnd()) {
            if (!decodeNextBatch(allowRead)) {
                return false;
            }
            maxTimestampMs = Math.max(maxTimestampMs, getBatchTimestampMs());
            // A repair of format version 1 wrote such batches in place of others, and kept the index.
            hasOriginalBatches &= !isAtPlaceholder() && !(isInline() && RecordBatches.isGap(window, batchIndex));
        }
        return !hasOriginalBatches
                || nextOffset != end.offset()
                || maxTimestampMs == end.maxTimestampMs()
                || (maxTimestampMs < end.maxTimestampMs() && start.maxTimestampMs() >= end.maxTimestampMs());
    }

    /** Like {@link #nextBatch}, but in a segment without trailers only a reference is then known to belong to it. */
    boolean decodeNextBatch(boolean allowRead) throws IOException {
        if (isAtEnd() || isForeignFile()) {
            return false;
        }
        long position = nextPosition;
        while (loadRange(position, 1, allowRead) && window.getByte(toIndex(position)) == Segment.PADDING) {
            position++;
        }
        reference = null;
        block = null;
        if (loadRange(position, BlockHeader.SIZE, allowRead) && window.getByte(toIndex(position)) == BlockHeader.TAG) {
            return nextBlock(position, allowRead);
        }
        if (!loadRange(position, RecordBatches.HEADER_SIZE, allowRead)) {
            return false;
        }
        if (window.getByte(toIndex(position)) == BatchReference.TAG) {
            return nextReference(position);
        }
        int size = RecordBatches.getSize(window, toIndex(position));
        if (size < RecordBatches.HEADER_SIZE
                || size > Math.min(segment.maxBatchBytes(), maxLoadedBatchBytes)
                || !loadRecord(position, RecordBatches.HEADER_SIZE, size, allowRead)) {
            return false;
        }
        if (!isExpectedBatch(window, toIndex(position), toIndex(position) + size, nextOffset, epochs)) {
            return false;
        }
        batchIndex = toIndex(position);
        seekTo(RecordBatches.getEndOffset(window, batchIndex), position + size + trailerBytes);
        return true;
    }

    /** Makes the bytes of the current batch available. If they are corrupt, moves back before it and returns false. */
    boolean loadBatch() throws IOException {
        ByteBuf batches;
        long baseOffset;
        if (block != null) {
            CodeProbes.recordHit("storage.block_read");
            batches = block.decompressBatches(
                    window, batchIndex, readBuffer.getBatchBuffer().prepareBuffer(block.batchBytes()));
            baseOffset = block.baseOffset();
        } else if (reference != null) {
            batches = referenceReader.readBatch(reference);
            baseOffset = reference.baseOffset();
        } else {
            return true;
        }
        if (batches == null) {
            IndexEntry end = new IndexEntry(nextOffset, nextPosition, getBatchTimestampMs());
            seekTo(baseOffset, previousPosition);
            endOfBrokenContent = end;
            return false;
        }
        loadedBatches = batches;
        return true;
    }

    /** The next offset may be inside the block, where an earlier read has ended. */
    private boolean nextBlock(long position, boolean allowRead) throws IOException {
        BlockHeader header = BlockHeader.decodeHeader(window, toIndex(position), window.capacity());
        if (header == null
                || header.baseOffset() > nextOffset
                || header.endOffset() <= nextOffset
                || header.endOffset() > segment.endOffset()
                || !loadRecord(position, BlockHeader.SIZE, header.getStoredBytes(), allowRead)
                || !header.isExpectedBlock(window, toIndex(position), window.capacity(), epochs, extent.endOffset())) {
            return false;
        }
        block = header;
        batchIndex = toIndex(position);
        previousPosition = nextPosition;
        seekTo(header.endOffset(), position + header.getStoredBytes() + trailerBytes);
        return true;
    }

    private boolean nextReference(long position) {
        BatchReference decoded = BatchReference.decodeReference(window, toIndex(position), segment.id());
        if (decoded == null || decoded.baseOffset() != nextOffset || !decoded.isPlausibleIn(segment)) {
            return false;
        }
        reference = decoded;
        previousPosition = nextPosition;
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

    /** Loads a plain batch or a block, and verifies its trailer. */
    private boolean loadRecord(long position, int headerBytes, int sizeBytes, boolean allowRead) throws IOException {
        return loadRange(position, sizeBytes + trailerBytes, allowRead)
                && (!segment.hasTrailers()
                        || Trailer.isExpectedTrailer(segment, window, toIndex(position), headerBytes, sizeBytes));
    }

    private boolean isForeignFile() throws IOException {
        if (segment.hasTrailers() || file == null) {
            return false;
        }
        if (foreignFile == null) {
            window = Unpooled.EMPTY_BUFFER;
            ByteBuffer buffer = readBuffer.prepareBuffer(FileSystem.BLOCK_SIZE);
            foreignFile = readBlocks(file, buffer, 0) >= Segment.HEADER_SIZE
                    && segment.hasForeignHeader(Unpooled.wrappedBuffer(buffer.flip()));
        }
        return foreignFile;
    }

    private boolean loadRange(long position, int length, boolean allowRead) throws IOException {
        if (position + length > segment.endPosition()) {
            return false;
        }
        if (!isInWindow(position, length) && allowRead && file != null) {
            long startPosition = Blocks.alignDown(position);
            long readEndPosition = Math.min(startPosition + readBytes, position + expectedBytes);
            long endPosition = Math.min(segment.endPosition(), Math.max(position + length, readEndPosition));
            ByteBuffer buffer = readBuffer.prepareBuffer((int) (Blocks.alignUp(endPosition) - startPosition));
            // The blocks that the window already has move to its start.
            int keptBytes = startPosition < windowPosition
                    ? 0
                    : (int) Blocks.alignDown(Math.max(0, windowPosition + window.capacity() - startPosition));
            if (keptBytes > 0) {
                buffer.put(window.nioBuffer(toIndex(startPosition), keptBytes));
            }
            windowPosition = startPosition;
            ByteBuffer rest = buffer.slice();
            readBlocks(file, rest, startPosition + keptBytes);
            buffer.position(keptBytes + rest.position());
            window = Unpooled.wrappedBuffer(buffer.flip());
            readBytes = (int) Math.min(maxReadBytes, (long) READ_GROWTH_FACTOR * readBytes);
        }
        return isInWindow(position, length);
    }

    private int readBlocks(FileHandle source, ByteBuffer destination, long position) throws IOException {
        return context.blockReader()
                .readBlocks(source, SegmentFiles.getDataPath(context, segment), destination, position);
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
            index = SegmentIndex.loadIndex(context, segment, readBuffer);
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
