package io.runflat.storage.segment;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.file.BlockWriter;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.wal.BatchLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes one append to a segment: batches, compressed blocks or references, index slots and the new description. */
final class SegmentAppend {
    private final DirectoryContext context;
    private final SharedFiles sharedFiles;
    private final BlockBuilder pending;
    private final Segment segment;
    private final Trailer trailer;
    private final List<BatchLocation> locations;
    private final int minReferencedBytes;
    private final boolean compresses;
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
    private long referenceCount;

    /** {@code locations} is in offset order, and may start before the first run. */
    SegmentAppend(
            DirectoryContext context,
            SharedFiles sharedFiles,
            BlockBuilder pending,
            Segment segment,
            List<BatchLocation> locations,
            boolean defers,
            boolean compresses) {
        this.context = context;
        this.sharedFiles = sharedFiles;
        this.pending = pending;
        pending.clearBatches();
        this.segment = segment;
        this.trailer = new Trailer(segment);
        this.locations = locations;
        StorageConfig.Sharing sharing = context.config().sharing();
        this.minReferencedBytes = defers
                ? Math.min(sharing.minBatchBytes(), sharing.deferral().minBatchBytes())
                : sharing.minBatchBytes();
        this.compresses = compresses;
        this.nextSlotPosition = getFirstSlot() * segment.indexIntervalBytes();
        this.batchBytes = segment.batchBytes();
        this.maxTimestampMs = segment.maxTimestampMs();
        this.maxBatchBytes = segment.maxBatchBytes();
        this.firstSharedIndex = segment.firstSharedIndex();
        this.sharedBytes = segment.sharedBytes();
        this.referenceCount = segment.referenceCount();
    }

    long getFirstSlot() {
        return segment.endPosition() / segment.indexIntervalBytes() + 1;
    }

    ByteBuffer getSlots() {
        return slots.nioBuffer();
    }

    /** {@code view} has whole batches and verified blocks, which start at {@code startIndex} of {@code buffer}. */
    void writeData(ByteBuf buffer, int startIndex, ByteBuffer view, BlockWriter output) throws IOException {
        int endIndex = startIndex + view.remaining();
        for (int index = startIndex; index < endIndex; ) {
            int viewIndex = view.position() + index - startIndex;
            BlockHeader copied = BlockHeader.decodeHeader(buffer, index, endIndex);
            if (copied != null) {
                writePendingBatches(output);
                writeBlock(copied, view.slice(viewIndex + BlockHeader.SIZE, copied.payloadBytes()), output);
                index += copied.getStoredBytes();
                continue;
            }
            int size = RecordBatches.getSize(buffer, index);
            BatchReference reference = createReference(buffer, index);
            if (reference != null || !pending.canAddBatch(buffer, index)) {
                writePendingBatches(output);
            }
            if (compresses && reference == null && pending.canAddBatch(buffer, index)) {
                pending.addBatch(view, viewIndex, size);
            } else if (reference != null) {
                output.putBytes(reference.encodeReference(segment.id()));
                indexBatch(buffer, index, output.getPosition());
            } else {
                writeBatch(buffer, index, view, viewIndex, output);
            }
            index += size;
        }
    }

    /** Ends the current block. Required after the last {@link #writeData}. */
    void writePendingBatches(BlockWriter output) throws IOException {
        BlockHeader header = pending.compressBatches();
        if (header != null) {
            CodeProbes.recordHit("storage.block_compressed");
            writeBlock(header, pending.getPayload(), output);
        } else {
            ByteBuf batches = pending.getBatches();
            ByteBuffer view = batches.nioBuffer().slice();
            for (int index = 0; index < batches.capacity(); index += RecordBatches.getSize(batches, index)) {
                writeBatch(batches, index, view, index, output);
            }
        }
        pending.clearBatches();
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
                ClusterTime.UNKNOWN_MS,
                segment.compaction(),
                firstSharedIndex,
                sharedBytes,
                referenceCount,
                segment.hasTrailers());
    }

    /** Returns null if the batch must be copied. */
    private @Nullable BatchReference createReference(ByteBuf buffer, int index) {
        long baseOffset = RecordBatches.getBaseOffset(buffer, index);
        while (nextLocationIndex < locations.size()
                && locations.get(nextLocationIndex).getEndOffset() <= baseOffset) {
            nextLocationIndex++;
        }
        if (nextLocationIndex == locations.size()
                || locations.get(nextLocationIndex).getBaseOffset() > baseOffset
                || RecordBatches.getSize(buffer, index) < minReferencedBytes) {
            return null;
        }

        BatchLocation location = locations.get(nextLocationIndex);
        int fileIndex = location.getFileIndex();
        int firstIndex = sharedBytes > 0 ? firstSharedIndex : fileIndex;
        if (!sharedFiles.canReference(fileIndex)
                || sharedFiles.isSealed(firstIndex)
                || !context.config().sharing().isWithinSpan(firstIndex, fileIndex)) {
            return null;
        }

        firstSharedIndex = firstIndex;
        BatchReference reference =
                BatchReference.createReference(buffer, index, fileIndex, location.getPosition(index), sharedBytes);
        sharedBytes += reference.sizeBytes();
        referenceCount++;
        return reference;
    }

    private void writeBatch(ByteBuf buffer, int index, ByteBuffer view, int viewIndex, BlockWriter output)
            throws IOException {
        output.putRange(view, viewIndex, RecordBatches.getSize(buffer, index));
        output.putBytes(trailer.encodeTrailer(view, viewIndex, RecordBatches.HEADER_SIZE));
        indexBatch(buffer, index, output.getPosition());
    }

    private void writeBlock(BlockHeader header, ByteBuffer payload, BlockWriter output) throws IOException {
        ByteBuffer encodedHeader = header.encodeHeader();
        ByteBuffer encodedTrailer =
                trailer.encodeTrailer(encodedHeader, encodedHeader.position(), encodedHeader.remaining());
        output.putBytes(encodedHeader);
        output.putBytes(payload);
        output.putBytes(encodedTrailer);
        indexRecord(header.endOffset(), output.getPosition(), header.batchBytes(), header.maxTimestampMs());
    }

    private void indexBatch(ByteBuf buffer, int index, long nextPosition) {
        int size = RecordBatches.getSize(buffer, index);
        maxBatchBytes = Math.max(maxBatchBytes, size);
        indexRecord(
                RecordBatches.getEndOffset(buffer, index),
                nextPosition,
                size,
                RecordBatches.getMaxTimestamp(buffer, index));
    }

    private void indexRecord(long nextOffset, long nextPosition, int sizeBytes, long timestampMs) {
        endOffset = nextOffset;
        endPosition = nextPosition;
        batchBytes += sizeBytes;
        maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
        for (; nextSlotPosition <= endPosition; nextSlotPosition += segment.indexIntervalBytes()) {
            slots.writeBytes(new IndexEntry(endOffset, endPosition, maxTimestampMs).encodeEntry(segment.id()));
        }
    }
}
