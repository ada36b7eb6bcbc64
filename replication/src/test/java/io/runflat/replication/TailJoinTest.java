package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.CodeProbes;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.LoadReport;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.Substitute.Role;
import io.runflat.replication.TestBroker.AppendResult;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Broker 3 has the first 10 of 50 records and is down. Broker 4 stays incomplete for as long as it is a temporary
 * substitute, which the tests use to hold a replica in that state.
 */
class TailJoinTest {
    private static final int KEPT_COUNT = 10;
    private static final int RECORD_COUNT = 50;
    private static final long PRODUCER_ID = 7;
    private static final List<Long> VALUES =
            LongStream.range(0, RECORD_COUNT).boxed().toList();

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);
    private final TestBroker fourth = cluster.getBroker(4);

    @BeforeEach
    void commitRecordsWithoutTheThirdBroker() {
        for (int offset = 0; offset < RECORD_COUNT; offset++) {
            if (offset == KEPT_COUNT) {
                cluster.waitUntil(() -> third.getLog().getDurableOffset() == KEPT_COUNT);
                third.crash();
                cluster.commitIsr(1, 2);
            }
            assertThat(cluster.waitForResult(first.append(offset, PRODUCER_ID, 0, offset)).error)
                    .isEqualTo(PartitionError.NONE);
        }
    }

    @Test
    void substituteIsProposedAsIncompleteAndCopiesNoHistory() {
        assignSubstitute(Role.TEMPORARY);

        Proposal proposal = cluster.waitForProposal();
        cluster.scheduler.runForMs(5_000);

        assertThat(proposal.isr()).containsExactly(1, 2, 4);
        assertThat(proposal.incompleteReplicas()).containsExactly(4);
        assertThat(listAbsentRanges(fourth)).containsExactly(new OffsetRange(0, RECORD_COUNT));
        assertThat(fourth.getPartition().getLogStartOffset()).isZero();
        assertThat(fourth.getPartition().countMissingOffsets()).isEqualTo(RECORD_COUNT);
    }

    @Test
    void skipAndLogStartBecomeDurableTogether() {
        List<PartitionError> results = new ArrayList<>();
        first.execute(() -> first.getPartition().advanceLogStartOffset(KEPT_COUNT - 1, 5_000, results::add));
        cluster.waitUntil(() -> results.contains(PartitionError.NONE));
        assignSubstitute(Role.PERMANENT);
        third.start();
        cluster.sendImage();

        cluster.waitUntil(() -> third.getPartition() != null && third.getLog().getEndOffset() > KEPT_COUNT);
        cluster.isolate(3);
        cluster.waitUntil(() -> third.getLog().getDurableOffset() == RECORD_COUNT);
        third.crash();
        third.start();
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());

        assertThat(listAbsentRanges(third)).containsExactly(new OffsetRange(KEPT_COUNT, RECORD_COUNT));
        assertThat(third.getLog().getStartOffset()).isEqualTo(KEPT_COUNT - 1);
    }

    @Test
    void idleMemberIsRecordedAsCompleteOnceItsAbsentRangeIsDeleted() {
        admitSubstitute();
        cluster.scheduler.runForMs(1_000);
        cluster.proposals.clear();

        fourth.execute(() -> fourth.getLog().advanceStartOffset(RECORD_COUNT, () -> {}));

        assertThat(cluster.waitForProposal().incompleteReplicas()).isEmpty();
    }

    @Test
    void skipsOnlyCommittedRecords() {
        second.setDiskStalled(true);
        AppendResult result = first.append(RECORD_COUNT);
        assignSubstitute(Role.TEMPORARY);
        cluster.waitUntil(() -> fourth.getLog().getEndOffset() > RECORD_COUNT);

        assertThat(result.isDone()).isFalse();
        assertThat(listAbsentRanges(fourth)).containsExactly(new OffsetRange(0, RECORD_COUNT));
    }

    @Test
    void incompleteMemberCountsForSupersedingButNotForARaisedMinimum() {
        admitSubstitute();
        cluster.supersededReplicas = List.of();
        cluster.recoveryMinInsyncReplicas = 1;
        second.crash();
        cluster.commitIsr(1, 4);
        cluster.proposals.clear();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).extracting(Proposal::action).doesNotContain(Action.CONFIRM_MIN_INSYNC_REPLICAS);

        cluster.recoveryMinInsyncReplicas = 2;
        cluster.commitIsr(1, 4);
        cluster.scheduler.runForMs(1_000);

        assertThat(cluster.proposals).extracting(Proposal::action).contains(Action.CONFIRM_MIN_INSYNC_REPLICAS);
    }

    @Test
    void incompleteMemberHidesAStalledDisk() {
        admitSubstitute();
        second.setDiskStalled(true);

        cluster.commitValues(RECORD_COUNT);

        assertThat(second.getLog().getDurableOffset()).isLessThanOrEqualTo(RECORD_COUNT);
    }

    @Test
    void returningReplicaKeepsItsRecordsAndIsFlaggedOnceItIsComplete() {
        assignSubstitute(Role.PERMANENT);
        third.start();
        cluster.publishImage();
        cluster.waitForCatchUp(3);
        assertThat(listAbsentRanges(third)).containsExactly(new OffsetRange(KEPT_COUNT, RECORD_COUNT));

        cluster.replicas = List.of(1, 2, 3);
        cluster.substitutes = List.of();
        cluster.incompleteReplicas = List.of(3);
        cluster.commitIsr(1, 2, 3);
        cluster.waitUntil(() -> cluster.proposals.stream()
                .anyMatch(proposal -> List.of().equals(proposal.incompleteReplicas())
                        && proposal.isr().equals(List.of(1, 2, 3))));

        first.crash();
        second.crash();
        assertThat(third.readCommitted()).isEqualTo(VALUES);
    }

    @Test
    void replicaWithSlowNetworkFollowsOnlyWhileASlotIsEmpty() {
        admitSubstitute();
        third.impairment = Impairment.SLOW_NETWORK;
        third.start();
        cluster.publishImage();
        cluster.scheduler.runForMs(3_000);
        assertThat(third.getLog().getEndOffset()).isEqualTo(KEPT_COUNT);

        second.crash();
        cluster.commitIsr(1, 4);

        cluster.waitForCatchUp(3);
    }

    @Test
    void copiesAShortBacklogWithoutASkip() {
        third.start();
        cluster.sendImage();
        cluster.waitUntil(() -> {
            assertThat(third.getPartition() == null || listAbsentRanges(third).isEmpty())
                    .isTrue();
            return !cluster.proposals.isEmpty()
                    && cluster.proposals.getLast().isr().contains(3);
        });

        assertThat(cluster.proposals.getLast().incompleteReplicas()).isNull();
    }

    @Test
    void incompleteLeaderServesOldRecordsAndRecognizesRetries() {
        admitSubstitute();
        first.crash();
        cluster.electLeader(4, List.of(2, 4));

        AppendResult retry = fourth.append(RECORD_COUNT - 1, PRODUCER_ID, 0, RECORD_COUNT - 1);

        assertThat(cluster.waitForResult(retry).baseOffset).isEqualTo(RECORD_COUNT - 1);
        assertThat(fourth.readCommitted()).isEqualTo(VALUES);
        assertThat(second.getPartition().getLogStartOffset()).isZero();
    }

    @Test
    void readerGetsAnAbsentRangeThatNobodyBackfills() {
        admitSubstitute();

        assertThat(fourth.readRange(20, RECORD_COUNT)).isEqualTo(VALUES.subList(20, RECORD_COUNT));
        assertThat(listAbsentRanges(fourth)).containsExactly(new OffsetRange(0, 20));
    }

    /** The probe is exported as {@code runflat_repaired_ranges_total}. */
    @Test
    void fetchOfAnAbsentRangeIsNotCountedAsARepair() {
        Long repairCount = CodeProbes.getCounts().get("replication.range_repaired");
        admitSubstitute();

        assertThat(fourth.readRange(20, RECORD_COUNT)).isEqualTo(VALUES.subList(20, RECORD_COUNT));
        assignSubstitute(Role.PERMANENT);
        cluster.waitUntil(() -> fourth.getLog().getRanges().isComplete());
        cluster.scheduler.runForMs(1_000);

        assertThat(CodeProbes.getCounts().get("replication.range_repaired")).isEqualTo(repairCount);
    }

    @Test
    void followerSkipsWhatItsLeaderLacks() {
        admitSubstitute();
        first.crash();
        second.crash();
        third.start();
        cluster.electLeader(4, List.of(4));

        cluster.scheduler.runUntil(() -> third.getLog().getEndOffset() == RECORD_COUNT, 500);

        assertThat(listAbsentRanges(third)).containsExactly(new OffsetRange(KEPT_COUNT, RECORD_COUNT));
    }

    @Test
    void recoveryReplySaysWhetherTheReplicaIsComplete() {
        admitSubstitute();
        cluster.electLeader(PartitionInfo.NO_BROKER, cluster.isr);
        cluster.waitUntil(() -> cluster.positionReports.size() >= 3);

        assertThat(cluster.positionReports)
                .allMatch(report -> report.replies().getFirst().incomplete() == (report.brokerId() == 4));
    }

    @Test
    void returningOriginalReplacesItsSubstituteInOneProposal() {
        admitSubstitute();
        third.start();
        cluster.proposals.clear();
        cluster.publishImage();
        cluster.waitForCatchUp(3);
        cluster.scheduler.runForMs(2_000);
        assertThat(cluster.proposals).isEmpty();

        assignSubstitute(Role.RETIRING);

        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 2, 3);
    }

    /** Broker 2 becomes a retiring substitute, and has one of only two complete copies. */
    @Test
    void releaseWaitsForTwoCompleteCopiesInTheIsr() {
        admitSubstitute();
        cluster.replicas = List.of(1, 3, 2, 4);
        cluster.substitutes = List.of(new Substitute(2, 3, Role.RETIRING), new Substitute(4, 3, Role.TEMPORARY));
        second.crash();
        cluster.isr = List.of(1, 4);
        // Even a flag that is wrong must not release the copy.
        cluster.incompleteReplicas = List.of();
        cluster.proposals.clear();
        cluster.publishImage();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).map(Proposal::action).doesNotContain(Action.RELEASE_REPLICAS);

        assertThat(fourth.readCommitted()).isEqualTo(VALUES);
        cluster.scheduler.runForMs(1_000);
        cluster.publishImage();
        cluster.waitUntil(() -> cluster.proposals.getLast().action() == Action.RELEASE_REPLICAS);
    }

    @Test
    void releaseWaitsUntilTheRemainingCopiesAreDurable() {
        third.start();
        cluster.publishImage();
        cluster.waitUntil(() -> third.getLog().getDurableOffset() == RECORD_COUNT);
        cluster.commitIsr(1, 2, 3);
        third.setDiskStalled(true);
        cluster.commitValues(RECORD_COUNT);
        cluster.replicas = List.of(1, 3, 2);
        cluster.substitutes = List.of(new Substitute(2, 3, Role.RETIRING));
        cluster.proposals.clear();
        cluster.commitIsr(1, 3);
        cluster.scheduler.runForMs(200);
        assertThat(cluster.proposals).isEmpty();

        third.setDiskStalled(false);

        assertThat(cluster.waitForProposal().action()).isEqualTo(Action.RELEASE_REPLICAS);
    }

    @Test
    void raisedMinimumIsConfirmedOnlyWithCompleteCopies() {
        admitSubstitute();
        cluster.minInsyncReplicas = 3;
        cluster.proposals.clear();
        cluster.publishImage();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).isEmpty();

        cluster.incompleteReplicas = List.of();
        assignSubstitute(Role.PERMANENT);
        cluster.waitUntil(() -> fourth.getLog().getRanges().getContiguousDurableOffset() == RECORD_COUNT);
        cluster.replicas = List.of(1, 2, 4);
        cluster.substitutes = List.of();
        cluster.scheduler.runForMs(100);
        cluster.publishImage();
        cluster.waitUntil(() -> cluster.proposals.getLast().action() == Action.CONFIRM_MIN_INSYNC_REPLICAS);
    }

    @Test
    void reassignmentWaitsForEveryTargetToBeComplete() {
        admitSubstitute();
        cluster.targetReplicas = List.of(1, 2, 4);
        cluster.proposals.clear();
        cluster.publishImage();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).isEmpty();

        cluster.substitutes = List.of();
        cluster.publishImage();
        cluster.waitUntil(() -> !cluster.proposals.isEmpty());
        assertThat(cluster.proposals.getLast().incompleteReplicas()).isEmpty();
        cluster.incompleteReplicas = List.of();
        cluster.publishImage();
        cluster.waitUntil(() -> cluster.proposals.getLast().action() == Action.COMPLETE_REASSIGNMENT);
    }

    /** The planner cancels or redirects such a copy; see {@code RequestedMovesTest}. */
    @Test
    void pausedBackfillIsInTheLoadReport() {
        admitSubstitute();
        fourth.setFreeSpace(190);
        cluster.waitUntil(() -> !fourth.directory.hasSpareSpace());

        assignSubstitute(Role.PERMANENT);
        cluster.scheduler.runForMs(60_000);

        assertThat(listAbsentRanges(fourth)).isNotEmpty();
        LoadReport report = fourth.takeLoadReport();
        assertThat(report.directories().getFirst().spareBytes()).isNegative();
        assertThat(report.copies()).map(LoadReport.Copy::directoryId).containsExactly(fourth.directory.getId());
    }

    private void assignSubstitute(Role role) {
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.substitutes = List.of(new Substitute(4, 3, role));
        cluster.sendImage();
        cluster.waitUntil(() -> fourth.getPartition() != null);
    }

    private void admitSubstitute() {
        assignSubstitute(Role.TEMPORARY);
        cluster.waitForProposal();
        cluster.incompleteReplicas = List.of(4);
        cluster.commitIsr(1, 2, 4);
    }

    private static List<OffsetRange> listAbsentRanges(TestBroker broker) {
        return broker.getLog().getRanges().listAbsentRanges().stream()
                .map(AbsentRange::range)
                .toList();
    }
}
