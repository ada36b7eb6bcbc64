package io.runflat.integration;

import static io.runflat.integration.TieredCluster.TOPIC_SETTINGS;
import static io.runflat.integration.TieredCluster.VALUE_BYTES;
import static io.runflat.integration.TieredCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.TopicId;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.objectstore.DirectoryObjectStore;
import io.runflat.storage.ObjectKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's Java clients on tiered topics, with a directory as the store. */
@Timeout(180)
class TieredStorageIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static ClusterOptions options;
    private static TieredCluster cluster;
    private static DirectoryObjectStore store;

    @BeforeAll
    static void startCluster() {
        store = new DirectoryObjectStore(directory.resolve("cluster/objects"));
        options = TestCluster.createOptions(directory, 3, 1).useDirectoryStore();
        cluster = TieredCluster.startCluster(options);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (TieredCluster stopped = cluster) {
            TestCluster.assertNoNodeHasCrashed(stopped.nodes());
        }
    }

    @Test
    void existingTopicIsTieredAndAWipedBrokerServesItWithoutACopy() throws Exception {
        CheckedTopic topic = cluster.createTopic("existing", Map.of("segment.bytes", "1048576"));
        topic.appendRandomValues(2_000, VALUE_BYTES);
        topic.appendValues(2_000, VALUE_BYTES);
        cluster.alterTopic("existing", TOPIC_SETTINGS);
        cluster.waitForEviction("existing", 4_000);
        assertThat(cluster.listOffset("existing", OffsetSpec.earliest())).isZero();
        assertThat(cluster.listOffset("existing", OffsetSpec.latestTiered())).isEqualTo(3_999);

        cluster.nodes().killNode(1);
        cluster.nodes().wipeDisk(1);
        cluster.nodes().startNode(1);
        topic.appendValues(10, 0);
        topic.waitUntilFullyReplicated();
        topic.assertLogHasAcknowledgedValues();
        assertThat(cluster.monitors().get(1).sumSamples("runflat_remote_transferred_bytes_total", "get"))
                .isGreaterThan(1_500.0 * VALUE_BYTES);

        List<ConsumerRecord<String, String>> records = cluster.clients().readTopic("existing");
        long timestampMs = records.get(2_500).timestamp();
        assertThat(cluster.listOffset("existing", OffsetSpec.forTimestamp(timestampMs)))
                .isEqualTo(records.stream()
                        .filter(record -> record.timestamp() >= timestampMs)
                        .findFirst()
                        .orElseThrow()
                        .offset());
    }

    @Test
    void consumerWaitsAtADamagedObjectUntilItIsRestored() throws Exception {
        CheckedTopic topic = cluster.createTopic("damaged", TOPIC_SETTINGS);
        for (int round = 1; round <= 2; round++) {
            topic.appendRandomValues(100, VALUE_BYTES);
            cluster.waitForEviction("damaged", 100L * round);
        }
        topic.appendRandomValues(TieredCluster.UNCACHED_VALUE_COUNT, VALUE_BYTES);
        cluster.waitForEviction("damaged", 200 + TieredCluster.UNCACHED_VALUE_COUNT);
        cluster.waitUntilNoReplicaHasRecords("damaged");
        List<Path> objects = listObjects(findTopicPrefix("damaged"));
        Path file = objects.get(1);
        byte[] original = Files.readAllBytes(file);
        byte[] flipped = original.clone();
        flipped[100] ^= 1;
        long baseOffset = ObjectKey.parseName(file.getFileName().toString()).baseOffset();
        TopicPartition partition = new TopicPartition("damaged", 0);
        try (KafkaConsumer<String, String> consumer = cluster.clients().createConsumerWithoutGroup()) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, baseOffset);
            for (byte[] content : Arrays.asList(
                    flipped, Arrays.copyOf(original, 100), Files.readAllBytes(objects.getFirst()), null)) {
                Files.delete(file);
                if (content != null) {
                    Files.write(file, content);
                }
                double initialCount = countDamagedReads();
                waitUntil("two reads have found the damage", () -> {
                    assertThat(consumer.poll(Duration.ofMillis(100))).isEmpty();
                    return countDamagedReads() >= initialCount + 2;
                });
                assertThat(consumer.position(partition)).isEqualTo(baseOffset);
            }
            Files.write(file, original);
            TieredCluster.assertConsumerReadsOffsets(consumer, baseOffset, 200 + TieredCluster.UNCACHED_VALUE_COUNT);
        }
        topic.assertLogHasAcknowledgedValues();
    }

    private static double countDamagedReads() {
        return cluster.nodes().getBrokerIds().stream()
                .mapToDouble(id -> cluster.readMetric(id, "damaged_reads_total"))
                .sum();
    }

    @Test
    void deletesTheObjectsOfExpiredRecordsAndOfDeletedTopics() throws Exception {
        for (String name : List.of("expiring", "deleted")) {
            cluster.createTopic(name, TOPIC_SETTINGS).appendRandomValues(300, VALUE_BYTES);
        }
        cluster.waitForEviction("expiring", 300);
        cluster.clients()
                .produceValues(
                        "expiring",
                        IntStream.range(0, 100)
                                .mapToObj(seed -> CheckedTopic.createRandomText(seed, VALUE_BYTES))
                                .toList(),
                        Map.of());
        cluster.waitForEviction("expiring", 400);
        String expiringPrefix = findTopicPrefix("expiring");
        String deletedPrefix = findTopicPrefix("deleted");
        assertThat(listObjects(deletedPrefix)).isNotEmpty();

        cluster.admin().deleteTopics(List.of("deleted")).all().get();
        CheckedTopic successor = cluster.createTopic("deleted", TOPIC_SETTINGS);
        successor.appendRandomValues(100, VALUE_BYTES);
        cluster.alterTopic("expiring", Map.of("retention.bytes", Integer.toString(200 * VALUE_BYTES)));

        waitUntil("records have expired", () -> cluster.listOffset("expiring", OffsetSpec.earliest()) == 300);
        waitUntil(
                "the expired objects are deleted",
                () -> listObjects(expiringPrefix).stream()
                        .allMatch(file -> ObjectKey.parseName(file.getFileName().toString())
                                        .endOffset()
                                > 300));
        waitUntil(
                "the deleted topic has no object",
                () -> listObjects(deletedPrefix).isEmpty());
        assertThat(cluster.clients().readTopic("expiring")).hasSize(100);
        cluster.waitForEviction("deleted", 100);
        successor.assertLogHasAcknowledgedValues();
    }

    @Test
    void refusesCompactionAndTurningTieringOff() throws Exception {
        cluster.createTopic("settings", TOPIC_SETTINGS);
        assertThatThrownBy(() -> cluster.alterTopic("settings", Map.of("remote.storage.enable", "false")))
                .hasMessageContaining("cannot be turned off");
        assertThatThrownBy(() -> cluster.alterTopic("settings", Map.of("cleanup.policy", "compact")))
                .hasMessageContaining("cannot be combined");
        assertThatThrownBy(() -> cluster.createTopic(
                        "compacted", Map.of("cleanup.policy", "compact,delete", "remote.storage.enable", "true")))
                .hasMessageContaining("cannot be combined");
    }

    @Test
    void brokerWithAnotherStoreUploadsNothing() throws Exception {
        Path wrongDirectory = directory.resolve("unshared");
        restartFirstBroker(wrongDirectory);
        try {
            CheckedTopic topic = cluster.createTopic("unshared", TOPIC_SETTINGS);
            topic.waitUntilFullyReplicated();
            topic.appendRandomValues(200, VALUE_BYTES);
            double initialCount = cluster.readMetric(1, "failed_requests_total");
            waitUntil(
                    "the upload has been refused",
                    () -> cluster.readMetric(1, "failed_requests_total") > initialCount + 8);
            assertThat(cluster.nodes().readLog(1))
                    .contains("remote.storage.url does not name the store of the other brokers");
            assertThat(cluster.readMetric(1, "store_available")).isZero();
            assertThat(wrongDirectory).doesNotExist();
            topic.assertLogHasAcknowledgedValues();
        } finally {
            restartFirstBroker(directory.resolve("cluster/objects"));
        }
        cluster.waitForEviction("unshared", 200);
    }

    private static void restartFirstBroker(Path storeDirectory) {
        options.setProperty(node -> node.id() == 1, "remote.storage.url", "file://" + storeDirectory);
        cluster.nodes().restartNode(1);
    }

    private static String findTopicPrefix(String name) throws ExecutionException, InterruptedException {
        Uuid id = cluster.admin()
                .describeTopics(List.of(name))
                .allTopicNames()
                .get()
                .get(name)
                .topicId();
        return "/" + new TopicId(id.getMostSignificantBits(), id.getLeastSignificantBits()) + "/";
    }

    private static List<Path> listObjects(String topicPrefix) {
        try {
            return store.listKeys("", "").stream()
                    .filter(key -> key.contains(topicPrefix))
                    .map(directory.resolve("cluster/objects")::resolve)
                    .toList();
        } catch (ObjectStoreException _) {
            // A broker has deleted a file during the listing.
            return listObjects(topicPrefix);
        }
    }
}
