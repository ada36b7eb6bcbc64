package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.tools.reassign.ReassignPartitionsCommand;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(240)
class ReassignmentIT {
    private static final int VALUE_BYTES = 32 * 1024;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;
    private static Admin admin;
    private static OperatorCommands commands;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 4, 1)
                .setProperty(Node::isBroker, "offsets.topic.num.partitions", "4"));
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
    void kafkaToolThrottlesCancelsAndVerifiesAReassignment() throws Exception {
        List<String> values = createTopicOnFirstBrokers("throttled", 1);
        Path plan = Files.writeString(
                directory.resolve("plan.json"),
                "{\"version\":1,\"partitions\":[{\"topic\":\"throttled\",\"partition\":0,\"replicas\":[1,2,4]}]}");
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "throttled");
        ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, "4");

        runReassignTool(plan, "--execute", "--throttle=1000");
        assertThat(runReassignTool(plan, "--verify")).contains("still in progress");
        assertThat(describeDynamicSettings(broker)).containsEntry("follower.replication.throttled.rate", "1000");
        assertThat(describeDynamicSettings(topic)).containsEntry("follower.replication.throttled.replicas", "0:4");

        assertThat(runReassignTool(plan, "--cancel")).contains("Successfully cancelled");
        assertThat(describeDynamicSettings(broker)).isEmpty();

        runReassignTool(plan, "--execute", "--throttle=100000000");
        waitUntilReassigned();
        assertThat(runReassignTool(plan, "--verify")).contains("is completed");
        assertThat(describeDynamicSettings(broker)).isEmpty();
        assertThat(describeDynamicSettings(topic)).isEmpty();
        assertThat(clients.consumeValues("throttled", "group", values.size())).isEqualTo(values);
    }

    @ParameterizedTest
    @ValueSource(strings = {"leader", "follower"})
    void eachRateLimitsCatchUpByItself(String side) throws Exception {
        createTopicOnFirstBrokers(side, 1);
        ConfigResource allBrokers = new ConfigResource(ConfigResource.Type.BROKER, "");
        String rateName = side + ".replication.throttled.rate";
        alterSetting(
                new ConfigResource(ConfigResource.Type.TOPIC, side), side + ".replication.throttled.replicas", "*");
        alterSetting(allBrokers, rateName, Integer.toString(4 << 20));

        long startNanos = System.nanoTime();
        admin.alterPartitionReassignments(Map.of(
                        new TopicPartition(side, 0), Optional.of(new NewPartitionReassignment(List.of(1, 2, 4)))))
                .all()
                .get();
        waitUntilReassigned();

        // 12 MiB at 4 MiB/s, of which the window and the bucket pass up to 3 MiB at once.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(2));
        alterSetting(allBrokers, rateName, null);
    }

    @Test
    void brokerIsDrainedUnregisteredAddedAgainAndRebalanced() throws Exception {
        List<String> values = createTopicOnFirstBrokers("drained", 8);
        assertThat(commands.runCommand(1, "broker", "unregister", 3)
                        .get("error")
                        .getAsString())
                .contains("drain it first");
        assertThat(commands.runCommand(0, "broker", "drain", 3, "--dry-run").getAsJsonArray("moves"))
                .hasSizeGreaterThanOrEqualTo(8);
        assertThat(describeDynamicSettings(new ConfigResource(ConfigResource.Type.BROKER, "3")))
                .isEmpty();

        commands.runCommand(4, "broker", "drain", 3, "--throttle=1KiB", "--max-moves-per-broker=2", "--timeout=1s");
        // Starts are paced, and the move of a nearly empty offsets partition ends before the next one starts.
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> {
                    Set<TopicPartition> partitions = listReassigningPartitions();
                    assertThat(partitions).hasSizeLessThanOrEqualTo(2);
                    return partitions.stream()
                            .anyMatch(partition -> partition.topic().equals("drained"));
                }))
                .as("the drain continues after the command's exit")
                .isTrue();
        commands.runCommand(0, "broker", "drain", 3);
        cluster.stopNode(3);
        commands.runCommand(0, "broker", "unregister", 3);
        assertThat(commands.waitUntilHealthy().getAsJsonArray("brokers")).hasSize(3);

        cluster.startNode(3);
        commands.runCommand(0, "cluster", "rebalance");

        JsonObject status = commands.waitUntilHealthy();
        var replicaCounts = status.getAsJsonArray("brokers").asList().stream()
                .mapToInt(broker -> broker.getAsJsonObject().get("replicaCount").getAsInt())
                .summaryStatistics();
        assertThat(replicaCounts.getCount()).isEqualTo(4);
        assertThat(replicaCounts.getMax() - replicaCounts.getMin()).isLessThanOrEqualTo(1);
        assertThat(status.getAsJsonObject("defaultBrokerSettings").has("reassignment.throttled.rate"))
                .isFalse();
        assertThat(clients.consumeValues("drained", "other", values.size()))
                .containsExactlyInAnyOrderElementsOf(values);
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    /** Stores 12 MiB, since each value is also the key. */
    private static List<String> createTopicOnFirstBrokers(String name, int partitionCount) throws Exception {
        clients.createTopic(new NewTopic(
                name,
                IntStream.range(0, partitionCount)
                        .boxed()
                        .collect(Collectors.toMap(index -> index, _ -> List.of(1, 2, 3)))));
        List<String> values = IntStream.range(0, 192)
                .mapToObj(index -> index + CheckedTopic.createRandomText(index, VALUE_BYTES))
                .toList();
        clients.produceValues(name, values, Map.of());
        return values;
    }

    private static Set<TopicPartition> listReassigningPartitions() {
        return admin.listPartitionReassignments()
                .reassignments()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .keySet();
    }

    private static void waitUntilReassigned() {
        assertThat(Waits.waitUntil(
                        JavaClients.TIMEOUT, () -> listReassigningPartitions().isEmpty()))
                .as("no reassignment is in progress")
                .isTrue();
    }

    private static void alterSetting(ConfigResource resource, String name, @Nullable String value) throws Exception {
        AlterConfigOp.OpType type = value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET;
        admin.incrementalAlterConfigs(Map.of(resource, List.of(new AlterConfigOp(new ConfigEntry(name, value), type))))
                .all()
                .get();
    }

    private static Map<String, String> describeDynamicSettings(ConfigResource resource) throws Exception {
        return admin.describeConfigs(List.of(resource)).all().get().get(resource).entries().stream()
                .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_BROKER_CONFIG
                        || entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
    }

    private static String runReassignTool(Path plan, Object... arguments) throws IOException {
        return ExternalCommand.runKafkaTool(
                directory,
                ReassignPartitionsCommand.class,
                "--bootstrap-server=" + cluster.getBootstrapServers(),
                "--reassignment-json-file=" + plan,
                List.of(arguments));
    }
}
