package io.runflat.kafka.record;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Digests;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.replication.compaction.RecordFilter;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.xerial.snappy.SnappyError;

/**
 * Filters stored batches, whose records were validated when they were produced. It reads them as a stream, so its heap
 * depends on the size of no batch, record or key.
 */
public final class BatchFilter implements RecordFilter {
    private static final OutputStream DISCARDED = OutputStream.nullOutputStream();

    /** The clients' default fetch size per partition, and just below the default of {@code max.message.bytes}. */
    private static final int MAX_GROWN_BATCH_BYTES = 1 << 20;

    private final MessageDigest sha256 = Digests.createSha256();
    private final BufferSupplier codecBuffers = BufferSupplier.create();
    private final byte[] window = new byte[16 * 1024];
    private final byte[] key = new byte[MAX_KEY_BYTES];

    /** Of the record that the predicate tests. */
    private long timestamp;

    private long maxRetainedTimestamp;

    @Override
    public boolean visitRecords(ByteBuf source, int index, RecordPredicate predicate) {
        try (RecordInput input = openRecords(source, index)) {
            for (int count = RecordBatches.getRecordCount(source, index); count > 0; count--) {
                if (!testNextRecord(input, source, index, predicate)) {
                    return false;
                }
            }
            return true;
        } catch (IOException | RuntimeException | SnappyError e) {
            throw describeFailure(source, index, e);
        }
    }

    @Override
    public boolean filterBatch(ByteBuf source, int index, RecordPredicate predicate, ByteBuf output) {
        BitSet retained = new BitSet();
        int[] recordIndex = {0};
        maxRetainedTimestamp = Long.MIN_VALUE;
        visitRecords(source, index, (offset, bytes, keyIndex, keyLength, isTombstone) -> {
            if (predicate.testRecord(offset, bytes, keyIndex, keyLength, isTombstone)) {
                retained.set(recordIndex[0]);
                maxRetainedTimestamp = Math.max(maxRetainedTimestamp, timestamp);
            }
            recordIndex[0]++;
            return true;
        });
        if (retained.isEmpty()) {
            return false;
        }
        if (retained.cardinality() == RecordBatches.getRecordCount(source, index)) {
            output.writeBytes(source, index, RecordBatches.getSize(source, index));
            return true;
        }
        int outputIndex = output.writerIndex();
        compressRecords(source, index, retained, output.writeBytes(source, index, RecordBatches.HEADER_SIZE));
        RecordBatches.setRecords(
                output.slice(outputIndex, output.writerIndex() - outputIndex),
                retained.cardinality(),
                RecordBatches.hasLogAppendTime(source, index)
                        ? RecordBatches.getMaxTimestamp(source, index)
                        : maxRetainedTimestamp);
        return true;
    }

    private boolean testNextRecord(RecordInput input, ByteBuf source, int index, RecordPredicate predicate)
            throws IOException {
        int length = ByteUtils.readVarint(input);
        long endPosition = input.position + length;
        transferBytes(input, 1, DISCARDED); // Attributes, unused.
        timestamp = RecordBatches.getBaseTimestamp(source, index) + ByteUtils.readVarlong(input);
        long offset = RecordBatches.getBaseOffset(source, index) + ByteUtils.readVarint(input);
        int keyLength = readKey(input, ByteUtils.readVarint(input));
        boolean isTombstone = ByteUtils.readVarint(input) < 0;
        if (endPosition < input.position) {
            throw new IOException("record length " + length + " is less than the size of its fields");
        }
        transferBytes(input, endPosition - input.position, DISCARDED);
        return predicate.testRecord(offset, key, 0, keyLength, isTombstone);
    }

    /** Returns the length in {@link #key}. A digest is padded to a length that no literal key has there. */
    private int readKey(RecordInput input, int length) throws IOException {
        if (length < 0) {
            return NO_KEY;
        }
        if (length < MAX_KEY_BYTES) {
            readFully(input, key, length);
            return length;
        }
        transferBytes(input, length, new DigestOutputStream(DISCARDED, sha256));
        byte[] digest = sha256.digest();
        Arrays.fill(key, (byte) 0);
        System.arraycopy(digest, 0, key, 0, digest.length);
        return MAX_KEY_BYTES;
    }

