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
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** The batches of one request for one shard. Ownership passes between threads with the tasks that process it. */
final class ShardAppend implements Runnable {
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
        this.appendRequest = new AppendRequest(origin, operation.getTimeoutMs())
                .setTransactionalClient(operation.getTransactionalClient());
    }

    /** {@code earlierRejection} is from the time before the partition existed. */
    PartitionResult addBatch(
            PartitionId partitionId,
            TopicConfig config,
            RecordRules rules,
            ByteBuf frame,
            int index,
            int length,
            UnresolvedRejections.@Nullable Rejection earlierRejection) {
        Batch batch = new Batch(partitionId, config, rules, frame, index, length, earlierRejection);
        batchBytes += length;
        batches.add(batch);
        return batch;
    }

    /** Adds these batches to their queue. Runs on its shard. */
    @Override
    public void run() {
        queue.addAppend(this);
    }

    /** Called before a wait. A small frame would pin its whole read buffer, of which only the frame is charged. */
    void detachFromReadBuffer() {
        detached = RequestFrameDecoder.pinsLargerBuffer(batches.getFirst().source);
        if (detached) {
            for (Batch batch : batches) {
                batch.source = operation.getHeldBatches().copyBatch(batch.source, batch.index, batch.length);
                batch.index = 0;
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
            batches.forEach(batch -> operation.getHeldBatches().releaseCopy(batch.source));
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

    private final class Batch extends PartitionResult implements AppendCallback {
        private final PartitionId partitionId;
        private final TopicConfig config;
        private final RecordRules rules;
        private final int length;

        /** The frame, or a copy of the batch. */
        private ByteBuf source;

        private int index;
        private final UnresolvedRejections.@Nullable Rejection earlierRejection;

        private ApiError validationError = ApiError.NONE;
        private ApiError topicRuleError = ApiError.NONE;

        private @Nullable Partition partition;
        private boolean lacksProducerId;

        Batch(
                PartitionId partitionId,
                TopicConfig config,
                RecordRules rules,
                ByteBuf source,
                int index,
                int length,
                UnresolvedRejections.@Nullable Rejection earlierRejection) {
            super(partitionId.index());
            this.partitionId = partitionId;
            this.config = config;
            this.rules = rules;
            this.source = source;
            this.index = index;
            this.length = length;
            this.earlierRejection = earlierRejection;
        }

        void validateBatch(long limitBytes) {
            validationError = BatchValidator.checkHeader(source, index, length, operation.getVersion());
            topicRuleError = BatchValidator.checkSize(length, config);
            if (validationError.isFailure() || topicRuleError.isFailure()) {
                return;
            }
            try {

                BatchValidator.RecordSummary records = BatchValidator.checkRecords(source, index, limitBytes, rules);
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
            recordErrors = operation.listRecordErrors(invalidRecords, RecordBatches.getRecordCount(source, index));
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
                failBatch(topicRuleError);
            } else if (validationError.isFailure()) {
                if (validationError.is(Errors.CORRUPT_MESSAGE)) {
                    rejections.recordCorruptBatch(
                            partitionId, BatchIdentity.readIdentity(source, index, length), origin);
                }
                failBatch(validationError);
            } else if (partition == null) {
                queue.getShard().redirectAppend(partitionId, fillRequest(), this);
            } else {
                partition.append(fillRequest(), this);
            }
        }

        private AppendRequest fillRequest() {
            lacksProducerId = RecordBatches.getProducerId(source, index) == RecordBatches.NO_PRODUCER_ID;
            return appendRequest.setBatch(source, index, length).setViolatesTopicRules(violatesTopicRules());
        }

        private boolean mayBeStoredRetry() {
            return !validationError.isFailure()
                    && (origin.profile().reversesRetries()
                            || BatchIdentity.readIdentity(source, index, length).isIdempotent());
        }

        private boolean violatesTopicRules() {
            return topicRuleError.isFailure();
        }

        @Override
        public void onAppendComplete(PartitionError error, long baseOffset, long logAppendTimeMs) {
            if (partition != null && !partition.isClosed()) {
                logStartOffset = partition.getCommittedLogStartOffset();
            }
            if (error != PartitionError.TOPIC_RULE_VIOLATED) {
                // A retry can succeed although its records violate the topic's current rules.
                recordErrors = List.of();
            }
            if (error == PartitionError.NONE) {
                this.baseOffset = baseOffset;
                this.logAppendTimeMs = logAppendTimeMs;
                if (baseOffset == UNKNOWN_OFFSET) {
                    // The client reports this code as a success.
                    errorCode = Errors.DUPLICATE_SEQUENCE_NUMBER.code();
                }
                if (partition == null || partition.checkLeader(Partition.ANY_EPOCH) != PartitionError.NONE) {
                    operation.addLeaderHint(this, partitionId);
                }
                if (committedCount++ == 0) {
                    operation.recordCommittedBatches();
                }
                committedBytes += length;
                completeBatch();
            } else if (error == PartitionError.TOPIC_RULE_VIOLATED) {
                failBatch(topicRuleError);
            } else {
                failBatch(operation.convertError(error));
            }
        }

        private void failBatch(ApiError error) {
            operation.setError(this, partitionId, error);
            if (lacksProducerId) {
                operation.requireCountedRetry(this);
            }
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
