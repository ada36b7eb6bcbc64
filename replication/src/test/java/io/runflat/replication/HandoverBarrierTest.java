package io.runflat.replication;

import static io.runflat.common.RecordBatches.NO_PRODUCER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.replication.TestBroker.AppendResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client without idempotence sends batch 1 to broker 1, and batch 2 to its successor. */
class HandoverBarrierTest {
    private static final long CONNECTION_ID = 1;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker formerLeader = cluster.getBroker(1);
    private final TestBroker leader = cluster.getBroker(2);
    private long delayStartMs;

    @BeforeEach
    void sendFirstBatch() {
        List.of(1, 2, 3).forEach(id -> cluster.getBroker(id).otherClientsForwarding = ForwardingPolicy.ALWAYS);
        cluster.waitForResult(formerLeader.appendFromClient(0, CONNECTION_ID));
        cluster.scheduler.runForMs(1_000);
    }

    @Test
    void firstBatchWaitsForTheUnreadInputOfTheFormerLeader() {
        electLeader(2);
        delayInput();
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(3_000);
        readFirstBatch();

        assertThat(cluster.waitForResult(second).baseOffset).isEqualTo(2);
        assertThat(leader.readCommitted()).containsExactly(0L, 1L, 2L);
    }

    @Test
    void firstBatchWaitsUntilTheFormerLeaderHasAppliedTheElection() {
        cluster.electLeader(2, List.of(1, 2, 3), 2, 3);
        formerLeader.appendFromClient(1, CONNECTION_ID);
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(200);
        cluster.publishImage();

        assertThat(cluster.waitForResult(second).baseOffset).isEqualTo(2);
        assertThat(leader.readCommitted()).containsExactly(0L, 1L, 2L);
    }

