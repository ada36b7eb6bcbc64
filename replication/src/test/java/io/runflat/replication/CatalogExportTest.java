package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.TopicId;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.catalog.ReplicaCatalog;
import io.runflat.replication.catalog.TopicCatalog;
import io.runflat.storage.file.Checksums;
import io.runflat.testkit.store.SimulatedObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tiered partition with three committed records that have no object. */
class CatalogExportTest {
    private final TestCluster cluster = new TestCluster();
    private final SimulatedObjectStore store = new SimulatedObjectStore(cluster.scheduler);

    @BeforeEach
    void exportCatalogs() {
        List<TestBroker> brokers = List.of(cluster.getBroker(1), cluster.getBroker(2), cluster.getBroker(3));
        for (TestBroker broker : brokers) {
            broker.renewsLease = true;
            broker.connectObjectStore(store);
        }
        cluster.topicConfig = TopicConfig.create(Map.of("remote.storage.enable", "true"), Map.of());
        cluster.publishImage();
        cluster.commitValues(0, 1, 2);
        brokers.forEach(TestBroker::startCatalogExporter);
        cluster.scheduler.runForMs(15_000);
    }

    @Test
    void wipedBrokerKeepsItsHighWatermarkUntilItHasCaughtUp() {
        TestBroker follower = cluster.getBroker(2);
        follower.crash();
        follower.fileSystem.wipeDisk();
        follower.start();
        cluster.isolate(2);
        cluster.publishImage();
        follower.startCatalogExporter();
        cluster.scheduler.runForMs(15_000);
        assertThat(listHighWatermarks(2)).containsExactlyInAnyOrder(0L, 3L);

        cluster.network.unblockAllLinks();
        cluster.electLeader(1, List.of(1, 3));
        cluster.commitValues(3);
        cluster.scheduler.runForMs(25_000);
        assertThat(listHighWatermarks(2)).containsExactly(4L);
    }

    @Test
    void onlyALeaderWithALeaseRenewsItsExportTime() {
        long timeMs = readCatalog(1).leaderships().getFirst().timeMs();
        cluster.scheduler.runForMs(12_000);
        assertThat(readCatalog(1).leaderships().getFirst().timeMs()).isGreaterThanOrEqualTo(timeMs + 10_000);
        assertThat(readCatalog(2).leaderships()).isEmpty();

        cluster.getBroker(1).renewsLease = false;
        cluster.scheduler.runForMs(30_000);
        List<ReplicaCatalog.Leadership> leaderships = readCatalog(1).leaderships();
        cluster.scheduler.runForMs(30_000);
        assertThat(readCatalog(1).leaderships()).hasSize(1).isEqualTo(leaderships);
    }

    @Test
    void catalogKeepsATopicThatTheMetadataHasLostWhileLogsAreRetained() {
        TopicId lostId = cluster.topicId;
        BrokerOverrides normal = cluster.overrides;
        cluster.overrides = new BrokerOverrides(
                new TreeMap<>(Map.of(BrokerOverrides.CLUSTER_DEFAULT, Map.of("retain.unassigned.logs", "true"))));
        cluster.topicId = new TopicId(77, 77);
        cluster.publishImage();
        cluster.scheduler.runForMs(25_000);

        assertThat(listTopicIds()).containsExactly(cluster.topicId, lostId);
        assertThat(readCatalog(1).replicas())
                .anyMatch(replica -> replica.partitionId().topicId().equals(lostId));

        cluster.overrides = normal;
        cluster.publishImage();
        cluster.scheduler.runForMs(15_000);
        assertThat(listTopicIds()).containsExactly(cluster.topicId);
    }

    /** Broker 4 is not among the three usual exporters, which have stopped. */
    @Test
    void anyBrokerReplacesACatalogOfTopicsThatHasFallenBehind() {
        TestBroker spare = cluster.getBroker(4);
        spare.connectObjectStore(store);
        cluster.publishImage();
        spare.startCatalogExporter();
        List.of(1, 2, 3).forEach(id -> cluster.getBroker(id).process.pause());
        cluster.topicId = new TopicId(77, 77);
        cluster.publishImage(4);

        cluster.scheduler.runForMs(26_000);

        assertThat(listTopicIds()).containsExactly(cluster.topicId);
    }

    /** The rejected deletions also leave more catalogs than one page of a listing has. */
    @Test
    void rejectedDeletionsNeitherRepeatAnExportNorHideTheLatestOne() {
        store.rejectDeletions();
        cluster.scheduler.runForMs(80_000);
        assertThat(store.getObjects().keySet())
                .filteredOn(key -> key.contains(ReplicaCatalog.PREFIX + "1/"))
                .hasSizeBetween(7, 10);
        cluster.commitValues(3);
        cluster.scheduler.runForMs(15_000);

        restartWithEmptyDisk(1);

        assertThat(listHighWatermarks(1)).contains(4L);
    }

    @Test
    void undecodableCatalogIsReplaced() {
        byte[] value = {-1};
        String key = store.getObjects().keySet().stream()
                .filter(name -> name.contains(ReplicaCatalog.PREFIX + "2/"))
                .findFirst()
                .orElseThrow();
        store.getObjects().remove(key);
        store.getObjects()
                .put(
                        key.replaceFirst(
                                "-\\d+-[0-9a-f]{8}$",
                                "-1-%08x".formatted(Checksums.computeChecksum(0, ByteBuffer.wrap(value), 0, 1))),
                        value);

        restartWithEmptyDisk(2);

        assertThat(listHighWatermarks(2)).containsExactly(0L);
    }

    private void restartWithEmptyDisk(int brokerId) {
        TestBroker broker = cluster.getBroker(brokerId);
        broker.crash();
        broker.fileSystem.wipeDisk();
        broker.start();
        cluster.isolate(brokerId);
        cluster.leader = 3;
        cluster.leaderEpoch++;
        cluster.publishImage();
        broker.startCatalogExporter();
        cluster.scheduler.runForMs(15_000);
    }

    private List<TopicId> listTopicIds() {
        return TopicCatalog.CODEC.decode(readLatestObject(TopicCatalog.PREFIX)).topics().stream()
                .map(TopicCatalog.Topic::id)
                .toList();
    }

    private List<Long> listHighWatermarks(int brokerId) {
        return readCatalog(brokerId).replicas().stream()
                .map(replica -> replica.highWatermark().offset())
                .toList();
    }

    private ReplicaCatalog readCatalog(int brokerId) {
        return ReplicaCatalog.CODEC.decode(readLatestObject(ReplicaCatalog.PREFIX + brokerId + "/"));
    }

    private byte[] readLatestObject(String prefix) {
        return store.getObjects().descendingMap().entrySet().stream()
                .filter(entry -> entry.getKey().contains(prefix))
                .findFirst()
                .orElseThrow()
                .getValue();
    }
}
