package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.TopicConfig;
import io.runflat.replication.catalog.ReplicaCatalog;
import io.runflat.testkit.store.SimulatedObjectStore;
import java.util.List;
import java.util.Map;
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

    private List<Long> listHighWatermarks(int brokerId) {
        return readCatalog(brokerId).replicas().stream()
                .map(replica -> replica.highWatermark().offset())
                .toList();
    }

    private ReplicaCatalog readCatalog(int brokerId) {
        return ReplicaCatalog.CODEC.decode(store.getObjects().descendingMap().entrySet().stream()
                .filter(entry -> entry.getKey().contains(ReplicaCatalog.PREFIX + brokerId + "/"))
                .findFirst()
                .orElseThrow()
                .getValue());
    }
}
