package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.LogPosition;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.metadata.CommitRule;
import io.runflat.replication.TestBroker.AppendResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitRuleTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void commitsWithoutIsrChangeWhileOneDiskIsStalled(int brokerId) {
        cluster.getBroker(brokerId).setDiskStalled(true);
        for (int value = 0; value < 20; value++) {
            AppendResult result = leader.append(value);
            cluster.scheduler.runForMs(50);
            assertThat(result.error).isEqualTo(PartitionError.NONE);
        }
        assertThat(cluster.getBroker(brokerId).getLog().getDurableOffset()).isZero();
        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void followerOnAFullDiskTakesTheUncommittedBatchesBeforeTheMarker() {
        cluster.commitValues(1);
        for (TestBroker broker : List.of(cluster.getBroker(2), cluster.getBroker(3))) {
            broker.fileSystem.setCapacityBytes(broker.fileSystem.getUsedBytes() + 16_384);
            cluster.waitUntil(() -> broker.directory.getHealth() == DirectoryHealth.FULL);
        }
        cluster.getBroker(1).append(2);
        cluster.scheduler.runForMs(50);
        assertThat(cluster.getBroker(1).getLog().getEndOffset()).isEqualTo(2);
        assertThat(cluster.getBroker(2).getLog().getEndOffset()).isEqualTo(1);

        cluster.electLeader(1, List.of(1, 2));

        cluster.waitUntil(() -> cluster.getBroker(1).getPartition().isEpochMarkerCommitted());
        assertThat(cluster.getBroker(1).getPartition().getHighWatermark()).isEqualTo(2);
    }

    @Test
    void hidesRecordThatIsDurableOnOnlyOneDisk() {
        cluster.getBroker(2).setDiskStalled(true);
        cluster.getBroker(3).setDiskStalled(true);
        AppendResult result = leader.append(7);
        cluster.scheduler.runForMs(1_000);
        assertThat(result.isDone()).isFalse();
        assertThat(leader.readCommitted()).isEmpty();

        cluster.getBroker(3).setDiskStalled(false);
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(7L);
    }

    @Test
    void waitsForEveryIsrMemberAndRecomputesAfterShrink() {
        cluster.setCommitRule(CommitRule.ALL_MEMBERS);
        cluster.isolate(3);
        AppendResult result = leader.append(7);
        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 2);
        cluster.scheduler.runForMs(200);
        assertThat(result.isDone()).isFalse();

        cluster.commitIsr(1, 2);
        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void freezesHighWatermarkWhileIsrIsBelowMinimum() {
        cluster.getBroker(1).grantLease(60_000);
        cluster.getBroker(2).setDiskStalled(true);
        cluster.getBroker(3).setDiskStalled(true);
        AppendResult result = leader.append(7);
        cluster.scheduler.runForMs(20);
        cluster.commitIsr(1);
        cluster.getBroker(2).setDiskStalled(false);
        cluster.scheduler.runForMs(500);

        assertThat(result.error).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
        assertThat(leader.getPartition().getHighWatermark()).isZero();
        assertThat(cluster.waitForResult(leader.append(8)).error).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);
    }

    @Test
    void leaderWithoutALeaseFailsAnAppendWithinTwoSecondsWhenBothFollowersAreUnresponsive() {
        cluster.isolate(1);
        AppendResult result = leader.append(7);
        cluster.scheduler.runForMs(2_000);

        assertThat(result.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(cluster.waitForResult(leader.append(8)).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void rejectsWritesWithinTwoSecondsWhenBothFollowersAreUnresponsive() {
        cluster.getBroker(1).grantLease(60_000);
        cluster.isolate(1);
        AppendResult result = leader.append(7);
        cluster.scheduler.runForMs(2_000);
        assertThat(result.error).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
        assertThat(cluster.waitForResult(leader.append(8)).error).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);
        assertThat(cluster.proposals).isEmpty();

        cluster.network.unblockAllLinks();
        cluster.waitForCatchUp(2);
        cluster.scheduler.runForMs(100);
        cluster.commitValues(9);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void commitsNothingFromEarlierEpochBeforeItsOwnMarkerIsDurable(int stalledBrokerId) {
        leader.setDiskStalled(true);
        cluster.getBroker(3).setDiskStalled(true);
        leader.append(7);
        cluster.waitUntil(() -> cluster.getBroker(2).getLog().getDurableOffset() == 1);
        leader.crash();
        cluster.getBroker(3).setDiskStalled(false);
        cluster.waitUntil(() -> cluster.getBroker(3).getLog().getDurableOffset() == 1);
        cluster.getBroker(stalledBrokerId).setDiskStalled(true);
        cluster.electLeader(2, List.of(2, 3));
        cluster.scheduler.runForMs(500);
        Partition partition = cluster.getBroker(2).getPartition();
        assertThat(partition.isEpochMarkerCommitted()).isFalse();
        assertThat(partition.getHighWatermark()).isZero();

        cluster.getBroker(stalledBrokerId).setDiskStalled(false);
        cluster.waitUntil(partition::isEpochMarkerCommitted);
        assertThat(partition.getHighWatermark()).isEqualTo(1);
    }

    @Test
    void deposedLeaderCannotCommitAfterFollowersApplyTheElection() {
        cluster.electLeader(2, List.of(1, 2, 3), 2, 3);
        AppendResult result = leader.append(7);
        cluster.scheduler.runForMs(200);
        assertThat(result.isDone()).isFalse();

        cluster.publishImage();
        assertThat(result.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        cluster.commitValues(8);
        cluster.waitForCatchUp(1);
        assertThat(leader.readCommitted()).containsExactly(8L);
    }

    @Test
    void needsDurableCopiesAmongTargetsOnceReassignmentCanComplete() {
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.targetReplicas = List.of(1, 3, 4);
        cluster.publishImage();
        cluster.waitUntil(() -> !cluster.proposals.isEmpty());
        cluster.commitIsr(1, 2, 3, 4);
        cluster.waitUntil(() -> cluster.proposals.getLast().action() == Action.COMPLETE_REASSIGNMENT);

        cluster.getBroker(3).setDiskStalled(true);
        cluster.getBroker(4).setDiskStalled(true);
        AppendResult result = leader.append(7);
        cluster.scheduler.runForMs(500);
        assertThat(result.isDone()).isFalse();

        cluster.getBroker(4).setDiskStalled(false);
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void completesReassignmentWithoutALostTargetOnceTheOthersHaveDurableCopies() {
        cluster.isolate(3);
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.targetReplicas = List.of(1, 3, 4);
        cluster.addingReplicas = List.of(4);
        cluster.commitIsr(1, 2);
        cluster.waitUntil(() -> !cluster.proposals.isEmpty());
        assertThat(cluster.proposals).noneMatch(proposal -> proposal.action() == Action.COMPLETE_REASSIGNMENT);
        cluster.commitIsr(1, 2, 4);
        cluster.waitUntil(() -> cluster.proposals.getLast().action() == Action.COMPLETE_REASSIGNMENT);
        assertThat(cluster.proposals.getLast().isr()).containsExactly(1, 4);

        cluster.getBroker(4).setDiskStalled(true);
        AppendResult result = leader.append(7);
        cluster.scheduler.runForMs(500);
        assertThat(result.isDone()).isFalse();

        cluster.getBroker(4).setDiskStalled(false);
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void confirmsRaisedMinimumOnlyWhenCommittedDataHasThatManyCopies() {
        cluster.getBroker(3).setDiskStalled(true);
        cluster.commitValues(7);
        cluster.minInsyncReplicas = 3;
        cluster.publishImage();
        cluster.scheduler.runForMs(500);
        assertThat(cluster.proposals).isEmpty();

        cluster.getBroker(3).setDiskStalled(false);
        assertThat(cluster.waitForProposal().action()).isEqualTo(Action.CONFIRM_MIN_INSYNC_REPLICAS);
    }

    @Test
    void leaderOfEarlierEpochDoesNotServeFollowersOfItsNextLeadership() {
        cluster.electLeader(2, List.of(1, 2, 3), 2, 3);
        cluster.electLeader(1, List.of(1, 2, 3), 2, 3);
        leader.append(7);
        cluster.scheduler.runForMs(200);

        for (int brokerId : List.of(2, 3)) {
            assertThat(cluster.getBroker(brokerId).getLog().getEndPosition()).isEqualTo(new LogPosition(1, 0));
        }
    }

    @Test
    void reportsTimeoutWithoutOffsetForAppendThatCommitsLater() {
        cluster.getBroker(2).setDiskStalled(true);
        cluster.getBroker(3).setDiskStalled(true);
        AppendResult result = leader.append(7);
        cluster.scheduler.runForMs(31_000);
        assertThat(result.error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
        assertThat(result.baseOffset).isEqualTo(-1);

        cluster.getBroker(2).setDiskStalled(false);
        cluster.waitUntil(() -> leader.getPartition().getHighWatermark() == 1);
        assertThat(leader.readCommitted()).containsExactly(7L);
    }

    @Test
    void leaderWithFailedDiskRejectsWritesWithoutTheController() {
        leader.fileSystem.getFaults().failOperations((_, _) -> true);
        leader.append(7);
        cluster.waitUntil(() -> leader.directory.getHealth() == DirectoryHealth.FAILED);

        assertThat(cluster.waitForResult(leader.append(8)).error).isEqualTo(PartitionError.STORAGE_ERROR);
        assertThat(leader.readCommitted()).doesNotContain(8L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void acknowledgedRecordIsOnTwoDisksAfterPowerLossOnEveryBroker(int stalledBrokerId) {
        cluster.getBroker(stalledBrokerId).setDiskStalled(true);
        cluster.commitValues(7);

        List<TestBroker> brokers =
                cluster.replicas.stream().map(cluster::getBroker).toList();
        for (TestBroker broker : brokers) {
            broker.process.losePower();
            broker.fileSystem.losePower(0);
        }
        brokers.forEach(TestBroker::start);

        assertThat(brokers)
                .filteredOn(broker -> broker.id != stalledBrokerId)
                .extracting(broker -> broker.getLog().getEndOffset())
                .containsExactly(1L, 1L);
    }

    @Test
    void leaderDoesNotCountItsWriteOfEarlierEpochThatCompletesAfterTheElection() {
        TestBroker successor = cluster.getBroker(2);
        leader.setDiskStalled(true);
        successor.setDiskStalled(true);
        leader.append(7);
        cluster.scheduler.runForMs(20);
        leader.crash();

        // The write completes behind the election in the shard's queue, and the marker is never written.
        successor.setShardStalled(true);
        cluster.electLeader(2, List.of(2, 3));
        successor.setDiskStalled(false);
        cluster.scheduler.runForMs(20);
        successor.setDiskStalled(true);
        successor.setShardStalled(false);
        cluster.scheduler.runForMs(500);

        assertThat(successor.getLog().getDurableOffset()).isEqualTo(1);
        assertThat(successor.getPartition().getHighWatermark()).isZero();
    }

    @Test
    void commitsTheMarkerWithAFullFollowerSoThatReadsContinue() {
        cluster.commitValues(7);
        cluster.waitForCatchUp(2);
        TestBroker follower = cluster.getBroker(2);
        follower.fileSystem.setFull(true);
        cluster.waitUntil(() -> follower.directory.getHealth() == DirectoryHealth.FULL);

        cluster.electLeader(3, List.of(2, 3));

        cluster.waitUntil(() -> cluster.getBroker(3).getPartition().isEpochMarkerCommitted());
        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(7L);
    }

    @Test
    void leaderWithAClosedLogDoesNotReportItsMarkerAsCommitted() {
        TestBroker successor = cluster.getBroker(2);
        List.of(1, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(true));
        cluster.getBroker(1).append(1);
        cluster.scheduler.runForMs(20);
        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.scheduler.runForMs(20);
        cluster.scheduler.runUntilComplete(successor.directory.close());

        List.of(1, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(false));
        cluster.scheduler.runForMs(100);

        assertThat(successor.getPartition().getHighWatermark()).isZero();
        assertThat(successor.getPartition().isEpochMarkerCommitted()).isFalse();
    }
}