    @Test
    void firstBatchKeepsWaitingAfterTheNextElection() {
        electLeader(2);
        delayInput();
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(10);
        electLeader(3);
        AppendResult third = cluster.getBroker(3).appendFromClient(3, CONNECTION_ID);
        cluster.scheduler.runForMs(500);
        readFirstBatch();

        assertThat(List.of(second, third))
                .allMatch(result -> cluster.waitForResult(result).error == PartitionError.NONE);
        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void unreadInputOfAReelectedLeaderPrecedesTheBatchesThatItsSuccessorHolds() {
        electLeader(2);
        delayInput();
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(500);
        requestHandover(1);
        cluster.scheduler.runForMs(7_000);
        assertThat(cluster.proposals).extracting(Proposal::action).containsOnly(Action.EXTEND_HANDOVER);
        AppendResult first = readFirstBatch();
        completeHandover();
        AppendResult third = formerLeader.appendFromClient(3, CONNECTION_ID);

        assertAcknowledged(first, second, third);
        assertThat(formerLeader.readCommitted()).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void unreadInputOfAnUnpreparedLeaderIsRejected() {
        electLeader(2);
        delayInput();
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(500);
        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.scheduler.runForMs(1_500);

        assertRejected(readFirstBatch());
        assertAcknowledged(second);
        assertThat(formerLeader.readCommitted()).containsExactly(0L, 2L);
        assertThat(formerLeader.getClient(CONNECTION_ID).isCloseRequested()).isTrue();
    }

    /** The client changes from broker 1 to broker 2 while the leadership returns. */
    @Test
    void batchThatWaitsForTheElectionIsRejectedIfALaterOneHasReachedThePredecessor() {
        electLeader(2);
        requestHandover(1);
        cluster.waitUntil(this::isHandoverProposed);
        AppendResult first = formerLeader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(10);
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(10);
        completeHandover();

        assertRejected(first);
        assertAcknowledged(second);
        assertThat(formerLeader.readCommitted()).containsExactly(0L, 2L);
    }

    @Test
    void batchThatHasWaitedForTheElectionIsNotForwardedAfterTheNextOne() {
        electLeader(2);
        requestHandover(1);
        cluster.waitUntil(this::isHandoverProposed);
        AppendResult first = formerLeader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(10);
        completeHandover();
        electLeader(3);

        assertRejected(first);
    }

    /** The client changes to broker 2 just before the leadership returns, and stays there. */
    @Test
    void batchThatHasWaitedForTheElectionDoesNotExemptItsSuccessorFromTheFlush() {
        electLeader(2);
        requestHandover(1);
        cluster.waitUntil(this::isHandoverProposed);
        AppendResult first = formerLeader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(10);
        completeHandover();
        assertAcknowledged(first);
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        AppendResult third = formerLeader.appendFromClient(3, CONNECTION_ID);

        assertAcknowledged(second, third);
        assertThat(formerLeader.readCommitted()).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void batchThatPrecedesItsBrokersImageOfTheElectionFollowsThoseOfThePredecessor() {
        electLeader(2);
        assertAcknowledged(leader.appendFromClient(1, CONNECTION_ID));
        requestHandover(1);
        cluster.waitUntil(this::isHandoverProposed);
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.electLeader(1, List.of(1, 2, 3), 2, 3);
        AppendResult third = formerLeader.appendFromClient(3, CONNECTION_ID);
        cluster.scheduler.runForMs(200);
        cluster.publishImage();

        assertAcknowledged(second, third);
        assertThat(formerLeader.readCommitted()).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void brokerThatHasSkippedItsOwnElectionForwardsNothing() {
        delayInput();
        cluster.electLeader(2, List.of(1, 2, 3), 1, 3);
        electLeader(3);
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(500);

        assertRejected(readFirstBatch());
        assertRejected(second);
        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(0L);
    }

    @Test
    void brokerThatHasSkippedItsOwnElectionAcceptsOnlyNewConnectionsAfterItsNextOne() {
        var _ = leader.getClient(CONNECTION_ID);
        cluster.electLeader(2, List.of(1, 2, 3), 1, 3);
        electLeader(3);
        assertAcknowledged(cluster.getBroker(3).appendFromClient(2, CONNECTION_ID));
        electLeader(2);

        assertRejected(leader.appendFromClient(1, CONNECTION_ID));
        assertAcknowledged(leader.appendFromClient(3, CONNECTION_ID + 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchOfABrokerThatHasMissedAFlushIsRejectedByEveryLaterLeader(boolean movesAgain) {
        storeSecondBatchWithoutFlush();
        if (movesAgain) {
            electLeader(3);
        }

        assertRejected(formerLeader.appendFromClient(1, CONNECTION_ID));
        assertThat(cluster.getBroker(cluster.leader).readCommitted()).containsExactly(0L, 2L);
    }

    @Test
    void fenceOutlastsTheCrashOfItsLeader() {
        storeSecondBatchWithoutFlush();
        leader.crash();
        cluster.electLeader(3, List.of(1, 3));

        assertRejected(formerLeader.appendFromClient(1, CONNECTION_ID));
        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(0L, 2L);
    }

    @Test
    void reelectedBrokerThatHasMissedAFlushAcceptsOnlyNewConnections() {
        storeSecondBatchWithoutFlush();
        requestHandover(1);
        completeHandover();

        assertRejected(formerLeader.appendFromClient(1, CONNECTION_ID));
        assertThat(formerLeader.getClient(CONNECTION_ID).isCloseRequested()).isTrue();
        assertAcknowledged(formerLeader.appendFromClient(3, CONNECTION_ID + 1));
        assertThat(formerLeader.readCommitted()).containsExactly(0L, 2L, 3L);
    }

    @Test
    void inputThatAFlushHasSkippedIsRejected() {
        electLeader(2);
        assertAcknowledged(leader.appendFromClient(2, CONNECTION_ID));
        formerLeader.readDelayMs = 500;

        assertRejected(formerLeader.appendFromClient(1, CONNECTION_ID));
        assertThat(leader.readCommitted()).containsExactly(0L, 2L);
    }

    @Test
    void earlierFormerLeaderStillForwardsAfterItsSuccessorHasStopped() {
        electLeader(2);
        electLeader(3);
        leader.crash();
        cluster.commitIsr(1, 3);

        assertAcknowledged(formerLeader.appendFromClient(1, CONNECTION_ID));
    }

    @Test
    void formerLeaderIsNeitherFlushedNorAcceptedAfterTenMinutes() {
        electLeader(2);
        cluster.scheduler.runForMs(600_000);
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(50);

        assertThat(second.baseOffset).isEqualTo(1);
        assertRejected(formerLeader.appendFromClient(1, CONNECTION_ID));
    }

    /** Each leader holds a batch for a flush of the other, which is elected before it answers. */
    @Test
    void flushesOfAlternatingLeadersDoNotWaitForEachOther() {
        List<AppendResult> results = new ArrayList<>();
        for (int value = 1; value <= 6; value++) {
            TestBroker target = value % 2 == 0 ? formerLeader : leader;
            requestHandover(target.id);
            completeHandover();
            results.add(target.appendFromClient(value, CONNECTION_ID));
            cluster.scheduler.runForMs(105);
        }
        cluster.scheduler.runForMs(1_000);

        assertThat(results).extracting(result -> result.baseOffset).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    }

    @Test
    void flushThatWaitsLongIsReportedToTheInput() {
        AtomicInteger reportCount = new AtomicInteger();
        leader.setClientInput(new ClientInput() {
            @Override
            public boolean hasDispatchedInput(PartitionId partitionId, long timeMs) {
                return true;
            }

            @Override
            public void recordStalledFlush() {
                reportCount.incrementAndGet();
            }
        });
        electLeader(2);
        delayInput();
        leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(400);
        assertThat(reportCount).hasValue(0);
        cluster.scheduler.runForMs(400);

        assertThat(reportCount).hasPositiveValue();
    }

    /**
     * A protocol limit. Broker 1 leads again, and broker 2 gets a batch 50 ms after it. The client has either followed
     * outdated metadata to broker 2, or has sent that batch first.
     */
    @ParameterizedTest
    @CsvSource({"1,2", "2,1"})
    void batchAtTheLeaderInBetweenPrecedesOneThatArrivedWithinTheTransitTime(long directValue, long forwardedValue) {
        returnLeadership();
        AppendResult direct = formerLeader.appendFromClient(directValue, CONNECTION_ID);
        cluster.scheduler.runForMs(50);

        assertAcknowledged(leader.appendFromClient(forwardedValue, CONNECTION_ID), direct);
        assertThat(formerLeader.readCommitted()).containsExactly(0L, forwardedValue, directValue);
    }

    /** The arrival times show that the client has followed outdated metadata. */
    @Test
    @ExpectedToFail(value = "outdated-metadata-passes-a-held-batch", withExceptions = AssertionError.class)
    void laterBatchAtTheLeaderInBetweenDoesNotPassOneThatWaitsForAFlush() {
        returnLeadership();
        leader.setClientInput((_, _) -> false);
        AppendResult first = formerLeader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(500);
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(500);
        leader.setClientInput((_, _) -> true);

        assertAcknowledged(first);
        assertThat(cluster.waitForResult(second).baseOffset).isIn(AppendCallback.UNKNOWN_OFFSET, 2L);
    }

    @Test
    void brokersOfProtocolVersion4KeepTheOrder() {
        cluster.network.setProtocolVersion(4);
        requestHandover(2);
        completeHandover();
        delayInput();
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(3_000);

        assertAcknowledged(readFirstBatch(), second);
        assertThat(leader.readCommitted()).containsExactly(0L, 1L, 2L);
    }

    @Test
    void batchDoesNotOvertakeOneThatAClosedReplicaHolds() {
        AppendResult first = holdBatchInClosedReplica();
        AppendResult second = leader.redirectBatch(leader.createBatch(2, NO_PRODUCER_ID, -1, -1), CONNECTION_ID);

        assertStoredInOrder(first, second);
    }

    @Test
    void nextLeaderWaitsForABatchThatAClosedReplicaHolds() {
        AppendResult first = holdBatchInClosedReplica();
        AppendResult second = cluster.getBroker(3).appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(500);

        assertStoredInOrder(first, second);
    }

    @Test
    void firstBatchesOfTwoLeadersDoNotWaitForEachOther() {
        electLeader(2);
        AppendResult first = leader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(10);
        cluster.electLeader(1, List.of(1, 2, 3));
        AppendResult second = formerLeader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(400);

        assertThat(List.of(first.baseOffset, second.baseOffset)).containsExactly(1L, 2L);
    }

    @Test
    void unresponsiveFormerLeaderDelaysOnlyTheFirstBatchUntilItsProbeTimesOut() {
        formerLeader.process.pause();
        cluster.electLeader(2, List.of(2, 3));
        AppendResult first = leader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(1_300);
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(20);

        assertThat(List.of(first.baseOffset, second.baseOffset)).containsExactly(1L, 2L);
    }

    @Test
    void fencedFormerLeaderIsNotAwaited() {
        formerLeader.process.pause();
        formerLeader.fenced = true;
        cluster.electLeader(2, List.of(2, 3));
        AppendResult first = leader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(200);

        assertThat(first.baseOffset).isEqualTo(1);
    }

    @Test
    void peerThatWasFencedAtTheStartOfAFlushIsNotAwaitedAfterItsReturn() {
        electLeader(3);
        electLeader(2);
        cluster.getBroker(3).fenced = true;
        cluster.commitIsr(1, 2);
        delayInput();
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(200);
        cluster.getBroker(3).fenced = false;
        cluster.publishImage();
        readFirstBatch();
        cluster.scheduler.runForMs(200);

        assertThat(second.baseOffset).isEqualTo(2);
    }

    /** After a timeout, the client would retry on a new connection, whose first batch would wait again. */
    @Test
    void shortTimeoutOfOneClientDoesNotFenceTheFormerLeader() {
        electLeader(2);
        delayInput();
        leader.appendTimeoutMs = 200;
        leader.appendFromClient(2, CONNECTION_ID + 1);
        cluster.scheduler.runForMs(1_000);

        AppendResult forwarded = formerLeader.appendFromClient(1, CONNECTION_ID);

        assertThat(cluster.waitForResult(forwarded).error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void firstBatchWaitsForAtMostHalfOfItsTimeout() {
        electLeader(2);
        delayInput();
        AppendResult first = leader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(14_900);
        assertThat(first.isDone()).isFalse();
        cluster.scheduler.runForMs(200);

        assertThat(first.baseOffset).isEqualTo(1);
        assertRejected(formerLeader.appendFromClient(0, CONNECTION_ID));
    }

    @Test
    @ExpectedToFail(value = "handover-during-upgrade", withExceptions = AssertionError.class)
    void uncommittedBatchIsStoredOnceByALeaderOfProtocolVersion3() {
        cluster.network.setProtocolVersion(3);
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(true));
        AppendResult first = formerLeader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(20);
        cluster.electLeader(2, List.of(1, 2, 3));
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(false));
        if (cluster.waitForResult(first).error != PartitionError.NONE) {
            cluster.waitForResult(leader.appendFromClient(1, CONNECTION_ID));
        }

        assertThat(leader.readCommitted()).containsExactly(0L, 1L);
    }

    /** Broker 2 loses its replica while its barrier holds batch 1 for a flush of broker 1. */
    private AppendResult holdBatchInClosedReplica() {
        electLeader(2);
        delayInput();
        AppendResult held = leader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(200);
        cluster.replicas = List.of(1, 3);
        cluster.electLeader(3, List.of(1, 3));
        assertThat(held.isDone()).isFalse();
        return held;
    }

    private void assertStoredInOrder(AppendResult first, AppendResult second) {
        formerLeader.setClientInput((_, _) -> true);
        assertAcknowledged(first, second);
        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(0L, 1L, 2L);
    }

    private void electLeader(int brokerId) {
        cluster.electLeader(brokerId, List.of(1, 2, 3));
        cluster.scheduler.runForMs(100);
    }

    private void returnLeadership() {
        for (int brokerId : List.of(2, 1)) {
            requestHandover(brokerId);
            completeHandover();
            cluster.scheduler.runForMs(1_000);
        }
    }

    private void storeSecondBatchWithoutFlush() {
        electLeader(2);
        cluster.network.blockLink(leader.endpoint, formerLeader.endpoint);
        assertAcknowledged(leader.appendFromClient(2, CONNECTION_ID));
        cluster.network.unblockAllLinks();
        cluster.waitForCatchUp(1);
    }

    private void requestHandover(int brokerId) {
        cluster.proposals.clear();
        cluster.handoverTarget = brokerId;
        cluster.publishImage();
    }

    private boolean isHandoverProposed() {
        return cluster.proposals.stream().anyMatch(proposal -> proposal.action() == Action.COMPLETE_HANDOVER);
    }

    private void completeHandover() {
        cluster.waitUntil(this::isHandoverProposed);
        cluster.electLeader(cluster.handoverTarget, List.of(1, 2, 3));
    }

    private void assertAcknowledged(AppendResult... results) {
        assertThat(results)
                .extracting(result -> cluster.waitForResult(result).error)
                .containsOnly(PartitionError.NONE);
    }

    private void assertRejected(AppendResult result) {
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    private void delayInput() {
        delayStartMs = formerLeader.process.getMonotonicMs();
        formerLeader.setClientInput((_, _) -> false);
    }

    /** The batch has been in the socket since {@link #delayInput}. */
    private AppendResult readFirstBatch() {
        formerLeader.readDelayMs = formerLeader.process.getMonotonicMs() - delayStartMs;
        AppendResult result = formerLeader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(1);
        formerLeader.readDelayMs = 0;
        formerLeader.setClientInput((_, _) -> true);
        return result;
    }
}
