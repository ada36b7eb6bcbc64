package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ClusterClock;
import io.runflat.common.RecordBatches;
import io.runflat.storage.file.BlockWriter;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.wal.BatchLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes one append to a segment: batches or references to them, index slots and the new description. */
final class SegmentAppend {
    private final DirectoryContext context;
    private final SharedFiles sharedFiles;
    private final Segment segment;
    private final List<BatchLocation> locations;
    private final ByteBuf slots = Unpooled.buffer();
    private int nextLocationIndex;
    private long nextSlotPosition;
    private long endOffset;
    private long endPosition;
    private long batchBytes;
    private long maxTimestampMs;
    private int maxBatchBytes;
    private int firstSharedIndex;
    private long sharedBytes;

    /** {@code locations} is in offset order, and starts within or after the first run. */
    SegmentAppend(DirectoryContext context, SharedFiles sharedFiles, Segment segment, List<BatchLocation> locations) {
        this.context = context;
        this.sharedFiles = sharedFiles;
        this.segment = segment;
        this.locations = locations;
        this.nextSlotPosition = getFirstSlot() * segment.indexIntervalBytes();
        this.batchBytes = segment.batchBytes();
        this.maxTimestampMs = segment.maxTimestampMs();
        this.maxBatchBytes = segment.maxBatchBytes();
        this.firstSharedIndex = segment.firstSharedIndex();
        this.sharedBytes = segment.sharedBytes();
    }

    long getFirstSlot() {
        return segment.endPosition() / segment.indexIntervalBytes() + 1;
    }

    ByteBuffer getSlots() {
        return slots.nioBuffer();
    }

    /** {@code view} has the bytes of whole batches, which start at {@code startIndex} of {@code buffer}. */
    void writeBatches(ByteBuf buffer, int startIndex, ByteBuffer view, BlockWriter output) throws IOException {
        int length = view.remaining();
        ByteBuffer unwritten = view.slice();
        endPosition = output.getPosition();
        for (int index = startIndex; index < startIndex + length; ) {
            int size = RecordBatches.getSize(buffer, index);
            BatchReference reference = createReference(buffer, index);
            if (reference != null) {
                output.putBytes(unwritten.limit(index - startIndex));
                output.putBytes(reference.encodeReference(segment.id()));
                unwritten.limit(length).position(index - startIndex + size);
            }
            endPosition += reference != null ? BatchReference.SIZE : size;
            indexBatch(buffer, index, size);
            index += size;
        }
        output.putBytes(unwritten);
    }

    Segment describeSegment() {
        return new Segment(
                segment.partitionId(),
                segment.id(),
                segment.baseOffset(),
                endOffset,
                endPosition,
                batchBytes,
                maxTimestampMs,
                maxBatchBytes,
                segment.indexIntervalBytes(),
                segment.createdMs(),
                ClusterClock.UNKNOWN_TIME_MS,
                segment.compactionTimeMs(),
                firstSharedIndex,
                sharedBytes);
    }

    /** Returns null if the batch must be copied. */
    private @Nullable BatchReference createReference(ByteBuf buffer, int index) {
        if (nextLocationIndex == locations.size()
                || locations.get(nextLocationIndex).getBaseOffset() != RecordBatches.getBaseOffset(buffer, index)) {
            return null;
        }
        BatchLocation location = locations.get(nextLocationIndex++);
        int fileIndex = location.getFileIndex();
        if (!sharedFiles.canReference(fileIndex)
                || (sharedBytes > 0 && !context.config().sharing().isWithinSpan(firstSharedIndex, fileIndex))) {
            return null;
        }
        if (sharedBytes == 0) {
            firstSharedIndex = fileIndex;
        }
        BatchReference reference =
                BatchReference.createReference(buffer, index, fileIndex, location.getPosition(), sharedBytes);
        sharedBytes += Blocks.alignUp(reference.sizeBytes());
        return reference;
    }

    private void indexBatch(ByteBuf buffer, int index, int size) {
        endOffset = RecordBatches.getEndOffset(buffer, index);
        batchBytes += size;
        maxBatchBytes = Math.max(maxBatchBytes, size);
        maxTimestampMs = Math.max(maxTimestampMs, RecordBatches.getMaxTimestamp(buffer, index));
        for (; nextSlotPosition <= endPosition; nextSlotPosition += segment.indexIntervalBytes()) {
            slots.writeBytes(new IndexEntry(endOffset, endPosition, maxTimestampMs).encodeEntry(segment.id()));
        }
    }
}
