package io.runflat.kafka.record;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.kafka.record.InvalidRecords.Violation;
import io.runflat.metadata.TopicConfig;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Checks the records field of a Produce request and corrects the batch's maximum timestamp in place. */
public final class BatchValidator {
    private static final int TRANSACTIONAL_FLAG = 0x10;
    private static final int CONTROL_FLAG = 0x20;
    private static final int MIN_ZSTD_PRODUCE_VERSION = 7;
    private static final int MAGIC_END_INDEX = 17;

    /** {@code invalidRecords} is null if all records are valid. */
    public record RecordSummary(
            long decompressedBytes, @Nullable InvalidRecords invalidRecords) {}

    private BatchValidator() {}

    /** Checks all that needs no decompression. Returns {@link ApiError#NONE} for exactly one well-formed batch. */
    public static ApiError checkHeader(ByteBuf buffer, int index, int length, short version) {
        if (length >= MAGIC_END_INDEX && RecordBatches.getMagic(buffer, index) != RecordBatches.MAGIC) {
            return createInvalidRecordError(
                    "batch has magic " + RecordBatches.getMagic(buffer, index) + "; only magic 2 is supported");
        }
        if (length == 0) {
            return createInvalidRecordError("records must contain exactly one batch but are empty");
        }
        if (!RecordBatches.isValid(buffer, index, index + length)) {
            return new ApiError(Errors.CORRUPT_MESSAGE, "batch has an invalid size, last offset delta or checksum");
        }
        if (RecordBatches.getSize(buffer, index) != length) {
            return createInvalidRecordError("records must contain exactly one batch");
        }
        int recordCount = RecordBatches.getRecordCount(buffer, index);
        int lastOffsetDelta = RecordBatches.getLastOffsetDelta(buffer, index);
        if (recordCount != lastOffsetDelta + 1L) {
            return createInvalidRecordError(
                    "record count " + recordCount + " does not match last offset delta " + lastOffsetDelta);
        }
        long producerId = RecordBatches.getProducerId(buffer, index);
        short producerEpoch = RecordBatches.getProducerEpoch(buffer, index);
        int baseSequence = RecordBatches.getBaseSequence(buffer, index);
        if (producerId != RecordBatches.NO_PRODUCER_ID && (producerId < 0 || producerEpoch < 0 || baseSequence < 0)) {
            return createInvalidRecordError("producer ID " + producerId + ", producer epoch " + producerEpoch
                    + " and base sequence " + baseSequence + " must not be negative");
        }
        return checkAttributes(RecordBatches.getAttributes(buffer, index), producerId, version);
    }

    /**
     * Checks every record of a batch that passed {@link #checkHeader}.
     *
     * @throws MalformedDataException if the records cannot be decoded
     * @throws DecompressionLimitException if they decompress to more than {@code limitBytes}
     */
    public static RecordSummary checkRecords(ByteBuf buffer, int index, long limitBytes, RecordRules rules) {
        int recordCount = RecordBatches.getRecordCount(buffer, index);
        try (RecordReader reader = RecordReader.openBatch(buffer, index, limitBytes)) {
            InvalidRecords invalidRecords = null;
            long maxTimestamp = Long.MIN_VALUE;
            for (int i = 0; i < recordCount; i++) {
                reader.readRecord();
                Violation violation = findViolation(reader, i, rules);
                if (violation != null) {
                    invalidRecords = invalidRecords == null ? new InvalidRecords(rules) : invalidRecords;
                    invalidRecords.addRecord(i, violation);
                }
                maxTimestamp = Math.max(maxTimestamp, reader.getTimestamp());
            }
            if (reader.hasRemainingBytes()) {
                throw new MalformedDataException("the batch has data after its " + recordCount + " records");
            }
            if (maxTimestamp != RecordBatches.getMaxTimestamp(buffer, index)) {
                RecordBatches.setAttributesAndMaxTimestamp(
                        buffer, index, RecordBatches.getAttributes(buffer, index), maxTimestamp);
            }
            return new RecordSummary(reader.getDecompressedBytes(), invalidRecords);
        }
    }

    public static ApiError checkSize(int length, TopicConfig config) {
        return length > config.maxMessageBytes()
                ? new ApiError(
                        Errors.MESSAGE_TOO_LARGE,
                        "batch size " + length + " exceeds max.message.bytes=" + config.maxMessageBytes())
                : ApiError.NONE;
    }

    private static @Nullable Violation findViolation(RecordReader reader, int recordIndex, RecordRules rules) {
        if (reader.getOffsetDelta() != recordIndex) {
            return Violation.OFFSET_DELTA;
        }
        if (rules.requiresKey() && !reader.hasKey()) {
            return Violation.MISSING_KEY;
        }
        return rules.allowsTimestamp(reader.getTimestamp()) ? null : Violation.TIMESTAMP;
    }

    private static ApiError checkAttributes(short attributes, long producerId, short version) {
        if ((attributes & CONTROL_FLAG) != 0) {
            return createInvalidRecordError("clients cannot write control batches");
        }
        boolean isTransactional = (attributes & TRANSACTIONAL_FLAG) != 0;
        if (isTransactional != TransactionalProducerIds.isTransactional(producerId)) {
            return createInvalidRecordError("the batch is " + (isTransactional ? "" : "not ")
                    + "transactional, unlike its producer ID " + producerId);
        }
        if ((attributes & RecordBatches.LOG_APPEND_TIME_FLAG) != 0) {
            return new ApiError(Errors.INVALID_TIMESTAMP, "a producer cannot set the timestamp type LogAppendTime");
        }
        if ((attributes & ~(RecordReader.CODEC_MASK | TRANSACTIONAL_FLAG)) != 0) {
            return createInvalidRecordError("batch has unsupported attributes " + attributes);
        }
        if ((attributes & RecordReader.CODEC_MASK) == CompressionType.ZSTD.id && version < MIN_ZSTD_PRODUCE_VERSION) {
            return new ApiError(Errors.UNSUPPORTED_COMPRESSION_TYPE, "zstd requires Produce v7, not v" + version);
        }
        return ApiError.NONE;
    }

    private static ApiError createInvalidRecordError(String message) {
        return new ApiError(Errors.INVALID_RECORD, message);
    }
}
