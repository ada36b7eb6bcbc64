package io.runflat.groups;

import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.TestMember.REBALANCE_TIMEOUT_MS;
import static io.runflat.groups.TestMember.SESSION_TIMEOUT_MS;
import static io.runflat.groups.TestMember.completeRebalance;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.JoinResult;
import io.runflat.replication.PartitionError;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StaticMembershipTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final TestMember leader = new TestMember(cluster, "leader");
    private final TestMember follower = new TestMember(cluster, "follower");
    private final TestMember restartedLeader = new TestMember(cluster, "leader");
    private final TestMember restartedFollower = new TestMember(cluster, "follower");

    @BeforeEach
    void formGroup() {
        leader.protocolNames = List.of("range", "sticky");
        follower.protocolNames = leader.protocolNames;
        follower.memberIdRequired = true;
        completeRebalance(leader, follower);
    }

    @Test
    void successorWithOtherTopicsStartsARebalance() {
        restartedFollower.metadata = TestMember.encodeSubscription("audit");

        var join = restartedFollower.startJoin();
        cluster.runForMs(100);

        assertThat(join).isNotDone();
        assertThat(leader.sendHeartbeat()).isEqualTo(CoordinatorError.REBALANCE_IN_PROGRESS);
    }

    @Test
    void resumesAssignmentWithoutRebalanceAndFencesPredecessor() {
        assertThat(restartedFollower.joinGroup().generation()).isEqualTo(1);
        assertThat(restartedFollower.syncGroup().assignment()).asString(UTF_8).isEqualTo(follower.memberId);
        assertThat(leader.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);

        assertThat(follower.sendHeartbeat()).isEqualTo(CoordinatorError.FENCED_INSTANCE_ID);
        assertThat(follower.commitOffset(ORDERS_0, 1)).isEqualTo(CoordinatorError.FENCED_INSTANCE_ID);
        assertThat(follower.syncGroup().error()).isEqualTo(CoordinatorError.FENCED_INSTANCE_ID);
        assertThat(follower.leaveGroup()).isEqualTo(CoordinatorError.FENCED_INSTANCE_ID);
        assertThat(follower.joinGroup().error()).isEqualTo(CoordinatorError.FENCED_INSTANCE_ID);
    }

    @Test
    void tellsRestartedLeaderToSkipAssignment() {
        JoinResult result = restartedLeader.joinGroup();
        assertThat(result.skipAssignment()).isTrue();
        assertThat(result.leaderId()).isEqualTo(restartedLeader.memberId);
        assertThat(result.members()).hasSize(2);
        assertThat(restartedLeader.syncGroup().assignment()).asString(UTF_8).isEqualTo(leader.memberId);
    }

    @Test
    void reportsPredecessorAsLeaderToOlderClient() {
        restartedLeader.skipAssignmentSupported = false;
        JoinResult result = restartedLeader.joinGroup();
        assertThat(result.skipAssignment()).isFalse();
        assertThat(result.leaderId()).isEqualTo(leader.memberId);
        assertThat(result.members()).isEmpty();
    }

    @Test
    void rebalancesWhenRestartChangesSelectedProtocol() {
        restartedFollower.protocolNames = List.of("sticky");
        completeRebalance(restartedFollower, leader);
        assertThat(leader.lastJoin.protocolName()).isEqualTo("sticky");
        assertThat(restartedFollower.generation).isEqualTo(2);
    }

    @Test
    void memberThatHasClearedItsIdIsNotFencedAndCanRejoin() {
        follower.memberId = "";

        assertThat(follower.commitOffset(ORDERS_0, 1)).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        assertThat(follower.sendHeartbeat()).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        assertThat(follower.joinGroup().error()).isEqualTo(CoordinatorError.NONE);
    }

    @Test
    void fencesWaitingJoinOfPredecessor() {
        var join = leader.startJoin();
        completeRebalance(restartedLeader, follower);
        assertThat(join.getNow(null).error()).isEqualTo(CoordinatorError.FENCED_INSTANCE_ID);
        assertThat(follower.lastJoin.leaderId()).isEqualTo(restartedLeader.memberId);
    }

    @Test
    void fencesEarlierOfTwoConcurrentRestarts() {
        var earlier = new TestMember(cluster, "follower").startJoin();
        assertThat(restartedFollower.joinGroup().error()).isEqualTo(CoordinatorError.NONE);
        assertThat(cluster.awaitResult(earlier).error()).isEqualTo(CoordinatorError.FENCED_INSTANCE_ID);
    }

    @Test
    void keepsMemberThatMissesRebalanceTimeoutAndElectsAnotherLeader() {
        follower.metadata = TestMember.encodeSubscription("audit");
        var join = follower.startJoin();
        leader.sendHeartbeatsForMs(REBALANCE_TIMEOUT_MS + 1_000);
        assertThat(join.getNow(null).leaderId()).isEqualTo(follower.memberId);
        assertThat(follower.lastJoin.members()).hasSize(2);
    }

    @Test
    void removesMemberAfterSessionTimeout() {
        assertThat(leader.sendHeartbeatsForMs(SESSION_TIMEOUT_MS + 1_000))
                .isEqualTo(CoordinatorError.REBALANCE_IN_PROGRESS);
        assertThat(follower.sendHeartbeat()).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
    }

    @Test
    void removesMemberByInstanceId() {
        assertThat(restartedFollower.leaveGroup()).isEqualTo(CoordinatorError.NONE);
        assertThat(restartedFollower.leaveGroup()).isEqualTo(CoordinatorError.UNKNOWN_MEMBER_ID);
        assertThat(leader.joinGroup().members()).hasSize(1);
    }

    @Test
    void resumesAfterFailedWrite() {
        cluster.log.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        assertThat(restartedFollower.joinGroup().error()).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
        cluster.log.appendError = PartitionError.NONE;
        assertThat(restartedFollower.joinGroup().generation()).isEqualTo(1);
        assertThat(restartedFollower.syncGroup().assignment()).asString(UTF_8).isEqualTo(follower.memberId);
    }

    @Test
    void keepsFencingAfterCoordinatorMoves() {
        restartedFollower.joinGroup();
        cluster.moveCoordinator(1);
        assertThat(restartedFollower.sendHeartbeat()).isEqualTo(CoordinatorError.NONE);
        assertThat(follower.sendHeartbeat()).isEqualTo(CoordinatorError.FENCED_INSTANCE_ID);
    }

    @Test
    void acceptsMemberIdFromUnfinishedRebalanceAfterCoordinatorMoves() {
        follower.metadata = TestMember.encodeSubscription("audit");
        var join = follower.startJoin();
        restartedLeader.joinGroup();
        cluster.awaitResult(join);

        cluster.moveCoordinator(1);
        completeRebalance(restartedLeader, follower);
        assertThat(follower.lastJoin.leaderId()).isEqualTo(restartedLeader.memberId);
    }
}
