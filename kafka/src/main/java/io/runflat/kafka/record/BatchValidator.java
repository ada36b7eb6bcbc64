package io.runflat.kafka.record;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Clock;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicSetting;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.requests.ApiError;

/** Checks the records field of a Produce request and corrects the batch's maximum timestamp in place. */
public final class BatchValidator {
    private static final int TRANSACTIONAL_FLAG = 0x10;
    private static final int CONTROL_FLAG = 0x20;
    private static final int MIN_ZSTD_PRODUCE_VERSION = 7;
    private static final int MAGIC_END_INDEX = 17;

    private static final long NO_TIMESTAMP = -1;

    /** {@code minTimestampMs} ignores records without a timestamp. */
    public record RecordSummary(long decompressedBytes, long minTimestampMs, long maxTimestampMs, boolean hasAllKeys) {}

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
        return checkAttributes(RecordBatches.getAttributes(buffer, index), version);
    }

    /**
     * Checks every record of a batch that passed {@link #checkHeader}.
     *
     * @throws MalformedDataException if the records are invalid
     * @throws DecompressionLimitException if they decompress to more than {@code limitBytes}
     */
    public static RecordSummary checkRecords(ByteBuf buffer, int index, long limitBytes) {
        int recordCount = RecordBatches.getRecordCount(buffer, index);
        try (RecordReader reader = RecordReader.openBatch(buffer, index, limitBytes)) {
            boolean hasAllKeys = true;
            long minTimestamp = Long.MAX_VALUE;
            long maxTimestamp = Long.MIN_VALUE;
            for (int i = 0; i < recordCount; i++) {
                reader.readRecord();
                if (reader.getOffsetDelta() != i) {
                    throw new MalformedDataException("record " + i + " has offset delta " + reader.getOffsetDelta());
                }
                hasAllKeys &= reader.hasKey();
                minTimestamp = reader.getTimestamp() == NO_TIMESTAMP
                        ? minTimestamp
                        : Math.min(minTimestamp, reader.getTimestamp());
                maxTimestamp = Math.max(maxTimestamp, reader.getTimestamp());
            }
            if (reader.hasRemainingBytes()) {
                throw new MalformedDataException("the batch has data after its " + recordCount + " records");
            }
            if (maxTimestamp != RecordBatches.getMaxTimestamp(buffer, index)) {
                RecordBatches.setAttributesAndMaxTimestamp(
                        buffer, index, RecordBatches.getAttributes(buffer, index), maxTimestamp);
            }
            return new RecordSummary(reader.getDecompressedBytes(), minTimestamp, maxTimestamp, hasAllKeys);
        }
    }

    public static ApiError checkSize(int length, TopicConfig config) {
        return length > config.maxMessageBytes()
                ? new ApiError(
                        Errors.MESSAGE_TOO_LARGE,
                        "batch size " + length + " exceeds max.message.bytes=" + config.maxMessageBytes())
                : ApiError.NONE;
    }

    public static ApiError checkTopicRules(RecordSummary records, TopicConfig config, Clock clock) {
        return !records.hasAllKeys() && config.isCompacted()
                ? createInvalidRecordError("a topic with cleanup.policy=compact cannot accept a record without a key")
                : checkTimestamps(records, config, clock);
    }

    private static ApiError checkTimestamps(RecordSummary records, TopicConfig config, Clock clock) {
        long beforeMs = config.getLimit(TopicSetting.MESSAGE_TIMESTAMP_BEFORE_MAX_MS);
        long afterMs = config.getLimit(TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS);
        if (config.logAppendTime() || (beforeMs == Long.MAX_VALUE && afterMs == Long.MAX_VALUE)) {
            return ApiError.NONE;
        }
        long nowMs = Math.max(0, clock.getWallClockMs());
        long minMs = nowMs - beforeMs;
        long maxMs = nowMs + Math.min(afterMs, Long.MAX_VALUE - nowMs);
        if (records.minTimestampMs() >= minMs && records.maxTimestampMs() <= maxMs) {
            return ApiError.NONE;
        }
        return new ApiError(
                Errors.INVALID_TIMESTAMP,
                "batch has timestamps from " + records.minTimestampMs() + " to " + records.maxTimestampMs()
                        + ", but message.timestamp.before.max.ms and message.timestamp.after.max.ms allow " + minMs
                        + " to " + maxMs);
    }

    private static ApiError checkAttributes(short attributes, short version) {
        if ((attributes & CONTROL_FLAG) != 0) {
            return createInvalidRecordError("clients cannot write control batches");
        }
        if ((attributes & TRANSACTIONAL_FLAG) != 0) {
            return createInvalidRecordError("Runflat does not support transactions");
        }
        if ((attributes & RecordBatches.LOG_APPEND_TIME_FLAG) != 0) {
            return new ApiError(Errors.INVALID_TIMESTAMP, "a producer cannot set the timestamp type LogAppendTime");
        }
        if ((attributes & ~RecordReader.CODEC_MASK) != 0) {
            return createInvalidRecordError("batch has unsupported attributes " + attributes);
        }
        if (attributes == CompressionType.ZSTD.id && version < MIN_ZSTD_PRODUCE_VERSION) {
            return new ApiError(Errors.UNSUPPORTED_COMPRESSION_TYPE, "zstd requires Produce v7, not v" + version);
        }
        return ApiError.NONE;
    }

    private static ApiError createInvalidRecordError(String message) {
        return new ApiError(Errors.INVALID_RECORD, message);
    }
}
