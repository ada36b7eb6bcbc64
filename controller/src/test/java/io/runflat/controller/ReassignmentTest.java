package io.runflat.controller;

import static io.runflat.control.protocol.ControllerError.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.metadata.PartitionInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes of the replica set and of {@code min.insync.replicas}. */
class ReassignmentTest {
    private final TestCluster cluster = new TestCluster(4);
    private final PartitionId partitionId = cluster.createAllMembersPartition("topic", 1, 2, 3);

    @Test
    void replacesRemovedLeaderOnceTargetsWereAdmitted() {
        assertThat(reassignTo(List.of(4, 2, 3))).isEqualTo(NONE);
        assertThat(getPartition().replicas()).containsExactly(1, 2, 3, 4);
        assertThat(getPartition().addingReplicas()).containsExactly(4);
        assertThat(getPartition().getRemovingReplicas()).containsExactly(1);
        assertThat(cluster.sendProposal(partitionId, Action.COMPLETE_REASSIGNMENT, 2, 3))
                .isEqualTo(ControllerError.INVALID_REQUEST);

        cluster.changeIsr(partitionId, 1, 2, 3, 4);
        assertThat(cluster.sendProposal(partitionId, Action.COMPLETE_REASSIGNMENT, 2, 3, 4))
                .isEqualTo(NONE);
        assertThat(getPartition().replicas()).containsExactly(4, 2, 3);
        assertThat(getPartition().leader()).isEqualTo(4);
        assertThat(getPartition().getDirectoryId(4)).isEqualTo(cluster.getBroker(4).directory.id);
        assertThat(getPartition().targetReplicas()).isEmpty();
    }

    @Test
    void keepsTheOldReplicaUntilADamagedTargetIsRepaired() {
        reassignTo(List.of(4, 2, 3));
        cluster.changeIsr(partitionId, 1, 2, 3, 4);
        cluster.getBroker(2).directory.damagedPartitions = List.of(partitionId);
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.sendProposal(partitionId, Action.COMPLETE_REASSIGNMENT, 2, 3, 4))
                .isEqualTo(ControllerError.INELIGIBLE_REPLICA);

