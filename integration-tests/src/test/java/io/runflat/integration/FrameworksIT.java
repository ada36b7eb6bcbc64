package io.runflat.integration;

import static io.runflat.integration.WindowedCountApplication.APPLICATION_ID;
import static io.runflat.integration.WindowedCountApplication.INPUT_TOPIC;
import static io.runflat.integration.WindowedCountApplication.OUTPUT_TOPIC;
import static io.runflat.integration.WindowedCountApplication.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.compare.KafkaLauncher;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.connect.cli.ConnectDistributed;
import org.apache.kafka.connect.mirror.MirrorMaker;
import org.apache.kafka.tools.consumer.group.ConsumerGroupCommand;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Kafka Streams, Kafka Connect and MirrorMaker 2, unchanged. The tests run concurrently, since they mostly wait for
 * timers.
 */
@Timeout(600)
class FrameworksIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(4);
    private static final int RECORD_COUNT = 600;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1));
        clients = new JavaClients(cluster.getBootstrapServers());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (LocalCluster started = cluster) {
            TestCluster.assertNoNodeHasCrashed(started);
        }
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void streamsRestoresAWindowedAggregationAfterAKill() throws Exception {
        clients.createTopic(new NewTopic(INPUT_TOPIC, 2, (short) 3));
        clients.createTopic(new NewTopic(OUTPUT_TOPIC, 1, (short) 3));
        long windowStartMs = (System.currentTimeMillis() / WINDOW.toMillis() - 2) * WINDOW.toMillis();
        Map<String, Integer> expectedCounts = new HashMap<>();

        produceClicks(windowStartMs, expectedCounts);
        try (ExternalCommand application = startStreams("first-state")) {
            // Each record is consumed from the input topic and from the repartition topic.
            waitForValue(application, 2L * RECORD_COUNT, () -> sumCommittedOffsets(APPLICATION_ID));
            assertThat(readCounts()).isEqualTo(expectedCounts);
        }
        produceClicks(windowStartMs, expectedCounts);
        try (ExternalCommand application = startStreams("empty-state")) {
            waitForValue(application, expectedCounts, FrameworksIT::readCounts);
        }
    }

    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void distributedConnectResumesItsConnectorsAfterARestart() throws Exception {
        URI listener = URI.create("http://127.0.0.1:" + Ports.reservePorts(1));
        Path settings = Files.writeString(
                directory.resolve("connect.properties"), """
                bootstrap.servers=%s
                listeners=%s
                group.id=connect
                key.converter=org.apache.kafka.connect.storage.StringConverter
                value.converter=org.apache.kafka.connect.storage.StringConverter
                config.storage.topic=connect-configs
                offset.storage.topic=connect-offsets
                status.storage.topic=connect-status
                """.formatted(cluster.getBootstrapServers(), listener));
        List<String> lines = JavaClients.createValues(2 * RECORD_COUNT);
        Path input = Files.write(directory.resolve("input"), lines.subList(0, RECORD_COUNT));
        Path output = Files.createFile(directory.resolve("output"));

        try (ExternalCommand worker = startJava(ConnectDistributed.class, settings)) {
            String source = "{'connector.class': 'FileStreamSource', 'topic': 'lines', 'file': '" + input + "'}";
            String sink = "{'connector.class': 'FileStreamSink', 'topics': 'lines', 'file': '" + output + "'}";
            waitForValue(worker, true, () -> putConnector(listener, "source", source));
            waitForValue(worker, true, () -> putConnector(listener, "sink", sink));
            waitForValue(worker, lines.subList(0, RECORD_COUNT), () -> Files.readAllLines(output));
            worker.requestStop().expectExit();
        }
        Files.write(input, lines.subList(RECORD_COUNT, lines.size()), StandardOpenOption.APPEND);
        try (ExternalCommand worker = startJava(ConnectDistributed.class, settings)) {
            waitForValue(worker, lines, () -> Files.readAllLines(output));
        }
    }

    /** Follows docs/operations/migration.md. */
    @Test
    @Execution(ExecutionMode.CONCURRENT)
    void mirrorMakerMovesTopicsAndAGroupFromKafka() throws Exception {
        ClusterOptions options = TestCluster.createOptions(Files.createDirectory(directory.resolve("kafka")), 3, 1)
                .setStartTimeout(TIMEOUT)
                .setLauncher(new KafkaLauncher(
                        Path.of("target"),
                        1L << 30,
                        Map.of("broker.session.timeout.ms", "18000", "log.cleaner.backoff.ms", "500")));
        try (LocalCluster kafka = LocalCluster.startCluster(options)) {
            JavaClients source = new JavaClients(kafka.getBootstrapServers());
            List<String> values = JavaClients.createValues(3 * RECORD_COUNT);
            source.createTopic(new NewTopic("orders", 1, (short) 3));
            source.createTopic(new NewTopic("prices", 2, (short) 3)
                    .configs(Map.of("cleanup.policy", "compact", "compression.zstd.level", "6")));
            source.produceValues("orders", values.subList(0, 2 * RECORD_COUNT), Map.of());
            source.produceValues("prices", values, Map.of());
            source.consumeValues("orders", "billing", 2 * RECORD_COUNT);
            try (Admin admin = source.createAdmin()) {
                // The offsets of the two clusters then differ.
                admin.deleteRecords(Map.of(new TopicPartition("orders", 0), RecordsToDelete.beforeOffset(RECORD_COUNT)))
                        .all()
                        .get();
            }

            createUntranslatableOffsets(source);
            // Key and value together exceed the producer's default max.request.size.
            List<String> largeValues = List.of("v".repeat(1 << 20));
            source.createTopic(new NewTopic("large", 1, (short) 3).configs(Map.of("max.message.bytes", "4000000")));
            source.produceValues("large", largeValues, Map.of("max.request.size", 4_000_000));
            List<String> compressedValues = createCompressedTopic(source);
            List<String> committedValues = createTransactionalTopic(source);

            try (ExternalCommand mirrorMaker = startJava(MirrorMaker.class, writeMirrorMakerSettings(kafka))) {
                waitForValue(mirrorMaker, (long) RECORD_COUNT, () -> sumCommittedOffsets("billing"));
                waitForValue(mirrorMaker, readValues(source, "prices"), () -> readValues(clients, "prices"));
                waitForValue(mirrorMaker, List.of("key", "last"), () -> readValues(clients, "compacted"));
                waitForValue(
                        mirrorMaker, true, () -> readValues(clients, "large").equals(largeValues));
                waitForValue(
                        mirrorMaker,
                        true,
                        () -> readValues(clients, "compressed").contains(compressedValues.getLast()));
                waitForValue(
                        mirrorMaker, true, () -> readValues(clients, "payments").contains(committedValues.getLast()));
                assertThat(readValues(clients, "payments")).isEqualTo(committedValues);
                resetOffsetsAsDocumented(List.of("orders", "expired", "compacted"));
                waitForValue(
                        mirrorMaker,
                        Map.of("orders-0", (long) RECORD_COUNT, "expired-0", 0L, "compacted-0", 0L),
                        () -> readCommittedOffsets("billing"));
            }
            assertThat(clients.consumeValues("compacted", "billing", 2)).containsExactly("key", "last");
            assertThat(readValues(clients, "orders")).isEqualTo(values.subList(RECORD_COUNT, 2 * RECORD_COUNT));
            assertThat(describeSetting("prices", "cleanup.policy")).isEqualTo("compact");
            assertThat(describeSetting("compressed", "retention.bytes")).isEqualTo("-1");
            assertThat(readValues(clients, "compressed").equals(compressedValues))
                    .as("Runflat holds every record of the compressed topic")
                    .isTrue();
            List<String> newValues = values.subList(2 * RECORD_COUNT, values.size());
            clients.produceValues("orders", newValues, Map.of());
            assertThat(clients.consumeValues("orders", "billing", RECORD_COUNT)).isEqualTo(newValues);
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

    /** Commits 800 values and aborts 200, in transactions of 100. Returns the committed values. */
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
                if (startIndex % 500 == 200) {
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

    private static void resetOffsetsAsDocumented(List<String> topics) throws IOException {
        String command = Files.readAllLines(Path.of("../docs/operations/migration.md")).stream()
                .map(String::strip)
                .filter(line -> line.startsWith("kafka-consumer-groups.sh ") && line.contains("--reset-offsets"))
                .findFirst()
                .orElseThrow()
                .replace("runflat:9092", cluster.getBootstrapServers())
                .replace("orders", String.join(" --topic ", topics));
        ExternalCommand.runKafkaTool(
                directory,
                ConsumerGroupCommand.class,
                Stream.of(command.split(" ")).skip(1).toList());
    }

    private static Path writeMirrorMakerSettings(LocalCluster kafka) throws IOException {
        String page = Files.readString(Path.of("../docs/operations/migration.md"));
        int startIndex = page.indexOf("clusters = ");
        return Files.writeString(
                directory.resolve("mm2.properties"),
                page.substring(startIndex, page.indexOf("```", startIndex))
                        .replace("kafka:9092", kafka.getBootstrapServers())
                        .replace("runflat:9092", cluster.getBootstrapServers()));
    }

    private static String describeSetting(String topic, String name) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (Admin admin = clients.createAdmin()) {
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

    private static boolean putConnector(URI listener, String name, String settings) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(listener.resolve("/connectors/" + name + "/config"))
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofString(settings.replace('\'', '"')))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() / 100 == 2;
        } catch (IOException _) {
            return false;
        }
    }

    private static void produceClicks(long windowStartMs, Map<String, Integer> expectedCounts) {
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < RECORD_COUNT; index++) {
                long timestampMs = windowStartMs + index % 2 * WINDOW.toMillis();
                String page = "page-" + index % 7;
                var _ = producer.send(new ProducerRecord<>(INPUT_TOPIC, null, timestampMs, "user-" + index, page));
                expectedCounts.merge(page + "@" + timestampMs, 1, Integer::sum);
            }
        }
    }

    private static Map<String, Integer> readCounts() {
        Map<String, Integer> counts = new HashMap<>();
        clients.readTopic(OUTPUT_TOPIC).forEach(record -> counts.put(record.key(), Integer.valueOf(record.value())));
        return counts;
    }

    private static long sumCommittedOffsets(String groupId) throws Exception {
        return readCommittedOffsets(groupId).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private static Map<String, Long> readCommittedOffsets(String groupId) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            return admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata().get().entrySet().stream()
                    .collect(Collectors.toMap(
                            entry -> entry.getKey().toString(),
                            entry -> entry.getValue().offset()));
        }
    }

    private static ExternalCommand startStreams(String stateDirectoryName) throws IOException {
        return startJava(
                WindowedCountApplication.class, cluster.getBootstrapServers(), directory.resolve(stateDirectoryName));
    }

    private static ExternalCommand startJava(Class<?> mainClass, Object... arguments) throws IOException {
        return new ExternalCommand(
                directory,
                ExternalCommand.buildJavaCommand(System.getProperty("java.class.path"), mainClass),
                List.of(arguments));
    }

    private static <T> void waitForValue(ExternalCommand command, T expected, Callable<T> source) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        T actual = source.call();
        while (!actual.equals(expected) && System.nanoTime() - deadlineNanos < 0) {
            Waits.sleepFor(Duration.ofSeconds(1));
            actual = source.call();
        }
        assertThat(actual)
                .as("%s%s", command.readOutput(), command.readErrors())
                .isEqualTo(expected);
    }
}
