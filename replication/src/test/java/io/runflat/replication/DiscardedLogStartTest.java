package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.TopicConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Broker 3 wins a forced election. Broker 2 rejoins the ISR from the discarded history, which appended further records
 * and then raised the log start, as the group log does after a snapshot.
 */
class DiscardedLogStartTest {
    private static final int LAST_OFFSET_DELTA_INDEX = 23;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @Test
    void forcedLeaderKeepsTheRecordsBelowADiscardedLogStart() {
        commitRange(0, 10);
        discardDeletion(5);

        assertThat(third.readCommitted()).isEqualTo(listValues(0, 10));
    }

    @Test
    void nextLeaderKeepsTheRecordsBelowADiscardedLogStart() {
        commitRange(0, 10);
        discardDeletion(5);
        cluster.electLeader(2, List.of(2, 3));
        cluster.waitForCatchUp(3);

        assertThat(second.readCommitted()).isEqualTo(listValues(0, 10));
    }

    /**
     * Broker 2 has removed the segments and epoch markers of the deleted records, and has its first batch only on disk.
     */
    @Test
    void restartedFollowerRestoresDeletedSegmentsAndEpochs() {
        cluster.topicConfig = TopicConfig.create(Map.of("segment.bytes", "4096"), Map.of());
        cluster.publishImage();
        for (int offset = 0; offset < 2_000; offset += 20) {
            commitRange(offset, offset + 20);
            cluster.repeatElection(1);
        }
        stopThird();
        commitRange(2_000, 3_000);
        deleteRecords(1_900);
        assertThat(second.getLog().getEpochHistory().findEpochEnd(0)).isNull();
        restartSecond();
        forceElectionOfThird();
        restartSecond();

        assertThat(second.getLog().getRanges().isComplete()).isTrue();
        assertThat(second.readCommitted()).isEqualTo(listValues(0, 2_000));
    }

    @Test
    void compactedFollowerRestoresTheDeletedKeys() {
        commitCompactedPrefix();
        stopThird();
        deleteRecords(50);
        forceElectionOfThird();

        assertThat(second.getLog().getRanges().isComplete()).isTrue();
        assertThat(second.readCommitted())
                .isEqualTo(LongStream.of(listKeyedRecords()).boxed().toList());
    }

    /** No replica has the deleted records, so a lower log start would make them a lost range. */
    @Test
    void incompleteLeaderAdoptsTheDeletionOfItsAbsentOffsets() {
        commitRangeThatThirdSkips();
        deleteRecords(5);
        forceElectionOfThird();

        assertThat(third.readCommitted()).isEqualTo(listValues(5, 10));
        assertThat(second.readCommitted()).isEqualTo(listValues(5, 10));
    }

    /** Otherwise a replica that has missed the deletion could supply the leader, but not broker 2. */
    @Test
    void incompleteLeaderAdoptsTheDeletionWithoutABackfill() {
        commitRangeThatThirdSkips();
        deleteRecords(5);
        second.fenced = true;
        forceElectionOfThird();

        assertThat(third.getLog().getStartOffset()).isEqualTo(5);
        assertThat(second.getLog().getStartOffset()).isEqualTo(5);
    }

    @Test
    void followerBackfillsTheWholeBatchIfItsStartIsInsideAGap() {
        commitCompactedPrefix();
        commitBatchOfTenOffsets(encodeRecord(100, 1));
        commitBatchOfTenOffsets(encodeRecord(100, 2));
        deleteAndCompactWithoutThird();
        assertThat(second.readRecords()).containsExactly(encodeRecord(100, 2));
        forceElectionOfThird();

        assertThat(second.getLog().getRanges().listAbsentRanges()).isEmpty();
        assertThat(second.readRecords()).hasSize(102).isEqualTo(third.readRecords());
    }

