package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlicedReplicaChangeTest {
    private static final int LARGE_PARTITION_COUNT = 3_500;
    private static final int PERMIT_COUNT = 64;
    private static final int PARTITION_COUNT = 500;

    private final TestCluster cluster = new TestCluster();

    @Test
    void opensManyReplicasOverSeveralTurnsAndReplicatesThem() {
        cluster.partitionCount = PARTITION_COUNT;
        cluster.sendImage();
        cluster.waitUntil(() -> countLogs(1) > 1);

        assertThat(countLogs(1)).isLessThan(PARTITION_COUNT);
        cluster.waitUntil(() -> countLogs(1) == PARTITION_COUNT);
        cluster.getBroker(1).selectPartition(PARTITION_COUNT - 1);
        cluster.commitValues(7);
    }

    @Test
    void opensNoReplicaOfATopicThatIsDeletedMeanwhile() {
        cluster.partitionCount = PARTITION_COUNT;
        cluster.sendImage();
        cluster.topicDeleted = true;
        cluster.publishImage();

        assertThat(List.of(1, 2, 3)).map(this::countLogs).containsOnly(0);
    }

    @Test
    void followerThatHasNotOpenedANewReplicaStaysInTheIsrUntilARecordWaits() {
        cluster.partitionCount = 2;
        cluster.publishImage(1, 2);
        cluster.scheduler.runForMs(5_000);
        assertThat(cluster.proposals).isEmpty();

        cluster.getBroker(1).selectPartition(1);
        cluster.getBroker(1).append(7);
        cluster.scheduler.runForMs(100);
        assertThat(cluster.proposals).first().extracting(Proposal::isr).isEqualTo(List.of(1, 2));
    }

    @Test
    void opensNewSubstitutesInGrowingSteps() {
        assignSubstitutes(List.of(1, 2));

        assertThat(countLogs(4)).isEqualTo(1);
        cluster.scheduler.runForMs(300);
        assertThat(countLogs(4)).isEqualTo(8);
        cluster.scheduler.runForMs(500);
        assertThat(countLogs(4)).isEqualTo(PARTITION_COUNT);
    }

    @Test
    void opensSubstitutesWithoutDelayWhileWritesAreRejected() {
        assignSubstitutes(List.of(1));

        assertThat(countLogs(4)).isEqualTo(PARTITION_COUNT);
    }

    @Test
    void limitsOpenRemovalsForWhichNoCommitWaits() {
        crashFollower(CommitRule.QUORUM);
        assertThat(cluster.proposals).hasSize(PERMIT_COUNT);

        // A new partition epoch settles each open proposal, which doubles the window.
        cluster.proposals.clear();
        cluster.isr = List.of(1, 2);
        cluster.setCommitRule(CommitRule.LEAVING_QUORUM);
        cluster.scheduler.runForMs(200);
        assertThat(cluster.proposals)
                .hasSize(2 * PERMIT_COUNT)
                .allMatch(proposal -> proposal.action() == Action.CONFIRM_COMMIT_RULE);
    }

    @Test
    void proposesEveryRemovalAtOnceIfCommitsWaitForAllMembers() {
        crashFollower(CommitRule.ALL_MEMBERS);

        assertThat(cluster.proposals).hasSize(PARTITION_COUNT);
    }

    @Test
    void leavesTheRemovalOfAFencedMemberToTheController() {
        crashFollower(CommitRule.QUORUM);
        cluster.proposals.clear();

        cluster.getBroker(3).fenced = true;
        cluster.publishImage();
        cluster.scheduler.runForMs(500);

        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void restartedBrokerReportsEachPositionOnceAndOnlyAfterItsUnfencing() {
        cluster.partitionCount = LARGE_PARTITION_COUNT;
        cluster.publishImage();
        cluster.scheduler.runForMs(500);
        cluster.getBroker(3).crash();
        cluster.getBroker(3).fenced = true;
        cluster.getBroker(3).start();
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        cluster.scheduler.runForMs(1_000);
        assertThat(countReplies(3)).isZero();

        cluster.getBroker(3).fenced = false;
        cluster.sendImage();
        cluster.scheduler.runForMs(100);
        assertThat(countReplies(3)).isEqualTo(LARGE_PARTITION_COUNT);
        assertThat(cluster.positionReports).allMatch(report -> report.replies().size() <= 3_000);
    }

    @ParameterizedTest
    @CsvSource({"2, 64", "1, 3500"})
    void limitsOpenAdmissionsUnlessWritesAreRejected(int memberCount, int expectedProposalCount) {
        cluster.partitionCount = LARGE_PARTITION_COUNT;
        cluster.isr = List.of(1, 2).subList(0, memberCount);
        cluster.publishImage();
        cluster.scheduler.runForMs(500);

        assertThat(cluster.proposals).hasSize(expectedProposalCount);
    }

    private int countReplies(int brokerId) {
        return cluster.positionReports.stream()
                .filter(report -> report.brokerId() == brokerId)
                .mapToInt(report -> report.replies().size())
                .sum();
    }

    private void crashFollower(CommitRule rule) {
        cluster.partitionCount = PARTITION_COUNT;
        cluster.setCommitRule(rule);
        cluster.scheduler.runForMs(500);
        cluster.getBroker(3).crash();
        cluster.scheduler.runForMs(500);
    }

    /** Gives broker 4 the slots of broker 3, and runs for half a step. */
    private void assignSubstitutes(List<Integer> isr) {
        cluster.partitionCount = PARTITION_COUNT;
        cluster.publishImage();
        cluster.isr = isr;
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.substitutes = List.of(new Substitute(4, 3, Substitute.Role.TEMPORARY));
        cluster.unadmittedReplicas = List.of(4);
        cluster.sendImage();
        cluster.scheduler.runForMs(50);
    }

    private int countLogs(int brokerId) {
        return cluster.getBroker(brokerId).directory.getLogStore(0).getLogs().size();
    }
}
