package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.replication.TestBroker.AppendResult;
import io.runflat.replication.admission.DuplicateDetector;
import io.runflat.storage.ProducerHistory;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.history.ProducerTable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdempotenceTest {
    private static final long PRODUCER_ID = 42;

    private final TestCluster cluster = new TestCluster();
    private long connectionId = 1;

    private AppendResult send(int producerEpoch, int sequence) {
        return cluster.getBroker(cluster.leader).append(sequence, PRODUCER_ID, producerEpoch, sequence, connectionId);
    }

    private AppendResult sendAndWait(int producerEpoch, int sequence) {
        return cluster.waitForResult(send(producerEpoch, sequence));
    }

    @Test
    void duplicateWaitsUntilOriginalIsCommitted() {
        cluster.getBroker(2).setDiskStalled(true);
        cluster.getBroker(3).setDiskStalled(true);
        send(0, 0);
        AppendResult duplicate = send(0, 0);
        cluster.scheduler.runForMs(500);
        assertThat(duplicate.isDone()).isFalse();

        cluster.getBroker(2).setDiskStalled(false);
        assertThat(cluster.waitForResult(duplicate).baseOffset).isZero();
        assertThat(cluster.getBroker(1).readCommitted()).containsExactly(0L);
    }

    @Test
    void newLeaderRecognizesLastFiveBatches() {
        for (int sequence = 0; sequence < 7; sequence++) {
            sendAndWait(0, sequence);
        }
        cluster.electLeader(2, List.of(1, 2, 3));
        for (int sequence = 2; sequence < 8; sequence++) {
            assertThat(sendAndWait(0, sequence).baseOffset).isEqualTo(sequence);
        }
        assertThat(cluster.getBroker(2).readCommitted()).hasSize(8);
    }

    @Test
    void duplicateBeforeLastFiveBatchesGetsItsOffsetOnceCommitted() {
        cluster.getBroker(2).setDiskStalled(true);
        cluster.getBroker(3).setDiskStalled(true);
        for (int sequence = 0; sequence < 6; sequence++) {
            send(0, sequence);
        }
        AppendResult duplicate = send(0, 0);
        cluster.scheduler.runForMs(500);
        assertThat(duplicate.isDone()).isFalse();

        cluster.getBroker(2).setDiskStalled(false);
        cluster.getBroker(3).setDiskStalled(false);
        assertThat(cluster.waitForResult(duplicate).baseOffset).isZero();

        cluster.electLeader(2, List.of(1, 2, 3));
        assertThat(sendAndWait(0, 0).baseOffset).isZero();
        assertThat(cluster.getBroker(2).readCommitted()).hasSize(6);
    }

    @Test
    void newLeaderHoldsBatchesThatOvertookTheirPredecessor() {
        sendAndWait(0, 0);
        cluster.electLeader(2, List.of(1, 2, 3));
        AppendResult third = send(0, 3);
        AppendResult second = send(0, 2);
        cluster.scheduler.runForMs(10);

        assertThat(sendAndWait(0, 1).baseOffset).isEqualTo(1);
        assertThat(cluster.waitForResult(second).baseOffset).isEqualTo(2);
        assertThat(cluster.waitForResult(third).baseOffset).isEqualTo(3);
        assertThat(cluster.getBroker(2).readCommitted()).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void heldBatchWaitsForPredecessorThatNeedsACommitAndARoundTrip() {
        sendAndWait(0, 0);
        cluster.electLeader(2, List.of(1, 2, 3));
        send(0, 1);
        AppendResult early = send(0, 3);
        cluster.scheduler.runForMs(80);

        send(0, 2);
        assertThat(cluster.waitForResult(early).baseOffset).isEqualTo(3);
    }

    @Test
    void heldBatchIsRejectedOnceItDelaysTheResponseToARetry() {
        sendAndWait(0, 0);
        cluster.electLeader(2, List.of(1, 2, 3));
        AppendResult early = send(0, 3);
        cluster.scheduler.runForMs(40);
        assertThat(early.isDone()).isFalse();

        send(0, 1);
        cluster.scheduler.runForMs(5);
        assertThat(early.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void heldBatchIsRejectedOnceItDelaysTheResponsesOfOtherPartitions() {
        sendAndWait(0, 0);
        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.getBroker(2).clientsHaveOtherPartitions = true;
        AppendResult early = send(0, 2);
        cluster.scheduler.runForMs(14);
        assertThat(early.isDone()).isFalse();

        cluster.scheduler.runForMs(22);
        assertThat(early.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void heldBatchIsRejectedWhenLeadershipEnds() {
        sendAndWait(0, 0);
        cluster.electLeader(2, List.of(1, 2, 3));
        AppendResult early = send(0, 2);
        cluster.electLeader(3, List.of(1, 2, 3));
        assertThat(early.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void secondBatchOfNewProducerIsRetriableUntilFirstArrives() {
        assertThat(sendAndWait(0, 1).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(sendAndWait(0, 0).baseOffset).isZero();
        assertThat(sendAndWait(0, 1).baseOffset).isEqualTo(1);
    }

    @Test
    void unknownProducerContinuesWhenItRetriesItsOldestBatch() {
        assertRetriable(0, 50, 1);
        assertRetriable(0, 51, 3);
        assertRetriable(0, 50, 1);
        assertThat(sendAndWait(0, 50).baseOffset).isZero();
        assertThat(sendAndWait(0, 51).baseOffset).isEqualTo(1);

        cluster.electLeader(2, List.of(1, 2, 3));
        assertThat(sendAndWait(0, 50).baseOffset).isZero();
        assertThat(cluster.getBroker(2).readCommitted()).containsExactly(50L, 51L);
    }

    @Test
    void secondBatchOfNewProducerIsNotAcceptedWhileTheFirstIsRejected() {
        cluster.getBroker(1).grantLease(60_000);
        for (int attempt = 0; attempt < 3; attempt++) {
            cluster.commitIsr(1);
            assertThat(sendAndWait(0, 0).error).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);
            cluster.commitIsr(1, 2, 3);
            assertThat(sendAndWait(0, 1).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        }
        assertThat(sendAndWait(0, 0).baseOffset).isZero();
    }

    @Test
    void secondBatchOfNewProducerIsNotAcceptedFromSeveralConnections() {
        for (; connectionId < 10; connectionId++) {
            assertRetriable(0, 1, 1);
        }

        assertThat(sendAndWait(0, 0).baseOffset).isZero();
        assertThat(sendAndWait(0, 1).baseOffset).isEqualTo(1);
    }

    @Test
    void attemptsInEarlierLeaderEpochsDoNotCount() {
        for (int election = 0; election < 5; election++) {
            assertRetriable(0, 1, 1);
            cluster.electLeader(2, List.of(1, 2, 3));
            cluster.electLeader(1, List.of(1, 2, 3));
        }

        assertThat(sendAndWait(0, 0).baseOffset).isZero();
    }

    @Test
    void unknownProducerContinuesInOrderAcrossTheSequenceWrap() {
        for (int attempt = 1; attempt < DuplicateDetector.REQUIRED_ATTEMPT_COUNT; attempt++) {
            assertRetriable(0, Integer.MAX_VALUE, 1);
            assertRetriable(0, 1, 1);
        }

        assertThat(sendAndWait(0, Integer.MAX_VALUE).baseOffset).isZero();
    }

    @Test
    void unknownProducersMakeProgressWhenMoreRetryThanAreTracked() {
        for (int attempt = 0; attempt < DuplicateDetector.REQUIRED_ATTEMPT_COUNT; attempt++) {
            LongStream.range(0, 1_500)
                    .forEach(producerId -> cluster.getBroker(1).append(0, producerId, 0, 7));
        }
        cluster.scheduler.runForMs(100);

        assertThat(cluster.getBroker(1).getLog().getEndOffset()).isPositive();
    }

    @Test
    void sequenceErrorWaitsForTwoSeconds() {
        sendAndWait(0, 0);
        cluster.scheduler.runForMs(1_000);
        assertRetriable(0, 2, 3);
        cluster.scheduler.runForMs(1_900);
        assertRetriable(0, 2, 1);
        cluster.scheduler.runForMs(200);

        assertThat(sendAndWait(0, 2).error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void gapOnSeveralConnectionsIsNoSequenceError() {
        sendAndWait(0, 0);
        for (; connectionId < 10; connectionId++) {
            assertRetriable(0, 2, 1);
            cluster.scheduler.runForMs(DuplicateDetector.SEQUENCE_ERROR_DELAY_MS);
        }

        assertThat(sendAndWait(0, 1).baseOffset).isEqualTo(1);
    }

    @Test
    void deposedLeaderGivesNoSequenceError() {
        sendAndWait(0, 0);
        cluster.scheduler.runForMs(1_000);
        cluster.isolate(1);
        for (int attempt = 0; attempt < 10; attempt++) {
            assertThat(sendAndWait(0, 2).error)
                    .isIn(PartitionError.NOT_LEADER_OR_FOLLOWER, PartitionError.NOT_ENOUGH_REPLICAS);
            cluster.scheduler.runForMs(500);
        }
    }

    @Test
    void gapAfterRejectionByFutureLeaderIsRetriable() {
        sendAndWait(0, 0);
        assertThat(cluster.waitForResult(cluster.getBroker(2).append(1, PRODUCER_ID, 0, 1)).error)
                .isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        cluster.electLeader(2, List.of(1, 2, 3));

        assertThat(sendAndWait(0, 2).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(sendAndWait(0, 1).baseOffset).isEqualTo(1);
        assertSequenceErrorOnRetry(0, 3);
    }

    @Test
    void gapAfterUnseenLossIsRetriable() {
        sendAndWait(0, 0);
        assertThat(sendAndWait(0, 2).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(sendAndWait(0, 3).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);

        for (int sequence = 1; sequence <= 3; sequence++) {
            assertThat(sendAndWait(0, sequence).baseOffset).isEqualTo(sequence);
        }
    }

    @Test
    void gapIsSequenceErrorOnceTheRejectedBatchIsAbandoned() {
        cluster.getBroker(1).grantLease(60_000);
        sendAndWait(0, 0);
        cluster.commitIsr(1);
        assertThat(sendAndWait(0, 1).error).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);
        cluster.commitIsr(1, 2, 3);
        assertThat(sendAndWait(0, 2).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);

        cluster.scheduler.runForMs(RejectionHistory.RETRY_TIMEOUT_MS);
        assertSequenceErrorOnRetry(0, 2);
    }

    @Test
    void producerHistoryRollsBackWithTruncation() {
        sendAndWait(0, 0);
        cluster.isolate(1);
        send(0, 1);
        cluster.scheduler.runForMs(20);
        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.network.unblockAllLinks();
        cluster.commitValues(100);
        cluster.electLeader(1, List.of(1, 2, 3));

        assertThat(sendAndWait(0, 1).baseOffset).isEqualTo(2);
    }

    @Test
    void newProducerEpochStartsAtZeroAndFencesTheOldOne() {
        sendAndWait(0, 0);
        assertSequenceErrorOnRetry(1, 1);
        assertThat(sendAndWait(1, 0).baseOffset).isEqualTo(1);
        assertThat(sendAndWait(0, 1).error).isEqualTo(PartitionError.INVALID_PRODUCER_EPOCH);
    }

    @Test
    void rejectionChangesNoStateAndReportsNoOffset() {
        sendAndWait(0, 0);
        assertSequenceErrorOnRetry(0, 2);
        AppendResult gap = sendAndWait(0, 2);
        assertThat(gap.error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(gap.baseOffset).isEqualTo(-1);
        assertThat(sendAndWait(0, 1).baseOffset).isEqualTo(1);
    }

    @Test
    void idleProducersExpireEarlyOnlyNearTheLimit() {
        appendFromNewProducers(0, 2 * TestBroker.MAX_PRODUCER_COUNT / 3);
        cluster.scheduler.runForMs(TimeUnit.MINUTES.toMillis(16));
        ProducerHistory history = cluster.getBroker(2).getLog().getProducerHistory();
        assertThat(history.containsProducer(0)).isTrue();

        appendFromNewProducers(100, 1);
        cluster.scheduler.runForMs(10_000);
        assertThat(history.containsProducer(0)).isFalse();
        assertThat(history.containsProducer(100)).isTrue();
    }

    @Test
    void newProducerWaitsAtTheLimitWhileKnownOnesContinue() {
        TestBroker leader = cluster.getBroker(1);
        appendFromNewProducers(100, TestBroker.MAX_PRODUCER_COUNT);
        cluster.scheduler.runForMs(TimeUnit.MINUTES.toMillis(14));
        assertThat(sendAndWait(0, 0).error).isEqualTo(PartitionError.TOO_MANY_PRODUCERS);
        assertThat(cluster.waitForResult(leader.append(0, 100, 0, 0)).baseOffset)
                .isZero();
        assertThat(cluster.waitForResult(leader.append(0, 100, 0, 1)).error).isEqualTo(PartitionError.NONE);
        assertThat(cluster.waitForResult(leader.append(0)).error).isEqualTo(PartitionError.NONE);

        cluster.scheduler.runForMs(TimeUnit.MINUTES.toMillis(2));
        assertThat(sendAndWait(0, 0).error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void burstOfNewProducersStopsAtTheLimit() {
        TestBroker leader = cluster.getBroker(1);
        var results = LongStream.range(0, 3 * TestBroker.MAX_PRODUCER_COUNT)
                .mapToObj(producerId -> leader.append(0, producerId, 0, 0))
                .toList();

        assertThat(results)
                .filteredOn(result -> cluster.waitForResult(result).error == PartitionError.NONE)
                .hasSize(TestBroker.MAX_PRODUCER_COUNT);
    }

    @Test
    void expiredProducerContinuesAtOnceWhileItsRowIsRetained() {
        TestBroker leader = cluster.getBroker(2);
        leader.storageConfig = leader.storageConfig
                .withRetainedProducerCount(1)
                .withTiming(new StorageConfig.Timing(100, 500, 5_000, 2_500, 3_000, 1_000));
        leader.crash();
        leader.start();
        cluster.electLeader(2, List.of(1, 2, 3));
        sendAndWait(0, 0);
        cluster.scheduler.runForMs(5_000);
        assertThat(sendAndWait(0, 1).baseOffset).isEqualTo(1);

        cluster.waitForResult(leader.append(0, PRODUCER_ID + 1, 0, 0));
        cluster.scheduler.runForMs(5_000);
        assertThat(leader.getLog().getProducerHistory().containsProducer(PRODUCER_ID))
                .isFalse();
        assertThat(sendAndWait(0, 2).baseOffset).isEqualTo(3);
    }

    private void assertRetriable(int producerEpoch, int sequence, int attemptCount) {
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            assertThat(sendAndWait(producerEpoch, sequence).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        }
    }

    private void assertSequenceErrorOnRetry(int producerEpoch, int sequence) {
        assertRetriable(producerEpoch, sequence, DuplicateDetector.REQUIRED_ATTEMPT_COUNT);
        cluster.scheduler.runForMs(DuplicateDetector.SEQUENCE_ERROR_DELAY_MS);
        assertThat(sendAndWait(producerEpoch, sequence).error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    private void appendFromNewProducers(long firstId, int count) {
        for (long producerId = firstId; producerId < firstId + count; producerId++) {
            assertThat(cluster.waitForResult(cluster.getBroker(1).append(0, producerId, 0, 0)).error)
                    .isEqualTo(PartitionError.NONE);
        }
    }

    @Test
    void followerThatExpiredTheProducerStillReplicatesItsBatches() {
        cluster.waitForResult(cluster.getBroker(1).append(0, 7, 0, 0));
        cluster.waitForCatchUp(2);
        ProducerTable producers = (ProducerTable) cluster.getBroker(2).getLog().getProducerHistory();
        ProducerTables.evictProducers(cluster.getBroker(2));
        assertThat(producers.classifyBatch(7, (short) 0, 1, 1)).isEqualTo(ProducerTable.UNKNOWN_PRODUCER);

        assertThat(cluster.waitForResult(cluster.getBroker(1).append(1, 7, 0, 1)).error)
                .isEqualTo(PartitionError.NONE);
        cluster.electLeader(2, List.of(1, 2, 3));

        assertThat(cluster.waitForResult(cluster.getBroker(2).append(1, 7, 0, 1)).baseOffset)
                .isEqualTo(1);
        assertThat(cluster.getBroker(2).readCommitted()).containsExactly(0L, 1L);
    }
}
