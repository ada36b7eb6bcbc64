package io.runflat.storage.remote;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.segment.BlockHeader;

/** Verifies and decompresses chunks, on worker threads. */
final class ChunkDecoder {
    private ChunkDecoder() {}

    /**
     * Appends to {@code output} the batches of the chunk at {@code index} of {@code stored}. Both buffers are direct.
     *
     * @throws MalformedDataException unless they are intact and have exactly the chunk's offsets
     */
    static void decodeChunk(ObjectKey key, Footer.Chunk chunk, ByteBuf stored, int index, ByteBuf output) {
        checkFormat(
                Footer.computeChecksum(key, stored, index, chunk.storedBytes()) == chunk.checksum(),
                "The checksum of %s is wrong",
                chunk.range());
        int endIndex = index + chunk.storedBytes();
        long offset = chunk.range().startOffset();
        for (int position = index; position < endIndex; ) {
            BlockHeader block = BlockHeader.decodeHeader(stored, position, endIndex);
            int unitIndex = output.writerIndex();
            if (block == null) {
                checkFormat(
                        RecordBatches.isValid(stored, position, endIndex), "The batch at offset %s is invalid", offset);
                int sizeBytes = RecordBatches.getSize(stored, position);
                checkFormat(sizeBytes <= chunk.batchBytes() - unitIndex, "The batch at offset %s is too large", offset);
                output.writeBytes(stored, position, sizeBytes);
            } else {
                checkFormat(
                        block.payloadBytes() <= endIndex - position - BlockHeader.SIZE
                                && block.batchBytes() <= chunk.batchBytes() - unitIndex
                                && block.decompressBatches(
                                                stored,
                                                position,
                                                output.nioBuffer(unitIndex, block.batchBytes())
                                                        .slice())
                                        != null,
                        "The block at offset %s is invalid",
                        offset);
                output.writerIndex(unitIndex + block.batchBytes());
            }
            long baseOffset = RecordBatches.getBaseOffset(output, unitIndex);
            long endOffset = block == null ? RecordBatches.getEndOffset(output, unitIndex) : block.endOffset();
            checkFormat(
                    (baseOffset == offset || (offset == key.baseOffset() && baseOffset < offset)) && offset < endOffset,
                    "A batch starts at offset %s instead of %s",
                    baseOffset,
                    offset);
            offset = endOffset;
            position += block == null ? output.writerIndex() - unitIndex : block.getStoredBytes();
        }
        checkFormat(offset == chunk.range().endOffset(), "The batches of %s end at offset %s", chunk.range(), offset);
    }
}
