package io.runflat.integration;

import static io.runflat.integration.WindowedCountApplication.APPLICATION_ID;
import static io.runflat.integration.WindowedCountApplication.INPUT_TOPIC;
import static io.runflat.integration.WindowedCountApplication.OUTPUT_TOPIC;
import static io.runflat.integration.WindowedCountApplication.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.connect.cli.ConnectDistributed;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Kafka Streams and Kafka Connect, unchanged. The tests run concurrently, since they mostly wait for timers. */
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
