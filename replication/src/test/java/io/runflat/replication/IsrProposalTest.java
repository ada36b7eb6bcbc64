package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Admission;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.Impairment;
import io.runflat.replication.TestBroker.AppendResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class IsrProposalTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);
    private final TestBroker follower = cluster.getBroker(3);

    @ParameterizedTest
    @EnumSource(names = {"NONE", "TIMED_OUT", "NOT_CONTROLLER", "STALE_PARTITION_EPOCH", "INELIGIBLE_REPLICA"})
    void waitsForProposedMemberUntilPartitionEpochChanges(ControllerError response) {
        cluster.proposalResult = response;
        cluster.commitIsr(1, 2);
        cluster.waitUntil(() -> !cluster.proposals.isEmpty());
        assertThat(cluster.proposals.getFirst().isr()).containsExactly(1, 2, 3);

        cluster.isolate(3);
        AppendResult result = leader.append(7);
        cluster.scheduler.runForMs(5_000);
        assertThat(result.isDone()).isFalse();

        cluster.commitIsr(1, 2);
        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void replacesRejectedProposalWithOneThatOnlyRaisesTheEpoch() {
        cluster.proposalResult = ControllerError.INELIGIBLE_REPLICA;
        cluster.commitIsr(1, 2);
        cluster.waitUntil(() -> cluster.proposals.size() == 2);
        assertThat(cluster.proposals.getLast().isr()).containsExactly(1, 2);
        assertThat(cluster.proposals.getLast().admissions()).isEmpty();
    }

    @Test
    void admitsWipedFollowerOnlyWhenCommittedDataIsDurableOnIt() {
        cluster.commitValues(1, 2, 3);
        follower.crash();
        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 2);
        cluster.commitIsr(1, 2);
        cluster.proposals.clear();
        follower.fileSystem.wipeDisk();
        follower.start();
        follower.setDiskStalled(true);
        cluster.publishImage();
        cluster.waitUntil(() -> follower.getLog().getEndOffset() == 3);
        cluster.scheduler.runForMs(1_500);
        assertThat(cluster.proposals).isEmpty();

        follower.setDiskStalled(false);
        assertThat(cluster.waitForProposal().admissions())
                .containsExactly(new Admission(3, 2, follower.directory.getId()));
    }

    @Test
    void admitsDegradedFollowerOnlyIfWritesWouldBeRejectedWithoutIt() {
        follower.reportedHealth = DirectoryHealth.DEGRADED;
        follower.setDiskStalled(true);
        cluster.commitValues(7);
        cluster.commitIsr(1, 2);
        cluster.waitUntil(() -> follower.directory.getHealth() == DirectoryHealth.DEGRADED);
        cluster.commitValues(8, 9);
        follower.setDiskStalled(false);
        cluster.scheduler.runForMs(500);
        assertThat(cluster.proposals).isEmpty();

        cluster.getBroker(2).fenced = true;
        cluster.publishImage();
        assertThat(cluster.waitForProposal().isr()).contains(3);
        assertThat(follower.directory.getHealth()).isEqualTo(DirectoryHealth.DEGRADED);
    }

    @Test
    void demotedFollowerReplacesADemotedMemberOnlyIfThatCannotReachTheLeader() {
        follower.impairment = Impairment.UNREACHABLE_PEERS;
        cluster.getBroker(2).impairment = Impairment.UNREACHABLE_PEERS;
        cluster.commitIsr(1, 2);
        cluster.commitValues(7);
        cluster.scheduler.runForMs(2_000);
        assertThat(cluster.proposals).isEmpty();

        cluster.isolate(2);
        AppendResult result = leader.append(8);
        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 3);
        assertThat(result.isDone()).isFalse();
        cluster.commitIsr(1, 3);
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void demotedFollowerReplacesALaggingMemberThatIsNotDemoted() {
        demoteFollower();
        cluster.isolate(2);
        assertAppendCommitsAfterReplacement();
    }

    @Test
    void demotedFollowerReplacesAMemberWithAStalledDisk() {
        demoteFollower();
        degradeMemberDisk();
        assertAppendCommitsAfterReplacement();
        assertNoAdmissionIsProposed(5_000);
    }

    @Test
    void demotedFollowerWithoutMoreDurableRecordsReplacesNoMember() {
        demoteFollower();
        cluster.isolate(2);
        follower.setDiskStalled(true);
        leader.append(8);
        assertNoAdmissionIsProposed(900);
    }

    @Test
    void replacedDegradedMemberIsReadmittedOnlyIfItsReplacementLags() {
        demoteFollower();
        degradeMemberDisk();
        assertAppendCommitsAfterReplacement();
        TestBroker member = cluster.getBroker(2);
        cluster.waitUntil(() -> member.directory.getHealth() == DirectoryHealth.DEGRADED);
        member.setDiskStalled(false);
        cluster.commitValues(9);
        assertNoAdmissionIsProposed(500);

        cluster.commitIsr(1, 3);
        cluster.isolate(3);
        leader.append(10);
        cluster.waitUntil(() ->
                cluster.proposals.stream().anyMatch(proposal -> proposal.isr().contains(2)));
        assertThat(member.directory.getHealth()).isEqualTo(DirectoryHealth.DEGRADED);
    }

    @Test
    void fullLeaderAdmitsADegradedFollower() {
        follower.reportedHealth = DirectoryHealth.DEGRADED;
        leader.reportedHealth = DirectoryHealth.FULL;
        cluster.commitIsr(1, 2);
        cluster.waitUntil(() -> !cluster.proposals.isEmpty());
        assertThat(cluster.proposals.getFirst().isr()).containsExactly(1, 2, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readmissionBackoffEndsOnceTheIsrDependsOnAWorseMember(boolean isMemberDemoted) {
        cluster.setCommitRule(CommitRule.ALL_MEMBERS);
        cluster.isolate(3);
        leader.append(7);
        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 2);
        cluster.commitIsr(1, 2);
        cluster.proposals.clear();
        cluster.network.unblockAllLinks();
        assertNoAdmissionIsProposed(200);

        if (isMemberDemoted) {
            cluster.getBroker(2).impairment = Impairment.UNREACHABLE_PEERS;
            cluster.publishImage();
        } else {
            degradeMemberDisk();
        }
        cluster.scheduler.runForMs(200);

        assertThat(cluster.proposals).anyMatch(proposal -> proposal.isr().contains(3));
    }

    private void demoteFollower() {
        follower.impairment = Impairment.UNREACHABLE_PEERS;
        cluster.commitIsr(1, 2);
        cluster.commitValues(7);
        assertNoAdmissionIsProposed(2_000);
    }

    private void degradeMemberDisk() {
        cluster.getBroker(2).reportedHealth = DirectoryHealth.DEGRADED;
        cluster.getBroker(2).setDiskStalled(true);
        cluster.publishImage();
    }

    private void assertAppendCommitsAfterReplacement() {
        AppendResult result = leader.append(8);
        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 3);
        assertThat(result.isDone()).isFalse();
        cluster.commitIsr(1, 3);
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NONE);
        cluster.proposals.clear();
    }

    private void assertNoAdmissionIsProposed(long durationMs) {
        cluster.scheduler.runForMs(durationMs);
        assertThat(cluster.proposals).allMatch(proposal -> proposal.admissions().isEmpty());
    }

    @Test
    void admitsNoFollowerBeforeTheMarkerIsDurableOnIt() {
        follower.setDiskStalled(true);
        cluster.electLeader(2, List.of(1, 2));
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).isEmpty();

        follower.setDiskStalled(false);
        assertThat(cluster.waitForProposal().isr()).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void admitsNoFollowerThatFellBehindTheHighWatermarkAgain() {
        follower.fenced = true;
        cluster.commitIsr(1, 2);
        cluster.network.blockLink(leader.endpoint, follower.endpoint);
        cluster.commitValues(7);
        follower.fenced = false;
        cluster.publishImage();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void admitsNoFollowerThatMissedADeletionOfRecords() {
        cluster.commitValues(7, 8);
        follower.fenced = true;
        cluster.commitIsr(1, 2);
        cluster.network.blockLink(leader.endpoint, follower.endpoint);
        assertThat(deleteRecordsBelow(1)).isEqualTo(PartitionError.NONE);

        follower.fenced = false;
        cluster.publishImage();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).isEmpty();

        cluster.network.unblockLink(leader.endpoint, follower.endpoint);
        assertThat(cluster.waitForProposal().isr()).contains(3);
        assertThat(follower.getLog().getStartOffset()).isEqualTo(1);
    }

    @Test
    void acknowledgesNoDeletionOfRecordsThatOnlyOneDiskHolds() {
        cluster.commitValues(7, 8);
        cluster.isolate(1);
        cluster.commitIsr(1);

        assertThat(deleteRecordsBelow(1)).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
    }

    @Test
    void acknowledgesNoDeletionOfRecordsThatAnIsrMemberLacks() {
        cluster.commitValues(7, 8);
        cluster.isolate(3);

        assertThat(deleteRecordsBelow(1)).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
    }

    @Test
    void acknowledgesNoDeletionOfRecordsThatAnIsrMemberWithAllRecordsLacks() {
        cluster.commitValues(7, 8);
        cluster.scheduler.runForMs(500);
        cluster.isolate(3);

        assertThat(deleteRecordsBelow(1)).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
    }

    private PartitionError deleteRecordsBelow(long offset) {
        CompletableFuture<PartitionError> result = new CompletableFuture<>();
        leader.execute(() -> leader.getPartition().advanceLogStartOffset(offset, 2_000, result::complete));
        return cluster.scheduler.runUntilComplete(result);
    }

    @Test
    void admitsNoFollowerOnReportFromEarlierPartitionEpoch() {
        follower.fenced = true;
        cluster.commitIsr(1, 2);
        follower.fenced = false;
        cluster.publishImage(1);
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void fencedFollowerNeitherJoinsNorDelaysCommits() {
        follower.fenced = true;
        cluster.commitIsr(1, 2);
        cluster.scheduler.runForMs(1_000);
        cluster.isolate(3);
        cluster.commitValues(7);
        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void proposesRemovalAtOnceWhenConnectionIsReset() {
        follower.crash();
        long crashTimeMs = cluster.scheduler.getNowMs();
        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 2);
        assertThat(cluster.scheduler.getNowMs() - crashTimeMs).isLessThan(50);
    }

    @Test
    void doesNotCountItsOwnPauseAsFollowerLag() {
        leader.append(7);
        cluster.waitUntil(() -> leader.getLog().getEndOffset() == 1);
        leader.process.pause();
        cluster.scheduler.runForMs(3_000);
        leader.process.resume();
        cluster.commitValues(8);
        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void drainsBeforeHandoverAndRejectsHeldAppendsAfterIt() {
        cluster.getBroker(2).setDiskStalled(true);
        follower.setDiskStalled(true);
        AppendResult appended = leader.append(7);
        cluster.handoverTarget = 2;
        cluster.publishImage();
        AppendResult held = leader.append(8);
        AppendResult early = cluster.getBroker(2).append(9);
        cluster.scheduler.runForMs(100);
        assertThat(cluster.proposals).isEmpty();

        follower.setDiskStalled(false);
        Proposal proposal = cluster.waitForProposal();
        assertThat(proposal.action()).isEqualTo(Action.COMPLETE_HANDOVER);
        assertThat(appended.error).isEqualTo(PartitionError.NONE);
        assertThat(held.isDone()).isFalse();

        cluster.electLeader(2, List.of(1, 2, 3));
        assertThat(held.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(cluster.waitForResult(early).baseOffset).isEqualTo(1);
    }

    @Test
    void appendsIdempotentBatchesDuringHandoverAndRecognizesTheirRetries() {
        cluster.handoverTarget = 2;
        cluster.publishImage();
        assertThat(cluster.proposals).extracting(Proposal::action).containsExactly(Action.COMPLETE_HANDOVER);
        AppendResult committed = leader.append(7, 100, 0, 0);
        cluster.scheduler.runForMs(50);
        assertThat(committed.error).isEqualTo(PartitionError.NONE);

        cluster.getBroker(2).setDiskStalled(true);
        follower.setDiskStalled(true);
        AppendResult inDoubt = leader.append(8, 100, 0, 1);
        cluster.waitUntil(() -> cluster.getBroker(2).getLog().getEndOffset() == 2);
        cluster.electLeader(2, List.of(1, 2, 3));
        assertThat(inDoubt.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);

        follower.setDiskStalled(false);
        assertThat(cluster.waitForResult(cluster.getBroker(2).append(8, 100, 0, 1)).baseOffset)
                .isEqualTo(1);
        assertThat(cluster.getBroker(2).readCommitted()).containsExactly(7L, 8L);
    }

    @Test
    void proposesRemovalAtFirstAppendIfConnectionIsAlreadyUnresponsive() {
        cluster.setCommitRule(CommitRule.ALL_MEMBERS);
        cluster.commitValues(7);
        cluster.scheduler.runForMs(100);
        follower.process.pause();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).isEmpty();

        leader.append(8);
        long appendTimeMs = cluster.scheduler.getNowMs();
        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 2);
        assertThat(cluster.scheduler.getNowMs() - appendTimeMs).isLessThan(50);
    }

    @Test
    void doesNotWaitForSubscriptionOfFollowerWhoseConnectionIsUnresponsive() {
        cluster.setCommitRule(CommitRule.ALL_MEMBERS);
        follower.process.pause();
        cluster.scheduler.runForMs(1_000);

        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.scheduler.runForMs(30);
        assertThat(cluster.proposals).extracting(Proposal::isr).containsExactly(List.of(1, 2));
    }

    @Test
    void waitsForSubscriptionOfResponsiveFollowerThatAppliesTheElectionLate() {
        cluster.electLeader(1, List.of(1, 2, 3), 1, 2);
        cluster.scheduler.runForMs(900);
        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void followersHoldAppendsBrieflyIfTheirLeaderAppliesAnElectionFirst() {
        cluster.electLeader(2, List.of(2, 3), 1);
        AppendResult onSuccessor = cluster.getBroker(2).append(7);
        AppendResult onFollower = follower.append(8);
        cluster.scheduler.runForMs(100);
        assertThat(onFollower.isDone()).isFalse();

        cluster.publishImage(2);
        cluster.scheduler.runForMs(120);
        assertThat(onFollower.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        cluster.publishImage();
        assertThat(cluster.waitForResult(onSuccessor).error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void resumesAppendsWhenHandoverDoesNotComplete() {
        cluster.handoverTarget = 2;
        cluster.publishImage();
        cluster.commitValues(7);
        assertThat(leader.readCommitted()).containsExactly(7L);
    }

    @Test
    void confirmsCopiesWithoutFormerMemberOnceTheIsrHasSyncedThem() {
        cluster.getBroker(2).setDiskStalled(true);
        cluster.commitValues(1);
        cluster.getBroker(3).crash();
        cluster.supersededReplicas = List.of();
        cluster.proposals.clear();
        cluster.commitIsr(1, 2);
        cluster.scheduler.runForMs(100);
        assertThat(cluster.proposals).extracting(Proposal::action).doesNotContain(Action.CONFIRM_MIN_INSYNC_REPLICAS);

        cluster.getBroker(2).setDiskStalled(false);
        cluster.waitUntil(() -> cluster.proposals.stream()
                .anyMatch(proposal -> proposal.action() == Action.CONFIRM_MIN_INSYNC_REPLICAS));
    }
}
