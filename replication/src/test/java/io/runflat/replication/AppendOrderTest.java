package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.replication.TestBroker.AppendResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of batches without a producer ID. */
class AppendOrderTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void batchDoesNotOvertakeTheRetryOfARejectedOne() {
        cluster.getBroker(1).grantLease(60_000);
        TestBroker leader = cluster.getBroker(1);
        ByteBuf first = createBatch(1);
        cluster.commitIsr(1);
        assertThat(cluster.waitForResult(leader.appendBatch(first, 1)).error)
                .isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);
        cluster.commitIsr(1, 2, 3);

        assertThat(cluster.waitForResult(leader.appendFromClient(2, 1)).error)
                .isEqualTo(PartitionError.EARLIER_BATCH_REJECTED);
        leader.appendFromClient(100, 2);
        leader.appendBatch(first, 1);
        cluster.waitForResult(leader.appendFromClient(2, 1));
        assertThat(leader.readCommitted()).containsExactly(100L, 1L, 2L);
    }

    @Test
    void slowDisksDelayBatchesAndRejectNone() {
        List.of(1, 2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(true));
        List<AppendResult> results = LongStream.range(0, 1_000)
                .mapToObj(value -> cluster.getBroker(1).appendFromClient(value, 1))
                .toList();
        cluster.scheduler.runForMs(2_000);
        assertThat(cluster.getBroker(1).getLog().getEndOffset()).isLessThan(results.size());
        List.of(1, 2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(false));

        for (int index = 0; index < results.size(); index++) {
            assertThat(cluster.waitForResult(results.get(index)).baseOffset).isEqualTo(index);
        }
    }

    @Test
    void unconfirmedLeaderWithTooFewReplicasSendsClientsElsewhere() {
        cluster.isolate(1);

        for (int value = 0; value < 2; value++) {
            assertThat(cluster.waitForResult(cluster.getBroker(1).append(value)).error)
                    .isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        }
    }

    @Test
    void batchesThatTheOldLeaderHoldsAreStoredInOrder() {
        List<ByteBuf> batches =
                LongStream.range(0, 4).mapToObj(this::createBatch).toList();
        useReversingClients();
        cluster.handoverTarget = 2;
        cluster.publishImage();
        List<AppendResult> results = batches.stream()
                .map(batch -> cluster.getBroker(1).appendBatch(batch.copy(), 1))
                .toList();
        cluster.electLeader(2, List.of(1, 2, 3));

        assertThat(results)
                .map(result -> cluster.waitForResult(result).baseOffset)
                .containsExactly(0L, 1L, 2L, 3L);
        assertThat(sendBatch(2, batches.getFirst()).baseOffset)
                .as("an identical new batch")
                .isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void batchesThatAreUncommittedAtAnElectionAreStoredOnceAndInOrder(int newLeader) {
        List<ByteBuf> batches =
                LongStream.range(0, 4).mapToObj(this::createBatch).toList();
        useReversingClients();
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(true));
        List<AppendResult> results = new ArrayList<>();
        batches.subList(0, 2).forEach(batch -> results.add(cluster.getBroker(1).appendBatch(batch.copy(), 1)));
        cluster.scheduler.runForMs(50);
        // The followers apply the election before these two reach them.
        batches.subList(2, 4).forEach(batch -> results.add(cluster.getBroker(1).appendBatch(batch.copy(), 1)));
        cluster.electLeader(newLeader, List.of(1, 2, 3));
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(false));

        assertThat(results)
                .map(result -> cluster.waitForResult(result).baseOffset)
                .containsExactly(0L, 1L, 2L, 3L);
        assertThat(cluster.getBroker(newLeader).readCommitted()).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void pausedLeaderDoesNotForwardABatchWhoseRequestHasTimedOut() {
        useReversingClients();
        ByteBuf batch = createBatch(1);
        cluster.isolate(1);
        cluster.getBroker(1).appendBatch(batch.copy(), 1);
        cluster.scheduler.runForMs(5);
        cluster.getBroker(1).process.pause();
        for (int id : List.of(2, 3)) {
            cluster.getBroker(id).crash();
            cluster.getBroker(id).start();
        }
        cluster.network.unblockAllLinks();
        cluster.electLeader(2, List.of(2, 3));
        cluster.scheduler.runForMs(60_000);
        assertThat(sendBatch(2, batch).baseOffset).isZero();

        cluster.getBroker(1).process.resume();
        cluster.scheduler.runForMs(1_000);

        assertThat(cluster.getBroker(2).readCommitted()).containsExactly(1L);
    }

    @Test
    void batchForTheNewLeaderDoesNotOvertakeOneThatIsForwarded() {
        useReversingClients();
        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.scheduler.runForMs(5_000);
        sendBatch(1, createBatch(1));

        AppendResult third = cluster.getBroker(2).appendFromClient(3, 1);
        cluster.scheduler.runForMs(10);
        cluster.getBroker(1).appendFromClient(2, 1);

        cluster.waitForResult(third);
        assertThat(cluster.getBroker(2).readCommitted()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void forwardedBatchThatWasTruncatedIsNotADuplicate() {
        useReversingClients();
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.commitIsr(1, 2, 3, 4);
        cluster.waitForCatchUp(4);
        cluster.electLeader(4, List.of(1, 2, 3, 4));
        cluster.replicas = List.of(1, 2, 3);
        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.scheduler.runForMs(200);
        List.of(1, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(true));
        // Broker 4 has no replica, so it can miss an election.
        AppendResult result = cluster.getBroker(4).redirectBatch(createBatch(1), 1);
        cluster.waitUntil(() -> cluster.getBroker(2).getLog().getEndOffset() == 1);
        cluster.scheduler.runForMs(10);
        for (int id : List.of(1, 3)) {
            cluster.getBroker(id).crash();
            cluster.getBroker(id).start();
        }
        cluster.getBroker(4).process.pause();
        List.of(1, 3)
                .forEach(
                        id -> cluster.network.blockLink(cluster.getBroker(2).endpoint, cluster.getBroker(id).endpoint));
        cluster.publishImage();
        cluster.electLeader(3, List.of(1, 2, 3));
        cluster.network.unblockAllLinks();
        cluster.commitValues(100);
        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.getBroker(4).process.resume();

        assertThat(cluster.waitForResult(result).baseOffset).isEqualTo(1);
        assertThat(cluster.getBroker(2).readCommitted()).containsExactly(100L, 1L);
    }

    @Test
    void batchOfAClientThatAwaitsNoResponseIsNotForwarded() {
        cluster.electLeader(2, List.of(1, 2, 3));

        assertThat(sendBatch(1, createBatch(1)).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        cluster.scheduler.runForMs(100);
        assertThat(cluster.getBroker(2).getLog().getEndOffset()).isZero();
    }

    @Test
    void batchIsNotForwardedAfterTheTimeoutOfItsClient() {
        cluster.electLeader(2, List.of(1, 2, 3));
        TestBroker formerLeader = cluster.getBroker(1);
        int timeoutMs = 30_000;
        cluster.scheduler.runForMs(timeoutMs);
        AppendOrigin origin = new AppendOrigin(
                new RejectionHistory(),
                new ClientActivity(),
                new ClientProfile(ForwardingPolicy.ALWAYS, true, false, false, false, false),
                BatchSupport.UNACCOUNTED,
                formerLeader.process.getMonotonicMs() - timeoutMs,
                timeoutMs,
                Long.MAX_VALUE,
                () -> Long.MAX_VALUE);
        AppendResult result = new AppendResult();
        formerLeader.execute(() -> formerLeader
                .getPartition()
                .append(
                        new AppendRequest(origin, 2 * timeoutMs).setBatch(createBatch(1), 0, TestBroker.BATCH_SIZE),
                        (error, _, _) -> result.error = error));

        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(cluster.getBroker(2).getLog().getEndOffset()).isZero();
    }

    private void useReversingClients() {
        List.of(1, 2, 3, 4).forEach(id -> cluster.getBroker(id).clientsReverseRetries = true);
    }

    private AppendResult sendBatch(int brokerId, ByteBuf batch) {
        return cluster.waitForResult(cluster.getBroker(brokerId).appendBatch(batch.copy(), 1));
    }

    private ByteBuf createBatch(long value) {
        return cluster.getBroker(1).createBatch(value, RecordBatches.NO_PRODUCER_ID, -1, -1);
    }
}
