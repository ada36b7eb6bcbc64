package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.TestBroker.AppendResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With quorum commit, an ISR member can be behind the high watermark. */
class QuorumCommitTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @BeforeEach
    void commitFirstRecord() {
        cluster.commitValues(1);
        List.of(2, 3).forEach(cluster::waitForCatchUp);
    }

    @Test
    void pausedFollowerDelaysNoCommitAndStaysInTheIsr() {
        third.process.pause();
        for (int value = 0; value < 40; value++) {
            AppendResult result = first.append(value);
            cluster.scheduler.runForMs(20);
            assertThat(result.error).isEqualTo(PartitionError.NONE);
        }
        third.process.resume();
        cluster.waitForCatchUp(3);

        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void followerIsRemovedAfterOneSecondAndReadmittedWithoutADelay() {
        third.process.pause();
        cluster.commitValues(2);
        cluster.scheduler.runForMs(1_200);
        assertThat(cluster.proposals).extracting(Proposal::isr).containsExactly(List.of(1, 2));

        cluster.commitIsr(1, 2);
        cluster.proposals.clear();
        third.process.resume();
        cluster.scheduler.runForMs(100);
        assertThat(cluster.proposals).extracting(Proposal::isr).containsExactly(List.of(1, 2, 3));
    }

    @Test
    void commitNeedsTwoCopiesAlthoughTheMinimumIsOne() {
        cluster.minInsyncReplicas = 1;
        cluster.recoveryMinInsyncReplicas = 1;
        cluster.publishImage();
        cluster.isolate(1);

        AppendResult result = first.append(2);
        cluster.scheduler.runForMs(500);

        assertThat(result.isDone()).isFalse();
    }

    @Test
    void twoMembersServeReadsWithoutAController() {
        third.crash();
        cluster.scheduler.runForMs(20_000);

        assertThat(first.getPartition().isLeadershipConfirmed()).isTrue();
        assertThat(isLogEndConfirmed()).isTrue();
    }

    /** The controller can complete the reassignment, and then elect broker 3 or 4 without broker 1 or 2. */
    @Test
    void replicaThatAReassignmentDropsDoesNotConfirmTheLogEnd() {
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.targetReplicas = List.of(1, 3, 4);
        cluster.commitIsr(1, 2, 3, 4);
        cluster.isolate(3);
        assertThat(isLogEndConfirmed()).isTrue();

        cluster.isolate(4);
        assertThat(isLogEndConfirmed()).isFalse();
    }

    @Test
    void handoverWaitsUntilTheTargetHasTheHighWatermark() {
        third.process.pause();
        cluster.commitValues(2);
        requestHandover(3);
        cluster.scheduler.runForMs(100);
        assertThat(cluster.proposals).isEmpty();

        third.process.resume();
        assertThat(cluster.waitForProposal().action()).isEqualTo(Action.COMPLETE_HANDOVER);
        assertThat(third.getLog().getEndOffset()).isEqualTo(2);
    }

    @Test
    void handoverToTheSlowerFollowerIsProposedUnderContinuousLoad() {
        cluster.network.setSlowdown(third.endpoint, TimeUnit.MILLISECONDS.toNanos(20), 0);
        for (int sequence = 0; sequence < 300; sequence++) {
            if (sequence == 100) {
                cluster.handoverTarget = 3;
                cluster.sendImage();
            }
            first.append(sequence, /* producerId= */ 7, /* producerEpoch= */ 0, sequence);
            cluster.scheduler.runForMs(1);
        }

        assertThat(cluster.proposals).extracting(Proposal::action).containsExactly(Action.COMPLETE_HANDOVER);
    }

    @Test
    void commitsResumeIfTheTargetFailsBeforeTheProposal() {
        third.process.pause();
        cluster.commitValues(2);
        requestHandover(3);

        AppendResult result = first.append(3, /* producerId= */ 7, /* producerEpoch= */ 0, /* sequence= */ 0);
        cluster.scheduler.runForMs(300);

        assertThat(result.error).isEqualTo(PartitionError.NONE);
        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void commitsAndConfirmationsNeedTheTargetOfAProposedHandover() {
        requestHandover(3);
        assertThat(cluster.proposals).extracting(Proposal::action).containsExactly(Action.COMPLETE_HANDOVER);
        cluster.isolate(3);

        AppendResult result = first.append(2, /* producerId= */ 7, /* producerEpoch= */ 0, /* sequence= */ 0);
        cluster.scheduler.runForMs(2_000);
        assertThat(result.isDone()).isFalse();
        assertThat(isLogEndConfirmed()).isFalse();

        requestHandover(PartitionInfo.NO_BROKER);
        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void leaderConfirmsTheOtherRuleOnceEveryMemberHasTheHighWatermark() {
        third.process.pause();
        cluster.commitValues(2);
        cluster.setCommitRule(CommitRule.LEAVING_QUORUM);
        cluster.scheduler.runForMs(100);
        assertThat(cluster.proposals).isEmpty();

        third.process.resume();
        assertThat(cluster.waitForProposal().action()).isEqualTo(Action.CONFIRM_COMMIT_RULE);
    }

    @Test
    void leaseDoesNotMakeALaggingFollowerCurrent() {
        third.renewsLease = true;
        cluster.isolate(3);
        cluster.commitValues(2);

        long timeNanos = third.process.getMonotonicNanos();
        cluster.scheduler.runForMs(900);

        assertThat(evaluateOnShard(third, () -> third.getPartition().confirmHighWatermarkAt(timeNanos)))
                .isFalse();
        assertThat(third.getPartition().getHighWatermark()).isEqualTo(1);
    }

    @Test
    void leaderSendsNoConsumerToALaggingFollower() {
        first.grantLease(60_000);
        assertThat(first.getPartition().delegateReads(3)).isTrue();

        third.process.pause();
        cluster.commitValues(2);
        cluster.scheduler.runForMs(100);

        assertThat(first.getPartition().delegateReads(2)).isTrue();
        assertThat(first.getPartition().delegateReads(3)).isFalse();
    }

    /** The controller renews that member's lease, so it keeps serving the records. */
    @Test
    void logStartWaitsForALaggingMember() {
        cluster.scheduler.runForMs(3_000);
        third.process.pause();
        List<PartitionError> results = new ArrayList<>();
        first.execute(() -> first.getPartition().advanceLogStartOffset(1, 5_000, results::add));
        cluster.commitValues(2);
        cluster.scheduler.runForMs(500);
        assertThat(results).isEmpty();

        third.process.resume();
        cluster.scheduler.runForMs(50);
        assertThat(results).containsExactly(PartitionError.NONE);
    }

    /** A full follower takes no committed batch, and the new leader needs it for the epoch marker. */
    @Test
    void memberThatNeedsASkipLeavesAnIsrOfTheMinimumSize() {
        third.fileSystem.setFull(true);
        cluster.waitUntil(() -> third.directory.getHealth() == DirectoryHealth.FULL);
        third.reportedHealth = DirectoryHealth.FULL;
        cluster.commitValues(2, 3);
        cluster.waitForCatchUp(2);
        first.crash();
        first.fenced = true;
        cluster.commitRule = CommitRule.LEAVING_QUORUM;
        cluster.electLeader(2, List.of(2, 3));

        assertThat(cluster.waitForProposal().isr()).containsExactly(2);
        cluster.commitIsr(2);
        cluster.waitUntil(() -> cluster.proposals.getLast().isr().equals(List.of(2, 3)));
        cluster.commitIsr(2, 3);
        cluster.waitUntil(second.getPartition()::isEpochMarkerCommitted);
    }

    private void requestHandover(int targetId) {
        cluster.handoverTarget = targetId;
        cluster.publishImage();
    }

    /** The first call sends the probes. */
    private boolean isLogEndConfirmed() {
        long timeNanos = first.process.getMonotonicNanos();
        BooleanSupplier isConfirmed = () -> first.getPartition().confirmLeadershipAfter(timeNanos);
        evaluateOnShard(first, isConfirmed);
        return evaluateOnShard(first, isConfirmed);
    }

    private boolean evaluateOnShard(TestBroker broker, BooleanSupplier condition) {
        List<Boolean> results = new ArrayList<>();
        broker.execute(() -> results.add(condition.getAsBoolean()));
        cluster.scheduler.runForMs(10);
        return results.getFirst();
    }
}