    /**
     * Appends the records with the indexes in {@code retained}, in the batch's codec. A batch does not state its
     * producer's level or window, so stronger settings are tried while the output is too large.
     */
    private void compressRecords(ByteBuf source, int index, BitSet retained, ByteBuf output) {
        int codecId = getCodecId(source, index);
        int sourceBytes = RecordBatches.getSize(source, index);
        long maxBatchBytes = Math.max(sourceBytes, Math.min(2L * sourceBytes, MAX_GROWN_BATCH_BYTES));
        int startIndex = output.writerIndex();
        CodecOutput target = new CodecOutput(output);
        try {
            int contentBytes = copyRecords(source, index, retained, Decompressors.openCompressor(codecId, target));
            for (int level : Decompressors.getLongRangeLevels(codecId)) {
                if (RecordBatches.HEADER_SIZE + output.writerIndex() - startIndex <= maxBatchBytes) {
                    return;
                }
                output.writerIndex(startIndex);
                copyRecords(
                        source,
                        index,
                        retained,
                        Decompressors.openLongRangeCompressor(codecId, level, contentBytes, target));
            }
        } catch (IOException | RuntimeException | SnappyError e) {
            throw describeFailure(source, index, e);
        }
    }

    /** Closes {@code compressor}, and returns the number of bytes written to it. */
    private int copyRecords(ByteBuf source, int index, BitSet retained, OutputStream compressor) throws IOException {
        try (DataOutputStream records = new DataOutputStream(compressor);
                RecordInput input = openRecords(source, index)) {
            for (int recordIndex = 0; recordIndex < retained.length(); recordIndex++) {
                int length = ByteUtils.readVarint(input);
                if (retained.get(recordIndex)) {
                    ByteUtils.writeVarint(length, records);
                }
                transferBytes(input, length, retained.get(recordIndex) ? records : DISCARDED);
            }
            return records.size();
        }
    }

    private void transferBytes(InputStream input, long byteCount, OutputStream output) throws IOException {
        for (long remainingBytes = byteCount; remainingBytes > 0; remainingBytes -= window.length) {
            int length = (int) Math.min(remainingBytes, window.length);
            readFully(input, window, length);
            output.write(window, 0, length);
        }
    }

    private static void readFully(InputStream input, byte[] target, int length) throws IOException {
        if (input.readNBytes(target, 0, length) < length) {
            throw new EOFException("the batch ends before its last record does");
        }
    }

    private RecordInput openRecords(ByteBuf source, int index) {
        ByteBuffer stored = source.nioBuffer(
                        index + RecordBatches.HEADER_SIZE,
                        RecordBatches.getSize(source, index) - RecordBatches.HEADER_SIZE)
                .slice();
        return new RecordInput(Decompressors.openStream(
                getCodecId(source, index), stored, RecordReader.MAX_DECOMPRESSED_BYTES, codecBuffers));
    }

    private static int getCodecId(ByteBuf source, int index) {
        return RecordBatches.getAttributes(source, index) & RecordReader.CODEC_MASK;
    }

    private static MalformedDataException describeFailure(ByteBuf source, int index, Throwable cause) {
        return new MalformedDataException(
                "Cannot filter the records of the batch at offset " + RecordBatches.getBaseOffset(source, index),
                cause);
    }

    /** Counts the bytes that are read. */
    private static final class RecordInput extends FilterInputStream {
        long position;

        RecordInput(InputStream input) {
            super(input);
        }

        @Override
        public int read() throws IOException {
            int value = in.read();
            if (value < 0) {
                throw new EOFException("the batch ends inside a varint at position " + position);
            }
            position++;
            return value;
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            int readCount = in.read(target, offset, length);
            position += Math.max(0, readCount);
            return readCount;
        }
    }

    /** Kafka's codecs require this superclass, whose own buffer would grow on the heap. */
    private static final class CodecOutput extends ByteBufferOutputStream {
        private final ByteBuf target;

        CodecOutput(ByteBuf target) {
            super(0);
            this.target = target;
        }

        @Override
        public void write(int value) {
            target.writeByte(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            target.writeBytes(bytes, offset, length);
        }
    }
}
