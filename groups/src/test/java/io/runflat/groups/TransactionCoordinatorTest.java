package io.runflat.groups;

import static io.runflat.coordinator.CoordinatorError.NONE;
import static io.runflat.groups.GroupCluster.AUDIT_0;
import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.GroupCluster.ORDERS_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.TransactionalProducerIds;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.groups.model.TransactionState;
import io.runflat.metadata.BrokerSetting;
import io.runflat.replication.PartitionError;
import io.runflat.replication.transaction.TransactionRequest.ApplyDecision;
import io.runflat.replication.transaction.TransactionResponse;
import io.runflat.replication.transaction.TransactionResponse.Status;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionCoordinatorTest {
    private final GroupCluster cluster = new GroupCluster(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversEachDecisionToItsParticipants(boolean isV2) {
        TestProducer producer = TestProducer.startProducer(cluster, isV2);
        long producerId = producer.epoch.producerId();
        assertThat(TransactionalProducerIds.isTransactional(producerId)).isTrue();
        assertThat(producer.epoch.epoch()).isZero();

        producer.commitTransaction(ORDERS_0, ORDERS_1);
        producer.addPartitions(ORDERS_0);
        assertThat(producer.getState()).isEqualTo(TransactionState.ONGOING);
        assertThat(producer.endTransaction(false)).isEqualTo(NONE);
        cluster.runForMs(10);

        int step = isV2 ? 1 : 0;
        ApplyDecision commit = new ApplyDecision(producerId, (short) 0, (short) step, 1, true, true, 0);
        assertThat(cluster.router.getDecisions(ORDERS_1)).containsExactly(commit);
        assertThat(cluster.router.getDecisions(ORDERS_0))
                .containsExactly(
                        commit,
                        new ApplyDecision(producerId, (short) step, (short) (2 * step), 2, false, step == 1, 0));
        assertThat(producer.getState()).isEqualTo(TransactionState.COMPLETE_ABORT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstDecisionIsFinalEvenIfItsWriteTimesOut(boolean isV2) {
        TestProducer producer = TestProducer.startProducer(cluster, isV2);
        producer.addPartitions(ORDERS_0);
        cluster.log.suspendCommits();
        var commit = producer.startEnd(true);
        cluster.runForMs(10);
        cluster.log.completeAppends(PartitionError.REQUEST_TIMED_OUT);
        assertThat(cluster.awaitResult(commit).error()).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);

        var abort = producer.startEnd(false);
        cluster.runForMs(10);
        cluster.log.resumeCommits();
        assertThat(cluster.awaitResult(abort).error()).isEqualTo(CoordinatorError.INVALID_TXN_STATE);
        assertThat(producer.endTransaction(true)).isEqualTo(NONE);
        assertThat(cluster.router.getDecisions(ORDERS_0))
                .extracting(ApplyDecision::isCommit)
                .containsExactly(true);
    }

    @Test
    void registrationThatFollowsAnAbortInTheLogHasNoEffect() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        cluster.log.suspendCommits();
        var abort = producer.startEnd(false);
        cluster.runForMs(10);
        var registration = producer.startRegistration(0, ORDERS_0, false);
        cluster.runForMs(10);
        assertThat(registration).isNotDone();
        cluster.log.resumeCommits();

        assertThat(cluster.awaitResult(abort).producer().epoch()).isEqualTo((short) 1);
        assertThat(cluster.awaitResult(registration).status()).isEqualTo(Status.FENCED);
        assertThat(producer.getState()).isEqualTo(TransactionState.COMPLETE_ABORT);
        assertThat(producer.queryTransaction(0, producer.epoch, ORDERS_0)).isEqualTo(Status.ORPHANED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void initializationInProgressPreventsGrants(boolean timesOut) {
        TestProducer previous = TestProducer.startProducer(cluster, true);
        cluster.log.suspendCommits();
        var _ = new TestProducer(cluster, true).startInit();
        cluster.runForMs(10);
        if (timesOut) {
            cluster.log.completeAppends(PartitionError.REQUEST_TIMED_OUT);
            cluster.runForMs(10);
        }
        var grant = previous.startRegistration(0, ORDERS_0, true);
        cluster.runForMs(10);
        cluster.log.resumeCommits();

        assertThat(cluster.awaitResult(grant).status()).isEqualTo(Status.FENCED);
    }

    /** A leader of release 0.4.0 asks for a grant, and appends after any successful response. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void initializationFencesEveryPartitionThatMayAppend(boolean movesCoordinator) {
        TestProducer previous = TestProducer.startProducer(cluster, true);
        assertThat(previous.registerParticipant(ORDERS_0, true).status()).isIn(Status.GRANTED, Status.REGISTERED);
        if (movesCoordinator) {
            cluster.moveCoordinator(1);
        }

        TestProducer.startProducer(cluster, true);

        assertThat(cluster.router.getDecisions(ORDERS_0))
                .containsExactly(new ApplyDecision(
                        previous.epoch.producerId(), (short) 0, (short) 1, 1, false, true, movesCoordinator ? 1 : 0));
    }

    @Test
    void failedInitializationDoesNotFenceItsRetry() {
        TestProducer previous = TestProducer.startProducer(cluster, true);
        previous.addPartitions(ORDERS_0);
        cluster.log.suspendCommits();
        var _ = previous.startEnd(true);
        cluster.runForMs(10);
        TestProducer producer = new TestProducer(cluster, true);
        var failed = producer.startInit();
        failHeldRequests();
        assertThat(failed.getNow(null).error()).isEqualTo(CoordinatorError.NOT_COORDINATOR);

        // The first write is ignored, because the commit precedes it.
        cluster.log.resumeCommits();
        cluster.runForMs(100);
        assertThat(previous.describeTransaction()
                        .entries()
                        .getFirst()
                        .producer()
                        .epoch())
                .as("the epoch after the commit")
                .isEqualTo((short) 1);
        assertThat(producer.initProducer()).isEqualTo(NONE);
        producer.commitTransaction(ORDERS_0);
    }

    @Test
    void failedEndDoesNotDecideTheNextTransaction() {
        TestProducer producer = TestProducer.startProducer(cluster, false);
        producer.origin = cluster.createOrigin(1);
        producer.commitTransaction(ORDERS_0);
        cluster.runForMs(1_000);
        // The repeated request waits for a confirmation, which follows the writes in progress.
        cluster.log.suspendCommits();
        var _ = cluster.startCommit(AUDIT_0, 1);
        cluster.runForMs(10);
        var failed = producer.startEnd(true);
        failHeldRequests();
        assertThat(failed.getNow(null).error()).isEqualTo(CoordinatorError.NOT_COORDINATOR);

        cluster.log.replicas.getFirst().followersRespond = false;
        cluster.log.resumeCommits();
        producer.addPartitions(ORDERS_0);
        cluster.log.replicas.getFirst().followersRespond = true;
        cluster.runForMs(100);

        assertThat(producer.getState()).isEqualTo(TransactionState.ONGOING);
    }

    @Test
    void abortOfAParticipantEndsOnlyTheTransactionThatItNames() {
        TestProducer producer = TestProducer.startProducer(cluster, false);
        cluster.router.unavailablePartitions.add(ORDERS_0);
        producer.commitTransaction(ORDERS_0);
        var addition = producer.startAddition(ORDERS_0);
        cluster.runForMs(10);
        assertThat(producer.requestAbort(ORDERS_0, 0L)).isEqualTo(new TransactionResponse(Status.PENDING));
        assertThat(producer.requestAbort(ORDERS_0, null))
                .as("a request of release 0.4.0")
                .isEqualTo(new TransactionResponse(Status.PENDING));

        cluster.router.unavailablePartitions.clear();
        assertThat(cluster.awaitResult(addition)).isEqualTo(NONE);
        assertThat(producer.requestAbort(ORDERS_0, 1L)).isEqualTo(new TransactionResponse(Status.PENDING, 2));
        assertThat(producer.getState()).isEqualTo(TransactionState.ONGOING);

        producer.requestAbort(ORDERS_0, 2L);
        assertThat(producer.endTransaction(true)).isEqualTo(CoordinatorError.PRODUCER_FENCED);
    }

    private void failHeldRequests() {
        cluster.runForMs(10);
        cluster.log.replicas.getFirst().leadershipConfirmed = false;
        cluster.runForMs(200);
        cluster.log.replicas.getFirst().leadershipConfirmed = true;
    }

    @Test
    void concurrentRegistrationsShareAnEntry() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        int batchCount = cluster.log.batches.size();
        var registrations = Stream.of(ORDERS_0, ORDERS_1, AUDIT_0)
                .map(id -> producer.startRegistration(0, id, false))
                .toList();
        assertThat(registrations).allMatch(call -> cluster.awaitResult(call).status() == Status.REGISTERED);
        assertThat(cluster.log.batches).hasSize(batchCount + 1);
    }

    @Test
    void unavailableParticipantGetsItsDecisionsInOrderFromTheNextCoordinator() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        cluster.router.unavailablePartitions.add(ORDERS_0);
        for (int count = 0; count < 16; count++) {
            producer.commitTransaction(ORDERS_0, ORDERS_1);
        }
        assertThat(producer.registerParticipant(ORDERS_1, true)).isEqualTo(TransactionResponse.RETRY);
        assertThat(producer.getState()).isEqualTo(TransactionState.PREPARE_COMMIT);

        cluster.moveCoordinator(1);
        cluster.router.unavailablePartitions.clear();
        cluster.runForMs(100);
        List<Long> numbers = LongStream.rangeClosed(1, 16).boxed().toList();
        assertThat(cluster.router.getDecisions(ORDERS_0))
                .extracting(ApplyDecision::number)
                .isEqualTo(numbers);
        assertThat(cluster.router.getDecisions(ORDERS_1))
                .as("recorded deliveries are not repeated")
                .hasSize(16);
        producer.commitTransaction(ORDERS_1);
    }

    @Test
    void additionWaitsForEarlierDecisionsOfItsPartitionsOnly() {
        TestProducer producer = TestProducer.startProducer(cluster, false);
        cluster.router.unavailablePartitions.add(ORDERS_0);
        producer.commitTransaction(ORDERS_0, ORDERS_1);
        producer.addPartitions(ORDERS_1);
        assertThat(cluster.awaitResult(producer.startAddition(ORDERS_0)))
                .isEqualTo(CoordinatorError.CONCURRENT_TRANSACTIONS);

        var addition = producer.startAddition(ORDERS_0);
        cluster.runForMs(100);
        cluster.router.unavailablePartitions.clear();
        assertThat(cluster.awaitResult(addition)).isEqualTo(NONE);
    }

    @Test
    void delayedEndCannotDecideTheNextTransaction() {
        TestProducer producer = TestProducer.startProducer(cluster, false);
        RequestOrigin firstConnection = cluster.createOrigin(1);
        RequestOrigin secondConnection = cluster.createOrigin(2);
        producer.origin = firstConnection;
        producer.commitTransaction(ORDERS_0);
        producer.origin = secondConnection;
        producer.addPartitions(ORDERS_0);

        producer.origin = firstConnection;
        assertThat(producer.endTransaction(true)).isEqualTo(CoordinatorError.NETWORK_EXCEPTION);
        producer.origin = secondConnection;
        assertThat(producer.endTransaction(false)).isEqualTo(NONE);

        producer.addPartitions(ORDERS_0);
        cluster.moveCoordinator(1);
        producer.origin = cluster.createOrigin(3);
        assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    }

    @Test
    void v1BatchNeedsAListedParticipant() {
        TestProducer producer = TestProducer.startProducer(cluster, false);
        assertThat(producer.registerParticipant(ORDERS_0, true).status()).isEqualTo(Status.NOT_IN_TRANSACTION);
        producer.commitTransaction(ORDERS_0);

        TestProducer v2Producer = new TestProducer(cluster, true);
        v2Producer.epoch = producer.epoch;
        assertThat(v2Producer.registerParticipant(ORDERS_0, true).status()).isEqualTo(Status.NOT_IN_TRANSACTION);
        v2Producer.transactionalId = "other";
        assertThat(v2Producer.registerParticipant(ORDERS_0, true).status()).isEqualTo(Status.UNKNOWN_PRODUCER);
    }

    @Test
    void queryRegistersAParticipantOfTheCurrentEpoch() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        ProducerEpoch epoch = producer.epoch;
        assertThat(producer.queryTransaction(0, epoch, ORDERS_0)).isEqualTo(Status.REGISTERED);
        assertThat(producer.queryTransaction(0, epoch, ORDERS_0)).isEqualTo(Status.PENDING);
        cluster.router.unavailablePartitions.add(ORDERS_0);
        assertThat(producer.endTransaction(true)).isEqualTo(NONE);
        assertThat(producer.queryTransaction(0, epoch, ORDERS_0)).isEqualTo(Status.PENDING);
        assertThat(producer.queryTransaction(0, epoch, ORDERS_1)).isEqualTo(Status.ORPHANED);
    }

    @Test
    void replacedCoordinatorReportsNoOrphan() {
        cluster.runForMs(10);
        cluster.log.replicas.getFirst().frozen = true;
        cluster.moveCoordinator(1);
        TestProducer producer = TestProducer.startProducer(cluster, true);
        producer.addPartitions(ORDERS_0);
        assertThat(producer.queryTransaction(0, producer.epoch, ORDERS_0)).isEqualTo(Status.RETRY);
    }

    @Test
    void initializationAbortsAndWaitsForTheDelivery() {
        TestProducer previous = TestProducer.startProducer(cluster, true);
        previous.addPartitions(ORDERS_0);
        cluster.router.unavailablePartitions.add(ORDERS_0);
        var initialization = new TestProducer(cluster, true).startInit();
        cluster.runForMs(1_000);
        assertThat(initialization).isNotDone();
        cluster.router.unavailablePartitions.clear();

        assertThat(cluster.awaitResult(initialization).producer().epoch()).isEqualTo((short) 2);
        assertThat(cluster.router.getDecisions(ORDERS_0))
                .containsExactly(
                        new ApplyDecision(previous.epoch.producerId(), (short) 0, (short) 1, 1, false, true, 0));
        assertThat(previous.endTransaction(false)).isEqualTo(CoordinatorError.PRODUCER_FENCED);
        assertThat(previous.initProducer()).isEqualTo(CoordinatorError.PRODUCER_FENCED);
    }

    @Test
    void concurrentInstancesGetDifferentEpochs() {
        var first = new TestProducer(cluster, true).startInit();
        var second = new TestProducer(cluster, true).startInit();
        assertThat(Stream.of(first, second)
                        .map(call -> (int) cluster.awaitResult(call).producer().epoch()))
                .containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void repeatedEpochBumpGetsTheSameEpochUntilATransactionStarts() {
        TestProducer producer = TestProducer.startProducer(cluster, false);
        TestProducer retry = new TestProducer(cluster, false);
        retry.epoch = producer.epoch;
        assertThat(producer.initProducer()).isEqualTo(NONE);
        assertThat(cluster.awaitResult(retry.startInit()).producer()).isEqualTo(producer.epoch);
        producer.addPartitions(ORDERS_0);
        assertThat(retry.initProducer()).isEqualTo(CoordinatorError.PRODUCER_FENCED);
    }

    /** Flink resumes a producer without initializing it, so the client does not know of V2. */
    @Test
    void v1RequestsRepeatTheCommitOfAV2Transaction() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        TestProducer resumed = new TestProducer(cluster, false);
        resumed.epoch = producer.epoch;
        producer.commitTransaction(ORDERS_0);
        assertThat(resumed.endTransaction(true)).isEqualTo(NONE);
        assertThat(resumed.initProducer()).isEqualTo(NONE);
        assertThat(resumed.epoch).isEqualTo(producer.epoch);
        assertThat(producer.endTransaction(true)).as("an empty commit").isEqualTo(CoordinatorError.INVALID_TXN_STATE);
    }

    @Test
    void failoverKeepsTheDeadline() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        producer.addPartitions(ORDERS_0);
        cluster.runForMs(TestProducer.TIMEOUT_MS - 1_000);
        cluster.moveCoordinator(1);
        assertThat(producer.getState()).isEqualTo(TransactionState.ONGOING);
        cluster.runForMs(1_100);

        assertThat(cluster.router.getDecisions(ORDERS_0))
                .extracting(ApplyDecision::isCommit)
                .containsExactly(false);
        assertThat(producer.endTransaction(true)).isEqualTo(CoordinatorError.PRODUCER_FENCED);
        assertThat(producer.endTransaction(false)).isEqualTo(NONE);
        producer.commitTransaction(ORDERS_0);
    }

    @Test
    void newProcessTakesTheAgeFromTheClusterTime() {
        cluster.runForMs(5_000);
        TestProducer producer = TestProducer.startProducer(cluster, true);
        producer.addPartitions(ORDERS_0);
        cluster.runForMs(TestProducer.TIMEOUT_MS - 10_000);
        int brokerId = cluster.addBroker();
        cluster.runForMs(5_000);
        cluster.moveCoordinator(brokerId);
        cluster.runForMs(20_000);
        assertThat(producer.getState()).isEqualTo(TransactionState.COMPLETE_ABORT);
    }

    @Test
    void rejectsATimeoutOutsideTheLimits() {
        TestProducer producer = new TestProducer(cluster, true);
        for (int timeoutMs : List.of(0, GroupCluster.MAX_TRANSACTION_TIMEOUT_MS + 1)) {
            producer.timeoutMs = timeoutMs;
            assertThat(producer.initProducer()).isEqualTo(CoordinatorError.INVALID_TRANSACTION_TIMEOUT);
        }
    }

    @Test
    void idleIdExpiresOnceItsDecisionsAreDelivered() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        cluster.router.unavailablePartitions.add(ORDERS_0);
        producer.commitTransaction(ORDERS_0);
        cluster.runForMs(2 * GroupCluster.RETENTION_MS);
        assertThat(producer.getState()).isEqualTo(TransactionState.PREPARE_COMMIT);

        cluster.router.unavailablePartitions.clear();
        cluster.runForMs(2 * GroupCluster.CHECK_INTERVAL_MS);
        assertThat(producer.describeTransaction().error()).isEqualTo(CoordinatorError.TRANSACTIONAL_ID_NOT_FOUND);
        assertThat(producer.endTransaction(true)).isEqualTo(CoordinatorError.INVALID_PRODUCER_ID_MAPPING);
        assertThat(cluster.getLeader().getTransactions().getMemoryBytes()).isZero();
    }

    @Test
    void exhaustedEpochReplacesTheProducerId() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        while (producer.epoch.epoch() < StoredProducer.MAX_EPOCH) {
            assertThat(producer.endTransaction(false)).isEqualTo(NONE);
        }
        ProducerEpoch last = producer.epoch;
        cluster.router.unavailablePartitions.add(ORDERS_0);
        producer.commitTransaction(ORDERS_0);
        ProducerEpoch next = producer.epoch;
        assertThat(next.producerId()).isNotEqualTo(last.producerId());
        assertThat(next.epoch()).isEqualTo((short) 1);
        assertThat(producer.queryTransaction(0, last, ORDERS_0)).isEqualTo(Status.PENDING);

        producer.epoch = last;
        assertThat(cluster.awaitResult(producer.startEnd(true)).producer()).isEqualTo(next);
        cluster.router.unavailablePartitions.clear();
        cluster.runForMs(100);
        assertThat(cluster.router.getDecisions(ORDERS_0))
                .extracting(ApplyDecision::resultEpoch)
                .containsExactly(Short.MAX_VALUE);
    }

    @Test
    void forcedElectionRetiresTheProducerId() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        producer.addPartitions(ORDERS_0);
        ProducerEpoch retired = producer.epoch;
        cluster.log.forceElection(1, cluster.log.highWatermark);
        cluster.runForMs(10);

        assertThat(cluster.router.getDecisions(ORDERS_0))
                .extracting(ApplyDecision::isCommit)
                .containsExactly(false);
        assertThat(producer.endTransaction(true)).isEqualTo(CoordinatorError.PRODUCER_FENCED);
        TestProducer successor = TestProducer.startProducer(cluster, true);
        assertThat(successor.epoch.producerId()).isNotEqualTo(retired.producerId());
        cluster.moveCoordinator(2);
        successor.commitTransaction(ORDERS_0);
    }

    @Test
    void deletedParticipantCountsAsDelivered() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        cluster.router.unavailablePartitions.add(AUDIT_0);
        producer.commitTransaction(AUDIT_0);
        cluster.defaultBrokerSettings = Map.of(BrokerSetting.RETAIN_UNASSIGNED_LOGS.getName(), "true");
        cluster.recreateTopic("audit");
        cluster.runForMs(3_000);
        assertThat(producer.getState()).isEqualTo(TransactionState.PREPARE_COMMIT);

        cluster.defaultBrokerSettings = Map.of();
        cluster.runForMs(3_000);
        assertThat(producer.getState()).isEqualTo(TransactionState.COMPLETE_COMMIT);
    }

    @Test
    void memoryLimitRefusesNewIdsAndServesExistingOnes() {
        cluster.moveCoordinator(cluster.addBroker(1 << 20));
        TestProducer producer = TestProducer.startProducer(cluster, true);
        CoordinatorError error = NONE;
        for (int index = 0; error == NONE && index < 100; index++) {
            TestProducer other = new TestProducer(cluster, true);
            other.transactionalId = index + "x".repeat(10_000);
            error = other.initProducer();
        }
        assertThat(error).isEqualTo(CoordinatorError.POLICY_VIOLATION);
        producer.commitTransaction(ORDERS_0);
        assertThat(cluster.commitOffset(ORDERS_0, 1)).isEqualTo(NONE);
    }

    @Test
    void snapshotHasOngoingAndUndeliveredTransactions() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        cluster.router.unavailablePartitions.add(ORDERS_0);
        producer.commitTransaction(ORDERS_0);
        producer.addPartitions(ORDERS_0);
        assertThat(producer.sendOffset(ORDERS_1, 7)).isEqualTo(NONE);
        long endOffset = cluster.log.highWatermark;
        while (cluster.log.startOffset < endOffset) {
            cluster.commitOffset(AUDIT_0, 1);
        }
        cluster.moveCoordinator(cluster.addBroker());
        cluster.router.unavailablePartitions.clear();

        assertThat(producer.endTransaction(true)).isEqualTo(NONE);
        cluster.runForMs(100);
        assertThat(cluster.router.getDecisions(ORDERS_0))
                .extracting(ApplyDecision::number)
                .containsExactly(1L, 2L);
        assertThat(cluster.fetchOffsets()).containsEntry(ORDERS_1, 7L);
    }

    @Test
    void requestWaitsForTheNewCoordinator() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        producer.addPartitions(ORDERS_0);
        cluster.suspendCoordinator(1);
        var commit = producer.startEnd(true);
        cluster.runForMs(300);
        cluster.resumeCommits();
        assertThat(cluster.awaitResult(commit).error()).isEqualTo(NONE);
    }
}
