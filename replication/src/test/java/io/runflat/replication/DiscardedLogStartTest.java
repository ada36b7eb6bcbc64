package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Broker 3 wins a forced election, and has missed a deletion that broker 2 has applied. */
class DiscardedLogStartTest {
    private static final int LAST_OFFSET_DELTA_INDEX = 23;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @Test
    void forcedLeaderServesNoDeletedRecordBeforeAPeerReturns() {
        commitRange(0, 10);
        stopThird();
        deleteRecords(5);
        first.crash();
        second.crash();
        third.start();
        electThird();

        assertThat(third.getLog().getStartOffset())
                .isEqualTo(Math.min(5, third.getLog().getCommittedOffset()));
        assertThat(third.getPartition().getCommittedLogStartOffset()).isIn(Partition.UNKNOWN_OFFSET, 5L);
    }

    @Test
    void forcedLeaderAppliesTheDeletionWithoutAReplicaThatHasIt() {
        commitRange(0, 10);
        stopThird();
        deleteRecords(5);
        first.crash();
        second.crash();
        third.start();
        cluster.minInsyncReplicas = 1;
        electThird();
        cluster.scheduler.runForMs(3_000);

        assertThat(third.readCommitted()).isEqualTo(listValues(5, 10));
        assertThat(third.getPartition().getCommittedLogStartOffset()).isEqualTo(5);
    }

    @Test
    void deletionAboveTheEndOfTheWinnerSparesTheReusedOffsets() {
        commitRange(0, 10);
        discardDeletion(15);
        commitRange(100, 110);
        cluster.electLeader(2, List.of(2, 3));
        cluster.waitForCatchUp(3);

        assertThat(List.of(second, third))
                .allSatisfy(broker -> assertThat(broker.readCommitted()).isEqualTo(listValues(100, 110)));
    }

    /** Broker 1 was down since the first forced election, so it still has the records that this one discarded. */
    @Test
    void deletionSparesOtherRecordsThatASecondForcedElectionRestores() {
        commitRange(0, 10);
        stopThird();
        commitRange(10, 20);
        forceElectionOfThird();
        commitRange(100, 105);
        cluster.storeDeletedPrefix(new LogPosition(cluster.leaderEpoch, 15));
        List.of(second, third).forEach(TestBroker::crash);
        first.start();
        cluster.minInsyncReplicas = 1;
        forceElection(first, List.of(2, 3));
        cluster.scheduler.runForMs(3_000);

        assertThat(first.readCommitted()).isEqualTo(listValues(10, 20));
    }

    /** The metadata has no fork for a forced election of release 0.3.0, or for one in lost entries. */
    @Test
    @ExpectedToFail(value = "deletion-covers-restored-records-without-a-fork", withExceptions = AssertionError.class)
    void deletionSparesRestoredRecordsIfTheFirstForcedElectionHasNoFork() {
        commitRange(0, 10);
        stopThird();
        commitRange(10, 20);
        forceElectionOfThird();
        cluster.deletedPrefixes = DeletedPrefixes.EMPTY;
        commitRange(100, 105);
        cluster.storeDeletedPrefix(new LogPosition(cluster.leaderEpoch, 15));
        List.of(second, third).forEach(TestBroker::crash);
        first.start();
        cluster.minInsyncReplicas = 1;
        forceElection(first, List.of(2, 3));
        cluster.scheduler.runForMs(3_000);

        assertThat(first.readCommitted()).isEqualTo(listValues(10, 20));
    }

    /** The follower's log start is above the end of the winner's log, so it replaces its log without reporting it. */
    @Test
    @ExpectedToFail(value = "forced-winner-serves-expired-records", withExceptions = AssertionError.class)
    void forcedWinnerServesNoRecordThatWasReportedAsExpired() {
        commitRange(0, 10);
        stopThird();
        commitRange(10, 20);
        raiseLogStart(15);
        forceElectionOfThird();

        assertThat(third.readCommitted()).isEmpty();
    }

    @Test
    void leaderAdoptsTheExpiryOfAReturningFollower() {
        commitRange(0, 10);
        stopThird();
        commitRange(10, 20);
        raiseLogStart(5);
        forceElectionOfThird();

        assertThat(List.of(second, third))
                .allSatisfy(broker -> assertThat(broker.readCommitted()).isEqualTo(listValues(5, 10)));
    }

