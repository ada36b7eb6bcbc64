package io.runflat.controller;

import static io.runflat.control.protocol.ControllerError.INELIGIBLE_REPLICA;
import static io.runflat.control.protocol.ControllerError.INVALID_REQUEST;
import static io.runflat.control.protocol.ControllerError.NONE;
import static io.runflat.metadata.PartitionInfo.NO_BROKER;
import static io.runflat.metadata.Substitute.Role.PERMANENT;
import static io.runflat.metadata.Substitute.Role.RETIRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.metadata.Substitute;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules by which slots and incomplete replicas lose no committed record. */
class SlotSafetyTest extends SubstituteFixture {
    @BeforeEach
    void startFourBrokers() {
        startCluster(4);
    }

    @Override
    PartitionId createPartition() {
        return cluster.createAllMembersPartition("topic", 1, 2, 3);
    }

    @Test
    void admitsOneMemberOfASlot() {
        substituteThirdBroker();
        cluster.restartBroker(3);
        assertThat(sendProposal(Action.CHANGE_ISR, List.of(1, 2, 3, 4), List.of(4)))
                .isEqualTo(INVALID_REQUEST);
        changeIsr(List.of(1, 2, 3), List.of());
    }

    @Test
    void recoveryNeedsEveryAdmittedMemberOfASlot() {
        substituteThirdBroker();
        crashAllAndRestart(2, 3, 4);
        reportPosition(2, 10, false);
        reportPosition(3, 5, false);
        runForMs(RecoveryElectionTest.OBSERVATION_MS);
        assertThat(getPartition().leader()).isEqualTo(NO_BROKER);

        reportPosition(4, 11, true);
        cluster.restartBroker(1, cluster.createDirectory());
        cluster.waitUntil(() -> !getPartition().recovering(), 1_000);
        assertThat(getPartition().leader())
                .as("the highest position, although incomplete")
                .isEqualTo(4);
        assertThat(getPartition().getCompleteIsr()).isEmpty();
    }

    @Test
    void recoveryTimeoutDoesNotCountASlotWithAnAbsentMember() {
        cluster.recoveryWaitMs = 1_000;
        cluster.restartControllers(cluster.log, TestCluster.CLUSTER_ID);
        runForMs(1_000);
        substituteThirdBroker();
        crashAllAndRestart(2, 3);
        reportPosition(2, 10, false);
        reportPosition(3, 5, false);
        runForMs(RecoveryElectionTest.OBSERVATION_MS);
        assertThat(getPartition().leader()).isEqualTo(NO_BROKER);

        cluster.restartBroker(4);
        reportPosition(4, 11, true);
        cluster.waitUntil(() -> getPartition().leader() == 4, 2_000);
    }

    @Test
    void twoMembersOfOneSlotAreNoQuorum() {
        substituteThirdBroker();
        crashAllAndRestart(3, 4);
        reportPosition(3, 5, false);
        reportPosition(4, 11, true);
        runForMs(RecoveryElectionTest.OBSERVATION_MS);
        assertThat(getPartition().leader()).isEqualTo(NO_BROKER);
    }

    @Test
    void twoOtherSlotsElectWithoutTheSubstitutedOne() {
        substituteThirdBroker();
        changeIsr(List.of(1, 2), List.of());
        assertThat(sendProposal(Action.CONFIRM_MIN_INSYNC_REPLICAS, List.of(1, 2), List.of()))
                .isEqualTo(NONE);
        crashAllAndRestart(1, 2);
        reportPosition(1, 10, true);
        reportPosition(2, 10, false);
        cluster.waitUntil(() -> !getPartition().recovering(), 1_000);
        assertThat(getPartition().leader())
                .as("the complete replica wins a tie")
                .isEqualTo(2);
    }

