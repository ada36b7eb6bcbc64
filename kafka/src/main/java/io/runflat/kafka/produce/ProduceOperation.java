package io.runflat.kafka.produce;

import io.runflat.common.Clock;
import io.runflat.common.PartitionId;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.connection.MetadataRefreshTrigger;
import io.runflat.kafka.connection.RequestMetrics;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.HeldBatchMemory;
import io.runflat.kafka.memory.RequestHeap;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.protocol.LeaderHint;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.kafka.record.InvalidRecords;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.ClientProfile;
import io.runflat.replication.PartitionError;
import io.runflat.replication.Shards;
import io.runflat.replication.TransactionalClient;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/**
 * One Produce request. Its parts are the dispatch and one {@link ShardAppend} per shard. Each part fills only its own
 * results, and the part that completes last sends the response.
 */
final class ProduceOperation {
    private static final int MIN_TIMEOUT_MS = 100;
    private static final int MAX_TIMEOUT_MS = 60_000;
    private static final int MIN_STORAGE_ERROR_VERSION = 4;

    /**
     * The request's heap estimate covers so many record errors per batch. Clients apply the batch's error code to a
     * single one, although that code may be for an unlisted record.
     */
    private static final int GUARANTEED_RECORD_ERROR_COUNT = 2;

    /** Clients that send older versions, such as librdkafka, do not retry THROTTLING_QUOTA_EXCEEDED. */
    private static final int MIN_QUOTA_ERROR_VERSION = 11;

    private static final int MIN_ABORTABLE_ERROR_VERSION = 11;

    /** Clients that send this version or a later one send no AddPartitionsToTxn (KIP-890). */
    private static final int MIN_REGISTRATION_VERSION = 12;

    private final InFlightRequest request;
    private final @Nullable TransactionalClient transactionalClient;
    private final Shards shards;
    private final short acks;
    private final ClientSoftware software;

    private final int timeoutMs;
    private final long arrivalTimeMs;
    private final RequestTiming timing;
    private final ProduceResponse response;
    private final AtomicInteger frameUserCount = new AtomicInteger(1);
    private final AtomicInteger unappendedPartCount = new AtomicInteger(1);
    private final AtomicInteger incompletePartCount = new AtomicInteger(1);
    private volatile @Nullable Errors lastError;
    private int reservedRecordErrorCount;

    ProduceOperation(
            ProduceRequestData data,
            InFlightRequest request,
            ProduceResponse response,
            Shards shards,
            ProducerConnection producer) {
        this.request = request;
        this.shards = shards;
        this.acks = data.acks();
        this.response = response;
        if (acks == 0) {
            request.getConnection().recordProduceWithoutAcks();
        }
        this.software = acks == 0 ? ClientSoftware.OTHER : producer.software();
        request.getConnection().setProducerSoftware(software);
        // Kafka applies the request's timeout only to acks=all, so clients may send any value with the other settings.
        this.timeoutMs = acks == -1 ? Math.clamp(data.timeoutMs(), MIN_TIMEOUT_MS, MAX_TIMEOUT_MS) : MAX_TIMEOUT_MS;
        this.arrivalTimeMs = getClock().getMonotonicMs();
        producer.activity().recordArrival(arrivalTimeMs);
        // The version is read before the request is authorized.
        this.timing = new RequestTiming(
                producer,
                acks == 0 ? ClientProfile.NO_RETRIES : producer.profile(),
                arrivalTimeMs,
                request.getConnection().getMinArrivalTimeMs(),
                data.timeoutMs(),
                shards.getImage().version());
        response.setThrottleTimeMs(request.chargeProduceQuota());
        String transactionalId = data.transactionalId();
        this.transactionalClient = transactionalId != null
                        && !transactionalId.isEmpty()
                        && request.getPermissions().isAllowedOnTransactionalId(AclOperation.WRITE, transactionalId)
                ? new TransactionalClient(transactionalId, getVersion() >= MIN_REGISTRATION_VERSION)
                : null;
    }

    /** Returns null unless the request has a transactional ID that the client may write with. */
    @Nullable
    TransactionalClient getTransactionalClient() {
        return transactionalClient;
    }

    short getVersion() {
        return request.getVersion();
    }

    RequestMetrics getMetrics() {
        return request.getConnection().getMetrics();
    }

    boolean isThrottled() {
        return response.getThrottleTimeMs() > 0;
    }

    int getTimeoutMs() {
        return timeoutMs;
    }

    long getReadTimeNanos() {
        return request.getReadTimeNanos();
    }

    long getArrivalTimeMs() {
        return arrivalTimeMs;
    }

    RequestTiming getTiming() {
        return timing;
    }

    HeldBatchMemory getHeldBatches() {
        return request.getConnection().getHeldBatches();
    }

    void recordCommittedBatches() {
        request.getConnection().getActivity().recordCommit(arrivalTimeMs);
    }

    /** Returns the response's error for one that a partition reported. */
    ApiError convertError(PartitionError error) {
        return switch (error) {
            case EARLIER_BATCH_REJECTED ->
                new ApiError(
                        Partitions.convertError(error),
                        "an earlier batch of this partition was refused and must be retried first");
            case TOO_MANY_PRODUCERS ->
                new ApiError(
                        getVersion() >= MIN_QUOTA_ERROR_VERSION
                                ? Errors.THROTTLING_QUOTA_EXCEEDED
                                : Partitions.convertError(error),
                        "the topic has reached its limit of producer IDs on this broker; "
                                + "new producers are accepted when idle ones expire");
            case TRANSACTION_ABORTABLE ->
                new ApiError(
                        getVersion() >= MIN_ABORTABLE_ERROR_VERSION
                                ? Errors.TRANSACTION_ABORTABLE
                                : Errors.INVALID_TXN_STATE,
                        "the partition is not part of an ongoing transaction of this producer");
            // librdkafka reuses the sequence of a batch that it has aborted without a response. The sequence error
            // would
            // be fatal, whereas after this one it aborts and raises its epoch.
            case OUT_OF_ORDER_SEQUENCE_NUMBER ->
                new ApiError(
                        transactionalClient != null && software.mayBeLibrdkafka()
                                ? Errors.UNKNOWN_PRODUCER_ID
                                : Partitions.convertError(error));
            case TRANSACTIONAL_ID_MISSING ->
                new ApiError(
                        Partitions.convertError(error),
                        "a transactional batch needs a transactional ID on which the client has the Write permission");
            default -> new ApiError(Partitions.convertError(error));
        };
    }

