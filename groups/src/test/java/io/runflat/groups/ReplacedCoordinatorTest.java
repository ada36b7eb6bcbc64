package io.runflat.groups;

import static io.runflat.groups.GroupCluster.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.GroupDescription;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberIdentity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Broker 0 coordinates a stable group, and is replaced without learning of it. */
class ReplacedCoordinatorTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final GroupCoordinators replaced = cluster.getBroker(0);
    private final TestMember member = new TestMember(cluster, null);

    ReplacedCoordinatorTest() {
        TestMember.completeRebalance(member);
    }

    @Test
    void confirmsNoMembership() {
        replaceCoordinator();

        assertThat(sendHeartbeat(member.getIdentity())).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    void deniesNoMembership() {
        replaceCoordinator();

        assertThat(sendHeartbeat(new MemberIdentity("member-of-the-successor", null)))
                .isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    void listsNoGroupsWithoutKnowingItsSuccessor() {
        cluster.freezeImage(0);
        replaceCoordinator();

        assertThat(cluster.listGroups(0).error()).isEqualTo(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    void describesAndRemovesNoMembers() {
        replaceCoordinator();

        GroupDescription description = cluster.runCall(callback -> replaced.describeGroup(GROUP_ID, callback));
        ItemErrors<MemberIdentity> leave = cluster.runCall(callback -> replaced.leaveGroup(
                GROUP_ID, List.of(member.getIdentity()), cluster.createRequestOrigin(0, 1), callback));

        assertThat(List.of(description.error(), leave.error()))
                .containsOnly(CoordinatorError.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    void failsAHeldJoinOnceItsLeadershipIsInDoubt() {
        CompletableFuture<JoinResult> join = new TestMember(cluster, null).startJoin();
        cluster.runForMs(1_000);
        assertThat(join).isNotDone();

        replaceCoordinator();
        cluster.runForMs(200);

        assertThat(join).isCompletedWithValueMatching(result -> result.error() == CoordinatorError.NOT_COORDINATOR);
    }

    private CoordinatorError sendHeartbeat(MemberIdentity identity) {
        return cluster.runCall(
                callback -> replaced.sendHeartbeat(GROUP_ID, identity, member.lastJoin.generation(), callback));
    }

    private void replaceCoordinator() {
        cluster.log.replicas.getFirst().frozen = true;
        cluster.moveCoordinator(1);
    }
}
