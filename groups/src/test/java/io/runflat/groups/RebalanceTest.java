package io.runflat.groups;

import static io.runflat.groups.GroupCluster.GROUP_ID;
import static io.runflat.groups.GroupCluster.INITIAL_DELAY_MS;
import static io.runflat.groups.TestMember.REBALANCE_TIMEOUT_MS;
import static io.runflat.groups.TestMember.SESSION_TIMEOUT_MS;
import static io.runflat.groups.TestMember.completeRebalance;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.LogEntry;
import io.runflat.groups.model.GroupDescription;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.replication.PartitionError;
import java.util.List;
import org.junit.jupiter.api.Test;

class RebalanceTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final TestMember first = new TestMember(cluster);
    private final TestMember second = new TestMember(cluster);
    private final TestMember third = new TestMember(cluster);

    @Test
    void requiresMemberIdBeforeAddingMember() {
        first.memberIdRequired = true;
        assertThat(first.joinGroup().error()).isEqualTo(CoordinatorError.MEMBER_ID_REQUIRED);
        assertThat(first.memberId).startsWith("client-");
        assertThat(cluster.describeGroup().members()).isEmpty();

        JoinResult result = first.joinGroup();
        assertThat(result.generation()).isEqualTo(1);
        assertThat(result.leaderId()).isEqualTo(first.memberId);
        assertThat(cluster.scheduler.getNowMs()).isBetween((long) INITIAL_DELAY_MS, INITIAL_DELAY_MS + 20L);
    }

    @Test
    void derivesMemberIdFromSeedAndBoundsItsLength() {
        TestMember sameSeed = new TestMember(new GroupCluster(1));
        first.clientId = "x".repeat(Short.MAX_VALUE);
        sameSeed.clientId = first.clientId;
        assertThat(first.joinGroup().memberId())
                .isEqualTo(sameSeed.joinGroup().memberId())
                .hasSizeLessThan(300);
    }

    @Test
    void expiresUnusedMemberIdWithItsGroup() {
        first.memberIdRequired = true;
        first.joinGroup();
        cluster.runForMs(SESSION_TIMEOUT_MS + 10);
        assertThat(first.joinGroup().error()).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        assertThat(cluster.describeGroup().error()).isEqualTo(CoordinatorError.GROUP_ID_NOT_FOUND);
    }

    @Test
    void waitsForPendingMemberIdDuringRebalance() {
        completeRebalance(first);
        second.memberIdRequired = true;
        second.joinGroup();
        var join = first.startJoin();
        cluster.runForMs(SESSION_TIMEOUT_MS - 100);
        assertThat(join).isNotDone();
        cluster.runForMs(200);
        assertThat(join).isDone();
    }

    @Test
    void extendsInitialDelayWhileMembersArrive() {
        var firstJoin = first.startJoin();
        cluster.runForMs(INITIAL_DELAY_MS - 50);
        var secondJoin = second.startJoin();
        cluster.runForMs(INITIAL_DELAY_MS - 50);

        assertThat(third.joinGroup().generation()).isEqualTo(1);
        assertThat(cluster.awaitResult(firstJoin).members()).hasSize(3);
        assertThat(cluster.awaitResult(secondJoin).members()).isEmpty();
    }

    @Test
    void deliversAssignmentsOnlyAfterCommit() {
        var secondJoin = second.startJoin();
        first.joinGroup();
        assertThat(cluster.awaitResult(secondJoin).leaderId()).isEqualTo(second.memberId);
        cluster.log.suspendCommits();
        var followerSync = first.startSync();
        var leaderSync = second.startSync();
        cluster.runForMs(1_000);
        assertThat(followerSync).isNotDone();
        assertThat(leaderSync).isNotDone();

        cluster.log.resumeCommits();
        assertThat(cluster.awaitResult(followerSync).assignment())
                .asString(UTF_8)
                .isEqualTo(first.memberId);
        assertThat(cluster.awaitResult(leaderSync).assignment()).asString(UTF_8).isEqualTo(second.memberId);
    }

    @Test
    void rebalancesWhenMemberJoins() {
        completeRebalance(first);
        var join = second.startJoin();
        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.REBALANCE_IN_PROGRESS);
        assertThat(first.syncGroup().error()).isEqualTo(CoordinatorError.REBALANCE_IN_PROGRESS);
        assertThat(first.joinGroup().members()).hasSize(2);
        assertThat(cluster.awaitResult(join).generation()).isEqualTo(2);
    }

    @Test
    void rebalancesForLeaderOrChangedMetadataOnly() {
        completeRebalance(first, second);
        assertThat(second.joinGroup().generation()).isEqualTo(1);
        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);

        completeRebalance(first, second);
        assertThat(second.generation).isEqualTo(2);

        second.metadata = TestMember.encodeSubscription("audit");
        completeRebalance(second, first);
        assertThat(second.generation).isEqualTo(3);
    }

    @Test
    void removesMemberAfterSessionTimeout() {
        completeRebalance(first, second);
        assertThat(second.sendHeartbeatsForMs(SESSION_TIMEOUT_MS - 1_000)).isEqualTo(CoordinatorError.NONE);
        assertThat(second.sendHeartbeatsForMs(2_000)).isEqualTo(CoordinatorError.REBALANCE_IN_PROGRESS);
        assertThat(second.joinGroup().leaderId()).isEqualTo(second.memberId);
        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
    }

    @Test
    void removesMemberAfterRebalanceTimeoutAndKeepsWaitingMember() {
        completeRebalance(first, second);
        var join = first.startJoin();
        assertThat(second.sendHeartbeatsForMs(REBALANCE_TIMEOUT_MS - 1_000))
                .isEqualTo(CoordinatorError.REBALANCE_IN_PROGRESS);
        assertThat(join).isNotDone();
        assertThat(second.sendHeartbeatsForMs(2_000)).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        assertThat(join.join().members()).hasSize(1);
    }

    @Test
    void boundsFirstJoinUnderUnlimitedRebalanceTimeout() {
        first.rebalanceTimeoutMs = Integer.MAX_VALUE;
        completeRebalance(first);
        var join = second.startJoin();
        first.sendHeartbeatsForMs(301_000);
        assertThat(join.getNow(null).error()).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
    }

    @Test
    void removesLeaderThatNeverSyncs() {
        var join = first.startJoin();
        second.joinGroup();
        cluster.awaitResult(join);
        var sync = second.startSync();
        assertThat(first.sendHeartbeatsForMs(REBALANCE_TIMEOUT_MS + 1_000))
                .isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        assertThat(sync.getNow(null).error()).isEqualTo(CoordinatorError.REBALANCE_IN_PROGRESS);
    }

    @Test
    void respondsToSupersededJoin() {
        completeRebalance(first, second);
        var superseded = first.startJoin();
        var retry = first.startJoin();
        assertThat(cluster.awaitResult(superseded).error()).isEqualTo(CoordinatorError.REBALANCE_IN_PROGRESS);
        second.joinGroup();
        assertThat(cluster.awaitResult(retry).generation()).isEqualTo(2);
    }

    @Test
    void selectsSharedProtocolWithMostVotes() {
        first.protocolNames = List.of("sticky", "range", "roundrobin");
        second.protocolNames = List.of("roundrobin", "range", "range");
        third.protocolNames = List.of("sticky", "roundrobin", "range");
        completeRebalance(first, second, third);
        assertThat(first.lastJoin.protocolName()).isEqualTo("roundrobin");
    }

    @Test
    void rejectsIncompatibleMemberWithoutRebalance() {
        third.protocolNames = List.of();
        assertThat(third.joinGroup().error()).isEqualTo(CoordinatorError.INCONSISTENT_GROUP_PROTOCOL);
        completeRebalance(first);
        second.protocolNames = List.of("sticky");
        assertThat(second.joinGroup().error()).isEqualTo(CoordinatorError.INCONSISTENT_GROUP_PROTOCOL);
        second.protocolNames = List.of("range");
        second.protocolType = "connect";
        assertThat(second.joinGroup().error()).isEqualTo(CoordinatorError.INCONSISTENT_GROUP_PROTOCOL);
        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);
    }

    @Test
    void rejectsSessionTimeoutOutOfRange() {
        first.sessionTimeoutMs = 5_999;
        second.sessionTimeoutMs = 60_001;
        assertThat(first.joinGroup().error()).isEqualTo(CoordinatorError.INVALID_SESSION_TIMEOUT);
        assertThat(second.joinGroup().error()).isEqualTo(CoordinatorError.INVALID_SESSION_TIMEOUT);
    }

    @Test
    void rejectsMemberBeyondMaxGroupSize() {
        completeRebalance(first, second, third);
        assertThat(new TestMember(cluster).joinGroup().error()).isEqualTo(CoordinatorError.GROUP_MAX_SIZE_REACHED);
        completeRebalance(first, second, third);
        assertThat(third.generation).isEqualTo(2);
    }

    @Test
    void rejectsWrongGenerationAndProtocolType() {
        completeRebalance(first);
        first.protocolType = "connect";
        assertThat(first.syncGroup().error()).isEqualTo(CoordinatorError.INCONSISTENT_GROUP_PROTOCOL);
        first.generation++;
        assertThat(first.syncGroup().error()).isEqualTo(CoordinatorError.ILLEGAL_GENERATION);
        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.ILLEGAL_GENERATION);
    }

    @Test
    void removesBatchOfMembersInOneRebalance() {
        completeRebalance(first, second, third);
        MemberIdentity unknown = new MemberIdentity("unknown", null);
        ItemErrors<MemberIdentity> errors = cluster.runCall(callback -> cluster.getLeader()
                .leaveGroup(
                        GROUP_ID,
                        List.of(first.getIdentity(), unknown, second.getIdentity()),
                        cluster.createOrigin(),
                        callback));
        assertThat(errors.rejectedItems()).containsOnlyKeys(unknown);
        assertThat(third.joinGroup().generation()).isEqualTo(2);
        assertThat(third.lastJoin.members()).hasSize(1);
    }

    @Test
    void continuesGenerationsOfEmptyGroup() {
        completeRebalance(first);
        assertThat(first.leaveGroup()).isEqualTo(CoordinatorError.NONE);
        cluster.runForMs(10);
        assertThat(cluster.describeGroup())
                .isEqualTo(new GroupDescription(CoordinatorError.NONE, GroupState.EMPTY, "consumer", "", List.of()));
        assertThat(first.leaveGroup()).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        assertThat(second.joinGroup().generation()).isEqualTo(3);
    }

    @Test
    void rebalancesAfterFailedAssignmentWrite() {
        first.joinGroup();
        cluster.log.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        assertThat(first.syncGroup().error()).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
        cluster.log.appendError = PartitionError.NONE;
        completeRebalance(first);
        assertThat(first.generation).isEqualTo(2);
    }

    @Test
    void discardsAssignmentThatCommitsAfterNextRebalanceStarted() {
        first.joinGroup();
        cluster.log.suspendCommits();
        var sync = first.startSync();
        var join = second.startJoin();
        assertThat(cluster.awaitResult(sync).error()).isEqualTo(CoordinatorError.REBALANCE_IN_PROGRESS);
        first.joinGroup();
        cluster.awaitResult(join);
        cluster.log.resumeCommits();
        cluster.runForMs(10);
        assertThat(cluster.describeGroup().state()).isEqualTo(GroupState.COMPLETING_REBALANCE);
    }

    @Test
    void largeMembershipSurvivesASnapshotAndAFailover() {
        cluster.moveCoordinator(cluster.addBroker(256 << 20));
        first.metadata = new byte[8 << 20];
        completeRebalance(first);
        cluster.runForMs(100);
        assertThat(cluster.log.startOffset).isPositive();

        cluster.moveCoordinator(cluster.addBroker(256 << 20));

        assertThat(first.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);
    }

    @Test
    void rejectsOversizedMembership() {
        cluster.moveCoordinator(cluster.addBroker(512 << 20));
        first.metadata = new byte[LogEntry.Membership.MAX_BYTES];
        first.joinGroup();
        assertThat(first.syncGroup().error()).isEqualTo(CoordinatorError.MESSAGE_TOO_LARGE);
        assertThat(cluster.log.batches).isEmpty();
    }
}
