package io.runflat.simulator.check;

import com.github.luben.zstd.Zstd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/**
 * Record batches whose first record carries a batch ID. The ID follows a signature, so that it can be found on a disk
 * without knowledge of the file formats, and it occurs twice, so that one copy lies within a single block.
 */
final class BatchEncoding {
    private static final byte SIGNATURE_BYTE = (byte) 0xA5;
    private static final long SIGNATURE = 0xA5A5A5A5A5A5A5A5L;
    private static final int TAG_SIZE = Long.BYTES + Integer.BYTES;
    private static final int LENGTH_PREFIX_SIZE = Long.BYTES + Integer.BYTES;
    private static final int LARGE_VALUE_SIZE = 260 << 10;
    private static final int MAX_FRAME_CONTENT_SIZE = 1 << 20;

    /** Both copies of the ID lie within this many bytes of the records. */
    private static final int TAGGED_PREFIX_SIZE = 64;

    private BatchEncoding() {}

    static byte[] encodeBatch(ProducedBatch batch, long producerId, short producerEpoch, int baseSequence) {
        ProducedBatch.Content content = batch.content;
        SimpleRecord[] records = new SimpleRecord[content.recordCount()];
        Arrays.fill(records, new SimpleRecord(content.timestampMs(), new byte[0]));
        records[0] = new SimpleRecord(content.timestampMs(), createValue(batch));
        byte[] bytes = Utils.toArray(
                MemoryRecords.withIdempotentRecords(Compression.NONE, producerId, producerEpoch, baseSequence, records)
                        .buffer());
        return content.large() ? compressBatch(bytes, content.timestampMs()) : bytes;
    }

    /** Returns -1 if the batch at {@code index} has no ID. */
    static int getBatchId(ByteBuf buffer, int index) {
        int length = Math.min(RecordBatches.getSize(buffer, index) - RecordBatches.HEADER_SIZE, TAGGED_PREFIX_SIZE);
        int[] batchId = {-1};
        findBatchIds(ByteBufUtil.getBytes(buffer, index + RecordBatches.HEADER_SIZE, length), id -> batchId[0] = id);
        return batchId[0];
    }

    /** Also searches the content of each complete zstd frame in {@code blocks}. */
    static void findStoredBatchIds(byte[] blocks, IntConsumer consumer) {
        findBatchIds(blocks, consumer);
        ByteBuffer view = ByteBuffer.wrap(blocks).order(ByteOrder.LITTLE_ENDIAN);
        int magic = Zstd.magicNumber();
        for (int index = 0; index + Integer.BYTES <= blocks.length; index++) {
            if (view.getInt(index) == magic) {
                findBatchIds(decompressFrame(blocks, index), consumer);
            }
        }
    }

    /** Returns no bytes for a torn or corrupt frame. */
    private static byte[] decompressFrame(byte[] blocks, int index) {
        try {
            long sizeBytes = Zstd.getFrameContentSize(blocks, index);
            return sizeBytes > 0 && sizeBytes <= MAX_FRAME_CONTENT_SIZE
                    ? Zstd.decompressFrame(blocks, index)
                    : new byte[0];
        } catch (RuntimeException e) {
            return new byte[0];
        }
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

    private static byte[] createValue(ProducedBatch batch) {
        int paddedSize = 2 * TAG_SIZE + batch.content.paddingSize();
        byte[] value = new byte[batch.content.large() ? LARGE_VALUE_SIZE : paddedSize];
        ByteBuffer.wrap(value)
                .putLong(SIGNATURE)
                .putInt(batch.id)
                .putLong(SIGNATURE)
                .putInt(batch.id);
        for (int index = 2 * TAG_SIZE; index < paddedSize; index++) {
            value[index] = (byte) ((batch.id + index) & Byte.MAX_VALUE);
        }
        return value;
    }

    /** The tagged prefix goes into a stored block of the gzip stream, where it stays visible. */
    private static byte[] compressBatch(byte[] bytes, long timestampMs) {
        ByteBuf output = Unpooled.buffer().writeBytes(bytes, 0, RecordBatches.HEADER_SIZE);
        int compressedIndex = RecordBatches.HEADER_SIZE + TAGGED_PREFIX_SIZE;
        try (LeveledGzipStream gzip = new LeveledGzipStream(output)) {
            gzip.writeAtLevel(Deflater.NO_COMPRESSION, bytes, RecordBatches.HEADER_SIZE, compressedIndex);
            gzip.writeAtLevel(Deflater.BEST_SPEED, bytes, compressedIndex, bytes.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        output.setInt(Long.BYTES, output.readableBytes() - LENGTH_PREFIX_SIZE);
        RecordBatches.setAttributesAndMaxTimestamp(output, 0, CompressionType.GZIP.id, timestampMs);
        return ByteBufUtil.getBytes(output);
    }

    private static final class LeveledGzipStream extends GZIPOutputStream {
        LeveledGzipStream(ByteBuf output) throws IOException {
            super(new ByteBufOutputStream(output), true);
        }

        void writeAtLevel(int level, byte[] bytes, int fromIndex, int toIndex) throws IOException {
            def.setLevel(level);
            flush(); // Applies the level before there is input.
            write(bytes, fromIndex, toIndex - fromIndex);
            flush();
        }
    }
}
