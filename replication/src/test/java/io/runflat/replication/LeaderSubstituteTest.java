package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.Substitute;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Broker 4 substitutes for leader 1, whose directory is degraded. */
class LeaderSubstituteTest {
    /** About three times the memory budget. */
    private static final int BATCH_COUNT = 2_000;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @Test
    void substituteJoinsBesideTheLeaderAndHidesASecondStall() {
        stallLeaderDisk();
        assignSubstitute(1, 2, 3);
        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 2, 3, 4);
        admitSubstitute(CommitRule.QUORUM);
        commitBatchesWithoutDelay(BATCH_COUNT);
        assertThat(leader.getLog().getBypass().isActive()).isTrue();

        cluster.getBroker(2).setDiskStalled(true);
        commitBatchesWithoutDelay(50);
        assertThat(hasProposal(Action.COMPLETE_HANDOVER)).isFalse();
    }

    @Test
    void substituteRestoresCommitsWithTwoReplicas() {
        cluster.replicas = List.of(1, 2);
        cluster.commitIsr(1, 2);
        stallLeaderDisk();
        assignSubstitute(1, 2);
        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 2, 4);
        admitSubstitute(CommitRule.ALL_MEMBERS);
        commitBatchesWithoutDelay(BATCH_COUNT);
        cluster.scheduler.runForMs(20_000);

        assertThat(hasProposal(Action.COMPLETE_HANDOVER)).isFalse();
    }

    @Test
    void leaderAndSubstituteAreOneCopy() {
        assignSubstitute(1, 2, 3);
        admitSubstitute(CommitRule.QUORUM);
        cluster.commitValues(1);
        cluster.getBroker(2).setDiskStalled(true);
        cluster.getBroker(3).setDiskStalled(true);
        TestBroker.AppendResult result = leader.append(2);
        cluster.scheduler.runForMs(500);

        assertThat(cluster.getBroker(4).getLog().getDurableOffset()).isEqualTo(2);
        assertThat(leader.getLog().getDurableOffset()).isEqualTo(2);
        assertThat(result.isDone()).isFalse();
    }

    @Test
    void leaderAndSubstituteAreOneConfirmation() {
        assignSubstitute(1, 2, 3);
        admitSubstitute(CommitRule.QUORUM);
        cluster.commitValues(1);
        assertThat(isLeadershipConfirmedNow()).isTrue();
        cluster.isolate(2);
        cluster.isolate(3);

        assertThat(isLeadershipConfirmedNow()).isFalse();
    }

    @Test
    void leaderAndSubstituteAreTooFewForWrites() {
        assignSubstitute(1, 2, 3);
        admitSubstitute(CommitRule.QUORUM);
        cluster.isr = List.of(1, 4);
        cluster.setCommitRule(CommitRule.ALL_MEMBERS);
        leader.grantLease(1_000);

        assertThat(cluster.waitForResult(leader.append(1)).error).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);
    }

    @Test
    void leaderMovesBeforeVersionFiveIfOnlyItsSubstituteCanRestoreCommits() {
        cluster.clusterVersion = ClusterVersion.QUORUM_COMMIT;
        cluster.replicas = List.of(1, 2);
        cluster.commitIsr(1, 2);
        stallLeaderDisk();
        assignSubstitute(1, 2);
        cluster.scheduler.runForMs(14_000);
        assertThat(cluster.proposals).isEmpty();
        cluster.scheduler.runForMs(2_000);

        assertThat(hasProposal(Action.COMPLETE_HANDOVER)).isTrue();
    }

    @Test
    void leaderMovesIfTheTargetsOfAReassignmentCannotCommitWithoutIt() {
        stallLeaderBesideSubstitute();
        assignTargets(1, 2);
        cluster.scheduler.runForMs(1_000);

        assertThat(hasProposal(Action.COMPLETE_HANDOVER)).isTrue();
    }

    @Test
    void leaderStaysIfTheTargetsOfAReassignmentCanCommitWithoutIt() {
        stallLeaderBesideSubstitute();
        assignTargets(1, 3, 2);
        commitBatchesWithoutDelay(50);
        cluster.scheduler.runForMs(20_000);

        assertThat(hasProposal(Action.COMPLETE_HANDOVER)).isFalse();
    }

    @Test
    void leaderOfAProducerWithoutIdempotenceMovesForAReassignmentOnlyAfterTheTimeout() {
        cluster.waitForResult(leader.appendFromClient(0, 1));
        stallLeaderBesideSubstitute();
        assignTargets(1, 2);
        leader.appendFromClient(1, 1);
        cluster.scheduler.runForMs(14_000);
        assertThat(hasProposal(Action.COMPLETE_HANDOVER)).isFalse();
        cluster.scheduler.runForMs(2_000);

        assertThat(hasProposal(Action.COMPLETE_HANDOVER)).isTrue();
    }

    @Test
    void bypassContinuesOnADegradedFollowerWhileTheLeadersWalIsStalled() {
        stallLeaderDisk();
        cluster.acceptCompletenessChanges();
        commitBatchesWithoutDelay(BATCH_COUNT);
        cluster.getBroker(2).reportedHealth = DirectoryHealth.DEGRADED;
        cluster.publishImage();

        commitBatchesWithoutDelay(BATCH_COUNT);
    }

    private void stallLeaderDisk() {
        cluster.commitValues(0);
        cluster.scheduler.runForMs(100);
        leader.setDiskStalled(true);
        leader.append(1);
        cluster.waitUntil(() -> leader.directory.getHealth() == DirectoryHealth.DEGRADED);
        leader.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.handoverTarget = 2;
        cluster.publishImage();
    }

    private void stallLeaderBesideSubstitute() {
        stallLeaderDisk();
        assignSubstitute(1, 2, 3);
        admitSubstitute(CommitRule.QUORUM);
    }

    private void assignTargets(Integer... targetIds) {
        cluster.targetReplicas = List.of(targetIds);
        cluster.publishImage();
    }

    private void assignSubstitute(Integer... assignedIds) {
        cluster.replicas = Stream.concat(Stream.of(assignedIds), Stream.of(4)).toList();
        cluster.substitutes = List.of(new Substitute(4, 1, Substitute.Role.TEMPORARY));
        cluster.unadmittedReplicas = List.of(4);
        cluster.sendImage();
    }

    private void admitSubstitute(CommitRule rule) {
        cluster.unadmittedReplicas = List.of();
        cluster.isr = cluster.replicas;
        cluster.acceptCompletenessChanges();
        cluster.setCommitRule(rule);
    }

    private void commitBatchesWithoutDelay(int batchCount) {
        for (int count = 0; count < batchCount; count++) {
            long startMs = cluster.scheduler.getNowMs();
            cluster.commitValues(count);
            assertThat(cluster.scheduler.getNowMs() - startMs).isLessThan(200);
        }
    }

    private boolean isLeadershipConfirmedNow() {
        long timeNanos = leader.process.getMonotonicNanos();
        leader.execute(() -> leader.getPartition().confirmLeadershipAfter(timeNanos));
        cluster.scheduler.runForMs(50);
        return leader.getPartition().confirmLeadershipAfter(timeNanos);
    }

    private boolean hasProposal(Action action) {
        return cluster.proposals.stream().anyMatch(proposal -> proposal.action() == action);
    }
}