    /** The trim depends on a snapshot among the discarded entries. */
    @Test
    void forcedLeaderOfTheOffsetsTopicKeepsTheEntriesBelowADiscardedTrim() {
        useOffsetsTopic();
        commitRange(0, 10);
        stopThird();
        commitRange(10, 20);
        raiseLogStart(5);
        forceElectionOfThird();
        assertThat(third.readCommitted()).isEqualTo(listValues(0, 10));
        cluster.electLeader(2, List.of(2, 3));
        cluster.waitForCatchUp(3);

        assertThat(second.readCommitted()).isEqualTo(listValues(0, 10));
    }

    @Test
    void leaderOfTheOffsetsTopicAdoptsTheTrimOfItsAbsentOffsets() {
        useOffsetsTopic();
        commitRangeThatThirdSkips();
        raiseLogStart(5);
        forceElectionOfThird();

        assertThat(third.readCommitted()).isEqualTo(listValues(5, 10));
    }

    /** Two metadata histories may have used the epoch, so the follower may have deleted other records. */
    @Test
    void leaderAdoptsNoLogStartWithoutACommonMarkerId() {
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        for (TestBroker broker : List.of(second, third)) {
            ByteBuf batch = broker.createBatch(broker.id, RecordBatches.NO_PRODUCER_ID, -1, -1);
            RecordBatches.setPosition(batch, 0, cluster.leaderEpoch, 0);
            broker.getLog().appendEpochMarker(cluster.leaderEpoch, EpochMarker.UNKNOWN_ID);
            broker.getLog().appendBatch(batch, 0, batch.readableBytes());
            broker.getLog().advanceCommittedOffset(1);
        }
        second.getLog().advanceStartOffset(1, () -> {});
        first.crash();
        electThird();
        admitSecond();

        assertThat(List.of(second, third))
                .allSatisfy(broker -> assertThat(broker.readCommitted()).containsExactly(3L));
    }

    /** Broker 2 has removed the segments and epoch markers of the deleted records. */
    @Test
    void restartedFollowerKeepsTheDeletionOfSegmentsAndEpochs() {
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
        assertThat(List.of(second, third))
                .allSatisfy(broker -> assertThat(broker.readCommitted()).isEqualTo(listValues(1_900, 2_000)));
    }

    @Test
    void compactedReplicasRestoreNoDeletedKey() {
        commitCompactedPrefix();
        stopThird();
        deleteRecords(50);
        forceElectionOfThird();

        assertThat(second.getLog().getRanges().isComplete()).isTrue();
        assertThat(List.of(second, third))
                .allSatisfy(broker -> assertThat(broker.readCommitted())
                        .isEqualTo(LongStream.of(listKeyedRecords())
                                .skip(50)
                                .boxed()
                                .toList()));
    }

    @Test
    void incompleteLeaderAdoptsTheDeletionOfItsAbsentOffsets() {
        commitRangeThatThirdSkips();
        raiseLogStart(5);
        forceElectionOfThird();

        assertThat(third.readCommitted()).isEqualTo(listValues(5, 10));
        assertThat(second.readCommitted()).isEqualTo(listValues(5, 10));
    }

    @Test
    void incompleteLeaderAdoptsTheDeletionWithoutABackfill() {
        commitRangeThatThirdSkips();
        raiseLogStart(5);
        second.fenced = true;
        forceElectionOfThird();

        assertThat(third.getLog().getStartOffset()).isEqualTo(5);
        assertThat(second.getLog().getStartOffset()).isEqualTo(5);
    }

    @Test
    void replicasKeepALogStartInsideAGap() {
        commitCompactedPrefix();
        commitBatchOfTenOffsets(encodeRecord(100, 1));
        commitBatchOfTenOffsets(encodeRecord(100, 2));
        deleteAndCompactWithoutThird();
        assertThat(second.readRecords()).containsExactly(encodeRecord(100, 2));
        forceElectionOfThird();

        assertThat(second.getLog().getRanges().listAbsentRanges()).isEmpty();
        assertThat(third.getLog().getStartOffset()).isEqualTo(105);
        assertThat(second.readRecords()).containsExactly(encodeRecord(100, 2));
    }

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

