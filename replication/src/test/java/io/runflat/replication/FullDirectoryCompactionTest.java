package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.TopicConfig;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only compaction can free the space of a topic without {@code retention.bytes}. */
class FullDirectoryCompactionTest {
    private final TestCluster cluster = new TestCluster();
    private final List<TestBroker> replicas =
            cluster.replicas.stream().map(cluster::getBroker).toList();

    /** With 1,000 keys that are already compacted, the dirty ratio is below its minimum. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void compactionFreesAFullDirectory(int cleanKeyCount) {
        cluster.topicConfig =
                TopicConfig.create(Map.of("cleanup.policy", "compact", "segment.bytes", "4096"), Map.of());
        cluster.publishImage();
        setLeaseRenewal(true);
        commitKeys(IntStream.range(0, cleanKeyCount).map(index -> 100 + index));
        setLeaseRenewal(false);
        commitKeys(IntStream.range(0, 400).map(index -> index % 10));
        long sizeBytes = replicas.getFirst().getLog().getSizeBytes();
        replicas.forEach(TestBroker::reduceFreeSpaceToReserve);
        cluster.waitUntil(
                () -> replicas.stream().allMatch(broker -> broker.directory.getHealth() == DirectoryHealth.FULL));

        setLeaseRenewal(true);
        cluster.scheduler.runForMs(30_000);

        assertThat(replicas).map(broker -> broker.directory.getHealth()).containsOnly(DirectoryHealth.HEALTHY);
        assertThat(replicas.getFirst().getLog().getSizeBytes()).isLessThan(sizeBytes - 300 * TestBroker.BATCH_SIZE);
        assertThat(replicas.getFirst().getLog().getStartOffset()).isZero();
    }

    /** Compaction needs a lease. */
    private void setLeaseRenewal(boolean renewsLease) {
        replicas.forEach(broker -> broker.renewsLease = renewsLease);
        cluster.scheduler.runForMs(2_000);
    }

    private void commitKeys(IntStream keys) {
        keys.forEach(key -> cluster.commitValues(encodeRecord(key, 0)));
        cluster.scheduler.runForMs(10_000);
    }
}
