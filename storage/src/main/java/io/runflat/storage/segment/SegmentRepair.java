package io.runflat.storage.segment;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.file.BlockWriter;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * One in-place repair with batches from a peer. A corrupt range runs from the end of the last valid batch to the next index
 * entry. Its batches are rewritten without the padding that was between them, so they always fit. In a segment with
 * references they would not, so they go to its repair file and the range gets references.
 */
final class SegmentRepair {
    private final DirectoryContext context;
    private final SegmentWriter writer;
    private final ReadBuffer readBuffer;
    private final Segment segment;
    private final EpochHistory epochs;
    private final SegmentPatch patch;

    SegmentRepair(
            DirectoryContext context,
            SegmentWriter writer,
            ReadBuffer readBuffer,
            Segment segment,
            EpochHistory epochs,
            SegmentPatch patch) {
        this.context = context;
        this.writer = writer;
        this.readBuffer = readBuffer;
        this.segment = segment;
        this.epochs = epochs;
        this.patch = patch;
    }

    /** Returns whether it wrote anything. */
    boolean repairRanges() throws IOException {
        ByteBuf batches = patch.batches().slice();
        long firstOffset = getNextBaseOffset(batches);
        boolean written = false;
        int readBytes = Math.min(
                segment.indexIntervalBytes(), context.config().segments().ioBytes());
        try (SegmentScanner scanner = new SegmentScanner(context, segment, epochs, readBuffer, readBytes)) {
            seekToOffset(scanner, firstOffset);
            while (skipIntactBatches(scanner, batches)) {
                if (rewritePadding(scanner)) {
                    written = true;
                    continue;
                }
                IndexEntry end = scanner.findEndOfCorruption();
                ByteBuf replacement = Unpooled.buffer();
                long offset = fillGap(replacement, scanner.getNextOffset(), getNextBaseOffset(batches));
                int firstIndex = batches.readerIndex();
                offset = skipBatches(batches, offset, end.offset());
                if (batches.readerIndex() == firstIndex) {
                    break;
                }
                writeBatches(batches.slice(firstIndex, batches.readerIndex() - firstIndex), replacement);
                long endPosition = scanner.getNextPosition() + replacement.readableBytes();
                if (endPosition > end.position()) {
                    break;
                }
                rewriteRange(
                        scanner.getNextPosition(), offset == end.offset() ? end.position() : endPosition, replacement);
                written = true;
                if (offset != end.offset()) {
                    break;
                }
                scanner.discardWindow();
                scanner.seekTo(end.offset(), end.position());
            }
        }
        return written;
    }

    /** Arrives through the preceding batches if it can, since an index entry at {@code offset} skips padding. */
    private static void seekToOffset(SegmentScanner scanner, long offset) throws IOException {
        scanner.seekToLastEntry(entry -> entry.offset() < offset);
        boolean isIntact = true;
        while (isIntact && scanner.getNextOffset() < offset) {
            isIntact = scanner.nextBatch(true);
        }
        if (scanner.getNextOffset() != offset) {
            scanner.seekToLastEntry(entry -> entry.offset() <= offset);
        }
    }

    /** An earlier repair may have left padding before an index entry. No batch may move there, or the entry would be wrong. */
    private boolean rewritePadding(SegmentScanner scanner) throws IOException {
        long entryPosition = scanner.getIndex().findLastPosition(scanner.getNextOffset());
        if (entryPosition <= scanner.getNextPosition() || entryPosition > segment.endPosition()) {
            return false;
        }
        rewriteRange(scanner.getNextPosition(), entryPosition, Unpooled.EMPTY_BUFFER);
        scanner.discardWindow();
        scanner.seekTo(scanner.getNextOffset(), entryPosition);
        return true;
    }

    /** Returns whether the scanner stopped at corruption at or before the next of {@code batches}. */
    private static boolean skipIntactBatches(SegmentScanner scanner, ByteBuf batches) throws IOException {
        while (startsWithBatch(batches)) {
            if (getNextBaseOffset(batches) < scanner.getNextOffset()) {
                batches.skipBytes(RecordBatches.getSize(batches, batches.readerIndex()));
            } else if (!scanner.nextBatch(true)
                    || (scanner.getNextOffset() > getNextBaseOffset(batches) && !scanner.loadBatch())) {
                return !scanner.isAtEnd();
            }
        }
        return false;
    }

