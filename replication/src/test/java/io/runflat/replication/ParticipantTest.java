package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.RecordBatches;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.metadata.TopicCreation;
import io.runflat.replication.TestBroker.AppendResult;
import io.runflat.replication.admission.DuplicateDetector;
import io.runflat.replication.transaction.Participant;
import io.runflat.replication.transaction.TransactionRequest;
import io.runflat.replication.transaction.TransactionRequest.ApplyDecision;
import io.runflat.replication.transaction.TransactionRequest.QueryTransaction;
import io.runflat.replication.transaction.TransactionRequest.RegisterParticipant;
import io.runflat.replication.transaction.TransactionResponse;
import io.runflat.replication.transaction.TransactionResponse.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of {@code spec/transactions.pml} on a leader. The test is the coordinator, on broker 4. */
class ParticipantTest {
    private static final long PRODUCER_ID = TransactionalProducerIds.createId(0, 7);
    private static final short TRANSACTIONAL_FLAG = 0x10;
    private static final TransactionalClient V1_CLIENT = new TransactionalClient("billing", false);
    private static final TransactionalClient V2_CLIENT = new TransactionalClient("billing", true);
    private static final Predicate<TransactionRequest> REGISTRATION = RegisterParticipant.class::isInstance;
    private static final Predicate<TransactionRequest> QUERY = QueryTransaction.class::isInstance;

    private record HeldRequest(TransactionRequest request, Consumer<TransactionResponse> callback) {}

    private final TestCluster cluster = new TestCluster();
    private final TestBroker coordinator = cluster.getBroker(4);
    private final List<HeldRequest> heldRequests = new ArrayList<>();
    private TransactionalClient client = V2_CLIENT;
    private boolean isFirstInEpoch = true;
    private long connectionId = 1;

    @BeforeEach
    void startCoordinator() {
        cluster.coordinatorEpoch = 0;
        cluster.publishImage();
        coordinator
                .getTransactionRouter()
                .setOffsetsTopicHandler((_, request, callback) -> heldRequests.add(new HeldRequest(request, callback)));
    }

    @Test
    void batchIsAppendedOnlyAfterItsRegistrationHasCommitted() {
        AppendResult result = sendBatch(0, 0);
        assertThat(getLeader().getLogEndOffset()).isZero();
        assertThat(result.isDone()).isFalse();
        assertThat(heldRequests)
                .as("a coordinator of release 0.4.0 would respond to a request for a grant before the commit")
                .extracting(held -> ((RegisterParticipant) held.request()).acceptsGrant())
                .containsExactly(false);

        respond(REGISTRATION, Status.REGISTERED, 1);
        assertThat(result.error).isEqualTo(PartitionError.NONE);
        assertThat(sendBatch(0, 1).error).isEqualTo(PartitionError.NONE);
        assertThat(heldRequests).isEmpty();
    }

    /** The uncommitted batch precedes the control batch, so a follower that rejected it would block the abort. */
    @Test
    void fullDirectoriesStoreTheEndOfAnOpenTransactionButNoOtherControlBatch() {
        List<TestBroker> replicas = List.of(cluster.getBroker(1), cluster.getBroker(2), cluster.getBroker(3));
        openTransaction(0, 1);
        stallFollowers(true);
        cluster.getBroker(1).append(2);
        waitForMessages();
        replicas.forEach(TestBroker::reduceFreeSpaceToReserve);
        cluster.scheduler.runForMs(2_000);
        stallFollowers(false);
        replicas.forEach(broker -> broker.reportedHealth = DirectoryHealth.FULL);
        cluster.commitIsr(1, 2);
        cluster.scheduler.runForMs(2_000);
        assertThat(cluster.waitForResult(cluster.getBroker(1).append(3)).error)
                .isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);

