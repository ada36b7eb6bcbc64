package io.runflat.integration;

import static io.runflat.integration.OperatorCommands.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Broker 1 has two data directories. Every test leaves the cluster healthy. */
@Timeout(240)
class DiskOperationsIT {
    private static final int PARTITION_COUNT = 4;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static Path healthyDirectory;
    private static Path faultyDirectory;
    private static LocalCluster cluster;
    private static JavaClients clients;
    private static Admin admin;
    private static OperatorCommands commands;

    @BeforeAll
    static void startCluster() {
        healthyDirectory = directory.resolve("healthy");
        faultyDirectory = directory.resolve("faulty");
        ClusterOptions options = TestCluster.createOptions(directory, 3, 1)
                .setProperty(node -> node.id() == 1, "log.dirs", healthyDirectory + "," + faultyDirectory);
        cluster = LocalCluster.startCluster(options);
        clients = new JavaClients(cluster.getBootstrapServers());
        admin = clients.createAdmin();
        commands = new OperatorCommands(directory, cluster);
    }

    @AfterAll
    static void stopCluster() {
        admin.close();
        cluster.close();
    }

    @Test
    void faultyDirectoryAffectsOnlyItsOwnReplicasAndIsReplacedWithARestart() throws Exception {
        CheckedTopic first = new CheckedTopic(cluster, "first");
        clients.createTopic(new NewTopic(
                "spread",
                IntStream.range(0, PARTITION_COUNT)
                        .boxed()
                        .collect(Collectors.toMap(index -> index, _ -> List.of(1, 2, 3)))));
        List<Integer> unaffected = listPartitionsIn(healthyDirectory);
        assertThat(unaffected).hasSize(PARTITION_COUNT / 2);

        cluster.writeFaults(1, Map.of("disk", "stall-all", "disk.directory", faultyDirectory.toString()));
        assertThat(Waits.waitUntil(
                        JavaClients.TIMEOUT, () -> cluster.readLog(1).contains(faultyDirectory + " is degraded")))
                .as("the stalled directory is degraded")
                .isTrue();
        first.appendValues(100, 100);
        // The leaders on a slow disk stay, and commit on their followers.
        waitUntilBrokerOneServesOnly(IntStream.range(0, PARTITION_COUNT).boxed().toList());

        cluster.writeFaults(1, Map.of("disk", "io-error", "disk.directory", faultyDirectory.toString()));
        waitUntilBrokerOneServesOnly(unaffected);
        first.appendValues(100, 100);
        assertThat(commands.runCommand(3, "cluster", "status").toString()).contains("\"FAILED\"");
        assertThat(commands.runCommand(3, "broker", "check-restart", 2).getAsJsonArray("blockingPartitions"))
                .isNotEmpty();
        commands.runCommand(0, "broker", "check-restart", 1, "--wait=60s");

        cluster.stopNode(1);
        cluster.writeFaults(1, Map.of("disk", "stall-all", "disk.directory", faultyDirectory.toString()));
        cluster.startNode(1);
        assertThat(cluster.readLog(1)).contains(faultyDirectory + " made no progress");
        waitUntilBrokerOneServesOnly(unaffected);
        commands.runCommand(3, "cluster", "status");

        cluster.stopNode(1);
        LocalFiles.deleteTree(faultyDirectory);
        cluster.writeFaults(1, Map.of("disk", "full", "disk.directory", faultyDirectory.toString()));
        cluster.startNode(1);
        assertThat(cluster.readLog(1)).contains("needs free space to open");
        waitUntilBrokerOneServesOnly(unaffected);

        cluster.stopNode(1);
        cluster.clearFaults(1);
        cluster.startNode(1);
        commands.waitUntilHealthy();
        first.waitUntilFullyReplicated();
        first.assertLogHasAcknowledgedValues();
        assertThat(listPartitionsIn(faultyDirectory))
                .as("replicas on the replacement")
                .isNotEmpty();
    }

    @Test
    void forcedElectionShowsTheLossAndNeedsConfirmation() throws Exception {
        CheckedTopic topic = new CheckedTopic(cluster, "forced");
        topic.appendValues(100, 0);
        cluster.killNodes(cluster.getBrokerIds());
        cluster.startNode(3);
        commands.runCommand(4, "cluster", "status");

        List<String> command = List.of("partition", "force-election", "--topic=forced");
        JsonObject election = commands.runCommand(3, command)
                .getAsJsonArray("elections")
                .get(0)
                .getAsJsonObject();
        assertThat(election.get("mayLoseRecords").getAsBoolean()).isTrue();
        assertThat(election.get("leader").getAsInt()).isEqualTo(3);
        // A replica that is only the third copy may lack acknowledged records, so only the election is asserted.
        assertThat(commands.runCommand(0, command, "--yes").get("applied").getAsBoolean())
                .isTrue();
        assertThat(commands.runCommand(0, command, "--dry-run").getAsJsonArray("elections"))
                .isEmpty();

        cluster.startAllNodes();
        commands.waitUntilHealthy();
    }

