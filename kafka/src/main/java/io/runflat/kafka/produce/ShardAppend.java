package io.runflat.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.RecordStage;
import io.runflat.kafka.codec.RequestFrameDecoder;
import io.runflat.kafka.record.BatchValidator;
import io.runflat.kafka.record.DecompressionLimitException;
import io.runflat.kafka.record.InvalidRecords;
import io.runflat.kafka.record.RecordReader;
import io.runflat.kafka.record.RecordRules;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** The batches of one request for one shard. Ownership passes between threads with the tasks that process it. */
final class ShardAppend {
    /** About a millisecond of gzip, the slowest codec. */
    private static final int MAX_INLINE_DECOMPRESSED_BYTES = 256 * 1024;

    /** Above the clients' default request sizes. Checking the smallest records takes about as long as decompression. */
    private static final int MAX_INLINE_BATCH_BYTES = 2 << 20;

    /** About ten milliseconds of validation, compressed or not. More goes to a bulk worker. */
    private static final int MAX_WORKER_BYTES = 4 << 20;

    /** The most batches that one task appends. */
    private static final int SLICE_BATCH_COUNT = 512;

    private static final long MAX_DECOMPRESSED_BYTES = 512 << 20;

    /** Each compressed batch counts as at least this much, for the cost of opening its stream. */
    private static final int MIN_DECOMPRESSED_BYTES = 2048;

    private final ProduceOperation operation;
    private final ValidationQueue queue;
    private final AppendOrigin origin;
    private final AppendRequest appendRequest;
    private final List<Batch> batches = new ArrayList<>();
    private int batchBytes;
    private int validatedCount;
    private int appendedCount;
    private long decompressedBytes;
    private int completedCount;
    private int committedCount;
    private int committedBytes;
    private long appendTimeNanos;

    /** Whether the batches are copies, which leave the frame free. */
    private boolean detached;

    ShardAppend(ProduceOperation operation, ValidationQueue queue) {
        this.operation = operation;
        this.queue = queue;
        this.origin = operation.getTiming().createOrigin(queue.getRejections());
        this.appendRequest = new AppendRequest(origin, operation.getTimeoutMs());
    }

    /** {@code earlierRejection} is from the time before the partition existed. */
    void addBatch(
            PartitionId partitionId,
            TopicConfig config,
            BatchRange range,
            PartitionProduceResponse response,
            UnresolvedRejections.@Nullable Rejection earlierRejection) {
        batchBytes += range.length();
        batches.add(new Batch(partitionId, config, range, response, earlierRejection));
    }

    boolean isEmpty() {
        return batches.isEmpty();
    }

    /** Called before a wait. A small frame would pin its whole read buffer, of which only the frame is charged. */
    void detachFromReadBuffer() {
        detached = RequestFrameDecoder.pinsLargerBuffer(batches.getFirst().range.frame());
        if (detached) {
            for (Batch batch : batches) {
                BatchRange source = batch.range;
                ByteBuf copy = operation.getHeldBatches().copyBatch(source.frame(), source.index(), source.length());
                batch.range = new BatchRange(copy, 0, source.length());
            }
            operation.releaseFrame();
        }
    }

    /** Validates up to the byte limit of an event loop, and returns whether all batches are validated. */
    boolean tryValidateInline() {
        return batchBytes <= MAX_INLINE_BATCH_BYTES
                && batches.size() <= SLICE_BATCH_COUNT
                && tryValidate(MAX_INLINE_DECOMPRESSED_BYTES);
    }

    /**
     * Validates as much as a worker can without delaying other connections, and returns whether that was everything.
     */
    boolean tryValidateOnWorker() {
        return batchBytes <= MAX_WORKER_BYTES && tryValidate(MAX_WORKER_BYTES);
    }

    /** Valid after validation. */
    boolean isBulk() {
        return Math.max(batchBytes, decompressedBytes) > MAX_WORKER_BYTES;
    }

    private boolean tryValidate(long maxDecompressedBytes) {
        try {
            for (; validatedCount < batches.size(); validatedCount++) {
                batches.get(validatedCount).validateBatch(maxDecompressedBytes - decompressedBytes);
            }
            return true;
        } catch (DecompressionLimitException _) {
            return false;
        }
    }

    void validateRemaining() {
        for (; validatedCount < batches.size(); validatedCount++) {
            Batch batch = batches.get(validatedCount);
            long limitBytes = Math.min(RecordReader.MAX_DECOMPRESSED_BYTES, MAX_DECOMPRESSED_BYTES - decompressedBytes);
            try {
                batch.validateBatch(limitBytes);
            } catch (DecompressionLimitException e) {
                decompressedBytes += limitBytes;
                batch.validationError = new ApiError(Errors.MESSAGE_TOO_LARGE, e.getMessage());
            }
        }
    }

    /** Appends the next batches, and returns whether they were the last. */
    boolean appendSlice() {
        if (appendedCount == 0) {
            appendTimeNanos = getNowNanos();
            origin.rejections().removeExpired(origin);
            queue.getShard().getLoop().recordStage(RecordStage.APPEND, operation.getReadTimeNanos());
        }
        int endIndex = Math.min(batches.size(), appendedCount + SLICE_BATCH_COUNT);
        while (appendedCount < endIndex) {
            batches.get(appendedCount++).appendBatch();
        }
        if (appendedCount < batches.size()) {
            return false;
        }
        if (detached) {
            batches.forEach(batch -> operation.getHeldBatches().releaseCopy(batch.range.frame()));
        } else {
            operation.releaseFrame();
        }
        operation.onPartAppended();
        return true;
    }

