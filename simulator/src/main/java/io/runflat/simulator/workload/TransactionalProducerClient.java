package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.simulator.client.ClientPolicy;
import io.runflat.simulator.client.KafkaClient;
import io.runflat.simulator.client.TopicMetadata;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.workload.history.ProducerInstance;
import io.runflat.workload.history.Transaction;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a transactional producer. The Java client uses V2 of the protocol, and librdkafka V1. It retries
 * until an error that only its fencing or a transaction timeout may cause.
 */
final class TransactionalProducerClient {
    private static final int ABANDON_ONE_IN = 60;
    private static final int ABORT_ONE_IN = 4;

    private enum Step {
        INITIALIZE,
        BEGIN,
        ADD_PARTITIONS,
        PRODUCE,
        ADD_OFFSETS,
        COMMIT_OFFSET,
        END,
        FINISHED,
        STOPPED
    }

    final TransactionWorkload workload;
    final String transactionalId;
    final KafkaClient client;
    final TopicMetadata metadata;

    private final RandomGenerator random;
    private final TransactionWorkload.Initializations initializations;
    private final ProducerInstance instance;
    private final CoordinatorConnection coordinator;
    private final CoordinatorConnection groupCoordinator;
    private final List<TransactionalBatches> partitions;
    private final boolean usesV2;
    private final int timeoutMs;

    /** The earlier successful initializations of this ID, which cannot fence this instance. */
    private final int predecessorCount;

    /** Those of this instance's first initialization. A request that has got an error cannot fence its retry. */
    private int failedInitializationCount;

    private Step step = Step.INITIALIZE;
    private long producerId = RecordBatches.NO_PRODUCER_ID;
    private short epoch = -1;
    private @Nullable Transaction transaction;
    private boolean commits;
    private boolean needsNewEpoch;
    private boolean beganAfterFaults;
    private long retryTimeMs;

    /** No transaction that the coordinator has open for this instance started earlier, even by a delayed request. */
    private long earliestStartMs;

    private long endRequestMs;

    TransactionalProducerClient(
            TransactionWorkload workload,
            String transactionalId,
            ClientPolicy policy,
            TransactionWorkload.Initializations initializations) {
        this.workload = workload;
        this.random = workload.random;
        this.transactionalId = transactionalId;
        this.initializations = initializations;
        this.predecessorCount = initializations.successCount;
        this.instance = workload.checker.createProducer(transactionalId);
        this.client = new KafkaClient(workload.cluster, policy);
        client.setDelayCondition(() -> !workload.isFinishing() && random.nextInt(workload.delayOneIn) == 0);
        this.metadata = new TopicMetadata(workload.cluster, client, workload.topicName, () -> {});
        this.coordinator = new CoordinatorConnection(client, CoordinatorType.TRANSACTION, transactionalId, instance);
        this.groupCoordinator = new CoordinatorConnection(client, transactionalId, instance);
        this.partitions = IntStream.range(0, workload.cluster.getConfig().partitionsPerTopic())
                .mapToObj(index -> new TransactionalBatches(this, index))
                .toList();
        this.usesV2 = policy == ClientPolicy.JAVA;
        this.timeoutMs = Randomness.drawLogUniform(random, 1_000, 20_000);
        this.earliestStartMs = workload.scheduler.getNowMs();
    }

    boolean isStopped() {
        return step == Step.STOPPED;
    }

    boolean isFinished() {
        return step == Step.FINISHED;
    }

    /** Like a crash, but requests that are under way still arrive. */
    void stopProducer() {
        step = Step.STOPPED;
        partitions.forEach(TransactionalBatches::discardBatches);
    }

    void runStep() {
        if (workload.scheduler.getNowMs() < retryTimeMs || (step == Step.BEGIN && random.nextInt(4) > 0)) {
            return;
        }
        switch (step) {
            case INITIALIZE -> initializeProducer();
            case BEGIN -> beginTransaction();
            case ADD_PARTITIONS -> addPartitions();
            case PRODUCE -> produceBatches();
            case ADD_OFFSETS -> addOffsets();
            case COMMIT_OFFSET -> commitOffset();
            case END -> endTransaction();
            case FINISHED, STOPPED -> {}
        }
    }

