package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.compare.KafkaLauncher;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.connect.mirror.MirrorMaker;
import org.apache.kafka.tools.TopicCommand;
import org.apache.kafka.tools.consumer.group.ConsumerGroupCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operations/migration.md from Apache Kafka, with that page's file and commands. */
@Timeout(1_200)
class MigrationIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(4);
    private static final int RECORD_COUNT = 600;
    private static final String SINK_GROUP_ID = "connect-warehouse";
    private static final List<String> VALUES = JavaClients.createValues(3 * RECORD_COUNT);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<AutoCloseable> resources = new ArrayList<>();
    private JavaClients source;
    private JavaClients target;
    private ManualPage page;
    private ExternalCommand mirrorMaker;
    private ExternalCommand check;

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void cutoverWaitsForTheCopyAndNothingFollowsIt() throws Exception {
        LocalCluster runflat = startClusters();
        createTopics();
        List<String> compressedValues = createCompressedTopic(source);
        List<String> committedValues = createTransactionalTopic(source);
        createUntranslatableOffsets(source);
        startMirrorMaker(page.findMirrorMakerFile());
        waitUntil("the copy has started", () -> listTopics().contains("orders"));

        // The record of a refused topic blocks MirrorMaker's task for all topics.
        source.produceValues("images", List.of("small"), Map.of());
        assertThat(runCheck().expectExitCode(3).readOutput())
                .contains("images: the copy does not exist", "__hidden: the copy does not exist");
        target.createTopic(new NewTopic("images", 1, (short) 3));

        // Steps 3 to 5.
        resetOffsets("billing", "orders", "expired", "compacted");
        resetOffsets(SINK_GROUP_ID, "orders");
        waitUntil(
                "the check passes",
                () -> runCheck("--exclude-topics", "__hidden").expectExit().getExitCode() == 0);
        mirrorMaker.close();
        mirrorMaker.expectExit();
        assertThat(runCheck("--exclude-topics", "__hidden").expectExitCode(0).readOutput())
                .contains("10 topics, 11 partitions and the offsets of 2 groups", "kafka.truck-heartbeats");

        assertThat(readCommittedOffsets("billing"))
                .isEqualTo(Map.of("orders-0", (long) RECORD_COUNT, "expired-0", 0L, "compacted-0", 0L));
        assertThat(readValues(target, "orders")).isEqualTo(VALUES.subList(RECORD_COUNT, 2 * RECORD_COUNT));
        for (String topic : List.of("prices", "large", "compacted", "images", "stock.replica")) {
            assertThat(describeRecords(target, topic).equals(describeRecords(source, topic)))
                    .as("%s equals its source", topic)
                    .isTrue();
        }
        assertThat(readValues(target, "payments")).isEqualTo(committedValues);
        assertThat(readValues(target, "compressed").equals(compressedValues))
                .as("Runflat holds every record of the compressed topic")
                .isTrue();
        assertThat(describeSetting("prices", "cleanup.policy")).isEqualTo("compact");
        assertThat(describeSetting("compressed", "retention.bytes")).isEqualTo("-1");

        // Step 7, and the next stage, after MirrorMaker was killed.
        List<String> newValues = VALUES.subList(2 * RECORD_COUNT, VALUES.size());
        target.produceValues("orders", newValues, Map.of());
        source.produceValues("orders", List.of("stray"), Map.of());
        source.produceValues("stock.replica", List.of("second"), Map.of());
        ExternalCommand.runKafkaTool(directory, TopicCommand.class, page.findArguments("kafka-topics.sh"));
        startMirrorMaker(page.findMirrorMakerFile()
                .replaceFirst("topics.exclude = .*", "$0, orders, expired, compacted")
                .replaceFirst("groups.exclude = .*", "$0, billing, " + SINK_GROUP_ID));
        waitUntil(
                "the next stage is copied",
                () -> target.readCommittedValues("stock.replica").contains("second"));

        assertThat(target.readCommittedValues("stock.replica")).containsExactly("first", "second");
        assertThat(target.consumeValues("compacted", "billing", 2)).containsExactly("key", "last");
        for (String groupId : List.of("billing", SINK_GROUP_ID)) {
            assertThat(target.consumeValues("orders", groupId, RECORD_COUNT)).isEqualTo(newValues);
        }
        assertThat(readValues(target, "orders")).isEqualTo(VALUES.subList(RECORD_COUNT, VALUES.size()));
        TestCluster.assertNoNodeHasCrashed(runflat);
    }

    /** Returns Runflat's cluster. */
    private LocalCluster startClusters() throws IOException {
        LocalCluster kafka = LocalCluster.startCluster(
                TestCluster.createOptions(Files.createDirectory(directory.resolve("kafka")), 3, 1)
                        .setStartTimeout(TIMEOUT)
                        .setLauncher(new KafkaLauncher(
                                Path.of("target"),
                                1L << 30,
                                Map.of("broker.session.timeout.ms", "18000", "log.cleaner.backoff.ms", "500"))));
        resources.add(kafka);
        LocalCluster runflat = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1)
                .setProperty(Node::isBroker, "auto.create.topics.enable", "false")
                .setProperty(Node::isBroker, "log.retention.ms", "604800000")
                .setStartTimeout(TIMEOUT));
        resources.add(runflat);
        source = new JavaClients(kafka.getBootstrapServers());
        target = new JavaClients(runflat.getBootstrapServers());
        page = new ManualPage(
                "migration.md",
                Map.of("kafka:9092", source.bootstrapServers(), "runflat:9092", target.bootstrapServers()));
        return runflat;
    }

    private void createTopics() throws Exception {
        for (String topic : List.of("orders", "stock.replica", "truck-heartbeats", "__hidden")) {
            source.createTopic(new NewTopic(topic, 1, (short) 3));
        }
        source.createTopic(new NewTopic("prices", 2, (short) 3)
                .configs(Map.of("cleanup.policy", "compact", "compression.zstd.level", "6")));
        source.createTopic(new NewTopic("images", 1, (short) 3).configs(Map.of("max.message.bytes", "104857600")));
        source.createTopic(new NewTopic("large", 1, (short) 3).configs(Map.of("max.message.bytes", "4000000")));
        source.produceValues("orders", VALUES.subList(0, 2 * RECORD_COUNT), Map.of());
        source.produceValues("prices", VALUES, Map.of());
        source.produceValues("stock.replica", List.of("first"), Map.of());
        source.produceValues("truck-heartbeats", List.of("first"), Map.of());
        // Key and value together exceed the producer's default max.request.size.
        source.produceValues("large", List.of("v".repeat(1 << 20)), Map.of("max.request.size", 4_000_000));
        source.consumeValues("orders", "billing", 2 * RECORD_COUNT);
        source.consumeValues("orders", SINK_GROUP_ID, 2 * RECORD_COUNT);
        try (Admin admin = source.createAdmin()) {
            // The offsets of the two clusters then differ.
            admin.deleteRecords(Map.of(new TopicPartition("orders", 0), RecordsToDelete.beforeOffset(RECORD_COUNT)))
                    .all()
                    .get();
        }
    }

    /** Returns the values, which fit {@code retention.bytes} only while they are compressed. */
    private static List<String> createCompressedTopic(JavaClients source) throws Exception {
        List<String> values = JavaClients.createValues(RECORD_COUNT).stream()
                .map(value -> value + "v".repeat(10_000))
                .toList();
        source.createTopic(new NewTopic("compressed", 1, (short) 3)
                .configs(Map.of("retention.bytes", "1048576", "segment.bytes", "1048576")));
        source.produceValues("compressed", values, Map.of("compression.type", "gzip"));
        return values;
    }

    /** Commits 800 values and aborts 200, among them the last, in transactions of 100. Returns the committed values. */
    private static List<String> createTransactionalTopic(JavaClients source) throws Exception {
        source.createTopic(new NewTopic("payments", 1, (short) 3));
        List<String> values = JavaClients.createValues(1_000);
        List<String> committedValues = new ArrayList<>();
        try (KafkaProducer<String, String> producer = source.createProducer(Map.of("transactional.id", "payments"))) {
            producer.initTransactions();
            for (int startIndex = 0; startIndex < values.size(); startIndex += 100) {
                List<String> transactionValues = values.subList(startIndex, startIndex + 100);
                producer.beginTransaction();
                for (String value : transactionValues) {
                    var _ = producer.send(new ProducerRecord<>("payments", value));
                }
                producer.flush();
                if (startIndex % 500 == 400) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                    committedValues.addAll(transactionValues);
                }
            }
        }
        return committedValues;
    }

    /** Creates two partitions in which no record remains at or below the group's offset. */
    private static void createUntranslatableOffsets(JavaClients source) throws Exception {
        source.createTopic(new NewTopic("expired", 1, (short) 3));
        source.createTopic(new NewTopic("compacted", 1, (short) 3)
                .configs(Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0")));
        for (String topic : List.of("expired", "compacted")) {
            source.produceValues(topic, List.of("key"), Map.of());
            source.consumeValues(topic, "billing", 1);
        }
        try (Admin admin = source.createAdmin()) {
            admin.deleteRecords(Map.of(new TopicPartition("expired", 0), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
        }
        for (String value : List.of("key", "key", "last")) {
            source.produceValues("compacted", List.of(value), Map.of());
        }
        assertThat(Waits.waitUntil(
                        TIMEOUT, () -> source.readTopic("compacted").getFirst().offset() == 2))
                .as("Kafka has compacted the topic")
                .isTrue();
    }

    private void startMirrorMaker(String settings) throws IOException {
        mirrorMaker = new ExternalCommand(
                directory,
                ExternalCommand.buildJavaCommand(System.getProperty("java.class.path"), MirrorMaker.class),
                Files.writeString(directory.resolve("mm2.properties"), settings));
        resources.add(mirrorMaker);
    }

    private void resetOffsets(String groupId, String... topics) throws Exception {
        waitUntil("the topics exist", () -> listTopics().containsAll(List.of(topics)));
        String arguments = page.findText("kafka-consumer-groups.sh (.*)")
                .replace("billing", groupId)
                .replace("orders", String.join(" --topic ", topics));
        ExternalCommand.runKafkaTool(directory, ConsumerGroupCommand.class, List.of(arguments.split(" ")));
    }

    private ExternalCommand runCheck(String... options) throws IOException {
        check = new ExternalCommand(
                directory, ExternalCommand.LAUNCHER, page.findArguments("runflat"), List.of(options));
        resources.add(check);
        return check;
    }

    private void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.call()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("Timed out after %s waiting until %s%n%s%s%s"
                        .formatted(
                                TIMEOUT,
                                description,
                                check == null ? "" : check.readOutput() + check.readErrors(),
                                mirrorMaker.readOutput(),
                                mirrorMaker.readErrors()));
            }
            Waits.sleepFor(Duration.ofSeconds(1));
        }
    }

    private List<String> listTopics() throws Exception {
        try (Admin admin = target.createAdmin()) {
            return List.copyOf(admin.listTopics().names().get());
        }
    }

    private Map<String, Long> readCommittedOffsets(String groupId) throws Exception {
        try (Admin admin = target.createAdmin()) {
            return admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata().get().entrySet().stream()
                    .collect(Collectors.toMap(
                            entry -> entry.getKey().toString(),
                            entry -> entry.getValue().offset()));
        }
    }

    private static List<List<?>> describeRecords(JavaClients cluster, String topic) {
        return cluster.readTopic(topic).stream()
                .<List<?>>map(record -> List.of(record.partition(), record.timestamp(), record.key(), record.value()))
                .toList();
    }

    private String describeSetting(String topic, String name) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (Admin admin = target.createAdmin()) {
            return admin.describeConfigs(List.of(resource))
                    .all()
                    .get()
                    .get(resource)
                    .get(name)
                    .value();
        }
    }

    private static List<String> readValues(JavaClients source, String topic) {
        return source.readTopic(topic).stream().map(ConsumerRecord::value).toList();
    }
}
