package io.runflat.replication;

import static io.runflat.common.RecordBatches.NO_PRODUCER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.replication.TestBroker.AppendResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client without idempotence sends batch 1 to broker 1, and batch 2 to its successor. */
class HandoverBarrierTest {
    private static final long CONNECTION_ID = 1;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker formerLeader = cluster.getBroker(1);
    private final TestBroker leader = cluster.getBroker(2);
    private final List<Runnable> inputActions = new ArrayList<>();
    private Set<ClientActivity> awaitedProducers = Set.of();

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
        assertThat(awaitedProducers).containsExactly(formerLeader.getClient(CONNECTION_ID));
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
    @ExpectedToFail(
            value = "A re-elected leader treats its unread input as later than the batches that its successor holds",
            withExceptions = AssertionError.class)
    void unreadInputOfAReelectedLeaderPrecedesTheBatchesThatItsSuccessorHolds() {
        electLeader(2);
        delayInput();
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(500);
        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.scheduler.runForMs(500);
        readFirstBatch();
        cluster.waitForResult(second);
        cluster.scheduler.runForMs(1_000);

        assertThat(formerLeader.readCommitted()).containsExactly(0L, 1L, 2L);
    }

    @Test
    @ExpectedToFail(
            value = "A broker that has not applied its own election forwards without a barrier",
            withExceptions = AssertionError.class)
    void firstBatchWaitsOnABrokerThatHasSkippedItsOwnElection() {
        delayInput();
        cluster.electLeader(2, List.of(1, 2, 3), 1, 3);
        electLeader(3);
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(500);
        readFirstBatch();
        cluster.waitForResult(second);
        cluster.scheduler.runForMs(500);

        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(0L, 1L, 2L);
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
        cluster.getBroker(3).fenced = true;
        cluster.electLeader(2, List.of(1, 2));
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
    void firstBatchWaitsForAtMostHalfOfItsTimeout() {
        electLeader(2);
        delayInput();
        AppendResult first = leader.appendFromClient(1, CONNECTION_ID);
        cluster.scheduler.runForMs(14_900);
        assertThat(first.isDone()).isFalse();
        cluster.scheduler.runForMs(200);

        assertThat(first.baseOffset).isEqualTo(1);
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
        cluster.waitUntil(() -> !inputActions.isEmpty());
        formerLeader.setClientInput((_, action) -> action.run());
        cluster.replicas = List.of(1, 3);
        cluster.electLeader(3, List.of(1, 3));
        assertThat(held.isDone()).isFalse();
        return held;
    }

    private void assertStoredInOrder(AppendResult first, AppendResult second) {
        inputActions.forEach(Runnable::run);
        assertThat(List.of(first, second))
                .allMatch(result -> cluster.waitForResult(result).error == PartitionError.NONE);
        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(0L, 1L, 2L);
    }

    private void electLeader(int brokerId) {
        cluster.electLeader(brokerId, List.of(1, 2, 3));
        cluster.scheduler.runForMs(100);
    }

    private void delayInput() {
        formerLeader.setClientInput((producers, action) -> {
            awaitedProducers = producers;
            inputActions.add(action);
        });
    }

    private void readFirstBatch() {
        formerLeader.appendFromClient(1, CONNECTION_ID);
        formerLeader.setClientInput((_, action) -> action.run());
        inputActions.forEach(Runnable::run);
    }
}