    /** Half of the steps follow the previous response at once. */
    void continueTransaction() {
        if (random.nextBoolean()) {
            workload.scheduler.scheduleMs(0, this::runStep);
        }
    }

    void handleAbortableError(Errors error) {
        checkFencing(error);
        abandonBatches();
    }

    private void initializeProducer() {
        if (!coordinator.prepareRequest()) {
            return;
        }
        boolean isFirst = producerId == RecordBatches.NO_PRODUCER_ID;
        initializations.requestCount += isFirst ? 1 : 0;
        var request = new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(timeoutMs)
                .setProducerId(producerId)
                .setProducerEpoch(epoch);
        sendRequest(
                coordinator, request, InitProducerIdResponseData.class, response -> response.errorCode(), response -> {
                    if (isFirst) {
                        initializations.successCount++;
                        workload.checker.recordInitialization(instance);
                    }
                    startEpoch(response.producerId(), response.producerEpoch());
                    step = Step.BEGIN;
                });
    }

    private void startEpoch(long newProducerId, short newEpoch) {
        producerId = newProducerId;
        epoch = newEpoch;
        needsNewEpoch = false;
        partitions.forEach(TransactionalBatches::restartSequence);
    }

    private void beginTransaction() {
        if (metadata.findLeader(0) == KafkaClient.NO_BROKER) {
            return;
        }
        transaction = workload.checker.beginTransaction(instance);
        beganAfterFaults = workload.isFinishing();
        commits = beganAfterFaults || random.nextInt(ABORT_ONE_IN) > 0;
        addBatches();
    }

