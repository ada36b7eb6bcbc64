package io.runflat.kafka.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.replication.compaction.RecordFilter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.xerial.snappy.SnappyError;

/** Filters stored batches, whose records were validated when they were produced. A retained record keeps its bytes. */
public final class BatchFilter implements RecordFilter {
    private static final int MAX_RETAINED_BUFFER_BYTES = 4 << 20;
    private static final int READ_BYTES = 16 * 1024;

    private final BufferSupplier codecBuffers = BufferSupplier.create();

    /** The uncompressed records of the current batch. */
    private ByteBuf records = Unpooled.buffer();

    private int recordIndex;
    private long timestampDelta;

    @Override
    public boolean visitRecords(ByteBuf source, int index, RecordPredicate predicate) {
        ByteBuffer input = loadRecords(source, index);
        long baseOffset = RecordBatches.getBaseOffset(source, index);
        while (input.hasRemaining()) {
            if (!testNextRecord(input, baseOffset, predicate)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public ByteBuf filterBatch(ByteBuf source, int index, RecordPredicate predicate) {
        ByteBuffer input = loadRecords(source, index);
        long baseOffset = RecordBatches.getBaseOffset(source, index);
        long baseTimestamp = RecordBatches.getBaseTimestamp(source, index);
        long maxTimestamp = Long.MIN_VALUE;
        int retainedCount = 0;
        int retainedBytes = 0;
        while (input.hasRemaining()) {
            if (testNextRecord(input, baseOffset, predicate)) {
                int length = input.position() - recordIndex;
                if (retainedBytes < recordIndex) {
                    System.arraycopy(records.array(), recordIndex, records.array(), retainedBytes, length);
                }
                retainedBytes += length;
                retainedCount++;
                maxTimestamp = Math.max(maxTimestamp, baseTimestamp + timestampDelta);
            }
        }
        if (retainedCount == 0) {
            return Unpooled.EMPTY_BUFFER;
        }
        if (retainedCount == RecordBatches.getRecordCount(source, index)) {
            return source.slice(index, RecordBatches.getSize(source, index));
        }
        ByteBuf batch = Unpooled.wrappedBuffer(compressRecords(source, index, retainedBytes));
        RecordBatches.setRecords(
                batch,
                retainedCount,
                RecordBatches.hasLogAppendTime(source, index)
                        ? RecordBatches.getMaxTimestamp(source, index)
                        : maxTimestamp);
        return batch;
    }

    private boolean testNextRecord(ByteBuffer input, long baseOffset, RecordPredicate predicate) {
        long offset;
        int keyLength;
        int keyIndex;
        boolean isTombstone;
        try {
            recordIndex = input.position();
            int length = ByteUtils.readVarint(input);
            int endIndex = input.position() + length;
            input.get(); // Attributes, unused.
            timestampDelta = ByteUtils.readVarlong(input);
            offset = baseOffset + ByteUtils.readVarint(input);
            keyLength = Math.max(NO_KEY, ByteUtils.readVarint(input));
            keyIndex = input.position();
            isTombstone = ByteUtils.readVarint(input.position(keyIndex + Math.max(0, keyLength))) < 0;
            if (endIndex < input.position()) {
                throw new IllegalArgumentException("length " + length + " is less than the size of its fields");
            }
            input.position(endIndex);
        } catch (RuntimeException e) {
            throw new MalformedDataException("Invalid record in the batch at offset " + baseOffset, e);
        }
        return predicate.testRecord(offset, records.array(), keyIndex, keyLength, isTombstone);
    }

    private ByteBuffer loadRecords(ByteBuf source, int index) {
        records = records.capacity() > MAX_RETAINED_BUFFER_BYTES ? Unpooled.buffer() : records.clear();
        ByteBuffer stored = source.nioBuffer(
                        index + RecordBatches.HEADER_SIZE,
                        RecordBatches.getSize(source, index) - RecordBatches.HEADER_SIZE)
                .slice();
        int codecId = getCodecId(source, index);
        if (codecId == 0) {
            records.writeBytes(stored);
        } else {
            int limitBytes = RecordReader.MAX_DECOMPRESSED_BYTES;
            try (InputStream input = Decompressors.openStream(codecId, stored, limitBytes, codecBuffers)) {
                while (records.writeBytes(input, READ_BYTES) >= 0) {
                    if (records.writerIndex() > limitBytes) {
                        throw new DecompressionLimitException(limitBytes);
                    }
                }
            } catch (IOException | RuntimeException | SnappyError e) {
                throw new MalformedDataException(
                        "Cannot decompress the batch at offset " + RecordBatches.getBaseOffset(source, index), e);
            }
        }
        return ByteBuffer.wrap(records.array(), 0, records.writerIndex());
    }

    /** Returns the batch's header, followed by the first {@code length} bytes of the records in the batch's codec. */
    private ByteBuffer compressRecords(ByteBuf source, int index, int length) {
        ByteBufferOutputStream batch = new ByteBufferOutputStream(RecordBatches.getSize(source, index));
        batch.write(source.nioBuffer(index, RecordBatches.HEADER_SIZE));
        try (OutputStream output = Decompressors.openCompressor(getCodecId(source, index), batch)) {
            output.write(records.array(), 0, length);
        } catch (IOException e) {
            throw new MalformedDataException(
                    "Cannot compress the batch at offset " + RecordBatches.getBaseOffset(source, index), e);
        }
        return batch.buffer().flip();
    }

    private static int getCodecId(ByteBuf source, int index) {
        return RecordBatches.getAttributes(source, index) & RecordReader.CODEC_MASK;
    }
}