        assertThat(sendDecision(0, 1, 1, false)).hasValue(Status.APPLIED);
        assertThat(getLeader().getReadBounds()).isEqualTo(new ReadBounds(0, 3, 3));
        assertThat(sendDecision(1, 2, 2, false)).hasValue(Status.RETRY);
        assertThat(getLeader().getLogEndOffset()).isEqualTo(3);
    }

    @Test
    void lastStableOffsetPassesATransactionWhenItsControlBatchCommits() {
        cluster.commitValues(1);
        openTransaction(0, 1);
        cluster.commitValues(2);
        assertThat(getLeader().getReadBounds()).isEqualTo(new ReadBounds(0, 3, 1));

        stallFollowers(true);
        AtomicReference<Status> first = sendDecision(0, 1, 1, true);
        AtomicReference<Status> repeated = sendDecision(0, 1, 1, true);
        assertThat(getLeader().getReadBounds()).isEqualTo(new ReadBounds(0, 3, 1));
        assertThat(first).hasNullValue();
        assertThat(repeated).hasNullValue();

        stallFollowers(false);
        assertThat(List.of(first.get(), repeated.get())).containsOnly(Status.APPLIED);
        assertThat(getLeader().getReadBounds()).isEqualTo(new ReadBounds(0, 4, 4));
        cluster.waitForCatchUp(2);
        assertThat(cluster.getBroker(2).getPartition().getReadBounds()).isEqualTo(new ReadBounds(0, 4, 4));
    }

    @Test
    void lastStableOffsetIsNotBelowTheLogStart() {
        openTransaction(0, 1);
        cluster.commitValues(1, 2);

        cluster.getBroker(1).execute(() -> getLeader().advanceLogStartOffset(2, 1_000, _ -> {}));
        cluster.waitUntil(() -> getLeader().getCommittedLogStartOffset() == 2);

        assertThat(getLeader().getReadBounds()).isEqualTo(new ReadBounds(2, 3, 2));
    }

    @ParameterizedTest
    @CsvSource({
        "FENCED, INVALID_PRODUCER_EPOCH",
        "UNKNOWN_PRODUCER, INVALID_PRODUCER_ID_MAPPING",
        "NOT_IN_TRANSACTION, TRANSACTION_ABORTABLE"
    })
    void rejectedRegistrationAppendsNothing(Status status, PartitionError expectedError) {
        AppendResult result = sendBatch(0, 0);

        respond(REGISTRATION, status, 0);

        assertThat(result.error).isEqualTo(expectedError);
        assertThat(getLeader().getLogEndOffset()).isZero();
    }

    @Test
    void batchOfAnotherTransactionalIdDoesNotUseTheRegistration() {
        openTransaction(0, 1);
        client = new TransactionalClient("other", true);

        AppendResult result = sendBatch(0, 1);
        respond(REGISTRATION, Status.UNKNOWN_PRODUCER, 0);

        assertThat(result.error).isEqualTo(PartitionError.INVALID_PRODUCER_ID_MAPPING);
        client = null;
        assertThat(sendBatch(0, 1).error).isEqualTo(PartitionError.TRANSACTIONAL_ID_MISSING);
        assertThat(getLeader().getLogEndOffset()).isEqualTo(1);
    }

    @Test
    void controlBatchFencesTheRetryOfAnOlderEpoch() {
        openTransaction(0, 1);
        sendDecision(0, 1, 1, false);

        assertThat(sendBatch(0, 0).error).isEqualTo(PartitionError.INVALID_PRODUCER_EPOCH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchIsNoDuplicateOfOneInAnAbortedTransaction(boolean changesLeader) {
        client = V1_CLIENT;
        openTransaction(0, 1);
        assertThat(sendBatch(0, 0).error).isEqualTo(PartitionError.NONE);
        sendDecision(0, 0, 1, false);
        if (changesLeader) {
            electSuccessor();
        }

        AppendResult result = sendBatch(0, 0);
        respond(REGISTRATION, Status.REGISTERED, 2);
        assertThat(result.error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);

        long firstOffset = sendBatch(0, 1).baseOffset;
        assertThat(sendBatch(0, 0).error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
        AppendResult retry = sendBatch(0, 1);
        assertThat(retry.error).isEqualTo(PartitionError.NONE);
        assertThat(retry.baseOffset).isEqualTo(firstOffset);
    }

    @Test
    void registrationOfAnEndedTransactionAdmitsNoBatch() {
        client = V1_CLIENT;
        openTransaction(0, 1);
        sendDecision(0, 0, 1, true);

        AppendResult result = sendBatch(0, 1);
        respond(REGISTRATION, Status.REGISTERED, 1);
        assertThat(getLeader().getLogEndOffset()).isEqualTo(2);

        respond(REGISTRATION, Status.REGISTERED, 2);
        assertThat(result.baseOffset).isEqualTo(2);
    }

    @Test
    void repeatedDecisionDoesNotEndTheNextTransaction() {
        client = V1_CLIENT;
        openTransaction(0, 1);
        sendDecision(0, 0, 1, false);
        sendBatch(0, 1);
        respond(REGISTRATION, Status.REGISTERED, 2);

        assertThat(sendDecision(0, 0, 1, false)).hasValue(Status.APPLIED);

        assertThat(getLeader().getReadBounds()).isEqualTo(new ReadBounds(0, 3, 2));
    }

    @Test
    void decisionOfAnOlderEpochDoesNotEndTheOpenTransaction() {
        openTransaction(3, 4);

        assertThat(sendDecision(1, 2, 2, false)).hasValue(Status.APPLIED);

        assertThat(getLeader().getReadBounds()).isEqualTo(new ReadBounds(0, 1, 0));
    }

    @Test
    void closedLogAcknowledgesNoDecision() {
        openTransaction(0, 1);
        cluster.scheduler.runUntilComplete(cluster.getBroker(1).directory.close());

        AtomicReference<Status> status = sendDecision(0, 1, 1, true);

        cluster.waitUntil(() -> status.get() != null);
        assertThat(status).hasValue(Status.RETRY);
    }

    @Test
    void decisionOfAReplacedCoordinatorIsRefused() {
        openTransaction(0, 1);
        cluster.coordinatorEpoch = 1;
        cluster.publishImage(1);

        assertThat(sendDecision(0, 1, 1, false)).hasValue(Status.RETRY);

        assertThat(getLeader().getLogEndOffset()).isEqualTo(1);
    }

    @Test
    void batchWaitsForTheEndOfAnOlderEpochsTransaction() {
        openTransaction(0, 1);
        AppendResult result = sendBatch(1, 0);
        respond(REGISTRATION, Status.REGISTERED, 2);
        assertThat(result.isDone()).isFalse();

        sendDecision(0, 1, 1, false);

        assertThat(result.baseOffset).isEqualTo(2);
        assertThat(isAborted(0)).isTrue();
    }

    @Test
    void decisionWaitsForTheAbortOfAnOlderEpochsOrphan() {
        openTransaction(0, 1);

        assertThat(sendDecision(1, 2, 2, true)).hasValue(Status.RETRY);
        respond(QUERY, Status.ORPHANED, 0);

        assertThat(sendDecision(1, 2, 2, true)).hasValue(Status.APPLIED);
        assertThat(isAborted(0)).isTrue();
    }

    @Test
    void newLeaderQueriesAnOpenTransaction() {
        openTransaction(0, 1);

        electSuccessor();
        respond(QUERY, Status.ORPHANED, 0);

        assertThat(isAborted(0)).isTrue();
    }

    @Test
    void leaderRepeatsItsQuery() {
        openTransaction(0, 1);
        cluster.scheduler.runForMs(2 * Participant.QUERY_INTERVAL_MS);
        respond(QUERY, Status.PENDING, 0);
        assertThat(getLeader().getLogEndOffset()).isEqualTo(1);

        cluster.scheduler.runForMs(Participant.QUERY_INTERVAL_MS);
        respond(QUERY, Status.ORPHANED, 0);

        assertThat(isAborted(0)).isTrue();
    }

    @Test
    void lateQueryResponseDoesNotAbortTheNextTransaction() {
        openTransaction(0, 1);
        electSuccessor();
        sendDecision(0, 1, 1, true);
        openTransaction(1, 2);

        respond(QUERY, Status.ORPHANED, 0);

        assertThat(getLeader().getReadBounds()).isEqualTo(new ReadBounds(0, 3, 2));
    }

    @Test
    void electionRejectsABatchThatWaitsForItsRegistration() {
        AppendResult result = sendBatch(0, 0);
        waitForMessages();
        assertThat(result.isDone()).isFalse();

        electSuccessor();

        assertThat(result.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void newLeaderAcknowledgesADuplicateOnlyAfterItsOwnRegistration() {
        openTransaction(0, 1);
        electSuccessor();

        AppendResult retry = sendBatch(0, 0);
        assertThat(retry.isDone()).isFalse();

        respond(REGISTRATION, Status.REGISTERED, 1);
        assertThat(retry.error).isEqualTo(PartitionError.NONE);
        assertThat(getLeader().getLogEndOffset()).isEqualTo(1);
    }

    /** The forced election may have discarded the abort of an earlier transaction in that epoch. */
    @ParameterizedTest
    @CsvSource({"true, true, false", "true, false, true", "false, false, false"})
    void commitAfterAForcedElectionCoversOnlyAnEpochsFirstTransaction(
            boolean isForced, boolean isFirst, boolean expectsAbort) {
        client = V1_CLIENT;
        openTransaction(0, 1);
        cluster.forcedElectionEpoch = isForced ? 1 : -1;
        electSuccessor();
        isFirstInEpoch = isFirst;

        assertThat(sendDecision(0, 0, 2, true)).hasValue(Status.APPLIED);

        assertThat(isAborted(0)).isEqualTo(expectsAbort);
    }

    @Test
    void batchDoesNotJoinATransactionFromBeforeAForcedElection() {
        client = V1_CLIENT;
        openTransaction(0, 1);
        cluster.forcedElectionEpoch = 1;
        electSuccessor();

        AppendResult result = sendBatch(0, 1);
        respond(REGISTRATION, Status.REGISTERED, 2);
        respond(request -> request instanceof QueryTransaction query && query.abortsOngoing(), Status.PENDING, 0);
        sendDecision(0, 1, 2, false);

        assertThat(result.error).isEqualTo(PartitionError.INVALID_PRODUCER_EPOCH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abortNamesTheOngoingNumberOnlyWhileTheTransactionIsOpen(boolean hasEnded) {
        client = V1_CLIENT;
        openTransaction(0, 1);
        cluster.getBroker(1).execute(() -> getLeader().requestAbort(PRODUCER_ID));
        waitForMessages();
        if (hasEnded) {
            sendDecision(0, 0, 1, true);
        }

        respond(QUERY, Status.PENDING, hasEnded ? 2 : 1);
        cluster.scheduler.runForMs(500);

        assertThat(heldRequests)
                .extracting(held -> ((QueryTransaction) held.request()).abortedNumber())
                .isEqualTo(hasEnded ? List.of() : List.of(1L));
    }

    @Test
    void registrationIsRepeatedAtOnceForANewCoordinator() {
        AppendResult result = sendBatch(0, 0);
        heldRequests.clear();

        cluster.coordinatorEpoch = 1;
        cluster.publishImage();
        respond(REGISTRATION, Status.REGISTERED, 1);

        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void silentCoordinatorCausesARetriableError() {
        AppendResult result = sendBatch(0, 0);

        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
        assertThat(getLeader().getLogEndOffset()).isZero();
    }

    /** Sequences continue across the transactions of one epoch, also after the row has expired. */
    @ParameterizedTest
    @CsvSource({"false, NONE", "true, OUT_OF_ORDER_SEQUENCE_NUMBER"})
    void unknownProducerContinuesItsSequenceOnlyWithoutEpochsPerTransaction(
            boolean isVersion2, PartitionError expectedError) {
        client = isVersion2 ? V2_CLIENT : V1_CLIENT;
        AppendResult result = sendBatch(0, 9);
        respond(REGISTRATION, Status.REGISTERED, 1);
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        cluster.waitForResult(sendBatch(0, 9));
        cluster.scheduler.runForMs(DuplicateDetector.SEQUENCE_ERROR_DELAY_MS);

        assertThat(sendBatch(0, 9).error).isEqualTo(expectedError);
    }

    /** librdkafka would report the first batch as delivered. */
    @Test
    void secondBatchOfANewProducerIsNotStoredWithoutTheFirst() {
        cluster.topicCreation = new TopicCreation(0, /* hasPredecessor= */ false);
        cluster.publishImage();
        client = V1_CLIENT;
        AppendResult result = sendBatch(0, 1);
        respond(REGISTRATION, Status.REGISTERED, 1);
        cluster.waitForResult(result);
        cluster.waitForResult(sendBatch(0, 1));

        assertThat(cluster.waitForResult(sendBatch(0, 1)).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(cluster.waitForResult(sendBatch(0, 0)).error).isEqualTo(PartitionError.NONE);
    }

    /** A producer that does continue its sequence gets the sequence error, after which it aborts. */
    @ParameterizedTest
    @CsvSource({"1, 0, NONE", "9, 9, OUT_OF_ORDER_SEQUENCE_NUMBER"})
    void clientThatInfersAcknowledgmentsStartsAtSequenceZeroInARecreatedTopic(
            int sequence, int oldestSequence, PartitionError expectedError) {
        cluster.topicCreation = new TopicCreation(0, /* hasPredecessor= */ true);
        cluster.publishImage();
        useLibrdkafka();
        AppendResult result = sendBatch(0, sequence);
        respond(REGISTRATION, Status.REGISTERED, 1);
        cluster.waitForResult(result);
        cluster.waitForResult(sendBatch(0, sequence));

        assertThat(cluster.waitForResult(sendBatch(0, sequence)).error)
                .isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        cluster.scheduler.runForMs(DuplicateDetector.SEQUENCE_ERROR_DELAY_MS);
        assertThat(cluster.waitForResult(sendBatch(0, oldestSequence)).error).isEqualTo(expectedError);
    }

    /** The next transaction's first batch reuses sequence 0, and fails before it reaches the leader. */
    @ParameterizedTest
    @ValueSource(strings = {"timeout", "reconnection", "election", "deletion"})
    void secondBatchDoesNotOpenATransactionAfterTheAbortOfAnUnacknowledgedBatch(String event) {
        useLibrdkafka();
        abortUnacknowledgedBatch(event);

        AppendResult second = sendBatch(0, 1);
        respond(REGISTRATION, Status.REGISTERED, 2);

        assertThat(second.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(cluster.waitForResult(sendBatch(0, 0)).error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(sendBatch(0, 1).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void secondBatchDoesNotOpenATransactionAfterTheFirstHasTimedOut() {
        useLibrdkafka();
        openTransaction(0, 1);
        sendDecision(0, 0, 1, false);
        assertThat(cluster.waitForResult(sendBatch(0, 0)).error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);

        AppendResult second = sendBatch(0, 1);
        respond(REGISTRATION, Status.REGISTERED, 2);

        assertThat(second.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void oldestBatchOpensATransactionAfterAnAbortAtItsThirdAttempt() {
        useLibrdkafka();
        abortUnacknowledgedBatch("reconnection");
        sendBatch(0, 1);
        respond(REGISTRATION, Status.REGISTERED, 2);

        assertThat(sendBatch(0, 1).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(sendBatch(0, 1).error).isEqualTo(PartitionError.NONE);
        assertThat(sendBatch(0, 2).error).isEqualTo(PartitionError.NONE);
    }

    @ParameterizedTest
    @CsvSource({"false, false, 0, 2", "true, true, 0, 2", "false, true, 1, 0"})
    void batchNeedsNoRetryAfterAnAcknowledgmentACommitOrANewEpoch(
            boolean isCommit, boolean changesLeader, int epoch, int sequence) {
        useLibrdkafka();
        openTransaction(0, 1);
        sendBatch(0, 1);
        sendDecision(0, 0, 1, isCommit);
        if (changesLeader) {
            electSuccessor();
        }

        AppendResult result = sendBatch(epoch, sequence);
        respond(REGISTRATION, Status.REGISTERED, 2);

        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }

    /** After a reconnection or an election, the broker cannot know that its response has arrived. */
    private void abortUnacknowledgedBatch(String event) {
        boolean timesOut = event.equals("timeout");
        stallFollowers(timesOut);
        cluster.getBroker(1).appendTimeoutMs = 500;
        AppendResult result = sendBatch(0, 0);
        respond(REGISTRATION, Status.REGISTERED, 1);
        assertThat(cluster.waitForResult(result).error)
                .isEqualTo(timesOut ? PartitionError.REQUEST_TIMED_OUT : PartitionError.NONE);
        stallFollowers(false);
        assertThat(sendDecision(0, 0, 1, false)).hasValue(Status.APPLIED);
        if (event.equals("election")) {
            electSuccessor();
        } else if (!timesOut) {
            connectionId++;
        }
        if (event.equals("deletion")) {
            cluster.getBroker(1).execute(() -> getLeader().advanceLogStartOffset(2, 1_000, _ -> {}));
            cluster.waitUntil(() -> getLeader().getCommittedLogStartOffset() == 2);
        }
    }

    private void useLibrdkafka() {
        client = V1_CLIENT;
        cluster.getBroker(1).clientsInferAcknowledgments = true;
        cluster.getBroker(2).clientsInferAcknowledgments = true;
    }

    private Partition getLeader() {
        return cluster.getBroker(cluster.leader).getPartition();
    }

    private boolean isAborted(long offset) {
        return getLeader().getTransactionHistory().isAborted(PRODUCER_ID, offset);
    }

    private void electSuccessor() {
        cluster.waitForCatchUp(2);
        heldRequests.clear();
        cluster.electLeader(2, cluster.isr);
        cluster.waitUntil(() -> getLeader().isEpochMarkerCommitted());
    }

    private void stallFollowers(boolean isStalled) {
        cluster.getBroker(2).setDiskStalled(isStalled);
        cluster.getBroker(3).setDiskStalled(isStalled);
        waitForMessages();
    }

    private void openTransaction(int epoch, long number) {
        AppendResult result = sendBatch(epoch, 0);
        respond(REGISTRATION, Status.REGISTERED, number);
        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }

    private AppendResult sendBatch(int epoch, int sequence) {
        TestBroker leader = cluster.getBroker(cluster.leader);
        ByteBuf batch = leader.createBatch(100L * epoch + sequence, PRODUCER_ID, epoch, sequence);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, TRANSACTIONAL_FLAG, 0);
        leader.transactionalClient = client;
        leader.grantLease(60_000);
        AppendResult result = leader.appendBatch(batch, connectionId);
        waitForMessages();
        return result;
    }

    private AtomicReference<Status> sendDecision(int epoch, int resultEpoch, long number, boolean isCommit) {
        AtomicReference<Status> status = new AtomicReference<>();
        ApplyDecision decision =
                new ApplyDecision(PRODUCER_ID, (short) epoch, (short) resultEpoch, number, isCommit, isFirstInEpoch, 0);
        coordinator.execute(() -> coordinator
                .getTransactionRouter()
                .sendRequest(0, TestCluster.PARTITION_ID, decision, response -> status.set(response.status())));
        waitForMessages();
        return status;
    }

    /** Responds to the newest request that matches {@code filter}. */
    private void respond(Predicate<TransactionRequest> filter, Status status, long number) {
        HeldRequest held = heldRequests.reversed().stream()
                .filter(candidate -> filter.test(candidate.request()))
                .findFirst()
                .orElseThrow(() -> new AssertionError("No matching request among " + heldRequests));
        heldRequests.remove(held);
        coordinator.execute(() -> held.callback().accept(new TransactionResponse(status, number)));
        waitForMessages();
    }

    private void waitForMessages() {
        cluster.scheduler.runForMs(50);
    }
}
