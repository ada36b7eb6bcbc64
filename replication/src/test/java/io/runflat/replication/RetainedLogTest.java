package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.controller.protocol.ReportPositionsRequest;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.LogStore;
import io.runflat.storage.PartitionLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void unassignedLogAnswersALogSearchEvenIfTheSettingIsRemoved() {
        cluster.commitValues(1, 2, 3);
        cluster.waitForCatchUp(3);
        LogPosition position = cluster.getBroker(3).getLog().getEndPosition();
        cluster.replicas = List.of(1, 2);
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 2;
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        stopRetaining();
        cluster.positionReports.clear();
        cluster.scheduler.runForMs(1_000);

        assertThat(findLastReport(3).answers())
                .map(ReportPositionsRequest.Answer::position)
                .containsExactly(position);
        assertThat(findLastReport(4).answers()).isEmpty();
        assertThat(findLastReport(4).search().metadataVersion())
                .isEqualTo(findLastReport(3).search().metadataVersion());

        cluster.electLeader(1, List.of(1));
        cluster.positionReports.clear();
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.positionReports).isEmpty();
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
        otherStore.createLog(TestCluster.PARTITION_ID).appendMarker(1);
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
        newerLog.appendMarker(1);
        LogPosition newerPosition = newerLog.getEndPosition();
        assertThat(newerPosition).isGreaterThan(third.getLog().getEndPosition());

        startLogSearch();

        ReportPositionsRequest.Answer answer = findLastReport(3).answers().getFirst();
        assertThat(answer.position()).isEqualTo(newerPosition);
        assertThat(answer.directoryId()).isEqualTo(third.secondDirectory.getId());

        cluster.electLeader(3, List.of(3));
        cluster.waitUntil(() -> newerLog.getEndEpoch() == cluster.leaderEpoch);
    }

    /** Controllers that continued from an old disk gave leader epoch 1 to another broker than the lost entries did. */
    @Test
    @ExpectedToFail(value = "reused-leader-epoch-diverges", withExceptions = AssertionError.class)
    void replicasAgreeAfterTwoHistoriesUsedOneLeaderEpoch() {
        TestBroker third = cluster.getBroker(3);
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.commitIsr(1, 2, 3, 4);
        cluster.commitValues(1);
        cluster.replicas.forEach(cluster::waitForCatchUp);
        cluster.electLeader(1, List.of(1, 2), 1, 2);
        cluster.commitValues(10, 11, 12);
        cluster.leaderEpoch--;
        cluster.electLeader(3, List.of(3, 4), 3, 4);
        cluster.commitValues(20, 21);
        cluster.scheduler.runForMs(1_000);
        cluster.replicas.stream().map(cluster::getBroker).forEach(broker -> {
            broker.crash();
            broker.start();
        });

        startLogSearch();
        cluster.electLeader(1, List.of(1));
        cluster.waitUntil(() -> third.getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.commitIsr(1, 3);
        cluster.waitForCatchUp(3);

        assertThat(third.readCommitted()).isEqualTo(leader.readCommitted());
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
