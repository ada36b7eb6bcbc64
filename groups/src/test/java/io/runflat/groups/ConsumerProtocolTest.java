package io.runflat.groups;

import static io.runflat.coordinator.CoordinatorError.NONE;
import static io.runflat.groups.GroupCluster.GROUP_ID;
import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.GroupCluster.ORDERS_1;
import static io.runflat.groups.TestConsumer.convergeMembers;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.ConsumerGroupDescription;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.GroupType;
import io.runflat.groups.model.ItemErrors;
import io.runflat.replication.PartitionError;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConsumerProtocolTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final TestConsumer first = new TestConsumer(cluster, "first");
    private final TestConsumer second = new TestConsumer(cluster, "second");

    @BeforeEach
    void joinFirstMember() {
        cluster.runForMs(10);
        assertThat(first.sendHeartbeat().assignment()).containsExactly(ORDERS_0, ORDERS_1);
    }

    @Test
    void partitionMovesOnlyAfterItsOwnerHasReportedTheRevocation() {
        int initialEpoch = first.epoch;
        assertThat(second.sendHeartbeat().intervalMs()).isEqualTo(50);
        assertThat(first.sendHeartbeat().assignment()).containsExactly(ORDERS_0);
        assertThat(first.epoch).isEqualTo(initialEpoch);
        assertThat(second.sendHeartbeat().assignment()).isEmpty();
        assertThat(describeGroup().state()).isEqualTo(GroupState.RECONCILING);

        first.sendHeartbeat();

        assertThat(first.epoch).isGreaterThan(initialEpoch);
        assertThat(second.sendHeartbeat().assignment()).containsExactly(ORDERS_1);
        assertThat(second.sendHeartbeat().intervalMs()).isEqualTo(1_000);
        assertThat(describeGroup().state()).isEqualTo(GroupState.STABLE);
    }

    @Test
    void partitionIsNotReassignedBeforeItsReleaseIsCommitted() {
        second.sendHeartbeat();
        cluster.log.suspendCommits();
        var leave = first.startHeartbeat(ConsumerHeartbeat.LEAVE_EPOCH);

        assertThat(second.sendHeartbeat().assignment()).isEmpty();
        assertThat(leave).isNotDone();

        cluster.log.resumeCommits();
        cluster.awaitResult(leave);
        assertThat(second.sendHeartbeat().assignment()).containsExactly(ORDERS_0, ORDERS_1);
    }

    @Test
    void olderEpochCommitsOnlyThePartitionsThatWereOwnedSince() {
        int initialEpoch = first.epoch;
        convergeMembers(first, second);
        assertThat(first.commitOffset(initialEpoch, ORDERS_0)).isEqualTo(NONE);
        assertThat(first.commitOffset(initialEpoch, ORDERS_1)).isEqualTo(CoordinatorError.STALE_MEMBER_EPOCH);

        second.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        first.sendHeartbeat();

        assertThat(first.commitOffset(initialEpoch, ORDERS_1)).isEqualTo(CoordinatorError.STALE_MEMBER_EPOCH);
        assertThat(first.commitOffset(first.epoch, ORDERS_1)).isEqualTo(NONE);
        assertThat(first.commitOffset(first.epoch + 1, ORDERS_1)).isEqualTo(CoordinatorError.STALE_MEMBER_EPOCH);
        assertThat(second.commitOffset(first.epoch, ORDERS_1)).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        assertThat(cluster.commitOffset(ORDERS_0, 1)).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
    }

    @Test
    void failoverOfAStableGroupWritesNothing() {
        convergeMembers(first, second);
        int batchCount = cluster.log.batches.size();
        List<Integer> epochs = List.of(first.epoch, second.epoch);

        cluster.moveCoordinator(1);
        convergeMembers(first, second);

        assertThat(List.of(first.epoch, second.epoch)).isEqualTo(epochs);
        assertThat(cluster.log.batches).hasSize(batchCount);
    }

    @Test
    void memberThatMissesSeveralResponsesIsNotFenced() {
        convergeMembers(first, second);
        int knownEpoch = first.epoch;
        second.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        cluster.awaitResult(first.startHeartbeat(knownEpoch));
        first.topicNames = List.of("audit", "orders");
        cluster.awaitResult(first.startHeartbeat(knownEpoch));
        cluster.moveCoordinator(1);

        assertThat(first.sendHeartbeat().assignment()).hasSize(4);

        first.sendHeartbeat();
        assertThat(cluster.awaitResult(first.startHeartbeat(knownEpoch)).error())
                .isEqualTo(CoordinatorError.FENCED_MEMBER_EPOCH);
    }

    @Test
    void removesAMemberThatDoesNotRevoke() {
        second.sendHeartbeat();
        cluster.awaitResult(first.startHeartbeat(first.epoch));
        cluster.runForMs(TestConsumer.REBALANCE_TIMEOUT_MS - 100);
        assertThat(cluster.awaitResult(first.startHeartbeat(first.epoch)).error())
                .isEqualTo(NONE);
        cluster.runForMs(200);

        assertThat(second.sendHeartbeat().assignment()).hasSize(2);
        assertThat(first.sendHeartbeat().error()).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
    }

    @Test
    void sessionTimeoutStartsAgainOnANewCoordinator() {
        cluster.runForMs(44_000);
        cluster.moveCoordinator(1);
        cluster.runForMs(44_000);
        assertThat(describeGroup().members()).hasSize(1);

        cluster.runForMs(2_000);

        assertThat(describeGroup().state()).isEqualTo(GroupState.EMPTY);
    }

    @Test
    void groupSettingsOverrideTheSessionTimeoutAndTheInterval() {
        cluster.groupSettings = Map.of("consumer.heartbeat.interval.ms", "4000");
        assertThat(first.sendHeartbeat().intervalMs()).isEqualTo(4_000);
        cluster.groupSettings = Map.of("consumer.heartbeat.interval.ms", "4000", "consumer.session.timeout.ms", "3000");
        assertThat(first.sendHeartbeat().intervalMs()).isEqualTo(1_500);

        cluster.runForMs(3_100);

        assertThat(describeGroup().state()).isEqualTo(GroupState.EMPTY);
    }

    @Test
    void reportFromBeforeAPartitionWasTakenOverIsNoRevocation() {
        second.sendHeartbeat();
        cluster.moveCoordinator(1);
        first.ownedPartitions = Set.of();

        assertThat(cluster.awaitResult(first.startHeartbeat(first.epoch)).assignment())
                .hasSize(2);
        assertThat(first.sendHeartbeat().assignment()).hasSize(2);
        assertThat(second.sendHeartbeat().assignment()).isEmpty();

        convergeMembers(first, second);
        assertThat(second.ownedPartitions).hasSize(1);
    }

    @Test
    void removesAMemberThatNeverReportsAPartitionThatMustMove() {
        second.sendHeartbeat();
        first.ownedPartitions = Set.of();
        cluster.awaitResult(first.startHeartbeat(first.epoch));

        cluster.runForMs(TestConsumer.REBALANCE_TIMEOUT_MS + 100);

        assertThat(second.sendHeartbeat().assignment()).hasSize(2);
    }

    @Test
    void joinWithoutAPatternDropsThePreviousOne() {
        first.pattern = "audit";
        convergeMembers(first);
        first.adoptResult(ConsumerHeartbeat.Result.createFailure(CoordinatorError.FENCED_MEMBER_EPOCH));
        first.pattern = null;

        convergeMembers(first);

        assertThat(first.ownedPartitions).containsExactly(ORDERS_0, ORDERS_1);
    }

    @Test
    void deletionOfOffsetsIsRetriableWhileAPatternIsBeingMatched() {
        second.topicNames = List.of();
        second.pattern = "audit";
        convergeMembers(first, second);
        first.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        Supplier<CoordinatorError> deleteOffset =
                () -> cluster.<ItemErrors<PartitionId>>runCall(callback -> cluster.getLeader()
                                .deleteOffsets(GROUP_ID, List.of(ORDERS_0), cluster.createOrigin(), callback))
                        .getError(ORDERS_0);

        assertThat(deleteOffset.get()).isEqualTo(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS);
        cluster.runForMs(10);
        assertThat(deleteOffset.get()).isEqualTo(NONE);
    }

    @Test
    void commitOfAClosedConnectionFollowsThoseOfThePreviousOwner() {
        long acceptNanos = cluster.processes.getFirst().getMonotonicNanos();
        cluster.runForMs(10);
        first.commitOffset(first.epoch, ORDERS_1);
        convergeMembers(first, second);
        long nowNanos = cluster.processes.getFirst().getMonotonicNanos();
        RequestOrigin closed = new RequestOrigin(
                acceptNanos, ArrivalInterval.createExact(nowNanos), 0, nowNanos, 2, () -> false, () -> false);
        CommitRequest commit = GroupCluster.createCommit(second.getIdentity(), second.epoch, ORDERS_1, 7);

        cluster.<ItemErrors<PartitionId>>runCall(
                callback -> cluster.getLeader().commitOffsets(commit, closed, callback));

        assertThat(cluster.fetchOffsets()).containsEntry(ORDERS_1, 7L);
    }

    @Test
    void successorOfAStaticMemberInheritsItsPartitions() {
        TestConsumer original = new TestConsumer(cluster, "original", "host");
        TestConsumer successor = new TestConsumer(cluster, "successor", "host");
        convergeMembers(first, original);
        int firstEpoch = first.epoch;
        assertThat(successor.sendHeartbeat().error()).isEqualTo(CoordinatorError.UNRELEASED_INSTANCE_ID);

        assertThat(original.leaveGroup(ConsumerHeartbeat.STATIC_LEAVE_EPOCH)).isEqualTo(NONE);
        cluster.moveCoordinator(1);
        first.sendHeartbeat();

        assertThat(successor.sendHeartbeat().assignment()).containsExactly(ORDERS_1);
        cluster.moveCoordinator(2);
        assertThat(first.sendHeartbeat().epoch()).isEqualTo(firstEpoch);
        assertThat(original.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH)).isEqualTo(CoordinatorError.FENCED_INSTANCE_ID);
        assertThat(describeGroup().members()).hasSize(2);
    }

    @Test
    void failedJoinWithoutAnIdLeavesNoMember() {
        TestConsumer anonymous = new TestConsumer(cluster, "");
        cluster.log.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        assertThat(anonymous.sendHeartbeat().error()).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
        cluster.log.appendError = PartitionError.NONE;

        convergeMembers(first, anonymous);

        assertThat(describeGroup().members()).hasSize(2);
        assertThat(anonymous.ownedPartitions).hasSize(1);
    }

    @Test
    void patternFollowsNewTopicsAndOmitsTheOffsetsTopic() {
        first.pattern = ".*";
        convergeMembers(first);
        assertThat(first.ownedPartitions).hasSize(4);

        cluster.createTopic("refunds", false);
        convergeMembers(first);

        assertThat(first.ownedPartitions).hasSize(6);
    }

    @Test
    void offsetsExpireOnlyAfterTheGroupHasGivenUpTheirTopic() {
        first.commitOffset(first.epoch, ORDERS_0);
        keepMemberAlive(2 * GroupCluster.RETENTION_MS);
        first.topicNames = List.of("audit");
        keepMemberAlive(GroupCluster.RETENTION_MS / 2);
        cluster.moveCoordinator(1);
        keepMemberAlive(GroupCluster.RETENTION_MS / 4);
        assertThat(cluster.fetchOffsets()).containsKey(ORDERS_0);

        keepMemberAlive(GroupCluster.RETENTION_MS);

        assertThat(cluster.fetchOffsets()).isEmpty();
    }

    @Test
    void emptyGroupChangesItsProtocolAndKeepsItsOffsets() {
        TestMember classic = new TestMember(cluster);
        first.commitOffset(first.epoch, ORDERS_0);
        assertThat(cluster.deleteGroup()).isEqualTo(CoordinatorError.NON_EMPTY_GROUP);
        first.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        assertThat(cluster.listGroups(0).groups())
                .map(GroupListing.Entry::getType)
                .containsExactly(GroupType.CONSUMER);

        TestMember.completeRebalance(classic);

        assertThat(describeGroup().error()).isEqualTo(CoordinatorError.GROUP_ID_NOT_FOUND);
        assertThat(cluster.fetchOffsets()).containsKey(ORDERS_0);
    }

    @Test
    void deletedGroupReturnsItsMemory() {
        convergeMembers(first, second);
        first.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);
        second.leaveGroup(ConsumerHeartbeat.LEAVE_EPOCH);

        assertThat(cluster.deleteGroup()).isEqualTo(NONE);

        assertThat(cluster.getLeader().getMemoryBytes()).isZero();
    }

    private void keepMemberAlive(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5_000) {
            assertThat(first.sendHeartbeat().error()).isEqualTo(NONE);
            cluster.runForMs(5_000);
        }
    }

    private ConsumerGroupDescription describeGroup() {
        return cluster.runCall(callback -> cluster.getLeader().describeConsumerGroup(GROUP_ID, callback));
    }
}
