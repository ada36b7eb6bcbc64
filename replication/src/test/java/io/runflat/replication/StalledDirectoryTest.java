package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.PartitionLog;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fourth broker follows ten partitions in each of two directories, and the first directory stalls. */
class StalledDirectoryTest {
    private static final int RECORD_COUNT = 50;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);
    private final TestBroker fourth = cluster.getBroker(4);

    @BeforeEach
    void addReplicas() {
        fourth.crash();
        fourth.hasSecondDirectory = true;
        fourth.renewsLease = true;
        fourth.start();
        cluster.partitionCount = 20;
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.unadmittedReplicas = List.of(4);
        cluster.publishImage();
        cluster.scheduler.runForMs(2_000);
        assertThat(listLogs(fourth.secondDirectory)).hasSize(10);
    }

    @Test
    void healthyDirectoryIsCompacted() {
        listLogs(fourth.directory).forEach(this::commitRecords);
        listLogs(fourth.secondDirectory).forEach(this::commitRecords);
        cluster.topicConfig = TopicConfig.create(Map.of("segment.ms", "500"), Map.of());
        cluster.publishImage();
        cluster.scheduler.runForMs(10_000);

        fourth.setDiskStalled(true);
        cluster.topicConfig = TopicConfig.create(Map.of("segment.ms", "500", "cleanup.policy", "compact"), Map.of());
        cluster.publishImage();
        cluster.scheduler.runForMs(20_000);
        assertThat(fourth.directory.getHealth()).isEqualTo(DirectoryHealth.DEGRADED);
        assertThat(listLogs(fourth.secondDirectory)).allMatch(StalledDirectoryTest::isCompacted);

        fourth.setDiskStalled(false);
        cluster.scheduler.runForMs(60_000);
        assertThat(listLogs(fourth.directory)).allMatch(StalledDirectoryTest::isCompacted);
    }

    @Test
    void healthyDirectoryIsBackfilled() {
        cluster.isolate(4);
        fourth.fenced = true;
        cluster.publishImage();
        for (DataDirectory directory : List.of(fourth.directory, fourth.secondDirectory)) {
            for (PartitionLog log : listLogs(directory)) {
                commitRecords(log);
                log.skipTo(leader.getLog().createCommittedSnapshot(), 1, 0);
                cluster.scheduler.runForMs(100);
            }
        }

        fourth.setDiskStalled(true);
        fourth.fenced = false;
        cluster.network.unblockAllLinks();
        cluster.publishImage();
        cluster.waitUntil(() -> fourth.directory.getHealth() == DirectoryHealth.DEGRADED);
        fourth.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.publishImage();
        cluster.scheduler.runForMs(10_000);
        assertThat(listLogs(fourth.secondDirectory)).allMatch(StalledDirectoryTest::isComplete);

        fourth.setDiskStalled(false);
        cluster.scheduler.runForMs(60_000);
        assertThat(listLogs(fourth.directory)).allMatch(StalledDirectoryTest::isComplete);
    }

    private void commitRecords(PartitionLog log) {
        leader.selectPartition(log.getPartitionId().index());
        cluster.commitValues(IntStream.range(0, RECORD_COUNT)
                .mapToLong(value -> encodeRecord(0, value))
                .toArray());
        cluster.scheduler.runForMs(100);
    }

    private static List<PartitionLog> listLogs(DataDirectory directory) {
        return List.copyOf(directory.getLogStore(0).getLogs());
    }

    private static boolean isCompacted(PartitionLog log) {
        return log.getRanges().listHeldRanges().stream()
                .anyMatch(held -> held.times().compaction().cleanOffset() > 0);
    }

    private static boolean isComplete(PartitionLog log) {
        return log.getRanges().listAbsentRanges().isEmpty();
    }
}