    /**
     * A lower start would make the batch absent, although its offsets from the start on may have no other good copy.
     */
    @Test
    void followerKeepsThePartlyDeletedBatchIfTheWinnerIsDamaged() {
        commitCompactedPrefix();
        commitBatchOfTenOffsets(encodeRecord(100, 1));
        commitBatchOfTenOffsets(encodeRecord(101, 1));
        deleteAndCompactWithoutThird();
        third.reportedDamage = List.of(TestCluster.PARTITION_ID);
        forceElectionOfThird();

        assertThat(second.getLog().getStartOffset()).isEqualTo(105);
        assertThat(third.getLog().getStartOffset()).isEqualTo(105);
    }

    /** An adoption would also delete the intact records, such as the group log's only snapshot. */
    @Test
    void corruptWinnerKeepsItsIntactRecordsBelowADiscardedLogStart() throws IOException {
        commitRange(0, 1_500);
        stopThird();
        deleteRecords(1_000);
        Path segment = third.fileSystem.listFiles().stream()
                .filter(file -> file.toString().endsWith(".log"))
                .findFirst()
                .orElseThrow();
        third.fileSystem.corruptByte(segment, 10_000);
        cluster.isolate(3);
        third.start();
        cluster.publishImage();
        cluster.waitUntil(() -> third.getLog().getDamage().findCorruptRange(0) != null);
        long intactOffset = third.getLog().getDamage().findCorruptRange(0).endOffset();
        first.crash();
        electThird();
        cluster.network.unblockAllLinks();
        admitSecond();

        assertThat(third.getLog().getStartOffset()).isZero();
        assertThat(second.readRange(intactOffset, 1_500)).isEqualTo(listValues(intactOffset, 1_500));
    }

    @Test
    void leaderThatStillBackfillsKeepsTheLoweredStart() {
        commitRange(0, 10);
        stopThird();
        deleteRecords(5);
        restartWinnerDuringBackfill();

        assertThat(List.of(first, second, third))
                .allSatisfy(broker -> assertThat(broker.readCommitted()).isEqualTo(listValues(0, 10)));
    }

    /**
     * The metadata shows only that the winner is incomplete, not that its absent range is above the deleted offsets.
     */
    @Test
    @ExpectedToFail(value = "backfilling-leader-adopts-reverted-deletion", withExceptions = AssertionError.class)
    void successorOfAnIncompleteWinnerKeepsTheLoweredStart() {
        commitRange(0, 10);
        commitRangeThatThirdSkips();
        deleteRecords(5);
        restartWinnerDuringBackfill();

        assertThat(second.getLog().getStartOffset()).isZero();
    }

    /** Broker 1 counts the stopped winner as a source, so it lowers the last log start that records the deletion. */
    @Test
    @ExpectedToFail(value = "reverted-deletion-becomes-lost-range", withExceptions = AssertionError.class)
    void deletedOffsetsDoNotBecomeALostRangeIfTheWinnerIsLost() {
        commitRange(0, 10);
        stopThird();
        deleteRecords(5);
        crashWinnerDuringBackfill();
        // The empty broker 4 replaces the winner.
        cluster.replicas = List.of(1, 2, 4);
        cluster.unadmittedReplicas = List.of(4);
        cluster.commitIsr(2, 1);
        cluster.scheduler.runForMs(10_000);

        assertThat(second.readRange(5, 10)).isEqualTo(listValues(5, 10));
        assertThat(second.getPartition().findLostRange(0)).isNull();
        assertThat(second.readCommitted()).isEqualTo(listValues(5, 10));
    }

    private void restartWinnerDuringBackfill() {
        crashWinnerDuringBackfill();
        third.fenced = false;
        third.start();
        cluster.unadmittedReplicas = List.of();
        cluster.commitIsr(2, 1, 3);
        cluster.scheduler.runForMs(10_000);
    }

