package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.remote.RemoteConfig;
import io.runflat.storage.remote.StoreClient;
import io.runflat.testkit.store.SimulatedObjectStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tiered partition whose 300 records are only in objects. */
class ObjectCollectionTest {
    private static final long SWEEP_INTERVAL_MS =
            RemoteConfig.SMALL.collectionTimes().sweepIntervalMs();
    private static final String DATA_PREFIX =
            "cluster/0000000000000001/" + StoreClient.formatDataPrefix(TestCluster.PARTITION_ID);

    private final TestCluster cluster = new TestCluster();
    private final SimulatedObjectStore store = new SimulatedObjectStore(cluster.scheduler);
    private final TestBroker leader = cluster.getBroker(1);
    private List<ObjectKey> uploadedKeys;

    @BeforeEach
    void uploadRecords() {
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            cluster.getBroker(brokerId).renewsLease = true;
            cluster.getBroker(brokerId).connectObjectStore(store);
        }
        cluster.topicConfig =
                TopicConfig.create(Map.of("remote.storage.enable", "true", "local.retention.ms", "1000"), Map.of());
        cluster.publishImage();
        cluster.commitValues(LongStream.range(0, 300).toArray());
        cluster.waitUntil(() -> leader.getLog().getSizeBytes() == 0);
        uploadedKeys = listKeys();
        assertThat(uploadedKeys).hasSizeGreaterThan(2);
    }

    @Test
    void deletesOnlyObjectsThatEndByTheLogStart() {
        long startOffset = uploadedKeys.get(1).endOffset() - 1;
        advanceLogStart(startOffset);

        assertThat(cluster.deletedPrefixes.positions()).containsExactly(new LogPosition(0, startOffset));
        assertThat(listKeys()).isEqualTo(uploadedKeys.subList(1, uploadedKeys.size()));
        assertThat(leader.readRange(startOffset, 300))
                .isEqualTo(LongStream.range(startOffset, 300).boxed().toList());
    }

    @Test
    void findsAnObjectThatTheStoreWritesLate() {
        advanceLogStart(300);
        assertThat(listKeys()).isEmpty();
        addObject(uploadedKeys.getFirst());
        cluster.scheduler.runForMs(2 * SWEEP_INTERVAL_MS);
        assertThat(listKeys()).isEmpty();
    }

    @Test
    void keepsTheObjectOfALaterLeader() {
        ObjectKey key = new ObjectKey(10, 1, 0, 1, 7);
        addObject(key);
        advanceLogStart(300);
        assertThat(listKeys()).containsExactly(key);
    }

    /** Broker 3 may still have the history of epoch 1, which the forced election of epoch 2 has discarded. */
    @Test
    void keepsADiscardedHistoryUntilEveryReplicaHasJoined() {
        ObjectKey key = new ObjectKey(310, 1, 300, 1, 7);
        addObject(key);
        cluster.isolate(3);
        cluster.leaderEpoch = 1;
        cluster.deletedPrefixes = cluster.deletedPrefixes.withFork(2, new LogPosition(0, 300));
        cluster.electLeader(1, List.of(1, 2));
        cluster.commitValues(LongStream.range(300, 320).toArray());
        advanceLogStart(320);
        assertThat(listKeys()).containsExactly(key);

        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> listKeys().isEmpty());
    }

    @Test
    void deletesNothingWhileLogsAreRetained() {
        cluster.overrides = new BrokerOverrides(
                new TreeMap<>(Map.of(BrokerOverrides.CLUSTER_DEFAULT, Map.of("retain.unassigned.logs", "true"))));
        cluster.storeDeletedPrefix(new LogPosition(0, 300));
        cluster.publishImage();
        cluster.scheduler.runForMs(2 * SWEEP_INTERVAL_MS);
        assertThat(listKeys()).isEqualTo(uploadedKeys);
    }

    @Test
    void deletesNothingInAStoreWithoutTheIdentity() {
        store.getObjects().keySet().removeIf(key -> key.contains("/identity/"));
        advanceLogStart(300);
        assertThat(listKeys()).isEqualTo(uploadedKeys);
    }

    @Test
    void reportsAMissingObjectWithoutARead() {
        advanceLogStart(uploadedKeys.getFirst().endOffset());
        assertThat(leader.getDamagedObjectCount()).isZero();
        store.getObjects().remove(DATA_PREFIX + uploadedKeys.get(2).formatName());
        cluster.waitUntil(() -> leader.getDamagedObjectCount() > 0);
    }

    private void advanceLogStart(long offset) {
        leader.execute(() -> leader.getPartition().advanceLogStartOffset(offset, 1_000, _ -> {}));
        cluster.scheduler.runForMs(2 * SWEEP_INTERVAL_MS);
    }

    private void addObject(ObjectKey key) {
        store.getObjects().put(DATA_PREFIX + key.formatName(), new byte[1]);
    }

    private List<ObjectKey> listKeys() {
        return store.getObjects().keySet().stream()
                .filter(key -> key.startsWith(DATA_PREFIX))
                .map(key -> ObjectKey.parseName(key.substring(DATA_PREFIX.length())))
                .toList();
    }
}