    /** An adoption would also delete the intact entries, such as the only snapshot. */
    @Test
    void corruptWinnerOfTheOffsetsTopicKeepsItsIntactEntriesBelowADiscardedTrim() throws IOException {
        useOffsetsTopic();
        commitRange(0, 1_500);
        stopThird();
        raiseLogStart(1_000);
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
        // The follower can copy the log once every replica has confirmed the loss of the corrupt range.
        first.start();
        cluster.publishImage();
        admitSecond();

        assertThat(third.getLog().getStartOffset()).isZero();
        assertThat(second.readRange(intactOffset, 1_500)).isEqualTo(listValues(intactOffset, 1_500));
    }

    /** The winner does not know of its damage, which may start below the follower's log. */
    @ParameterizedTest
    @ValueSource(ints = {10, 53})
    void followerOfTheOffsetsTopicKeepsItsLogUntilTheWinnerHasAGoodCopy(int trimOffset) throws IOException {
        useOffsetsTopic();
        commitRange(0, 1_500);
        stopThird();
        raiseLogStart(trimOffset);
        first.crash();
        RepairTest.corruptSegment(third, 10_000);
        third.storageConfig = third.storageConfig.withScrub(StorageConfig.Scrub.DISABLED);
        third.start();
        // The repair cannot use a fenced peer.
        second.fenced = true;
        electThird();
        cluster.scheduler.runForMs(5_000);
        second.fenced = false;
        cluster.publishImage();
        cluster.scheduler.runForMs(10_000);

        assertThat(third.readRange(trimOffset, 1_000)).isEqualTo(listValues(trimOffset, 1_000));
        first.start();
        cluster.publishImage();
        admitSecond();
        assertThat(second.readRange(trimOffset, 1_500)).isEqualTo(listValues(trimOffset, 1_500));
    }

    @Test
    void successorOfTheWinnerKeepsTheDeletion() {
        commitRange(0, 10);
        stopThird();
        deleteRecords(5);
        restartWinner();

        assertThat(List.of(first, second, third))
                .allSatisfy(broker -> assertThat(broker.readCommitted()).isEqualTo(listValues(5, 10)));
    }

    @Test
    void successorOfAnIncompleteWinnerKeepsTheDeletion() {
        commitRange(0, 10);
        commitRangeThatThirdSkips();
        deleteRecords(5);
        restartWinner();

        assertThat(List.of(first, second, third))
                .allSatisfy(broker -> assertThat(broker.readCommitted()).isEqualTo(listValues(5, 20)));
    }

    @Test
    void deletedOffsetsDoNotBecomeALostRangeIfTheWinnerIsLost() {
        commitRange(0, 10);
        stopThird();
        deleteRecords(5);
        crashWinner();
        // The empty broker 4 replaces the winner.
        cluster.replicas = List.of(1, 2, 4);
        cluster.unadmittedReplicas = List.of(4);
        cluster.commitIsr(2, 1);
        cluster.scheduler.runForMs(10_000);

        assertThat(second.readRange(5, 10)).isEqualTo(listValues(5, 10));
        assertThat(second.getPartition().findLostRange(0)).isNull();
        assertThat(second.readCommitted()).isEqualTo(listValues(5, 10));
    }

    private void restartWinner() {
        crashWinner();
        third.fenced = false;
        third.start();
        cluster.unadmittedReplicas = List.of();
        cluster.commitIsr(2, 1, 3);
        cluster.scheduler.runForMs(10_000);
    }

    /** Broker 2 leads when broker 1 returns. No backfill asks a fenced broker. */
    private void crashWinner() {
        second.fenced = true;
        third.fenced = true;
        forceElectionOfThird();
        assertThat(List.of(second, third)).allMatch(broker -> broker.getLog().getStartOffset() == 5);
        third.crash();
        second.fenced = false;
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

    private void useOffsetsTopic() {
        cluster.topicName = TopicInfo.OFFSETS_TOPIC_NAME;
        cluster.publishImage();
    }

    private void deleteRecords(long startOffset) {
        cluster.storeDeletedPrefix(new LogPosition(cluster.leaderEpoch, startOffset));
        cluster.publishImage();
        raiseLogStart(startOffset);
    }

    /** Without the metadata, as retention and trims do. */
    private void raiseLogStart(long startOffset) {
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
        forceElection(third, List.of(1, 2));
    }

    private void forceElection(TestBroker winner, List<Integer> revokedIds) {
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.deletedPrefixes = cluster.deletedPrefixes.withFork(
                cluster.forcedElectionEpoch, winner.getLog().getEndPosition());
        cluster.unadmittedReplicas = revokedIds;
        cluster.electLeader(winner.id, List.of(winner.id));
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
