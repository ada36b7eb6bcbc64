package io.runflat.kafka.restore;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/**
 * Collects the records of one partition into idempotent batches. From the source's first compressed batch on, it uses
 * that batch's codec, which the partition's consumers can decode. Used by one thread.
 */
final class PartitionWriter implements PartitionCopy.RecordSink {
    /** Before compression. A larger record has a batch of its own. */
    private static final int BATCH_BYTES = 256 << 10;

    /** An upper bound of a record's encoding besides its fields. */
    private static final int RECORD_OVERHEAD_BYTES = 21;

    interface BatchSender {
        /** Returns the same value at each call. */
        ProducerIdAndEpoch getProducerId() throws IOException;

        /** Returns once {@code batch} is stored at {@code expectedOffset}. */
        void sendBatch(MemoryRecords batch, long expectedOffset) throws IOException;
    }

    private final BatchSender sender;
    private final List<EncodedRecord> records = new ArrayList<>();
    private CompressionType codec = CompressionType.NONE;
    private int collectedBytes;
    private long baseOffset;
    private long sentBytes;

    PartitionWriter(BatchSender sender) {
        this.sender = sender;
    }

    @Override
    public void acceptRecord(EncodedRecord record, CompressionType sourceCodec) throws IOException {
        int sizeBytes = record.fields().limit() + RECORD_OVERHEAD_BYTES;
        boolean startsCompression = codec == CompressionType.NONE && sourceCodec != codec;
        if (startsCompression || collectedBytes + sizeBytes > BATCH_BYTES) {
            flushRecords();
        }
        codec = startsCompression ? sourceCodec : codec;
        records.add(record);
        collectedBytes += sizeBytes;
    }

    /** Waits until each record is acknowledged, and returns the bytes of all batches. */
    long flushRecords() throws IOException {
        if (!records.isEmpty()) {
            MemoryRecords batch = encodeBatch(sender.getProducerId());
            sender.sendBatch(batch, baseOffset);
            sentBytes += batch.sizeInBytes();
            baseOffset += records.size();
            records.clear();
            collectedBytes = 0;
        }
        return sentBytes;
    }

    private MemoryRecords encodeBatch(ProducerIdAndEpoch producer) throws IOException {
        // The header takes no lower value, but a delta may be negative.
        long baseTimestampMs = Math.max(records.getFirst().timestampMs(), RecordBatch.NO_TIMESTAMP);
        var bytes = new ByteBufferOutputStream(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + collectedBytes);
        bytes.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        try (var output =
                new DataOutputStream(Compression.of(codec).build().wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2))) {
            for (int index = 0; index < records.size(); index++) {
                records.get(index).writeTo(output, baseTimestampMs, index);
            }
        }
        ByteBuffer buffer = bytes.buffer().flip();
        DefaultRecordBatch.writeHeader(
                buffer,
                /* baseOffset= */ 0,
                /* lastOffsetDelta= */ records.size() - 1,
                buffer.limit(),
                RecordBatch.MAGIC_VALUE_V2,
                codec,
                TimestampType.CREATE_TIME,
                baseTimestampMs,
                records.stream().mapToLong(EncodedRecord::timestampMs).max().orElseThrow(),
                producer.producerId,
                producer.epoch,
                /* sequence= */ (int) (baseOffset & Integer.MAX_VALUE),
                /* isTransactional= */ false,
                /* isControlBatch= */ false,
                /* isDeleteHorizonSet= */ false,
                RecordBatch.NO_PARTITION_LEADER_EPOCH,
                records.size());
        return MemoryRecords.readableRecords(buffer.rewind());
    }
}