    /**
     * Writes batches without records for the offsets that no peer has, so that scans can pass over them: a filler below the
     * start of the log, and a placeholder for each epoch of a lost range. Returns the offset that it reached.
     */
    private long fillGap(ByteBuf output, long startOffset, long endOffset) {
        long offset = startOffset;
        long hiddenCount = Math.min(endOffset, patch.firstBatchOffset()) - offset;
        if (hiddenCount > 0 && hiddenCount <= Integer.MAX_VALUE) {
            CodeProbes.recordHit("storage.repair_filler");
            RecordBatches.writeEmptyBatch(output, epochs.findEpochOfOffset(offset), offset, (int) hiddenCount);
            offset += hiddenCount;
        }
        while (patch.lostOffset() <= offset && offset < endOffset) {
            int epoch = epochs.findEpochOfOffset(offset);
            LogPosition nextMarker = epochs.findNextMarker(epoch);
            long limitOffset = nextMarker == null ? endOffset : Math.min(endOffset, nextMarker.offset());
            offset = RecordBatches.writePlaceholder(
                    output, epoch, offset, limitOffset, segment.maxTimestampMs(), Unpooled.EMPTY_BUFFER);
        }
        return offset;
    }

    /** Consumes the batches that continue from {@code startOffset}, and returns their end offset. */
    private long skipBatches(ByteBuf batches, long startOffset, long endOffset) {
        long offset = startOffset;
        while (offset < endOffset
                && SegmentScanner.isExpectedBatch(
                        batches, batches.readerIndex(), batches.writerIndex(), offset, epochs)) {
            offset = RecordBatches.getEndOffset(batches, batches.readerIndex());
            batches.skipBytes(RecordBatches.getSize(batches, batches.readerIndex()));
        }
        return offset;
    }

    private void writeBatches(ByteBuf batches, ByteBuf output) throws IOException {
        if (!segment.hasReferences() || !batches.isReadable()) {
            output.writeBytes(batches);
            return;
        }
        CodeProbes.recordHit("storage.repair_by_reference");
        long position = writer.appendToRepairFile(segment, batches);
        for (int index = 0; index < batches.writerIndex(); index += RecordBatches.getSize(batches, index)) {
            output.writeBytes(
                    BatchReference.createReference(batches, index, BatchReference.REPAIR_FILE, position + index, 0)
                            .encodeReference(segment.id()));
        }
    }

    /** Writes {@code replacement} and then padding, and preserves the rest of the first and the last block. */
    private void rewriteRange(long position, long endPosition, ByteBuf replacement) throws IOException {
        CodeProbes.recordHit("storage.segment_repair");
        try (FileHandle file = writer.openDataFile(segment)) {
            ByteBuffer prefix = position == Segment.HEADER_SIZE
                    ? segment.createDataHeader()
                    : readEnclosingBlock(file, position).limit((int) (position % BLOCK_SIZE));
            ByteBuffer suffix = readEnclosingBlock(file, endPosition).position((int) (endPosition % BLOCK_SIZE));
            BlockWriter output = writer.createRepairWriter(file, Blocks.alignDown(position));
            output.putBytes(prefix);
            output.putBytes(replacement.nioBuffer());
            output.padTo(endPosition, Segment.PADDING);
            if (suffix.position() > 0 && endPosition < segment.endPosition()) {
                output.putBytes(suffix);
            }
            output.finishWriting(Segment.PADDING);
        }
    }

    /** Bytes beyond the end of the file are zero. */
    private ByteBuffer readEnclosingBlock(FileHandle file, long position) throws IOException {
        ByteBuffer block = readBuffer.prepareBuffer(BLOCK_SIZE);
        file.read(block, Blocks.alignDown(position));
        return ByteBuffer.allocate(BLOCK_SIZE).put(block.flip()).clear();
    }

    private static boolean startsWithBatch(ByteBuf batches) {
        return RecordBatches.isValid(batches, batches.readerIndex(), batches.writerIndex());
    }

    private static long getNextBaseOffset(ByteBuf batches) {
        return RecordBatches.getBaseOffset(batches, batches.readerIndex());
    }
}
