package io.runflat.integration;

import static io.runflat.integration.TieredCluster.TOPIC_SETTINGS;
import static io.runflat.integration.TieredCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.TopicId;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.replication.catalog.GroupCatalog;
import io.runflat.replication.catalog.ReplicaCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Destroys every node, and restores into a new cluster that uses the same store. */
@Timeout(240)
class RemoteRestoreIT {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final int DELETED_COUNT = 3;
    private static final int LIMITED_COUNT = 200;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private record Content(String key, String value, long timestampMs, String headers) {
        Content(ConsumerRecord<String, String> record) {
            this(
                    record.key(),
                    record.value(),
                    record.timestamp(),
                    record.headers().toString());
        }
    }

    @Test
    void restoresWhatAConsumerCouldReadAndReportsTheRest() throws Exception {
        List<ConsumerRecord<String, String>> expected;
        long position;
        try (LocalCluster source = startCluster("source");
                Admin admin = new JavaClients(source.getBootstrapServers()).createAdmin()) {
            JavaClients clients = new JavaClients(source.getBootstrapServers());
            expected = writeTopics(clients, admin);
            position = expected.get(25).offset();
            admin.alterConsumerGroupOffsets("billing", Map.of(ORDERS, new OffsetAndMetadata(position, "position-note")))
                    .all()
                    .get();
            waitUntil(
                    "the group is exported",
                    () -> hasCatalogObject(
                            "groups",
                            bytes -> GroupCatalog.CODEC.decode(bytes).groups().stream()
                                    .anyMatch(group -> group.groupId().equals("billing"))));
            waitUntil(
                    "the end of pending is exported",
                    () -> hasCatalogObject(
                            "replicas",
                            bytes -> ReplicaCatalog.CODEC.decode(bytes).replicas().stream()
                                    .anyMatch(replica -> replica.highWatermark().offset() == 5)));
            Uuid ordersId = admin.describeTopics(List.of("orders"))
                    .allTopicNames()
                    .get()
                    .get("orders")
                    .topicId();
            TopicId topicId = new TopicId(ordersId.getMostSignificantBits(), ordersId.getLeastSignificantBits());
            waitUntil(
                    "the leader of orders has exported it",
                    () -> hasCatalogObject(
                            "replicas",
                            bytes -> ReplicaCatalog.CODEC.decode(bytes).leaderships().stream()
                                    .anyMatch(entry ->
                                            entry.partitionId().topicId().equals(topicId))));
            admin.deleteTopics(List.of("deleted")).all().get();
            admin.deleteRecords(Map.of(ORDERS, RecordsToDelete.beforeOffset(DELETED_COUNT)))
                    .all()
                    .get();
            source.killAllNodes();
            source.getNodes().forEach(node -> source.wipeDisk(node.id()));
        }
        Map<String, Integer> sourceObjects = hashObjects();
        String sourceName = listKeys("/catalog/topics/").getFirst().replaceFirst("/catalog/.*", "");

        try (LocalCluster target = startCluster("target");
                Admin admin = new JavaClients(target.getBootstrapServers()).createAdmin()) {
            JavaClients clients = new JavaClients(target.getBootstrapServers());
            assertThat(runRestore(target, 3).readOutput())
                    .contains("Restored 4 topics, " + (expected.size() + LIMITED_COUNT)
                            + " records and the offsets of 1 groups")
                    .contains("pending-0 offsets 0 to 4: they were not uploaded")
                    .contains("topic local: it was not tiered")
                    .containsPattern("retention.bytes=100000 of topic limited: it is now 4\\d{5},")
                    .doesNotContain("orders");
            assertThat(clients.readTopic("limited")).hasSize(LIMITED_COUNT);
            assertThat(describeTopic(admin, "limited").get("retention.bytes").value())
                    .matches("4\\d{5}");

            List<ConsumerRecord<String, String>> restored = clients.readTopic("orders");
            assertThat(restored.stream().map(Content::new))
                    .isEqualTo(expected.stream().map(Content::new).toList());
            assertThat(admin.listConsumerGroupOffsets("billing")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEqualTo(Map.of(
                            ORDERS, new OffsetAndMetadata(restored.get(25).offset(), "position-note")));
            assertThat(position).isNotEqualTo(25);
            assertThat(admin.listTopics().names().get())
                    .containsExactlyInAnyOrder("orders", "pending", "local", "limited");
            assertThat(admin.describeTopics(List.of("local"))
                            .allTopicNames()
                            .get()
                            .get("local")
                            .partitions())
                    .hasSize(4);
            Config config = describeTopic(admin, "orders");
            assertThat(Stream.of("message.timestamp.type", "remote.storage.enable", "max.message.bytes")
                            .map(name -> config.get(name).value()))
                    .containsExactly("LogAppendTime", "true", "1048588");

            assertThat(describeTopic(admin, "pending").get("retention.ms").source())
                    .isEqualTo(ConfigEntry.ConfigSource.STATIC_BROKER_CONFIG);
            assertThat(describeTopic(admin, "pending").get("retention.bytes").value())
                    .isEqualTo("-1");
            assertThat(runRestore(target, 1, "--source", sourceName).readErrors())
                    .contains("already exists");
            assertThat(clients.readTopic("orders")).hasSameSizeAs(expected);
            TestCluster.assertNoNodeHasCrashed(target);
        }
        assertThat(hashObjects()).containsAllEntriesOf(sourceObjects);
    }

    /** Returns the records of {@link #ORDERS} that are neither aborted nor to be deleted, once all are uploaded. */
    private static List<ConsumerRecord<String, String>> writeTopics(JavaClients clients, Admin admin) throws Exception {
        Map<String, String> settings = new HashMap<>(TOPIC_SETTINGS);
        settings.put("message.timestamp.type", "LogAppendTime");
        clients.createTopic(new NewTopic("orders", 1, (short) 3).configs(settings));
        clients.createTopic(new NewTopic("pending", 1, (short) 3).configs(Map.of("remote.storage.enable", "true")));
        clients.createTopic(new NewTopic("deleted", 1, (short) 3).configs(TOPIC_SETTINGS));
        clients.createTopic(new NewTopic("local", 4, (short) 3));
        writeLimitedTopic(clients);
        clients.produceValues("pending", JavaClients.createValues(5), Map.of());
        clients.produceValues("deleted", List.of("value"), Map.of());
        try (KafkaProducer<String, String> producer =
                clients.createProducer(Map.of("transactional.id", "writer", "compression.type", "zstd"))) {
            producer.initTransactions();
            for (int number = 0; number < 9; number++) {
                producer.beginTransaction();
                for (int index = 0; index < 10; index++) {
                    String value = number % 3 == 1 ? "aborted" : index == 7 ? null : "value-" + number + "-" + index;
                    ProducerRecord<String, String> record = new ProducerRecord<>("orders", "key-" + index, value);
                    record.headers().add("number", new byte[] {(byte) number});
                    var _ = producer.send(record);
                }
                producer.flush();
                if (number % 3 == 1) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                }
            }
        }
        // Nine transactions of ten records and a control batch.
        waitForUpload(admin, ORDERS, 98);
        waitForUpload(admin, new TopicPartition("limited", 0), LIMITED_COUNT - 1);
        List<ConsumerRecord<String, String>> records = clients.readTopic("orders").stream()
                .filter(record -> record.offset() >= DELETED_COUNT && !"aborted".equals(record.value()))
                .toList();
        assertThat(records).hasSize(60 - DELETED_COUNT);
        return records;
    }

