package io.runflat.controller;

import static io.runflat.metadata.Substitute.Role.PERMANENT;
import static io.runflat.metadata.Substitute.Role.TEMPORARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DeleteTopicsRequest;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.TopicDefaults;
import io.runflat.placement.Move;
import io.runflat.placement.ReassignmentPlanner;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reassignments and replacements converge while brokers or disks never return. */
class LostReplicaTest extends SubstituteFixture {
    @Override
    PartitionId createPartition() {
        return cluster.createAllMembersPartition("topic", 1, 2, 3);
    }

    @Test
    void removedLeaderHandsOverAndTheMoveCompletesWithoutALostRetainedReplica() {
        startCluster(4);
        reassignPartition(4, 2, 3);
        cluster.crashBroker(3);
        changeIsr(List.of(1, 2, 4), List.of(4));
        assertThat(getPartition().handoverTarget()).isEqualTo(-1);

        changeIsr(List.of(1, 2, 4), List.of());
        assertThat(getPartition().handoverTarget()).isEqualTo(4);
        assertThat(sendProposal(Action.COMPLETE_HANDOVER, getPartition().isr(), null))
                .isEqualTo(ControllerError.NONE);
        completeReassignment();
        assertThat(getPartition().getAssignedReplicas()).containsExactly(4, 2, 3);
    }

    @Test
    void moveCompletesWithoutALostRetainedReplicaThatReportedDamage() {
        startCluster(4);
        reassignPartition(1, 4, 3);
        cluster.getBroker(3).directory.damagedPartitions = List.of(partitionId);
        runForMs(1_000);
        cluster.crashBroker(3);
        changeIsr(List.of(1, 2, 4), List.of());
        cluster.getBroker(4).directory.damagedPartitions = List.of(partitionId);
        runForMs(1_000);
        assertThat(sendProposal(Action.COMPLETE_REASSIGNMENT, List.of(1, 4), null))
                .isEqualTo(ControllerError.INELIGIBLE_REPLICA);

        cluster.getBroker(4).directory.damagedPartitions = List.of();
        runForMs(1_000);
        completeReassignment();

        assertThat(getPartition().getAssignedReplicas()).containsExactly(1, 4, 3);
    }

    @Test
    void moveCompletesWithoutALostRetainedReplicaThatWasIncomplete() {
        startCluster(4);
        reassignPartition(1, 2, 4);
        changeIsr(List.of(1, 2, 3, 4), List.of(2));

        assertThat(getPartition().areTargetsReady()).isFalse();

        cluster.crashBroker(2);

        assertThat(getPartition().areTargetsReady()).isTrue();
        assertThat(sendProposal(Action.COMPLETE_REASSIGNMENT, List.of(1, 4), List.of(4)))
                .isEqualTo(ControllerError.INELIGIBLE_REPLICA);
        completeReassignment();
        assertThat(getPartition().getAssignedReplicas()).containsExactly(1, 2, 4);
        assertThat(getPartition().isComplete(2)).isFalse();
    }

