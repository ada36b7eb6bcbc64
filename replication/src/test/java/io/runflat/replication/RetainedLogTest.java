package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.LogStore;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers after an accepted loss of metadata. */
class RetainedLogTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @BeforeEach
    void retainLogs() {
        cluster.replicas.forEach(brokerId -> cluster.getBroker(brokerId).renewsLease = true);
        cluster.overrides = new BrokerOverrides(new TreeMap<>(Map.of(
                BrokerOverrides.CLUSTER_DEFAULT, Map.of(BrokerSetting.RETAIN_UNASSIGNED_LOGS.getName(), "true"))));
        cluster.publishImage();
    }

    @Test
    void unassignedLogRespondsToALogSearchEvenIfTheSettingIsRemoved() {
        cluster.commitValues(1, 2, 3);
        cluster.waitForCatchUp(3);
        LogPosition position = cluster.getBroker(3).getLog().getEndPosition();
        cluster.replicas = List.of(1, 2);
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 2;
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        stopRetaining();
        cluster.positionReports.clear();
        cluster.scheduler.runForMs(1_000);

        assertThat(findLastReport(3).replies())
                .map(ReportPositionsRequest.Reply::position)
                .containsExactly(position);
        assertThat(findLastReport(4).replies()).isEmpty();
        assertThat(findLastReport(4).search().metadataVersion())
                .isEqualTo(findLastReport(3).search().metadataVersion());

        cluster.electLeader(1, List.of(1));
        cluster.positionReports.clear();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.positionReports).isEmpty();
    }

    /** The controller may not know of the failure yet, and would take the missing reply for a missing log. */
    @Test
    void brokerWithAFailedDirectoryDoesNotCompleteALogSearch() {
        leader.fileSystem.getFaults().failOperations((_, _) -> true);
        leader.append(7);
        cluster.waitUntil(() -> leader.directory.getHealth() == DirectoryHealth.FAILED);
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 2;
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        cluster.scheduler.runForMs(1_000);

        assertThat(findLastReport(1).search()).isNull();
        assertThat(findLastReport(2).search()).isNotNull();
    }

    @Test
    void retentionWaitsForTheRemovalOfTheSetting() {
        configureTopic(Map.of("retention.ms", "10000"));
        cluster.commitValues(1, 2, 3);
        cluster.scheduler.runForMs(20_000);
        assertThat(leader.getLog().getStartOffset()).isZero();

        stopRetaining();
        cluster.scheduler.runForMs(2_000);
        assertThat(leader.getLog().getStartOffset()).isEqualTo(3);
    }

    @Test
    void compactionWaitsForTheRemovalOfTheSetting() {
        configureTopic(Map.of("cleanup.policy", "compact", "segment.ms", "500"));
        cluster.commitValues(encodeRecord(0, 1), encodeRecord(0, 2));
        cluster.scheduler.runForMs(20_000);
        assertThat(leader.getLog().getRanges().getCompactedEndOffset()).isZero();

        stopRetaining();
        cluster.waitUntil(() -> leader.getLog().getRanges().getCompactedEndOffset() > 0);
    }

    @Test
    void quarantinedFilesStayUntilTheSettingIsRemoved() throws IOException {
        TestBroker third = cluster.getBroker(3);
        cluster.commitValues(LongStream.range(0, 100).toArray());
        third.crash();
        third.fileSystem.deleteIfExists(Path.of("/data/checkpoint"));
        third.start();
        int fileCount = third.directory.getQuarantinedFileCount();
        cluster.commitIsr(1, 2);
        cluster.waitForCatchUp(3);
        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runForMs(1_000);
        assertThat(third.fileSystem.listFiles())
                .filteredOn(file -> file.startsWith("/data/quarantine"))
                .isNotEmpty()
                .hasSize(fileCount);

        stopRetaining();
        cluster.scheduler.runForMs(1_000);
        assertThat(third.fileSystem.listFiles()).noneMatch(file -> file.startsWith("/data/quarantine"));
    }

    @Test
    void copyInAnotherDirectoryStaysUntilTheSettingIsRemoved() {
        TestBroker third = cluster.getBroker(3);
        cluster.commitValues(1, 2, 3);
        third.crash();
        third.hasSecondDirectory = true;
        third.start();
        LogStore otherStore = third.secondDirectory.getLogStore(0);
        otherStore.createLog(TestCluster.PARTITION_ID).appendEpochMarker(1);
        cluster.commitIsr(1, 2);
        cluster.waitForCatchUp(3);
        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runForMs(1_000);
        assertThat(otherStore.findLog(TestCluster.PARTITION_ID)).isNotNull();

        stopRetaining();
        cluster.scheduler.runForMs(1_000);
        assertThat(otherStore.findLog(TestCluster.PARTITION_ID)).isNull();
    }

    /** The lost entries moved the replica to another directory while the recorded one was absent. */
    @Test
    void logSearchUsesTheHighestCopyOfABroker() {
        TestBroker third = cluster.getBroker(3);
        cluster.commitValues(1, 2, 3);
        cluster.waitUntil(() -> third.getLog().getDurableOffset() == 3);
        third.crash();
        third.hasSecondDirectory = true;
        third.start();
        PartitionLog newerLog = third.secondDirectory.getLogStore(0).createLog(TestCluster.PARTITION_ID);
        newerLog.appendEpochMarker(1);
        LogPosition newerPosition = newerLog.getEndPosition();
        assertThat(newerPosition).isGreaterThan(third.getLog().getEndPosition());

        startLogSearch();

        ReportPositionsRequest.Reply reply = findLastReport(3).replies().getFirst();
        assertThat(reply.position()).isEqualTo(newerPosition);
        assertThat(reply.directoryId()).isEqualTo(third.secondDirectory.getId());

        cluster.electLeader(3, List.of(3));
        cluster.waitUntil(() -> newerLog.getEndEpoch() == cluster.leaderEpoch);
    }

    @Test
    void replicasAgreeAfterTwoHistoriesUsedOneLeaderEpoch() {
        TestBroker third = cluster.getBroker(3);
        forkHistories(new long[] {10, 11, 12}, new long[] {20, 21});
        restartBrokers();

        startLogSearch();
        electAndAdmitThird(1);

        assertThat(third.readCommitted()).isEqualTo(leader.readCommitted()).containsExactly(1L, 10L, 11L, 12L);
        assertThat(third.directory.getQuarantinedFileCount()).isOne();
        assertThat(cluster.getBroker(2).directory.getQuarantinedFileCount()).isZero();
    }

    /**
     * Broker 3 has led after a log search that a second acceptance from the same backup has lost. The second search is
     * forced without it, so its epoch is not below the winner's.
     */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 5", "7, 1", "7, 5"})
    void followerOfALostLogSearchCopiesTheWinner(int epochExcess, int lostRecordCount) {
        TestBroker third = cluster.getBroker(3);
        cluster.commitValues(1);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        cluster.minInsyncReplicas = 1;
        int backupEpoch = cluster.leaderEpoch;
        cluster.leaderEpoch += epochExcess;
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3), 3);
        LongStream.range(30, 30 + lostRecordCount).forEach(third::append);
        cluster.waitUntil(() -> third.getLog().getCommittedOffset() == 1 + lostRecordCount);
        cluster.scheduler.runForMs(1_000);
        third.crash();

        cluster.leaderEpoch = backupEpoch;
        cluster.forcedElectionEpoch = backupEpoch + 1;
        cluster.unadmittedReplicas = List.of(2, 3);
        cluster.electLeader(1, List.of(1), 1, 2);
        cluster.commitValues(10, 11, 12);
        third.start();
        cluster.publishImage();
        cluster.scheduler.runForMs(5_000);

        assertThat(third.readCommitted()).containsExactly(1L, 10L, 11L, 12L);
        assertThat(third.directory.getQuarantinedFileCount()).isOne();
        assertThat(cluster.getBroker(2).directory.getQuarantinedFileCount()).isZero();
    }

    @Test
    void followerWithAHigherEpochAndNoFurtherRecordsCopiesTheWinner() {
        TestBroker third = cluster.getBroker(3);
        cluster.commitValues(1);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        cluster.electLeader(1, List.of(1, 2), 1, 2);
        cluster.commitValues(10, 11);
        cluster.electLeader(3, List.of(3), 3);
        cluster.waitUntil(() -> third.getLog().getEndEpoch() == 2);

        startLogSearch();
        List<EpochMarker> markers = findLastReport(1).replies().getFirst().markers();
        assertThat(markers).map(EpochMarker::epoch).containsExactly(0, 1);
        assertThat(findLastReport(3).replies().getFirst().markers()).containsExactly(markers.getFirst());
        electAndAdmitThird(1);

        assertThat(third.readCommitted()).containsExactly(1L, 10L, 11L);
        assertThat(third.directory.getQuarantinedFileCount()).isZero();
    }

    @Test
    void replyHasMarkersUntilTheLogFollowsTheSearchWinner() {
        cluster.commitValues(1, 2, 3);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        startLogSearch();
        cluster.getBroker(2).crash();
        cluster.electLeader(2, List.of(2));
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        cluster.scheduler.runForMs(1_000);

        ReportPositionsRequest report = findLastReport(1);
        assertThat(report.search()).isNull();
        assertThat(report.replies().getFirst().markers()).hasSize(1);
    }

    @Test
    void winnerOfALogSearchAppliesTheAdoptedPrefixAfterARestart() {
        cluster.commitValues(1, 2, 3);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        startLogSearch();
        cluster.storeDeletedPrefix(new LogPosition(0, 1));
        leader.crash();
        leader.start();
        assertThat(cluster.getBroker(3).getLog().getStartOffset()).isZero();
        electAndAdmitThird(1);

        assertThat(leader.getLog().getStartOffset()).isOne();
        cluster.waitUntil(() -> cluster.getBroker(3).getLog().getStartOffset() == 1);
    }

    /** The winner has epochs 0, 1 and 2. Broker 3 has epoch 0, and epoch 2 with another marker ID. */
    @Test
    void followerThatLacksTheEpochBeforeAConflictingMarkerCopiesTheWinner() {
        TestBroker third = cluster.getBroker(3);
        cluster.commitValues(1);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        for (long value : new long[] {10, 11}) {
            cluster.electLeader(1, List.of(1, 2), 1, 2);
            cluster.commitValues(value);
        }
        cluster.leaderEpoch--;
        cluster.electLeader(3, List.of(3), 3);
        cluster.waitUntil(() -> third.getLog().getEndEpoch() == 2);

        startLogSearch();
        electAndAdmitThird(1);

        assertThat(third.readCommitted()).containsExactly(1L, 10L, 11L);
        assertThat(third.directory.getQuarantinedFileCount()).isZero();
    }

    /** The markers have passed through replication and checkpoints, and the discarded log is the longer one. */
    @Test
    void followersOfTwoHistoriesAgreeAfterCheckpoints() {
        forkHistories(
                LongStream.range(10_000, 11_000).toArray(),
                LongStream.range(20_000, 22_000).toArray());
        restartBrokers();

        startLogSearch();
        electAndAdmitThird(2);
        cluster.waitForCatchUp(4);

        assertThat(cluster.getBroker(4).readCommitted())
                .hasSize(1_001)
                .isEqualTo(cluster.getBroker(2).readCommitted());
        assertThat(cluster.getBroker(4).directory.getQuarantinedFileCount()).isOne();
    }

    /** Brokers 3 and 4 have not learned of the election, so they still serve their own history. */
    @Test
    void backfillTakesOnlyTheCommonPrefixFromAnotherHistory() {
        TestBroker second = cluster.getBroker(2);
        forkHistories(new long[] {10, 11, 12}, new long[] {20, 21, 22});
        LogSnapshot snapshot = leader.getLog().createCommittedSnapshot();
        leader.crash();
        startLogSearch();
        second.getLog().resetTo(LogSnapshot.createEmpty(LogPosition.EMPTY));
        second.getLog().skipTo(snapshot, 1_000, 0);

        cluster.electLeader(2, List.of(2), 2);
        cluster.scheduler.runForMs(5_000);
        assertThat(second.getLog().getRanges().listAbsentRanges())
                .map(AbsentRange::range)
                .containsExactly(new OffsetRange(1, 4));

        leader.start();
        cluster.publishImage();
        cluster.waitUntil(second.getLog().getRanges()::isComplete);
        assertThat(second.readCommitted()).containsExactly(1L, 10L, 11L, 12L);
    }

    /** Release 0.2.0 wrote the lost history, and this release has continued from a backup of its controllers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicasAgreeAfterThisReleaseReusedALeaderEpochWithoutAMarkerId(boolean isWinnerOld) {
        cluster.commitValues(1);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        long newId = leader.getLog().findEpochMarkerId(0);
        startLogSearch();
        appendInEpoch1(1, isWinnerOld ? EpochMarker.UNKNOWN_ID : newId, 10);
        appendInEpoch1(3, isWinnerOld ? newId : EpochMarker.UNKNOWN_ID, 30);

        electAndAdmitThird(1);

        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(1L, 10L);
    }

    /** If earlier releases wrote the logs, one history can have markers without IDs. */
    @ParameterizedTest
    @CsvSource({"0, 10", "101, 10"})
    void followerKeepsTheRecordsOfAMarkerWhoseIdAnEarlierReleaseMayHaveDropped(long winnerMarkerId, long value) {
        cluster.commitValues(1);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        startLogSearch();
        appendInEpoch1(1, winnerMarkerId, 10);
        appendInEpoch1(3, EpochMarker.UNKNOWN_ID, value);

        electAndAdmitThird(1);

        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(1L, value);
        assertThat(cluster.getBroker(3).getLog().findEpochMarkerId(1)).isEqualTo(EpochMarker.UNKNOWN_ID);
    }

    @Test
    void followerDiscardsDifferentRecordsAfterAMarkerWithoutAnId() {
        cluster.commitValues(1);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        startLogSearch();
        appendInEpoch1(1, EpochMarker.UNKNOWN_ID, 10);
        appendInEpoch1(3, EpochMarker.UNKNOWN_ID, 30);

        electAndAdmitThird(1);

        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(1L, 10L);
    }

    /** Both logs have committed an epoch without a marker ID, which is longer than one range response. */
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "15000, 1", "19999, 1", "20000, 0"})
    void followerKeepsOnlyTheCommittedRecordsThatMatchTheWinner(int equalRecordCount, int quarantinedFileCount) {
        TestBroker third = cluster.getBroker(3);
        cluster.commitValues(1);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        startLogSearch();
        leader.getLog().appendEpochMarker(1);
        third.getLog().appendEpochMarker(1);
        for (long value = 0; value < 20_000; value++) {
            cluster.waitUntil(() -> Stream.of(leader, third)
                    .allMatch(broker -> broker.directory.getLogStore(0).hasCapacity(TestBroker.BATCH_SIZE)));
            commitInEpoch1(leader, value);
            commitInEpoch1(third, value < equalRecordCount ? value : -value - 1);
        }

        electAndAdmitThird(1);
        cluster.waitUntil(third.getLog().getRanges()::isComplete);

        assertThat(third.readCommitted()).hasSize(20_001).isEqualTo(leader.readCommitted());
        assertThat(third.fileSystem.listFiles())
                .filteredOn(file -> file.startsWith("/data/quarantine"))
                .hasSize(quarantinedFileCount)
                .allMatch(
                        file -> file.toString().endsWith("_%d_20001_1_discarded.log".formatted(1 + equalRecordCount)));
    }

    private static void commitInEpoch1(TestBroker broker, long value) {
        PartitionLog log = broker.getLog();
        ByteBuf batch = broker.createBatch(value, -1, -1, -1);
        RecordBatches.setPosition(batch, 0, 1, log.getEndOffset());
        log.appendBatch(batch, 0, TestBroker.BATCH_SIZE);
        log.advanceCommittedOffset(log.getEndOffset());
    }

    private void appendInEpoch1(int brokerId, long markerId, long value) {
        TestBroker broker = cluster.getBroker(brokerId);
        ByteBuf batch = broker.createBatch(value, -1, -1, -1);
        RecordBatches.setPosition(batch, 0, 1, 1);
        broker.getLog().appendEpochMarker(1, markerId);
        broker.getLog().appendBatch(batch, 0, TestBroker.BATCH_SIZE);
    }

    @Test
    void followerCopiesTheWinnerAfterAnEpochStartedAtTwoOffsets() {
        startEpochAtTwoOffsets(101, 303);

        electAndAdmitThird(1);

        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(1L, 10L);
    }

    /** The high watermark equals the follower's end offset, which excludes a tail join, as the offsets topic does. */
    @Test
    void followerCopiesTheWinnerAfterAnEpochStartedAtTwoOffsetsWithoutMarkerIds() {
        startEpochAtTwoOffsets(EpochMarker.UNKNOWN_ID, EpochMarker.UNKNOWN_ID);

        electAndAdmitThird(1);

        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(1L, 10L);
    }

    /**
     * Starts a log search in which epoch 1 has no records, and starts at offset 2 on broker 1 and at offset 1 on broker
     * 3.
     */
    private void startEpochAtTwoOffsets(long leaderMarkerId, long followerMarkerId) {
        cluster.commitValues(1);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        startLogSearch();
        ByteBuf batch = leader.createBatch(10, -1, -1, -1);
        RecordBatches.setPosition(batch, 0, 0, 1);
        leader.getLog().appendBatch(batch, 0, TestBroker.BATCH_SIZE);
        leader.getLog().appendEpochMarker(1, leaderMarkerId);
        cluster.getBroker(3).getLog().appendEpochMarker(1, followerMarkerId);
    }

    /**
     * The lost entries give leader epoch 1 to broker 1, and controllers that continue from an old disk give it to
     * broker 3.
     */
    private void forkHistories(long[] lostValues, long[] continuedValues) {
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.commitIsr(1, 2, 3, 4);
        cluster.commitValues(1);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        cluster.electLeader(1, List.of(1, 2), 1, 2);
        cluster.commitValues(lostValues);
        cluster.leaderEpoch--;
        cluster.electLeader(3, List.of(3, 4), 3, 4);
        cluster.commitValues(continuedValues);
        cluster.scheduler.runForMs(1_000);
    }

    private void restartBrokers() {
        cluster.replicas.stream().map(cluster::getBroker).forEach(broker -> {
            broker.crash();
            broker.start();
        });
    }

    private void electAndAdmitThird(int leaderId) {
        cluster.electLeader(leaderId, List.of(leaderId));
        cluster.waitUntil(() -> cluster.getBroker(3).getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.commitIsr(leaderId, 3);
        cluster.waitForCatchUp(3);
    }

    private void startLogSearch() {
        cluster.leaderEpoch += 100;
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 2;
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        cluster.scheduler.runForMs(1_000);
    }

    private void configureTopic(Map<String, String> settings) {
        cluster.topicConfig = TopicConfig.create(settings, Map.of());
        cluster.publishImage();
    }

    private void stopRetaining() {
        cluster.overrides = BrokerOverrides.EMPTY;
        cluster.publishImage();
    }

    private ReportPositionsRequest findLastReport(int brokerId) {
        return cluster.positionReports.stream()
                .filter(report -> report.brokerId() == brokerId)
                .toList()
                .getLast();
    }
}
