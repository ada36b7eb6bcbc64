package io.runflat.kafka;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds record batches with Kafka's own encoder. */
final class TestBatches {
    static final int ATTRIBUTES_INDEX = 21;
    static final int LAST_OFFSET_DELTA_INDEX = 23;
    static final int MAX_TIMESTAMP_INDEX = 35;
    static final int RECORD_COUNT_INDEX = 57;
    static final int RECORDS_INDEX = 61;

    private TestBatches() {}

    static byte[] createBatch(int valueSize) {
        return createBatch("none", valueSize, 1000);
    }

    static byte[] createBatch(String codec, int valueSize, long... timestamps) {
        SimpleRecord[] records = Arrays.stream(timestamps)
                .mapToObj(timestamp -> new SimpleRecord(timestamp, new byte[] {1}, new byte[valueSize]))
                .toArray(SimpleRecord[]::new);
        return copyBytes(MemoryRecords.withRecords(Compression.of(codec).build(), records));
    }

    static byte[] createIdempotentBatch(int sequence) {
        return createIdempotentBatch(sequence, 10);
    }

    static byte[] createIdempotentBatch(int sequence, int valueSize) {
        return copyBytes(MemoryRecords.withIdempotentRecords(
                Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(1000, new byte[valueSize])));
    }

    static byte[] createTransactionalBatch(long producerId, int valueSize, long timestamp) {
        return copyBytes(MemoryRecords.withTransactionalRecords(
                Compression.NONE, producerId, (short) 0, 0, new SimpleRecord(timestamp, new byte[valueSize])));
    }

    /** Returns an edited copy with a correct length and checksum. */
    static byte[] editBatch(byte[] batch, Consumer<ByteBuffer> edit) {
        ByteBuffer buffer = ByteBuffer.wrap(batch.clone());
        edit.accept(buffer);
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.array(), ATTRIBUTES_INDEX, batch.length - ATTRIBUTES_INDEX);
        return buffer.putInt(8, batch.length - 12)
                .putInt(17, (int) checksum.getValue())
                .array();
    }

    static byte[] replaceRecords(byte[] batch, byte[] records) {
        return editBatch(
                Arrays.copyOf(batch, RECORDS_INDEX + records.length), copy -> copy.put(RECORDS_INDEX, records));
    }

    static MemoryRecords wrapBatch(byte[] batch) {
        return MemoryRecords.readableRecords(ByteBuffer.wrap(batch));
    }

    private static byte[] copyBytes(MemoryRecords records) {
        byte[] bytes = new byte[records.sizeInBytes()];
        records.buffer().get(bytes);
        return bytes;
    }
}