    /** At most five batches are in flight, so a broker remembers each of them. */
    private void addBatches() {
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            Randomness.pickElement(random, partitions).addBatch(getTransaction(), producerId, epoch);
        }
        step = usesV2 ? Step.PRODUCE : Step.ADD_PARTITIONS;
        runStep();
    }

    private void addPartitions() {
        var topics = new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopicCollection();
        topics.add(new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                .setName(workload.topicName)
                .setPartitions(partitions.stream()
                        .filter(TransactionalBatches::hasBatches)
                        .map(TransactionalBatches::getIndex)
                        .toList()));
        var request = new AddPartitionsToTxnRequestData()
                .setV3AndBelowTransactionalId(transactionalId)
                .setV3AndBelowProducerId(producerId)
                .setV3AndBelowProducerEpoch(epoch)
                .setV3AndBelowTopics(topics);
        sendRequest(
                coordinator,
                request,
                AddPartitionsToTxnResponseData.class,
                response -> response.resultsByTopicV3AndBelow().iterator().next().resultsByPartition().stream()
                        .map(AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult::partitionErrorCode)
                        .filter(code -> code != Errors.NONE.code() && code != Errors.OPERATION_NOT_ATTEMPTED.code())
                        .findFirst()
                        .orElse(Errors.NONE.code()),
                _ -> step = Step.PRODUCE);
    }

    private void produceBatches() {
        if (partitions.stream().anyMatch(TransactionalBatches::hasBatches)) {
            partitions.forEach(TransactionalBatches::sendBatches);
            if (!workload.isFinishing() && random.nextInt(ABANDON_ONE_IN) == 0) {
                CodeProbes.recordHit("client.transaction_abandoned");
                abandonBatches();
            }
        } else if (random.nextInt(4) == 0) {
            addBatches();
        } else if (random.nextBoolean()) {
            workload.checker.recordGroupOffset(getTransaction());
            step = usesV2 ? Step.COMMIT_OFFSET : Step.ADD_OFFSETS;
        } else {
            requestEnd();
        }
    }

    /** Without a new epoch, a V1 batch that is still under way could join the next transaction. */
    private void abandonBatches() {
        partitions.forEach(TransactionalBatches::discardBatches);
        needsNewEpoch = true;
        commits = false;
        requestEnd();
    }

    private void addOffsets() {
        var request = new AddOffsetsToTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producerId)
                .setProducerEpoch(epoch)
                .setGroupId(transactionalId);
        sendRequest(
                coordinator,
                request,
                AddOffsetsToTxnResponseData.class,
                response -> response.errorCode(),
                _ -> step = Step.COMMIT_OFFSET);
    }

    private void commitOffset() {
        var partition = new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()
                .setCommittedOffset(getTransaction().getId());
        var request = new TxnOffsetCommitRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producerId)
                .setProducerEpoch(epoch)
                .setGroupId(transactionalId)
                .setTopics(List.of(new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                        .setName(workload.topicName)
                        .setPartitions(List.of(partition))));
        sendRequest(
                groupCoordinator,
                request,
                TxnOffsetCommitResponseData.class,
                response -> response.topics().getFirst().partitions().getFirst().errorCode(),
                _ -> requestEnd());
    }

    private void requestEnd() {
        step = Step.END;
        endRequestMs = workload.scheduler.getNowMs();
    }

    private void endTransaction() {
        if (commits) {
            workload.checker.recordCommitRequest(getTransaction());
        }
        var request = new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producerId)
                .setProducerEpoch(epoch)
                .setCommitted(commits);
        sendRequest(coordinator, request, EndTxnResponseData.class, response -> response.errorCode(), response -> {
            CodeProbes.recordHit(
                    "client.transaction_" + (commits ? "committed" : "aborted") + (usesV2 ? "_v2" : "_v1"));
            if (commits) {
                workload.checker.recordCommit(getTransaction());
            }
            if (usesV2) {
                startEpoch(response.producerId(), response.producerEpoch());
            }
            // A V1 abort also succeeds after the timeout has aborted the transaction and fenced its epoch.
            if (commits || usesV2 || !mayHaveTimedOut()) {
                earliestStartMs = endRequestMs;
            }
            if (needsNewEpoch) {
                step = Step.INITIALIZE;
            } else {
                step = commits && beganAfterFaults ? Step.FINISHED : Step.BEGIN;
            }
        });
    }

    /** Does nothing while the coordinator is unknown or has a request. The current step is repeated until a success. */
    private <R extends ApiMessage> void sendRequest(
            CoordinatorConnection connection,
            ApiMessage request,
            Class<R> responseType,
            Function<R, Short> getErrorCode,
            Consumer<R> onSuccess) {
        if (!connection.prepareRequest()) {
            return;
        }
        connection.sendRequest(request, 0, responseType, response -> {
            Errors error = Errors.forCode(getErrorCode.apply(response));
            if (isStopped()) {
                return;
            }
            if (error != Errors.NONE && !(error.exception() instanceof RetriableException)) {
                checkFencing(error);
                stopProducer();
            } else if (connection.handleError(error)) {
                onSuccess.accept(response);
                continueTransaction();
            } else {
                failedInitializationCount += producerId == RecordBatches.NO_PRODUCER_ID ? 1 : 0;
                retryTimeMs = workload.scheduler.getNowMs() + client.getPolicy().getRetryBackoffMs();
            }
        });
    }

    /** No failover, disconnect or delayed request may end a transaction. */
    private void checkFencing(Errors error) {
        CodeProbes.recordHit("client.transaction_" + error.name().toLowerCase(Locale.ROOT));
        checkPromise(
                initializations.requestCount - failedInitializationCount > predecessorCount + 1 || mayHaveTimedOut(),
                "Transactions: %s got %s without a successor or a timeout",
                this,
                error);
    }

    private boolean mayHaveTimedOut() {
        return workload.scheduler.getNowMs() - earliestStartMs >= timeoutMs;
    }

    private Transaction getTransaction() {
        return Objects.requireNonNull(transaction);
    }

    @Override
    public String toString() {
        return "%s (%s, ID %d, epoch %d) at %s of %s"
                .formatted(instance, client.getPolicy(), producerId, epoch, step, transaction);
    }
}
