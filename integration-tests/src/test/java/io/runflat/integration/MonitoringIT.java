package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.RunflatLauncher;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.DoublePredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every test leaves the cluster healthy. */
@Timeout(240)
class MonitoringIT {
    private static final int CONTROLLER_ID = ClusterLayout.FIRST_CONTROLLER_ID;
    private static final int MAX_SERIES_COUNT = 60;
    private static final Path MONITORING_FILES =
            RunflatLauncher.findLauncher().executable().resolveSibling("../deploy/monitoring");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static final Map<Integer, MonitoringClient> NODES = new TreeMap<>();
    private static LocalCluster cluster;
    private static JavaClients clients;

    @BeforeAll
    static void startCluster() throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 3, 1)
                .setProperty(node -> node.isBroker(), "metrics.max.series", "" + MAX_SERIES_COUNT)
                .setProperty(node -> node.isBroker(), "remote.storage.url", "file://" + directory.resolve("store"));
        NODES.putAll(MonitoringClient.configureListeners(options, List.of(1, 2, 3, CONTROLLER_ID)));
        cluster = LocalCluster.startCluster(options);

        clients = new JavaClients(cluster.getBootstrapServers());
        clients.createTopic(new NewTopic("events", Map.of(0, List.of(1, 2, 3))));
        clients.produceValues("events", JavaClients.createValues(100), Map.of());
        commitOffsets("billing \"eu\"\n", Map.of(new TopicPartition("events", 0), new OffsetAndMetadata(40)));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void metricsReflectTheTraffic() throws Exception {
        // Another test may have restarted a broker, which resets its counters.
        clients.produceValues("events", JavaClients.createValues(100), Map.of());
        waitUntilSum("runflat_partition_high_watermark", "topic=\"events\"", sum -> sum == 200);
        waitUntilSum("runflat_group_committed_offset", "group=\"billing \\\"eu\\\"\\n\"", sum -> sum == 40);
        waitUntilSum("runflat_commit_duration_seconds_count", "", sum -> sum > 0);
        for (String stage : List.of("append", "send", "round_trip", "report", "wal", "produce_response")) {
            waitUntilSum("runflat_stage_duration_seconds_sum", "stage=\"" + stage + "\"", sum -> sum > 0);
        }
        waitUntilSum("runflat_request_duration_seconds_count", "api=\"Produce\"", sum -> sum > 0);
        waitUntilSum("runflat_produced_bytes_total", "", sum -> sum > 1_000);
        waitUntilSum("runflat_disk_operation_duration_seconds_count", "wal_write", sum -> sum > 0);
        waitUntilSum("runflat_metadata_commit_duration_seconds_count", "", sum -> sum > 0);
        waitUntilSum("runflat_off_heap_bytes", "pool=\"log\"", sum -> sum > 0);
        waitUntilSum("runflat_off_heap_bytes", "pool=\"network\"", sum -> sum > 0);
        waitUntilSum("runflat_controller_active", "", sum -> sum == 1);
    }

    @Test
    void dashboardAndRulesNameOnlyExportedMetricsAndLabels() throws IOException {
        waitUntilSum("runflat_disk_capacity_bytes", "", sum -> sum > 0);
        String rules = Files.readString(MONITORING_FILES.resolve("rules.yml"));
        String queries = rules
                + Files.readString(MONITORING_FILES.resolve("dashboard.json")).replace("\\\"", "\"");
        List<String> samples = new ArrayList<>(findMatches("(?<=record: )\\S+", rules)
                .map(match -> match.group() + "{")
                .toList());
        NODES.values().forEach(node -> samples.addAll(node.listSamples()));
        // This cluster has no certificate.
        samples.add("runflat_certificate_expiry_timestamp_seconds{");

        List<MatchResult> selectors = findMatches("\\b((?:runflat|jvm|process)[_:][\\w:]+)(\\{[^}]*})?", queries)
                .toList();
        assertThat(selectors).hasSizeGreaterThan(60);
        for (MatchResult selector : selectors) {
            List<String> series = samples.stream()
                    .filter(line -> line.split("[{ ]", 2)[0].equals(selector.group(1)))
                    .toList();
            assertThat(series).as(selector.group()).isNotEmpty();
            findMatches("\\b(?!job|instance)\\w+=(\"[^\"]*\")?", String.valueOf(selector.group(2)))
                    .forEach(label ->
                            assertThat(series).as(selector.group()).anyMatch(line -> line.contains(label.group())));
        }
    }

    @Test
    void scrapesAndProbesRespondWhileTheDiskIsStalled() throws Exception {
        clients.createTopic(new NewTopic("stalled", Map.of(0, List.of(1, 2, 3))));
        double shrinkCount = NODES.get(CONTROLLER_ID).sumSamples("runflat_isr_changes_total", "shrink");
        MonitoringClient broker = NODES.get(1);
        cluster.writeFaults(1, Map.of("disk", "stall-all"));
        try {
            // The injector polls its file, so the first records may still reach the disk.
            try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
                waitUntil("a WAL write is 3 s old", () -> {
                    var _ = producer.send(new ProducerRecord<>("stalled", "value"));
                    return broker.sumSamples("runflat_disk_oldest_operation_age_seconds", "wal_write") > 3;
                });
            }
            waitUntilSum("runflat_directory_state", "degraded", sum -> sum >= 1);
            waitUntilSum("runflat_isr_changes_total", "shrink", sum -> sum > shrinkCount);
            waitUntilSum("runflat_cluster_partitions", "under_replicated", sum -> sum > 0);
            assertThat(broker.sumSamples("runflat_directory_pinned_bytes", "")).isPositive();
            assertThat(broker.getStatusCode("/live")).isEqualTo(200);
            assertThat(broker.getStatusCode("/ready")).isEqualTo(200);

            cluster.killNode(1);
            cluster.launchNode(1);
            waitUntil(
                    "the recovery is stalled",
                    () -> broker.getStatusCode("/live") == 200
                            && broker.sumSamples("runflat_disk_oldest_operation_age_seconds", "") > 1);
            assertThat(broker.getStatusCode("/ready")).isEqualTo(503);
        } finally {
            cluster.clearFaults(1);
        }
        waitUntil("broker 1 is ready", () -> broker.getStatusCode("/ready") == 200);
        waitUntilSum("runflat_replicas", "out_of_sync", sum -> sum == 0);
    }

    @Test
    void statusAndMetricsReportAPartitionWithTwoStalledDisks() throws Exception {
        clients.createTopic(new NewTopic("blocked", Map.of(0, List.of(1, 2, 3))));
        OperatorCommands commands = new OperatorCommands(directory, cluster);
        commands.waitUntilHealthy();
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            try {
                cluster.writeFaults(2, Map.of("disk", "stall-all"));
                cluster.writeFaults(3, Map.of("disk", "stall-all"));
                waitUntil("both WALs are stalled for 4 s", () -> {
                    var _ = producer.send(new ProducerRecord<>("blocked", "value"));
                    return Stream.of(2, 3)
                            .allMatch(id ->
                                    NODES.get(id).sumSamples("runflat_disk_oldest_operation_age_seconds", "wal_write")
                                            > 4);
                });
                waitUntilSum("runflat_cluster_partitions", "under_min_isr", sum -> sum > 0);
                assertThat(commands.runCommand(4, "cluster", "status")
                                .getAsJsonArray("belowMinIsrPartitions")
                                .toString())
                        .contains("\"blocked\"", "\"stalled\":true");
                commands.runCommand(3, "broker", "check-restart", 1);
            } finally {
                cluster.clearFaults(2);
                cluster.clearFaults(3);
            }
        }
        commands.waitUntilHealthy();
    }

    @Test
    void groupSeriesStopAtTheLimit() throws Exception {
        int partitionCount = MAX_SERIES_COUNT + 1;
        clients.createTopic(new NewTopic("wide", partitionCount, (short) 1));
        commitOffsets(
                "wide",
                IntStream.range(0, partitionCount)
                        .boxed()
                        .collect(Collectors.toMap(
                                index -> new TopicPartition("wide", index), _ -> new OffsetAndMetadata(0))));
        waitUntilSum("runflat_scrape_incomplete", "series_limit", sum -> sum > 0);
        for (MonitoringClient node : NODES.values()) {
            assertThat(node.listSamples())
                    .filteredOn(line -> line.startsWith("runflat_group_committed_offset"))
                    .hasSizeLessThanOrEqualTo(MAX_SERIES_COUNT);
        }
        try (Admin admin = clients.createAdmin()) {
            admin.deleteConsumerGroups(List.of("wide")).all().get();
            admin.deleteTopics(List.of("wide")).all().get();
        }
    }

    @Test
    void invalidRequestsAndIdleConnectionsDoNotAffectTheProbes() throws IOException {
        MonitoringClient node = NODES.get(CONTROLLER_ID);
        assertThat(node.getStatusCode("/")).isEqualTo(404);
        assertThat(node.sendRequest("POST", "/metrics").statusCode()).isEqualTo(405);
        assertThat(node.sendRequest("HEAD", "/ready?verbose").statusCode()).isEqualTo(200);
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index < 100; index++) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), node.port()));
            }
            sockets.getLast().getOutputStream().write("not HTTP\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(sockets.getLast().getInputStream().readAllBytes())
                    .asString(StandardCharsets.UTF_8)
                    .startsWith("HTTP/1.1 400");
            assertThat(sockets.getFirst().getInputStream().read())
                    .as("the oldest connection is closed")
                    .isEqualTo(-1);
            assertThat(node.getStatusCode("/live")).isEqualTo(200);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static void commitOffsets(String groupId, Map<TopicPartition, OffsetAndMetadata> offsets) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            admin.alterConsumerGroupOffsets(groupId, offsets).all().get();
        }
    }

    private static Stream<MatchResult> findMatches(String regex, String text) {
        return Pattern.compile(regex).matcher(text).results();
    }

    /** The sum is over all nodes. */
    private static void waitUntilSum(String name, String labelText, DoublePredicate condition) {
        waitUntil(
                name + " " + labelText,
                () -> condition.test(NODES.values().stream()
                        .mapToDouble(node -> node.sumSamples(name, labelText))
                        .sum()));
    }

    private static void waitUntil(String description, BooleanSupplier condition) {
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, condition))
                .as(description)
                .isTrue();
    }
}
