package io.runflat.storage.remote;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.RecordBatches;
import io.runflat.storage.LostRange;
import io.runflat.storage.ManifestEntry;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RemoteUpload;
import io.runflat.storage.segment.BlockBuilder;
import io.runflat.storage.segment.BlockHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Encodes one object, on a worker thread. Compressed blocks are copied, and other batches are compressed if that pays.
 */
final class ObjectEncoder {
    /** The input of an object, in offset order. */
    sealed interface Piece {
        /** {@code data} is direct, and may have batches outside {@code range}. */
        record Stored(ByteBuf data, OffsetRange range) implements Piece {}

        record Lost(LostRange lost, OffsetRange range) implements Piece {}
    }

    /** {@code entry} has the maximum timestamp of the whole manifest. */
    record Result(ByteBuf data, Footer footer, ManifestEntry entry) {}

    private final RemoteConfig config;
    private final ByteBufAllocator allocator;
    private final BlockBuilder blockBuilder;
    private final ObjectKey key;
    private final ByteBuf output;
    private final List<Footer.Chunk> chunks = new ArrayList<>();

    /** The end of what {@link #output} holds, without the batches in {@link #blockBuilder}. */
    private long endOffset;

    private long chunkStartOffset;
    private int chunkPosition = Footer.HEADER_BYTES;
    private int chunkBatchBytes;
    private long chunkMaxTimestampMs = Long.MIN_VALUE;

    ObjectEncoder(
            RemoteConfig config,
            ByteBufAllocator allocator,
            BlockBuilder blockBuilder,
            ObjectKey key,
            int expectedBytes) {
        this.config = config;
        this.allocator = allocator;
        this.blockBuilder = blockBuilder;
        this.key = key;
        this.output = allocator.directBuffer(expectedBytes).writeZero(Footer.HEADER_BYTES);
        this.endOffset = key.baseOffset();
        this.chunkStartOffset = endOffset;
    }

    /** Releases the data of {@code pieces}. */
    Result encodeObject(
            List<Piece> pieces, long startTotalBytes, RemoteUpload.Summary summary, List<Footer.Link> links) {
        for (Piece piece : pieces) {
            switch (piece) {
                case Piece.Stored(ByteBuf data, OffsetRange range) -> {
                    addData(data, range);
                    data.release();
                }
                case Piece.Lost(LostRange lost, OffsetRange range) -> {
                    endBlock();
                    endChunk();
                    chunks.add(new Footer.Chunk(range, chunkPosition, 0, 0, lost.maxTimestampMs(), 0, lost));
                    endOffset = range.endOffset();
                    chunkStartOffset = endOffset;
                }
            }
        }
        endBlock();
        endChunk();
        int position = output.writerIndex();
        Footer.writeFooter(output, startTotalBytes, summary, chunks, links);
        int footerBytes = output.writerIndex() - position;
        checkState(footerBytes <= ManifestEntry.MAX_FOOTER_BYTES, "A footer is too large: footerBytes=%s", footerBytes);
        Footer footer = Footer.readFooter(key, output.slice(position, footerBytes));
        ManifestEntry entry = Footer.includeTimestamps(
                footer.createEntry(position, Footer.computeChecksum(key, output, position, footerBytes), endOffset),
                links);
        Footer.setHeader(output, entry);
        return new Result(output, footer, entry);
    }

    private void addData(ByteBuf data, OffsetRange range) {
        int dataBytes = data.writerIndex();
        for (int index = 0; index < dataBytes; ) {
            BlockHeader block = BlockHeader.decodeHeader(data, index, dataBytes);
            int sizeBytes = block == null ? RecordBatches.getSize(data, index) : block.getStoredBytes();
            if (block == null) {
                checkState(RecordBatches.isValid(data, index, dataBytes), "An uploaded batch is invalid");
                addBatches(data, index, index + sizeBytes, range);
            } else if (range.startOffset() <= block.baseOffset() && block.endOffset() <= range.endOffset()) {
                endBlock();
                checkState(block.hasIntactPayload(data, index), "An uploaded block is invalid");
                output.writeBytes(data, index, sizeBytes);
                recordUnit(block.baseOffset(), block.endOffset(), block.batchBytes(), block.maxTimestampMs());
            } else {
                ByteBuf target = allocator.directBuffer(block.batchBytes());
                ByteBuf batches = block.decompressBatches(
                        data, index, target.nioBuffer(0, block.batchBytes()).slice());
                addBatches(
                        Objects.requireNonNull(batches, "An uploaded block is invalid"), 0, block.batchBytes(), range);
                target.release();
            }
            index += sizeBytes;
        }
    }

    private void addBatches(ByteBuf data, int startIndex, int endIndex, OffsetRange range) {
        RecordBatches.visitBatches(
                data, startIndex, endIndex, range.startOffset(), range.endOffset(), (buffer, index) -> {
                    int sizeBytes = RecordBatches.getSize(buffer, index);
                    if (!blockBuilder.canAddBatch(buffer, index)) {
                        endBlock();
                    }
                    if (blockBuilder.canAddBatch(buffer, index)) {
                        blockBuilder.addBatch(buffer.nioBuffer(index, sizeBytes).slice(), 0, sizeBytes);
                    } else {
                        writeBatches(buffer.slice(index, sizeBytes));
                    }
                    return true;
                });
    }

    private void endBlock() {
        ByteBuf batches = blockBuilder.getBatches();
        BlockHeader block = batches.isReadable() ? blockBuilder.compressBatches() : null;
        if (block == null) {
            writeBatches(batches);
        } else {
            output.writeBytes(block.encodeHeader()).writeBytes(blockBuilder.getPayload());
            recordUnit(block.baseOffset(), block.endOffset(), block.batchBytes(), block.maxTimestampMs());
        }
        blockBuilder.clearBatches();
    }

    private void writeBatches(ByteBuf batches) {
        for (int index = 0; index < batches.writerIndex(); index += RecordBatches.getSize(batches, index)) {
            output.writeBytes(batches, index, RecordBatches.getSize(batches, index));
            recordUnit(
                    RecordBatches.getBaseOffset(batches, index),
                    RecordBatches.getEndOffset(batches, index),
                    RecordBatches.getSize(batches, index),
                    RecordBatches.getMaxTimestamp(batches, index));
        }
    }

    private void recordUnit(long baseOffset, long unitEndOffset, int batchBytes, long maxTimestampMs) {
        checkState(
                baseOffset == endOffset || (endOffset == key.baseOffset() && baseOffset < endOffset),
                "Uploaded batches are not consecutive: baseOffset=%s, expectedOffset=%s",
                baseOffset,
                endOffset);
        endOffset = unitEndOffset;
        chunkBatchBytes += batchBytes;
        chunkMaxTimestampMs = Math.max(chunkMaxTimestampMs, maxTimestampMs);
        if (chunkBatchBytes >= config.chunkBytes()) {
            endChunk();
        }
    }

    private void endChunk() {
        int storedBytes = output.writerIndex() - chunkPosition;
        if (storedBytes > 0) {
            chunks.add(new Footer.Chunk(
                    new OffsetRange(chunkStartOffset, endOffset),
                    chunkPosition,
                    storedBytes,
                    chunkBatchBytes,
                    chunkMaxTimestampMs,
                    Footer.computeChecksum(key, output, chunkPosition, storedBytes),
                    null));
        }
        chunkStartOffset = endOffset;
        chunkPosition = output.writerIndex();
        chunkBatchBytes = 0;
        chunkMaxTimestampMs = Long.MIN_VALUE;
    }
}