    @Test
    void releasesASubstituteOnlyOutsideTheIsrAndWithEnoughCompleteMembers() {
        substituteThirdBroker();
        cluster.restartBroker(3);
        runForMs(RETURN_DELAY_MS);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, RETIRING));
        assertThat(releaseReplicas()).isEqualTo(INVALID_REQUEST);

        changeIsr(List.of(1, 3), List.of(3));
        runForMs(2 * GRACE_PERIOD_MS);
        assertThat(releaseReplicas()).isEqualTo(INELIGIBLE_REPLICA);
        changeIsr(List.of(1, 3), List.of());
        assertThat(releaseReplicas()).isEqualTo(NONE);
        assertThat(getPartition().replicas()).containsExactly(1, 2, 3);
    }

    @Test
    void controllerKeepsAnAdmittedSubstituteUntilTheLeaderReleasesIt() {
        substituteThirdBroker();
        cluster.crashBroker(4);
        cluster.restartBroker(4);
        changeIsr(List.of(1, 2), List.of());
        cluster.restartBroker(3);
        runForMs(RETURN_DELAY_MS);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, RETIRING));
    }

    @Test
    void keepsASubstituteWhileACompleteMemberIsDamaged() {
        substituteThirdBroker();
        cluster.restartBroker(3);
        changeIsr(List.of(1, 2, 3), List.of(3));
        cluster.getBroker(2).directory.damagedPartitions = List.of(partitionId);
        runForMs(1_000);
        assertThat(releaseReplicas()).isEqualTo(INELIGIBLE_REPLICA);

        cluster.getBroker(2).directory.damagedPartitions = List.of();
        runForMs(1_000);
        assertThat(releaseReplicas()).isEqualTo(NONE);
    }

    @Test
    void promotesASubstituteOnlyOnceItIsComplete() {
        substituteThirdBroker();
        runForMs(3 * GRACE_PERIOD_MS);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, PERMANENT));
        assertThat(releaseReplicas()).isEqualTo(INVALID_REQUEST);
        UnregisterBrokerRequest removal =
                new UnregisterBrokerRequest(3, cluster.getBroker(3).getEpoch());
        assertThat(cluster.send(removal).error()).isEqualTo(INVALID_REQUEST);

        changeIsr(List.of(1, 2, 4), List.of());
        assertThat(releaseReplicas()).isEqualTo(NONE);
        assertThat(getPartition().getAssignedReplicas()).containsExactly(1, 2, 4);
        assertThat(getPartition().getDirectoryId(4)).isEqualTo(cluster.getBroker(4).directory.id);
        assertThat(cluster.send(removal).error()).isEqualTo(NONE);
    }

    @Test
    void reassignmentAdoptsASubstituteAndWaitsUntilItIsComplete() {
        substituteThirdBroker();
        var reassignment = new AlterReassignmentsRequest.Reassignment(partitionId, List.of(1, 2, 4));
        cluster.send(new AlterReassignmentsRequest(List.of(reassignment), false));
        assertThat(getSubstitutes()).isEmpty();
        assertThat(getPartition().addingReplicas()).containsExactly(4);
        assertThat(getPartition().getDirectoryId(4)).isEqualTo(cluster.getBroker(4).directory.id);

        List<Integer> isr = List.of(1, 2, 4);
        assertThat(sendProposal(Action.COMPLETE_REASSIGNMENT, isr, List.of(4))).isEqualTo(INELIGIBLE_REPLICA);
        assertThat(sendProposal(Action.COMPLETE_REASSIGNMENT, isr, List.of())).isEqualTo(NONE);
        assertThat(getPartition().replicas()).containsExactly(1, 2, 4);
    }

    @Test
    void prefersCompleteLeadersWithoutEvictingIncompleteMembers() {
        changeIsr(List.of(1, 2, 3), List.of(2));
        cluster.crashBroker(1);
        assertThat(getPartition().leader()).isEqualTo(3);

        cluster.restartBroker(1);
        changeIsr(List.of(1, 2, 3), List.of(1, 2));
        runForMs(10_000);
        assertThat(getPartition().leader()).isEqualTo(3);
        assertThat(getPartition().isr()).containsExactly(1, 2, 3);

        changeIsr(List.of(1, 2, 3), List.of(1, 3));
        assertThat(getPartition().handoverTarget()).isEqualTo(2);
    }

    private void crashAllAndRestart(int... restartedIds) {
        for (int brokerId : List.of(1, 2, 4)) {
            cluster.crashBroker(brokerId);
        }
        for (int brokerId : restartedIds) {
            cluster.restartBroker(brokerId);
        }
        assertThat(getPartition().recovering()).isTrue();
    }

    private void reportPosition(int brokerId, long offset, boolean incomplete) {
        TestBroker broker = cluster.getBroker(brokerId);
        var reply = new ReportPositionsRequest.Reply(
                partitionId,
                getPartition().leaderEpoch(),
                broker.directory.id,
                new LogPosition(0, offset),
                0L,
                incomplete,
                null,
                null,
                null,
                null,
                /* wasInIsr= */ null);
        cluster.send(new ReportPositionsRequest(brokerId, broker.getEpoch(), List.of(reply)));
    }
}
