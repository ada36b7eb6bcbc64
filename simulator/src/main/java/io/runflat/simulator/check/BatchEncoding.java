package io.runflat.simulator.check;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;

/**
 * Record batches with an opaque body that carries a batch ID. The ID follows a signature, so that it can be found on a
 * disk without knowledge of the file formats, and it occurs twice, so that one copy lies within a single block.
 */
final class BatchEncoding {
    private static final byte SIGNATURE_BYTE = (byte) 0xA5;
    private static final long SIGNATURE = 0xA5A5A5A5A5A5A5A5L;
    private static final int TAG_SIZE = Long.BYTES + Integer.BYTES;
    private static final int LENGTH_PREFIX_SIZE = Long.BYTES + Integer.BYTES;

    private BatchEncoding() {}

    static byte[] encodeBatch(int batchId, BatchStream stream, int recordCount, int paddingSize, long timestampMs) {
        byte[] bytes = new byte[RecordBatches.HEADER_SIZE + 2 * TAG_SIZE + paddingSize];
        ByteBuf buffer = Unpooled.wrappedBuffer(bytes).clear();
        buffer.writeLong(0) // base offset
                .writeInt(bytes.length - LENGTH_PREFIX_SIZE)
                .writeInt(-1) // leader epoch
                .writeByte(RecordBatches.MAGIC)
                .writeZero(Integer.BYTES + Short.BYTES) // checksum and attributes
                .writeInt(recordCount - 1)
                .writeLong(timestampMs)
                .writeLong(timestampMs)
                .writeLong(stream.getProducerId())
                .writeShort(stream.isIdempotent() ? stream.getProducerEpoch() : -1)
                .writeInt(stream.isIdempotent() ? stream.getNextSequence() : -1)
                .writeInt(recordCount);
        buffer.writeLong(SIGNATURE).writeInt(batchId).writeLong(SIGNATURE).writeInt(batchId);
        for (int index = buffer.writerIndex(); index < bytes.length; index++) {
            bytes[index] = (byte) ((batchId + index) & Byte.MAX_VALUE);
        }
        RecordBatches.setAttributesAndMaxTimestamp(buffer, 0, (short) 0, timestampMs);
        return bytes;
    }

    /** Encodes the same content with the stream's current epoch and next sequence. */
    static byte[] reencodeBatch(ProducedBatch batch) {
        int paddingSize = batch.bytes.length - RecordBatches.HEADER_SIZE - 2 * TAG_SIZE;
        long timestampMs = RecordBatches.getMaxTimestamp(Unpooled.wrappedBuffer(batch.bytes), 0);
        return encodeBatch(batch.id, batch.stream, batch.recordCount, paddingSize, timestampMs);
    }

    static int getBatchId(ByteBuf buffer, int index) {
        return buffer.getInt(index + RecordBatches.HEADER_SIZE + Long.BYTES);
    }

    /** Any run of eight signature bytes covers a multiple of eight, so only those indexes are probed. */
    static void findBatchIds(byte[] block, IntConsumer consumer) {
        ByteBuffer view = ByteBuffer.wrap(block);
        for (int index = 0; index < block.length; index += Long.BYTES) {
            if (block[index] == SIGNATURE_BYTE) {
                int end = index;
                while (end < block.length && block[end] == SIGNATURE_BYTE) {
                    end++;
                }
                if (end >= Long.BYTES
                        && end + Integer.BYTES <= block.length
                        && view.getLong(end - Long.BYTES) == SIGNATURE) {
                    consumer.accept(view.getInt(end));
                }
            }
        }
    }
}