        cluster.getBroker(2).directory.damagedPartitions = List.of();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.sendProposal(partitionId, Action.COMPLETE_REASSIGNMENT, 2, 3, 4))
                .isEqualTo(NONE);
    }

    @Test
    void removedLeaderHandsOverOnceTheTargetsAreInSync() {
        reassignTo(List.of(4, 2, 3));
        assertThat(getPartition().handoverTarget()).isEqualTo(PartitionInfo.NO_BROKER);
        cluster.changeIsr(partitionId, 1, 2, 3, 4);
        assertThat(getPartition().handoverTarget()).isEqualTo(4);

        assertThat(cluster.sendProposal(partitionId, Action.COMPLETE_HANDOVER, 1, 2, 3, 4))
                .isEqualTo(NONE);
        int leaderEpoch = getPartition().leaderEpoch();
        assertThat(getPartition().leader()).isEqualTo(4);
        assertThat(getPartition().handoverTarget()).isEqualTo(PartitionInfo.NO_BROKER);

        assertThat(cluster.sendProposal(partitionId, Action.COMPLETE_REASSIGNMENT, 2, 3, 4))
                .isEqualTo(NONE);
        assertThat(getPartition().replicas()).containsExactly(4, 2, 3);
        assertThat(getPartition().leaderEpoch()).isEqualTo(leaderEpoch);
    }

    @Test
    void repeatedRequestDoesNotCompleteAMoveToAnIncompleteReplica() {
        List<Integer> target = List.of(1, 2, 3, 4);
        reassignTo(target);
        cluster.send(cluster.createProposal(partitionId, Action.CHANGE_ISR, target, List.of(4)));

        assertThat(reassignTo(target)).isEqualTo(NONE);

        assertThat(getPartition().targetReplicas()).isEqualTo(target);
        assertThat(getPartition().addingReplicas()).containsExactly(4);
        cluster.send(cluster.createProposal(partitionId, Action.COMPLETE_REASSIGNMENT, target, List.of()));
        assertThat(getPartition().targetReplicas()).isEmpty();
    }

    @Test
    void cancelsAtOnceBeforeAdmission() {
        assertThat(reassignTo(null)).isEqualTo(ControllerError.NO_REASSIGNMENT_IN_PROGRESS);
        reassignTo(List.of(4, 2, 3));
        assertThat(reassignTo(null)).isEqualTo(NONE);
        assertThat(getPartition().replicas()).containsExactly(1, 2, 3);
        assertThat(getPartition().targetReplicas()).isEmpty();
    }

    @Test
    void leavesRemovalOfAdmittedReplicaToLeaderOnCancellation() {
        reassignTo(List.of(4, 2, 3));
        cluster.changeIsr(partitionId, 1, 2, 3, 4);
        reassignTo(null);
        assertThat(getPartition().replicas()).containsExactly(1, 2, 3, 4);
        assertThat(getPartition().targetReplicas()).containsExactly(1, 2, 3);
    }

    @Test
    void recoversWithoutReplicaThatWasNeverAdmitted() {
        reassignTo(List.of(4, 2, 3));
        List.of(1, 2, 3).forEach(cluster::restartBroker);
        List.of(1, 2, 3).forEach(brokerId -> cluster.reportPosition(partitionId, brokerId, 0, brokerId));
        assertThat(getPartition().leader()).isEqualTo(3);
    }

    @Test
    void keepsMinimumUntilASmallerTargetIsReady() {
        reassignTo(List.of(4));
        assertThat(getPartition().minInsyncReplicas()).isEqualTo(2);
        cluster.send(cluster.createProposal(partitionId, Action.CHANGE_ISR, List.of(1, 2, 3, 4), List.of(4)));
        assertThat(getPartition().minInsyncReplicas()).isEqualTo(2);
        assertThat(getPartition().recoveryMinInsyncReplicas()).isEqualTo(2);

        cluster.send(cluster.createProposal(partitionId, Action.CHANGE_ISR, List.of(1, 2, 3, 4), List.of()));
        assertThat(getPartition().minInsyncReplicas()).isEqualTo(1);

        cluster.crashBroker(4);
        assertThat(getPartition().minInsyncReplicas()).isEqualTo(2);
    }

    @Test
    void capsMinimumAtReplicaCountDuringAndAfterReassignment() {
        reassignTo(List.of(1));
        assertThat(getPartition().minInsyncReplicas()).isEqualTo(1);
        cluster.sendProposal(partitionId, Action.COMPLETE_REASSIGNMENT, 1);
        reassignTo(List.of(1, 4));
        cluster.changeIsr(partitionId, 1, 4);
        cluster.sendProposal(partitionId, Action.COMPLETE_REASSIGNMENT, 1, 4);
        assertThat(getPartition().minInsyncReplicas()).isEqualTo(2);
        assertThat(getPartition().recoveryMinInsyncReplicas()).isEqualTo(1);
    }

    @Test
    void recoversWithLowestMinimumUntilLeaderConfirmsHigherOne() {
        setMinInsyncReplicas(1);
        setMinInsyncReplicas(2);
        List.of(1, 2, 3).forEach(cluster::restartBroker);
        cluster.reportPosition(partitionId, 1, 0, 5);
        cluster.reportPosition(partitionId, 2, 0, 5);
        cluster.scheduler.runForMs(RecoveryElectionTest.OBSERVATION_MS);
        assertThat(getPartition().recovering()).isTrue();

        cluster.reportPosition(partitionId, 3, 0, 5);
        cluster.changeIsr(partitionId, 1, 2);
        cluster.sendProposal(partitionId, Action.CONFIRM_MIN_INSYNC_REPLICAS, 1, 2);
        assertThat(getPartition().recoveryMinInsyncReplicas()).isEqualTo(2);
    }

    @Test
    void keepsRecoveryMinimumWhenMinimumIsLoweredWithoutLeader() {
        List.of(1, 2, 3).forEach(cluster::restartBroker);
        setMinInsyncReplicas(1);
        assertThat(getPartition().recoveryMinInsyncReplicas()).isEqualTo(2);
    }

    private void setMinInsyncReplicas(int count) {
        cluster.send(TopicControlTest.createAlteration(
                partitionId.topicId(), new Change("min.insync.replicas", Operation.SET, Integer.toString(count))));
    }

    private ControllerError reassignTo(List<Integer> targetReplicas) {
        AlterReassignmentsRequest.Reassignment reassignment =
                new AlterReassignmentsRequest.Reassignment(partitionId, targetReplicas);
        return cluster.send(new AlterReassignmentsRequest(List.of(reassignment), true))
                .outcomes()
                .getFirst()
                .error();
    }

    private PartitionInfo getPartition() {
        return cluster.getPartition(partitionId);
    }
}