    private void recordMetrics() {
        operation.getMetrics().recordProducedBytes(committedBytes);
        if (committedCount == batches.size()) {
            operation.getMetrics().recordCommit(getNowNanos() - appendTimeNanos);
        }
    }

    private long getNowNanos() {
        return queue.getShard().getLoop().getClock().getMonotonicNanos();
    }

    private final class Batch implements AppendCallback {
        private final PartitionId partitionId;
        private final TopicConfig config;
        private BatchRange range;
        private final UnresolvedRejections.@Nullable Rejection earlierRejection;
        private final PartitionProduceResponse response;
        private ApiError validationError = ApiError.NONE;
        private ApiError topicRuleError = ApiError.NONE;
        private List<BatchIndexAndErrorMessage> recordErrors = List.of();
        private @Nullable Partition partition;

        Batch(
                PartitionId partitionId,
                TopicConfig config,
                BatchRange range,
                PartitionProduceResponse response,
                UnresolvedRejections.@Nullable Rejection earlierRejection) {
            this.partitionId = partitionId;
            this.config = config;
            this.range = range;
            this.earlierRejection = earlierRejection;
            this.response = response;
        }

        void validateBatch(long limitBytes) {
            validationError =
                    BatchValidator.checkHeader(range.frame(), range.index(), range.length(), operation.getVersion());
            topicRuleError = BatchValidator.checkSize(range.length(), config);
            if (validationError.isFailure() || topicRuleError.isFailure()) {
                return;
            }
            try {
                RecordRules rules = RecordRules.createRules(
                        config, queue.getShard().getLoop().getClock());
                BatchValidator.RecordSummary records =
                        BatchValidator.checkRecords(range.frame(), range.index(), limitBytes, rules);
                if (records.invalidRecords() != null) {
                    setRecordErrors(records.invalidRecords());
                }
                long byteCount = records.decompressedBytes();
                decompressedBytes +=
                        byteCount == 0 ? 0 : Math.min(Math.max(byteCount, MIN_DECOMPRESSED_BYTES), limitBytes);
            } catch (MalformedDataException e) {
                // The bytes decompressed before the error are not known, so the whole limit counts as used.
                decompressedBytes += limitBytes;
                validationError = new ApiError(Errors.INVALID_RECORD, e.getMessage());
            }
        }

        private void setRecordErrors(InvalidRecords invalidRecords) {
            recordErrors = operation.listRecordErrors(
                    invalidRecords, RecordBatches.getRecordCount(range.frame(), range.index()));
            if (invalidRecords.isMalformed()) {
                validationError = invalidRecords.createBatchError();
            } else {
                topicRuleError = invalidRecords.createBatchError();
            }
        }

        void appendBatch() {
            partition = queue.getShard().findPartition(partitionId);
            RejectionHistory rejections = origin.rejections();
            if (earlierRejection != null) {
                earlierRejection.addToHistory(rejections, partitionId);
            }
            if (violatesTopicRules() && !mayBeStoredRetry()) {
                failInvalidBatch(topicRuleError);
            } else if (validationError.isFailure()) {
                if (validationError.is(Errors.CORRUPT_MESSAGE)) {
                    rejections.recordCorruptBatch(partitionId, range.readIdentity(), origin);
                }
                failInvalidBatch(validationError);
            } else if (partition == null) {
                queue.getShard().redirectAppend(partitionId, fillRequest(), this);
            } else {
                partition.append(fillRequest(), this);
            }
        }

        private AppendRequest fillRequest() {
            return appendRequest
                    .setBatch(range.frame(), range.index(), range.length())
                    .setViolatesTopicRules(violatesTopicRules());
        }

        private boolean mayBeStoredRetry() {
            return !validationError.isFailure()
                    && (origin.profile().reversesRetries()
                            || range.readIdentity().isIdempotent());
        }

        private boolean violatesTopicRules() {
            return topicRuleError.isFailure();
        }

        @Override
        public void onAppendComplete(PartitionError error, long baseOffset, long logAppendTimeMs) {
            if (partition != null && !partition.isClosed()) {
                response.setLogStartOffset(partition.getCommittedLogStartOffset());
            }
            if (error == PartitionError.NONE) {
                response.setBaseOffset(baseOffset).setLogAppendTimeMs(logAppendTimeMs);
                if (baseOffset == UNKNOWN_OFFSET) {
                    // The client reports this code as a success.
                    response.setErrorCode(Errors.DUPLICATE_SEQUENCE_NUMBER.code());
                }
                if (partition == null || partition.checkLeader(Partition.ANY_EPOCH) != PartitionError.NONE) {
                    operation.addLeaderHint(response, partitionId);
                }
                if (committedCount++ == 0) {
                    operation.recordCommittedBatches();
                }
                committedBytes += range.length();
                completeBatch();
            } else if (error == PartitionError.TOPIC_RULE_VIOLATED) {
                failInvalidBatch(topicRuleError);
            } else {
                failBatch(operation.convertError(error));
            }
        }

        private void failInvalidBatch(ApiError error) {
            response.setRecordErrors(recordErrors);
            failBatch(error);
        }

        private void failBatch(ApiError error) {
            operation.setError(response, partitionId, error);
            completeBatch();
        }

        private void completeBatch() {

            if (++completedCount == batches.size()) {
                recordMetrics();
                operation.onPartComplete();
            }
        }
    }
}
