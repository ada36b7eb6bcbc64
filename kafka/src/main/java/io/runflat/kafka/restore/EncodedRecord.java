package io.runflat.kafka.restore;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * A record whose key, value and headers stay the bytes of its batch. Kafka's classes would decode each header key as
 * UTF-8, which changes other bytes.
 */
record EncodedRecord(long offset, long timestampMs, ByteBuffer fields) {
    /** {@code input} has the decompressed records of {@code batch}, which a broker has validated. */
    static EncodedRecord readRecord(DefaultRecordBatch batch, InputStream input) throws IOException {
        ByteBuffer body = ByteBuffer.wrap(input.readNBytes(ByteUtils.readVarint(input)));
        body.get(); // Attributes, unused.
        long createTimeMs = batch.baseTimestamp() + ByteUtils.readVarlong(body);
        return new EncodedRecord(
                batch.baseOffset() + ByteUtils.readVarint(body),
                batch.timestampType() == TimestampType.LOG_APPEND_TIME ? batch.maxTimestamp() : createTimeMs,
                body.slice());
    }

    void writeTo(DataOutputStream output, long baseTimestampMs, int offsetDelta) throws IOException {
        long timestampDeltaMs = timestampMs - baseTimestampMs;
        ByteUtils.writeVarint(
                1 + ByteUtils.sizeOfVarlong(timestampDeltaMs) + ByteUtils.sizeOfVarint(offsetDelta) + fields.limit(),
                output);
        output.writeByte(0);
        ByteUtils.writeVarlong(timestampDeltaMs, output);
        ByteUtils.writeVarint(offsetDelta, output);
        output.write(fields.array(), fields.arrayOffset(), fields.limit());
    }
}
