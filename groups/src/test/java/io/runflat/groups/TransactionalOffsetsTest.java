package io.runflat.groups;

import static io.runflat.coordinator.CoordinatorError.NONE;
import static io.runflat.groups.GroupCluster.AUDIT_0;
import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.GroupCluster.ORDERS_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.GroupOffsets;
import io.runflat.groups.model.MemberIdentity;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionalOffsetsTest {
    private final GroupCluster cluster = new GroupCluster(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offsetsTakeEffectOnlyWithACommit(boolean isV2) {
        TestProducer producer = TestProducer.startProducer(cluster, isV2);
        assertThat(producer.sendOffset(ORDERS_0, 5)).isEqualTo(NONE);
        assertThat(producer.sendOffset(ORDERS_0, 6)).isEqualTo(NONE);
        assertThat(cluster.fetchOffsets()).isEmpty();
        cluster.moveCoordinator(1);
        assertThat(producer.endTransaction(true)).isEqualTo(NONE);
        assertThat(fetchStableOffset(ORDERS_0)).isEqualTo(6);

        assertThat(producer.sendOffset(ORDERS_0, 9)).isEqualTo(NONE);
        assertThat(producer.endTransaction(false)).isEqualTo(NONE);
        assertThat(fetchStableOffset(ORDERS_0)).isEqualTo(6);
    }

    /** The offsets of the deleted groups exceed the history of plain commits. */
    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "false, 4000"})
    void delayedCommitOnAnOpenConnectionDoesNotJoinTheNextTransactionOfItsEpoch(
            boolean isRepeatable, int deletedGroupCount) {
        TestProducer producer = TestProducer.startProducer(cluster, false);
        producer.isRepeatable = isRepeatable;
        long acceptNanos = cluster.createOrigin().readTimeNanos();
        cluster.runForMs(100);
        assertThat(producer.sendOffset(ORDERS_0, 5)).isEqualTo(NONE);
        assertThat(producer.endTransaction(true)).isEqualTo(NONE);
        assertThat(producer.sendOffset(ORDERS_0, 6)).isEqualTo(NONE);
        for (int index = 0; index < deletedGroupCount; index++) {
            createAndDeleteGroup("group-" + index);
        }

        RequestOrigin current = cluster.createOrigin();
        long nowNanos = current.readTimeNanos();
        producer.origin = new RequestOrigin(
                nowNanos, current.arrival(), nowNanos - acceptNanos, acceptNanos, -2, () -> true, () -> true);
        var delayed = producer.startOffsetCommit(GroupCluster.createCommit(MemberIdentity.NONE, -1, ORDERS_0, 5));
        assertThat(cluster.awaitResult(delayed).error()).isEqualTo(CoordinatorError.NETWORK_EXCEPTION);

        producer.origin = null;
        assertThat(producer.endTransaction(true)).isEqualTo(NONE);
        assertThat(fetchStableOffset(ORDERS_0)).isEqualTo(6);
    }

    @Test
    void stableFetchReportsOnlyPartitionsThatStayPending() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        producer.sendOffset(ORDERS_0, 5);
        assertThat(cluster.awaitResult(startStableFetch(ORDERS_1)).unstablePartitions())
                .isEmpty();
        assertThat(cluster.awaitResult(startStableFetch(ORDERS_0)).unstablePartitions())
                .containsExactly(ORDERS_0);

        var fetch = startStableFetch(ORDERS_0);
        cluster.runForMs(100);
        cluster.router.unavailablePartitions.add(getOffsetsPartition());
        producer.endTransaction(true);
        cluster.runForMs(100);
        assertThat(fetch).isNotDone();
        cluster.router.unavailablePartitions.clear();
        producer.sendOffset(ORDERS_0, 6);
        assertThat(cluster.awaitResult(fetch).offsets().get(ORDERS_0).offset()).isEqualTo(5);
    }

    @Test
    void laterWriteWins() {
        TestProducer earlier = TestProducer.startProducer(cluster, true);
        TestProducer later = new TestProducer(cluster, true);
        later.transactionalId = "later";
        later.initProducer();
        for (PartitionId partitionId : List.of(ORDERS_0, ORDERS_1, AUDIT_0)) {
            earlier.sendOffset(partitionId, 1);
        }
        later.sendOffset(ORDERS_0, 2);
        later.endTransaction(true);
        cluster.commitOffset(ORDERS_1, 3);
        later.sendOffset(AUDIT_0, 4);
        earlier.endTransaction(true);
        cluster.runForMs(10);
        assertThat(cluster.fetchOffsets()).isEqualTo(Map.of(ORDERS_0, 2L, ORDERS_1, 3L, AUDIT_0, 1L));

        assertThat(cluster.deleteGroup()).isEqualTo(NONE);
        later.endTransaction(true);
        cluster.runForMs(10);
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offsetsOfAnAbortedRegistrationAreNeitherAcknowledgedNorKept(boolean movesCoordinator) {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        if (movesCoordinator) {
            cluster.router.losesRegistrations = true;
        } else {
            cluster.log.suspendCommits();
            var _ = producer.startEnd(false);
            cluster.runForMs(10);
        }
        var commit = producer.startOffsetCommit(GroupCluster.createCommit(MemberIdentity.NONE, -1, ORDERS_0, 5));
        cluster.runForMs(10);
        if (movesCoordinator) {
            cluster.moveCoordinator(1);
            assertThat(producer.endTransaction(false)).isEqualTo(NONE);
            cluster.router.losesRegistrations = false;
        } else {
            cluster.log.resumeCommits();
        }

        assertThat(cluster.awaitResult(commit).error()).isEqualTo(CoordinatorError.PRODUCER_FENCED);
        assertThat(cluster.awaitResult(startStableFetch(ORDERS_0)).unstablePartitions())
                .isEmpty();
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    /** A coordinator of release 0.4.0 grants a transaction that no entry lists, as this network does. */
    @Test
    void offsetsWithoutARegistrationAreRemoved() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        cluster.router.unstoredNumber = 1L;
        assertThat(producer.sendOffset(ORDERS_0, 5)).isEqualTo(NONE);
        cluster.router.unstoredNumber = null;
        assertThat(producer.endTransaction(false)).isEqualTo(NONE);
        assertThat(cluster.awaitResult(startStableFetch(ORDERS_0)).unstablePartitions())
                .containsExactly(ORDERS_0);

        cluster.runForMs(1_000);
        assertThat(cluster.awaitResult(startStableFetch(ORDERS_0)).unstablePartitions())
                .isEmpty();
        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    @Test
    void v1CommitNeedsItsGroupInTheTransaction() {
        TestProducer producer = TestProducer.startProducer(cluster, false);
        var commit = producer.startOffsetCommit(GroupCluster.createCommit(MemberIdentity.NONE, -1, ORDERS_0, 5));
        assertThat(cluster.awaitResult(commit).error()).isEqualTo(CoordinatorError.TRANSACTION_ABORTABLE);
    }

    @Test
    void classicMemberCommitsOnlyInItsGeneration() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        TestMember member = new TestMember(cluster);
        member.joinGroup();
        assertThat(sendOffset(producer, member.getIdentity(), member.generation))
                .as("before the sync")
                .isEqualTo(NONE);
        assertThat(sendOffset(producer, member.getIdentity(), member.generation - 1))
                .isEqualTo(CoordinatorError.ILLEGAL_GENERATION);
        assertThat(sendOffset(producer, new MemberIdentity("other", null), member.generation))
                .isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        assertThat(sendOffset(producer, MemberIdentity.NONE, -1)).isEqualTo(NONE);
    }

    @Test
    void consumerCommitsOnlyWhileItIsAMember() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        TestConsumer consumer = new TestConsumer(cluster, "member");
        TestConsumer.convergeMembers(consumer);
        int epoch = consumer.epoch;
        assertThat(sendOffset(producer, consumer.getIdentity(), epoch)).isEqualTo(NONE);
        assertThat(sendOffset(producer, consumer.getIdentity(), epoch + 1))
                .isEqualTo(CoordinatorError.STALE_MEMBER_EPOCH);
        consumer.leaveGroup(-1);
        assertThat(sendOffset(producer, consumer.getIdentity(), epoch)).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
    }

    @Test
    void decidedNumbersExpire() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        producer.sendOffset(ORDERS_0, 5);
        producer.endTransaction(false);
        cluster.runForMs(TimeUnit.MINUTES.toMillis(16));
        assertThat(cluster.getLeader().getMemoryBytes()).isPositive();
        cluster.runForMs(TimeUnit.MINUTES.toMillis(15));
        assertThat(cluster.getLeader().getMemoryBytes()).isZero();
    }

    private static CoordinatorError sendOffset(TestProducer producer, MemberIdentity member, int generation) {
        return producer.sendOffsets(GroupCluster.createCommit(member, generation, ORDERS_0, 1));
    }

    private void createAndDeleteGroup(String groupId) {
        var offsets =
                GroupCluster.createCommit(MemberIdentity.NONE, -1, ORDERS_0, 1).offsets();
        cluster.awaitResult(cluster.startCommit(new CommitRequest(groupId, MemberIdentity.NONE, -1, -1, offsets)));
        CoordinatorError error =
                cluster.runCall(callback -> cluster.getLeader().deleteGroup(groupId, cluster.createOrigin(), callback));
        assertThat(error).isEqualTo(NONE);
    }

    private PartitionId getOffsetsPartition() {
        return new PartitionId(cluster.log.getTopic().id(), 0);
    }

    private CompletableFuture<GroupOffsets> startStableFetch(PartitionId partitionId) {
        return GroupCluster.startCall(callback ->
                cluster.getLeader().fetchValidatedOffsets(GroupCluster.GROUP_ID, partitionId::equals, true, callback));
    }

    private long fetchStableOffset(PartitionId partitionId) {
        GroupOffsets result = cluster.awaitResult(startStableFetch(partitionId));
        assertThat(result.unstablePartitions()).isEmpty();
        return result.offsets().get(partitionId).offset();
    }
}
