package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.metadata.PartitionInfo;
import io.runflat.testkit.SimulatedProcess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Failure detection, and the elections, handovers and ISR changes that follow from a replica's condition. */
class FencingTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partitionId = cluster.createAllMembersPartition("topic", 1, 2, 3);

    @Test
    void electsInOneEntryRightAfterLeaderCrash() {
        int entryCount = cluster.log.committed.size();
        cluster.getBroker(1).process.crash();
        cluster.scheduler.runForMs(20);

        assertThat(getPartition().leader()).isEqualTo(2);
        assertThat(getPartition().leaderEpoch()).isEqualTo(1);
        assertThat(getPartition().isr()).containsExactly(2, 3);
        assertThat(cluster.log.committed).hasSize(entryCount + 1);
    }

    @Test
    void fencesPausedBrokerAfterSessionTimeoutAndUnfencesItOnResume() {
        cluster.getBroker(1).process.pause();
        cluster.scheduler.runForMs(1_200);
        assertThat(cluster.isFenced(1)).isFalse();
        cluster.waitUntil(() -> cluster.isFenced(1), 450);

        cluster.getBroker(1).process.resume();
        cluster.waitUntil(() -> !cluster.isFenced(1), 300);
        assertThat(getPartition().isr()).containsExactly(2, 3);
    }

    @Test
    void endsTheLeaseBeforeFencingAndRenewsItOnlyOnceTheMissedMetadataIsApplied() {
        TestBroker broker = cluster.getBroker(1);
        cluster.scheduler.runForMs(3_000);
        assertThat(broker.hasLease()).isTrue();

        TestCluster.VOTERS.values().forEach(voter -> cluster.network.blockLink(broker.endpoint, voter));
        cluster.waitUntil(() -> !broker.hasLease(), 1_100);
        assertThat(cluster.isFenced(1)).isFalse();

        broker.applyDelayMs = 10_000;
        cluster.waitUntil(() -> cluster.isFenced(1), 1_000);
        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(5_000);
        assertThat(broker.hasLease()).isFalse();

        broker.applyDelayMs = 0;
        cluster.waitUntil(broker::hasLease, 20_000);
    }

    @Test
    void keepsMinimumIsrWhenTwoOfThreeBrokersAreFenced() {
        cluster.getBroker(2).process.pause();
        cluster.getBroker(3).process.pause();
        cluster.waitUntil(() -> cluster.isFenced(2) && cluster.isFenced(3), 1_700);
        assertThat(getPartition().isr()).hasSize(2).contains(1);

        int removed = getPartition().isr().contains(2) ? 3 : 2;
        cluster.restartBroker(removed);
        cluster.changeIsr(partitionId, 1, 2, 3);
        assertThat(getPartition().isr()).containsExactly(1, removed);
    }

    @Test
    void doesNotFenceLiveBrokerWhoseConnectionsWereReset() {
        cluster.network.resetConnections(cluster.getBroker(1).endpoint, 1);
        assertNoChangeFor(3_000);
    }

    @Test
    void doesNotFenceBrokersAfterControllerPause() {
        SimulatedProcess controller = cluster.controllerProcesses.get(TestCluster.FIRST_CONTROLLER);
        controller.pause();
        cluster.scheduler.runForMs(20_000);
        controller.resume();
        assertNoChangeFor(3_000);
    }

    @Test
    void extendsTimeoutWhileAllBrokersAreUnresponsive() {
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            cluster.network.blockLink(
                    cluster.getBroker(brokerId).endpoint, TestCluster.VOTERS.get(TestCluster.FIRST_CONTROLLER));
        }
        assertNoChangeFor(4_000);
        cluster.network.unblockAllLinks();
        assertNoChangeFor(5_000);
    }

    @Test
    void rejectsAdmissionOfFencedOrStoppingBroker() {
        cluster.changeIsr(partitionId, 1, 2);
        cluster.scheduler.runUntilComplete(cluster.getBroker(3).lifecycle.shutDown(5_000));
        assertThat(cluster.sendProposal(partitionId, Action.CHANGE_ISR, 1, 2, 3))
                .isEqualTo(ControllerError.INELIGIBLE_REPLICA);
        cluster.restartBroker(3);
        cluster.crashBroker(3);
        assertThat(cluster.sendProposal(partitionId, Action.CHANGE_ISR, 1, 2, 3))
                .isEqualTo(ControllerError.INELIGIBLE_REPLICA);
    }

    @Test
    void rejectsShrinkBelowMinimumAndRemovalOfLeader() {
        assertThat(cluster.sendProposal(partitionId, Action.CHANGE_ISR, 1)).isEqualTo(ControllerError.INVALID_REQUEST);
        assertThat(cluster.sendProposal(partitionId, Action.CHANGE_ISR, 2, 3))
                .isEqualTo(ControllerError.INVALID_REQUEST);
        assertThat(getPartition().partitionEpoch()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"DEGRADED", "FULL"})
    void drainsLeaderWithImpairedDirectoryBeforeElecting(DirectoryHealth health) {
        cluster.getBroker(1).directory.health = health;
        cluster.waitUntil(() -> getPartition().handoverTarget() == 2, 100);
        assertThat(getPartition().leader()).isEqualTo(1);

        assertThat(cluster.sendProposal(partitionId, Action.COMPLETE_HANDOVER, 1, 2, 3))
                .isEqualTo(ControllerError.NONE);
        assertThat(getPartition().leader()).isEqualTo(2);
        assertThat(getPartition().isr()).containsExactly(2, 3);
        assertThat(getPartition().handoverTarget()).isEqualTo(PartitionInfo.NO_BROKER);
    }

    @Test
    void electsHealthyReplicaWithoutHandoverWhenDirectoryFails() {
        cluster.changeIsr(partitionId, 1, 3);
        cluster.getBroker(1).directory.health = DirectoryHealth.FAILED;
        cluster.waitUntil(() -> getPartition().leader() == 3, 100);
        assertThat(getPartition().isr()).containsExactly(1, 3);
    }

    @Test
    void reportsFailedDirectoryWithoutWaitingForATick() {
        for (int brokerId = 1; brokerId <= 2; brokerId++) {
            TestDirectory directory = cluster.getBroker(brokerId).directory;
            cluster.scheduler.runForMs(65);
            directory.health = DirectoryHealth.FAILED;
            directory.failureListener.run();
            cluster.scheduler.runForMs(10);
            assertThat(getPartition().leader()).isEqualTo(brokerId + 1);
        }
    }

    @Test
    void admitsDegradedReplicaOnlyIfWritesWouldBeRejectedWithoutIt() {
        cluster.getBroker(3).directory.health = DirectoryHealth.DEGRADED;
        cluster.waitUntil(() -> getPartition().isr().size() == 2, 100);
        assertThat(cluster.sendProposal(partitionId, Action.CHANGE_ISR, 1, 2, 3))
                .isEqualTo(ControllerError.INELIGIBLE_REPLICA);

        cluster.getBroker(2).directory.health = DirectoryHealth.FULL;
        cluster.scheduler.runForMs(100);
        cluster.changeIsr(partitionId, 1, 2, 3);
        assertThat(getPartition().isr()).containsExactly(1, 3);
    }

    @Test
    void admitsAnUnhealthyReplicaInPlaceOfAnEqualMember() {
        cluster.getBroker(3).directory.health = DirectoryHealth.DEGRADED;
        cluster.waitUntil(() -> getPartition().isr().size() == 2, 100);
        cluster.getBroker(2).directory.health = DirectoryHealth.DEGRADED;
        cluster.scheduler.runForMs(100);

        assertThat(cluster.sendProposal(partitionId, Action.CHANGE_ISR, 1, 3)).isEqualTo(ControllerError.NONE);
        assertThat(getPartition().isr()).containsExactly(1, 3);
    }

    @Test
    void fullLeaderHandsOverToAnAdmittedDegradedFollowerWithAMinimumOfOne() {
        cluster.send(TopicControlTest.createAlteration(
                partitionId.topicId(), new Change("min.insync.replicas", Operation.SET, "1")));
        cluster.changeIsr(partitionId, 1);
        cluster.getBroker(1).directory.health = DirectoryHealth.FULL;
        cluster.getBroker(2).directory.health = DirectoryHealth.DEGRADED;
        cluster.scheduler.runForMs(100);

        cluster.changeIsr(partitionId, 1, 2);
        cluster.scheduler.runForMs(1_000);

        assertThat(getPartition().leader()).isEqualTo(2);
        assertThat(getPartition().isr()).containsExactly(2);
    }

    @Test
    void leavesAHandoverForADegradedDiskToTheLeaderAndWithdrawsItOnRecovery() {
        cluster.getBroker(1).directory.health = DirectoryHealth.DEGRADED;
        cluster.scheduler.runForMs(5_000);
        assertThat(getPartition().leader()).isEqualTo(1);
        assertThat(getPartition().handoverTarget()).isEqualTo(2);

        cluster.getBroker(1).directory.health = DirectoryHealth.HEALTHY;
        cluster.scheduler.runForMs(5_000);
        assertThat(getPartition().leaderEpoch()).isZero();
        assertThat(getPartition().handoverTarget()).isEqualTo(PartitionInfo.NO_BROKER);
    }

    @Test
    void forcesADeferredHandoverOnceTheDiskIsFull() {
        cluster.getBroker(1).directory.health = DirectoryHealth.DEGRADED;
        cluster.scheduler.runForMs(5_000);
        cluster.getBroker(1).directory.health = DirectoryHealth.FULL;

        cluster.waitUntil(() -> getPartition().leader() == 2, 500);
    }

    @Test
    void cancelsHandoverWhenNoHealthyTargetRemains() {
        cluster.changeIsr(partitionId, 1, 2);
        cluster.getBroker(1).directory.health = DirectoryHealth.DEGRADED;
        cluster.waitUntil(() -> getPartition().handoverTarget() == 2, 100);
        cluster.crashBroker(2);
        cluster.scheduler.runForMs(1_000);

        assertThat(getPartition().leader()).isEqualTo(1);
        assertThat(getPartition().handoverTarget()).isEqualTo(PartitionInfo.NO_BROKER);
    }

    @Test
    void completesShutdownOnlyAfterLeadershipMovedEvenIfLeaderDoesNotDrain() {
        CompletableFuture<Void> shutdown = cluster.getBroker(1).lifecycle.shutDown(5_000);
        cluster.waitUntil(shutdown::isDone, 700);
        assertThat(getPartition().leader()).isEqualTo(2);
        assertThat(getPartition().isr()).containsExactly(2, 3);

        cluster.getBroker(1).lifecycle.close();
        cluster.waitUntil(() -> cluster.isFenced(1), 50);
    }

    @Test
    void stoppingBrokerStaysForLeaderHintsAfterItsHandover() {
        CompletableFuture<Void> shutdown = cluster.getBroker(1).lifecycle.shutDown(5_000);
        cluster.waitUntil(() -> getPartition().leader() == 2, 700);

        cluster.scheduler.runForMs(150);
        assertThat(shutdown).isNotDone();
        cluster.waitUntil(shutdown::isDone, 100);
    }

    @Test
    void returnsLeadershipToPreferredReplicaOnceItIsStableInTheIsr() {
        cluster.restartBroker(1);
        cluster.changeIsr(partitionId, 1, 2, 3);
        cluster.scheduler.runForMs(1_500);
        assertThat(getPartition().leader()).isEqualTo(2);
        cluster.waitUntil(() -> getPartition().leader() == 1, 2_000);
    }

    @Test
    void defersReturnOfLeadershipUntilPausedBrokerResumes() {
        pauseFollowerBeforeReturnOfLeadership();
        cluster.scheduler.runForMs(10_000);
        assertThat(getPartition().leader()).isEqualTo(2);

        cluster.getBroker(3).process.resume();
        cluster.waitUntil(() -> getPartition().leader() == 1, 2_000);
    }

    @Test
    void defersReturnOfLeadershipForAtMostTheRequestTimeoutOfClients() {
        pauseFollowerBeforeReturnOfLeadership();
        cluster.scheduler.runForMs(29_000);
        assertThat(getPartition().leader()).isEqualTo(2);
        cluster.waitUntil(() -> getPartition().leader() == 1, 2_000);
    }

    @Test
    void returnsLeadershipAlthoughSomeBrokerIsAlwaysUnresponsive() {
        cluster.startBroker(4, cluster.createDirectory());
        cluster.scheduler.runForMs(1_000);
        pauseFollowerBeforeReturnOfLeadership();
        cluster.scheduler.runForMs(20_000);
        cluster.getBroker(4).process.pause();
        cluster.waitUntil(() -> getPartition().leader() == 1, 12_000);
    }

    @Test
    void doesNotForceHandoverFromPausedLeaderBeforeFencingIt() {
        cluster.getBroker(1).directory.health = DirectoryHealth.DEGRADED;
        cluster.waitUntil(() -> getPartition().handoverTarget() == 2, 100);
        cluster.getBroker(1).process.pause();

        cluster.waitUntil(() -> getPartition().leader() == 2, 1_700);
        assertThat(cluster.isFenced(1)).isTrue();
    }

    @Test
    void returnsLeadershipWhileAnotherBrokerIsKnownToHaveCrashed() {
        cluster.restartBroker(1);
        cluster.changeIsr(partitionId, 1, 2, 3);
        cluster.crashBroker(3);
        cluster.waitUntil(() -> getPartition().leader() == 1, 3_500);
    }

    private void pauseFollowerBeforeReturnOfLeadership() {
        cluster.restartBroker(1);
        cluster.changeIsr(partitionId, 1, 2, 3);
        cluster.getBroker(3).process.pause();
    }

    @Test
    void respondsToPreferredElectionAfterTheHandover() {
        cluster.restartBroker(1);
        ElectLeadersRequest request = new ElectLeadersRequest(
                ElectLeadersRequest.Type.PREFERRED, List.of(new ElectLeadersRequest.Target(partitionId, 1)), false);
        assertThat(cluster.send(request).results().getFirst().outcome().error())
                .isEqualTo(ControllerError.PREFERRED_LEADER_NOT_AVAILABLE);

        cluster.changeIsr(partitionId, 1, 2, 3);
        assertThat(cluster.send(request).results().getFirst().outcome().isSuccess())
                .isTrue();
        assertThat(cluster.getBroker(3)
                        .lifecycle
                        .getImage()
                        .findPartition(partitionId)
                        .leader())
                .isEqualTo(1);
    }

    private void assertNoChangeFor(long durationMs) {
        int entryCount = cluster.log.countDecisionEntries();
        cluster.scheduler.runForMs(durationMs);
        assertThat(cluster.log.countDecisionEntries()).isEqualTo(entryCount);
    }

    private PartitionInfo getPartition() {
        return cluster.getPartition(partitionId);
    }
}