    /**
     * One batch of 400 kB, which is within {@code retention.bytes} for the source because retention deletes whole
     * objects.
     */
    private static void writeLimitedTopic(JavaClients clients) throws Exception {
        Map<String, String> settings = new HashMap<>(TOPIC_SETTINGS);
        settings.put("retention.bytes", "100000");
        clients.createTopic(new NewTopic("limited", 1, (short) 3).configs(settings));
        try (KafkaProducer<String, String> producer =
                clients.createProducer(Map.of("batch.size", "1000000", "linger.ms", "10000"))) {
            for (int index = 0; index < LIMITED_COUNT; index++) {
                var _ = producer.send(new ProducerRecord<>("limited", "x".repeat(2_000)));
            }
            producer.flush();
        }
    }

    private static void waitForUpload(Admin admin, TopicPartition partition, long lastOffset) {
        waitUntil(
                partition + " is uploaded",
                () -> admin.listOffsets(Map.of(partition, OffsetSpec.latestTiered()))
                                .partitionResult(partition)
                                .toCompletionStage()
                                .toCompletableFuture()
                                .join()
                                .offset()
                        == lastOffset);
    }

    private static Config describeTopic(Admin admin, String name) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
        return admin.describeConfigs(List.of(resource)).all().get().get(resource);
    }

    private LocalCluster startCluster(String name) throws IOException {
        ClusterOptions options = TestCluster.createOptions(Files.createDirectory(directory.resolve(name)), 3, 1)
                .setProperty(Node::isBroker, "remote.storage.url", "file://" + getStoreDirectory())
                .setProperty(Node::isBroker, "log.retention.ms", "864000000")
                .setProperty(node -> node.isBroker() && name.equals("target"), "log.retention.bytes", "1048576");
        return LocalCluster.startCluster(options);
    }

    private ExternalCommand runRestore(LocalCluster target, int exitCode, String... arguments) throws IOException {
        Path file = Files.writeString(
                directory.resolve("store.properties"), "remote.storage.url=file://" + getStoreDirectory());
        try (ExternalCommand command = new ExternalCommand(
                directory,
                ExternalCommand.LAUNCHER,
                "remote",
                "restore",
                "--store-config",
                file,
                "--bootstrap-server",
                target.getBootstrapServers(),
                List.of(arguments))) {
            return command.expectExitCode(exitCode);
        }
    }

    private Path getStoreDirectory() {
        return directory.resolve("objects");
    }

    private List<String> listKeys(String infix) {
        try (Stream<Path> files = Files.walk(getStoreDirectory())) {
            return files.filter(Files::isRegularFile)
                    .map(file -> getStoreDirectory().relativize(file).toString())
                    .filter(key -> key.contains(infix))
                    .toList();
        } catch (IOException | UncheckedIOException _) {
            // A broker has deleted a file during the listing.
            return listKeys(infix);
        }
    }

    private boolean hasCatalogObject(String part, Predicate<byte[]> condition) {
        for (String key : listKeys("/catalog/" + part + "/")) {
            try {
                if (condition.test(Files.readAllBytes(getStoreDirectory().resolve(key)))) {
                    return true;
                }
            } catch (NoSuchFileException _) {
                // A later version has replaced it.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return false;
    }

    private Map<String, Integer> hashObjects() throws IOException {
        Map<String, Integer> hashes = new HashMap<>();
        for (String key : listKeys("")) {
            hashes.put(
                    key, Arrays.hashCode(Files.readAllBytes(getStoreDirectory().resolve(key))));
        }
        return hashes;
    }
}