    /**
     * Broker 2 leads with a lowered start and without the records when broker 1 returns. No backfill asks a fenced
     * broker.
     */
    private void crashWinnerDuringBackfill() {
        second.fenced = true;
        third.fenced = true;
        forceElectionOfThird();
        assertThat(second.getLog().getRanges().isComplete()).isFalse();
        third.crash();
        second.fenced = false;
        cluster.incompleteReplicas = cluster.incompleteReplicas.isEmpty() ? List.of(2) : List.of(2, 3);
        first.start();
        cluster.electLeader(2, List.of(2));
        cluster.waitUntil(() -> first.getLog().getEndEpoch() == cluster.leaderEpoch);
    }

    private void commitCompactedPrefix() {
        cluster.replicas.forEach(brokerId -> cluster.getBroker(brokerId).renewsLease = true);
        cluster.topicConfig =
                TopicConfig.create(Map.of("cleanup.policy", "compact,delete", "segment.ms", "500"), Map.of());
        cluster.publishImage();
        cluster.commitValues(listKeyedRecords());
        cluster.waitUntil(() -> cluster.replicas.stream()
                .allMatch(id -> cluster.getBroker(id).getLog().getRanges().getCompactedEndOffset() > 50));
    }

    private static long[] listKeyedRecords() {
        return LongStream.range(0, 100).map(key -> encodeRecord((int) key, 1)).toArray();
    }

    private void commitBatchOfTenOffsets(long value) {
        ByteBuf batch =
                first.createBatch(value, RecordBatches.NO_PRODUCER_ID, -1, -1).setInt(LAST_OFFSET_DELTA_INDEX, 9);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, RecordBatches.getMaxTimestamp(batch, 0));
        assertThat(cluster.waitForResult(first.appendBatch(batch, 1)).error).isEqualTo(PartitionError.NONE);
    }

    private void deleteAndCompactWithoutThird() {
        third.renewsLease = false;
        stopThird();
        deleteRecords(105);
        cluster.waitUntil(() -> second.getLog().getRanges().getCompactedEndOffset() >= 110);
    }

    private void commitRangeThatThirdSkips() {
        cluster.waitForCatchUp(3);
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        long endOffset = first.getLog().getEndOffset();
        commitRange(endOffset, endOffset + 10);
        cluster.incompleteReplicas = List.of(3);
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1_000, 0);
        stopThird();
        cluster.network.unblockAllLinks();
    }

    private void discardDeletion(long startOffset) {
        stopThird();
        commitRange(10, 20);
        deleteRecords(startOffset);
        forceElectionOfThird();
    }

    private void stopThird() {
        cluster.waitUntil(
                () -> third.getLog().getDurableOffset() == first.getLog().getEndOffset());
        third.crash();
        cluster.commitIsr(1, 2);
    }

    private void restartSecond() {
        second.crash();
        second.start();
        cluster.publishImage();
    }

    private void deleteRecords(long startOffset) {
        List<PartitionError> results = new ArrayList<>();
        first.execute(() -> first.getPartition().advanceLogStartOffset(startOffset, 5_000, results::add));
        cluster.waitUntil(() -> !results.isEmpty());
        assertThat(results).containsExactly(PartitionError.NONE);
    }

    private void forceElectionOfThird() {
        first.crash();
        third.start();
        electThird();
        admitSecond();
    }

    private void electThird() {
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.unadmittedReplicas = List.of(1, 2);
        cluster.electLeader(3, List.of(3));
    }

    private void admitSecond() {
        cluster.waitUntil(() -> second.getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.unadmittedReplicas = List.of(1);
        cluster.commitIsr(3, 2);
        cluster.waitForCatchUp(2);
        cluster.scheduler.runForMs(10_000);
    }

    private void commitRange(long startValue, long endValue) {
        cluster.commitValues(LongStream.range(startValue, endValue).toArray());
    }

    private static List<Long> listValues(long startValue, long endValue) {
        return LongStream.range(startValue, endValue).boxed().toList();
    }
}