    /** Broker 2 is the leader. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void fullSourceLeavesTheIsrBeforeAFullRetainedReplica(int retainedId) {
        startCluster(4);
        fillDirectories(1, 2, 3);
        reassignPartition(1, retainedId, 4);

        changeIsr(List.of(2, 3, 4), List.of());
        runForMs(1_000);

        assertThat(getPartition().isr()).containsExactlyInAnyOrder(retainedId, 4);
        completeReassignment();
    }

    @Test
    void fullRetainedReplicaReplacesOnlyAFullSourceInTheIsr() {
        startCluster(4);
        reassignPartition(1, 2, 4);
        changeIsr(List.of(1, 2, 3, 4), List.of());
        fillDirectories(1, 2);
        assertThat(sendProposal(Action.CHANGE_ISR, List.of(2, 3, 4), null))
                .isEqualTo(ControllerError.INELIGIBLE_REPLICA);

        fillDirectories(3);
        changeIsr(List.of(2, 3, 4), List.of());

        assertThat(getPartition().isr()).containsExactlyInAnyOrder(2, 4);
        for (int brokerId : List.of(1, 3)) {
            assertThat(sendProposal(Action.CHANGE_ISR, List.of(brokerId, 2, 4), null))
                    .isEqualTo(ControllerError.INELIGIBLE_REPLICA);
        }
        completeReassignment();
    }

    @Test
    void replacesADestinationThatWasLostBeforeItsAdmission() {
        startCluster(5);
        cluster.crashBroker(4);
        reassignPartition(1, 2, 4);
        runForMs(GRACE_PERIOD_MS + 1_000);
        assertThat(getSubstitutes()).containsExactly(new Substitute(5, 4, PERMANENT));

        changeIsr(List.of(1, 2, 3, 5), List.of());
        assertThat(releaseReplicas()).isEqualTo(ControllerError.NONE);
        completeReassignment();
        assertThat(getPartition().replicas()).containsExactly(1, 2, 5);
    }

    @Test
    void cancellationKeepsTheAdmittedSubstituteOfAnUnadmittedDestination() {
        startCluster(5);
        cluster.crashBroker(4);
        reassignPartition(1, 2, 4);
        runForMs(500);
        changeIsr(List.of(1, 2, 3, 5), List.of(5));

        reassignPartition(1, 2, 3);

        assertThat(getPartition().isr()).contains(5);
        completeReassignment();
        assertThat(getPartition().replicas()).containsExactly(1, 2, 3);
    }

    @Test
    void keepsTheSourceIfALostDestinationHasNoSubstitute() {
        startCluster(4);
        cluster.crashBroker(4);
        reassignPartition(1, 2, 4);
        runForMs(GRACE_PERIOD_MS - 1_000);
        assertThat(getPartition().targetReplicas()).containsExactly(1, 2, 4);

        runForMs(2_000);
        assertThat(getPartition().targetReplicas()).isEmpty();
        assertThat(getPartition().replicas()).containsExactly(1, 2, 3);
    }

    @Test
    void drainPlansAnotherDestinationForAFencedOne() {
        startCluster(5);
        reassignPartition(1, 2, 4);
        assertThat(ReassignmentPlanner.planDrain(cluster.getImage(), 6, 3, Set.of()))
                .isEmpty();

        cluster.crashBroker(4);

        assertThat(ReassignmentPlanner.planDrain(cluster.getImage(), 6, 3, Set.of()))
                .extracting(Move::targetReplicas)
                .containsExactly(List.of(1, 2, 5));
    }

    @Test
    void surplusSubstituteGetsTheSlotOfALostReplica() {
        startCluster(3);
        partitionId = cluster.createPartition("pair", 1, 2);
        cluster.crashBroker(1);
        changeIsr(List.of(2, 3), List.of(3));
        cluster.crashBroker(2);
        assertThat(getPartition().targetReplicas()).isEmpty();

        cluster.restartBroker(1);
        runForMs(500);

        assertThat(getPartition().targetReplicas()).containsExactly(1, 3);
        assertThat(getPartition().replicas()).containsExactly(1, 2, 3);
        assertThat(getSubstitutes()).isEmpty();
        changeIsr(List.of(1, 3), List.of());
        completeReassignment();
        assertThat(getPartition().replicas()).containsExactly(1, 3);
    }

    @Test
    void surplusSubstituteIsReleasedWhileEnoughSlotsAreAvailable() {
        startCluster(4);
        substituteThirdBroker();
        cluster.restartBroker(3);
        cluster.crashBroker(2);
        runForMs(RETURN_DELAY_MS);
        changeIsr(List.of(1, 3), List.of());
        assertThat(releaseReplicas()).isEqualTo(ControllerError.NONE);
        runForMs(500);

        assertThat(getPartition().getAssignedReplicas()).containsExactly(1, 2, 3);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 2, TEMPORARY));
    }

    @Test
    void finishedCopiesDoNotCountTowardTheReplacementLimit() {
        startCluster(7);
        var topic = new CreateTopicsRequest.Topic(
                "wide", -1, -1, List.of(List.of(1, 2, 3, 4)), Map.of("min.insync.replicas", "4"));
        partitionId = new PartitionId(
                cluster.send(new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false))
                        .results()
                        .getFirst()
                        .topic()
                        .topicId(),
                0);
        cluster.send(new DeleteTopicsRequest(
                List.of(cluster.getImage().topicsByName().get("topic").id())));
        List.of(2, 3, 4).forEach(cluster::crashBroker);
        runForMs(GRACE_PERIOD_MS + 1_000);
        assertThat(getSubstitutes())
                .filteredOn(substitute -> substitute.role() == PERMANENT)
                .hasSize(2);

        changeIsr(
                List.of(
                        1,
                        getPartition().getSlotOwner(2),
                        getPartition().getSlotOwner(3),
                        getPartition().getSlotOwner(4)),
                List.of());
        runForMs(500);

        assertThat(getSubstitutes())
                .filteredOn(substitute -> substitute.role() == PERMANENT)
                .hasSize(3);
    }

    @Test
    void directoryThatDoesNotOpenIsFailedAndReplaced() {
        startCluster(4);
        DirectoryId lostId = cluster.getBroker(3).directory.id;
        cluster.unopenedDirectoryIndexes = List.of(0);
        cluster.restartBroker(3, cluster.createDirectory());
        cluster.restartBroker(3);
        runForMs(RETURN_DELAY_MS);

        assertThat(cluster.getImage().brokers().get(3).directories().getFirst())
                .extracting(BrokerInfo.Directory::id, BrokerInfo.Directory::health)
                .containsExactly(lostId, DirectoryHealth.FAILED);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, TEMPORARY));
        runForMs(GRACE_PERIOD_MS);
        assertThat(getSubstitutes()).containsExactly(new Substitute(4, 3, PERMANENT));
    }

    @Test
    void directoryThatTheFormerRegistrationOmittedIsFailed() {
        startCluster(3);
        DirectoryId lostId = cluster.getBroker(3).directory.id;
        cluster.restartBroker(3, cluster.createDirectory());
        cluster.unopenedDirectoryIndexes = List.of(0);
        cluster.restartBroker(3);

        assertThat(cluster.getImage().brokers().get(3).directories().getFirst())
                .extracting(BrokerInfo.Directory::id, BrokerInfo.Directory::health)
                .containsExactly(lostId, DirectoryHealth.FAILED);
    }

    @Test
    void replacedDirectoryIsNotFailedWhileAnotherDoesNotOpen() {
        startCluster(3);
        DirectoryId replacedId = cluster.getBroker(3).directory.id;
        cluster.unopenedDirectoryIndexes = List.of(1);
        cluster.restartBroker(3, cluster.createDirectory());

        assertThat(cluster.getImage().brokers().get(3).directories())
                .noneMatch(directory -> directory.id().equals(replacedId))
                .extracting(BrokerInfo.Directory::health)
                .containsExactly(DirectoryHealth.HEALTHY, DirectoryHealth.FAILED);
    }

    private void fillDirectories(int... brokerIds) {
        for (int brokerId : brokerIds) {
            cluster.getBroker(brokerId).directory.health = DirectoryHealth.FULL;
            runForMs(2_000);
        }
    }

    private void reassignPartition(Integer... targetReplicas) {
        var reassignment = new AlterReassignmentsRequest.Reassignment(partitionId, List.of(targetReplicas));
        assertThat(cluster.send(new AlterReassignmentsRequest(List.of(reassignment), true))
                        .outcomes())
                .allMatch(outcome -> outcome.isSuccess());
    }

    private void completeReassignment() {
        assertThat(sendProposal(Action.COMPLETE_REASSIGNMENT, getPartition().getTargetIsr(), null))
                .isEqualTo(ControllerError.NONE);
    }
}