    @Test
    void logCommandsFindALostWalFileAndChangeNothing() throws Exception {
        new CheckedTopic(cluster, "dumped").appendValues(3_000, 1_000);
        Path data = cluster.getNode(2).getDataDirectory();
        String topicId = "--topic-id="
                + admin.describeTopics(List.of("dumped"))
                        .allTopicNames()
                        .get()
                        .get("dumped")
                        .topicId();
        assertThat(commands.runWithoutCluster(1, "log", "verify", data)).contains("is in use");
        cluster.stopNode(2);
        Map<Path, String> filesBefore = describeFiles(data);

        assertThat(parseJson(commands.runWithoutCluster(0, "log", "verify", data, topicId))
                        .get("recordCount")
                        .getAsInt())
                .isEqualTo(3_000);
        assertThat(commands.runWithoutCluster(
                                0, "log", "dump", data, topicId, "--records", "--from-offset=7", "--to-offset=8")
                        .lines())
                .map(line -> parseJson(line).get("value").getAsString())
                .containsExactly("dumped7" + "-".repeat(1_000), "dumped8" + "-".repeat(1_000));
        assertThat(describeFiles(data)).isEqualTo(filesBefore);
        try (var command = new ExternalCommand(
                directory,
                "sh",
                "-c",
                "exec \"$0\" log dump \"$1\" --records >/dev/full",
                ExternalCommand.LAUNCHER,
                data)) {
            command.expectExitCode(1);
        }

        Files.delete(filesBefore.keySet().stream()
                .filter(file -> data.resolve("wal").equals(file.getParent()))
                .findFirst()
                .orElseThrow());

        filesBefore = describeFiles(data);
        assertThat(parseJson(commands.runWithoutCluster(3, "log", "verify", data))
                        .get("damagedParts")
                        .toString())
                .isEqualTo("[\"wal\"]");
        assertThat(describeFiles(data)).isEqualTo(filesBefore);

        cluster.wipeDisk(2);
        cluster.startNode(2);
        commands.waitUntilHealthy();
    }

    /** Every partition takes writes throughout, and broker 1 leads and replicates exactly {@code expectedIndexes}. */
    private static void waitUntilBrokerOneServesOnly(List<Integer> expectedIndexes) {
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            boolean hasConverged = Waits.waitUntil(JavaClients.TIMEOUT, () -> {
                List<CompletableFuture<Exception>> results = IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(index -> sendRecord(producer, index))
                        .toList();
                assertThat(results).map(CompletableFuture::join).containsOnlyNulls();
                List<TopicPartitionInfo> partitions = admin.describeTopics(List.of("spread"))
                        .allTopicNames()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join()
                        .get("spread")
                        .partitions();
                return partitions.stream()
                        .allMatch(partition -> expectedIndexes.contains(partition.partition())
                                ? partition.leader() != null
                                        && partition.leader().id() == 1
                                : partition.isr().stream().noneMatch(node -> node.id() == 1));
            });
            assertThat(hasConverged)
                    .as("broker 1 serves exactly %s", expectedIndexes)
                    .isTrue();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback has the result.
    private static CompletableFuture<Exception> sendRecord(KafkaProducer<String, String> producer, int index) {
        CompletableFuture<Exception> result = new CompletableFuture<>();
        producer.send(new ProducerRecord<>("spread", index, "key", "value"), (_, error) -> result.complete(error));
        return result;
    }

    private static List<Integer> listPartitionsIn(Path dataDirectory) throws Exception {
        return admin
                .describeLogDirs(List.of(1))
                .allDescriptions()
                .get()
                .get(1)
                .get(dataDirectory.toString())
                .replicaInfos()
                .keySet()
                .stream()
                .filter(partition -> partition.topic().equals("spread"))
                .map(TopicPartition::partition)
                .toList();
    }

    private static Map<Path, String> describeFiles(Path root) throws IOException {
        Map<Path, String> descriptions = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                descriptions.put(path, Files.size(path) + " bytes at " + Files.getLastModifiedTime(path));
            }
        }
        return descriptions;
    }
}