    /** Returns the record errors for a batch of {@code recordCount} records, and charges their memory. */
    List<BatchIndexAndErrorMessage> listRecordErrors(InvalidRecords invalidRecords, int recordCount) {
        List<BatchIndexAndErrorMessage> errors =
                invalidRecords.listErrors(reserveRecordErrors(invalidRecords.getListedCount()));
        // librdkafka reports all records of the batch as invalid unless the list has several entries.
        return software == ClientSoftware.LIBRDKAFKA && errors.size() == 1 && recordCount > 1
                ? List.of(errors.getFirst(), errors.getFirst())
                : errors;
    }

    /**
     * Returns how many of a batch's {@code errorCount} record errors the response may list. The limit per request
     * bounds the time of encoding them on an event loop.
     */
    private synchronized int reserveRecordErrors(int errorCount) {
        if (acks == 0 || getVersion() < ProduceResponse.MIN_RECORD_ERROR_VERSION) {
            return 0;
        }
        int guaranteedCount = Math.min(errorCount, GUARANTEED_RECORD_ERROR_COUNT);
        int extraCount =
                Math.min(errorCount - guaranteedCount, InvalidRecords.MAX_LISTED_COUNT - reservedRecordErrorCount);
        ClientMemory memory = request.getConnection().getMemory();
        if (extraCount == 0
                || memory.getBudget(ClientMemory.Pool.OTHER_RESPONSES).isExhausted()
                || !request.tryReserveHeap((long) extraCount * RequestHeap.BYTES_PER_FIELD)) {
            return guaranteedCount;
        }
        reservedRecordErrorCount += extraCount;
        return guaranteedCount + extraCount;
    }

    /** Returns the result of a batch that belongs to no shard. */
    PartitionResult rejectBatch(int partitionIndex, ApiError error) {
        PartitionResult result = new PartitionResult(partitionIndex);
        setError(result, null, error);
        return result;
    }

    void setError(PartitionResult result, @Nullable PartitionId partitionId, ApiError error) {
        Errors code = error.is(Errors.KAFKA_STORAGE_ERROR) && getVersion() < MIN_STORAGE_ERROR_VERSION
                ? Errors.NOT_LEADER_OR_FOLLOWER
                : error.error();
        lastError = code;
        getMetrics().recordProduceError(code);
        result.errorCode = code.code();
        result.errorMessage = error.message();
        result.hint = LeaderHint.findHint(shards, partitionId, code.code(), request.getListenerName());
    }

    /**
     * Called after {@link #setError} for a batch without a producer ID. librdkafka does not count the retry after
     * NOT_LEADER_OR_FOLLOWER, so even with retries=0 it would store the batch behind later ones. KAFKA_STORAGE_ERROR
     * also refreshes its metadata, but counts.
     */
    void requireCountedRetry(PartitionResult result) {
        if (software == ClientSoftware.LIBRDKAFKA
                && result.errorCode == Errors.NOT_LEADER_OR_FOLLOWER.code()
                && getVersion() >= MIN_STORAGE_ERROR_VERSION) {
            result.errorCode = Errors.KAFKA_STORAGE_ERROR.code();
        }
    }

    /** Called for a batch that another broker has committed. Only librdkafka follows the hint of a success. */
    void addLeaderHint(PartitionResult result, PartitionId partitionId) {
        if (software == ClientSoftware.LIBRDKAFKA) {
            result.hint = LeaderHint.findHint(shards, partitionId, request.getListenerName());
        }
    }

    void addPart() {
        frameUserCount.incrementAndGet();
        unappendedPartCount.incrementAndGet();
        incompletePartCount.incrementAndGet();
    }

    /** The part no longer uses the frame. */
    void releaseFrame() {
        if (frameUserCount.decrementAndGet() == 0) {
            request.releaseFrame();
        }
    }

    /** The part has passed its batches to their partitions. */
    void onPartAppended() {
        if (unappendedPartCount.decrementAndGet() == 0) {
            request.markAppended();
        }
    }

    void onPartComplete() {
        if (incompletePartCount.decrementAndGet() > 0) {
            return;
        }
        Errors error = lastError;
        ClientActivity activity = request.getConnection().getActivity();
        if (activity.hasForwardedBatch()
                && MetadataRefreshTrigger.shouldThrottle(
                        software, request.getConnection().isBrokerStopping())) {
            response.setThrottleTimeMs(Math.max(response.getThrottleTimeMs(), MetadataRefreshTrigger.THROTTLE_TIME_MS));
        }
        if (error != null && !activity.isOutputClosed()) {
            request.setWriteListener(() -> timing.setResponseTimeMs(getClock().getMonotonicMs()));
        }
        if (acks != 0) {
            request.writeResponse(response);
        } else if (error == null) {
            request.omitResponse();
        } else {
            request.closeConnection("Produce with acks=0 failed with " + error);
        }
    }

    private Clock getClock() {
        return request.getLoop().getClock();
    }
}
