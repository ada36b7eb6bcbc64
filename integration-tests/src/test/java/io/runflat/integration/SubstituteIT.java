package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.runflat.bench.fault.FaultScenario;
import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.workload.report.RunReport;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Five brokers, and partitions on the first three. */
@Timeout(400)
class SubstituteIT {
    private static final String TOPIC = "history";
    private static final int HISTORY_VALUE_COUNT = 4_096;
    private static final int NOT_SAFE_EXIT_CODE = 3;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<String> values = new ArrayList<>();
    private LocalCluster cluster;
    private JavaClients clients;
    private OperatorCommands commands;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void writesContinueThroughACrashAStallAndASecondCrash() throws Exception {
        startCluster(createOptions());
        createTopicWithHistory();
        cluster.killNode(3);
        commands.waitUntilSubstitutedIsrsAreFull(cluster);
        commands.waitForStatus(status -> !status.getAsJsonArray("substitutedPartitions")
                .get(0)
                .getAsJsonObject()
                .getAsJsonArray("incompleteReplicas")
                .isEmpty());
        TopicPartitionInfo partition = describePartition(TOPIC);
        assertThat(partition.replicas()).extracting(node -> node.id()).containsExactly(1, 2, 3);
        assertThat(partition.isr()).extracting(node -> node.id()).containsExactlyInAnyOrder(1, 2);

        cluster.writeFaults(2, Map.of("disk", "stall-writes"));
        appendValues(100);
        cluster.killNode(2);
        cluster.clearFaults(2);
        appendValues(100);
        commands.runCommand(NOT_SAFE_EXIT_CODE, "broker", "check-restart", 1);
        assertTopicHasValues();

        cluster.startNodes(List.of(2, 3));
        waitUntilSubstitutesAreReleased();
        cluster.killNodes(List.of(1, 4, 5));
        assertTopicHasValues();
    }

    @Test
    void gracefulStopReturnsOnlyAfterTheSwap() throws Exception {
        startCluster(createOptions());
        createTopicWithHistory();
        assertThat(cluster.stopNode(1)).isTrue();
        // Without a controller and a third ISR member, the stall would block this write for ever.
        cluster.pauseNode(cluster.getControllerIds().getFirst());
        cluster.writeFaults(3, Map.of("disk", "stall-writes"));
        appendValues(100);
        cluster.clearFaults(3);
        cluster.resumeNode(cluster.getControllerIds().getFirst());
        assertTopicHasValues();
    }

    @Test
    void stockClientsWorkWhenASubstituteLeads() throws Exception {
        startCluster(createOptions());
        List<ExternalClient> installedClients = Arrays.stream(ExternalClient.values())
                .filter(ExternalClient::isInstalled)
                .toList();
        createTopic(TOPIC);
        for (ExternalClient client : installedClients) {
            createTopic(client.name());
        }
        appendValues(1);
        clients.consumeValues(TOPIC, "group", 1);
        for (int brokerId : List.of(3, 2)) {
            cluster.killNode(brokerId);
            commands.waitUntilSubstitutedIsrsAreFull(cluster);
        }
        cluster.killNode(1);

        List<String> newValues = appendValues(100);
        assertThat(describePartition(TOPIC).leader().id()).isIn(4, 5);
        assertThat(clients.consumeValues(TOPIC, "group", newValues.size())).isEqualTo(newValues);
        for (ExternalClient client : installedClients) {
            assertRoundTrip(client);
        }
    }

    @Test
    void lostBrokerIsReplacedAfterTheGracePeriod() throws Exception {
        startCluster(createOptions().setProperty(node -> !node.isBroker(), "substitute.grace.period.ms", "5000"));
        // The replacement must lead alone after the other two have failed together.
        clients.createTopic(new NewTopic(TOPIC, Map.of(0, List.of(1, 2, 3))).configs(Map.of("commit.rule", "all")));
        appendValues(HISTORY_VALUE_COUNT);
        cluster.killNode(3);
        commands.waitForStatus(status -> status.getAsJsonArray("brokers")
                        .get(2)
                        .getAsJsonObject()
                        .get("replicaCount")
                        .getAsInt()
                == 0);
        commands.runCommand(0, "broker", "unregister", 3);
        waitUntilSubstitutesAreReleased();

        cluster.killNodes(List.of(1, 2));
        assertTopicHasValues();
    }

    @Test
    void checkedLoadSurvivesOverlappingFaults() throws IOException {
        startCluster(createOptions());
        FaultScenario scenario = FaultScenario.parseArguments(
                "--rate=500",
                "--partitions=20",
                "--producers=2",
                "--warm-up=2s",
                "--duration=25s",
                "--backlog=64MiB",
                "--replay-at=4s",
                "--fault=wipe,node=3,at=1s,for=12s",
                "--fault=stall,node=1,at=4s,for=2s",
                "--fault=kill,node=4,at=8s,for=4s",
                "--fault=stop,node=2,at=20s,for=1s");
        StringWriter output = new StringWriter();
        RunReport report = scenario.runOnCluster(cluster, new PrintWriter(output));
        assertThat(report.verdict().hasPassed()).as("%s", output).isTrue();
        assertThat(report.traffic().failedCount()).as("%s", output).isZero();
        waitUntilSubstitutesAreReleased();
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    private ClusterOptions createOptions() {
        return TestCluster.createOptions(directory, 5, 1)
                .setProperty(Node::isBroker, "offsets.topic.num.partitions", "3");
    }

    private void startCluster(ClusterOptions options) {
        cluster = LocalCluster.startCluster(options);
        clients = new JavaClients(cluster.getBootstrapServers());
        commands = new OperatorCommands(directory, cluster);
    }

    private void createTopic(String name) throws Exception {
        clients.createTopic(new NewTopic(name, Map.of(0, List.of(1, 2, 3))));
    }

    /** Stores 64 MiB, since each value is also the key. A substitute skips a backlog of that size. */
    private void createTopicWithHistory() throws Exception {
        createTopic(TOPIC);
        appendValues(HISTORY_VALUE_COUNT);
    }

    private List<String> appendValues(int valueCount) throws Exception {
        List<String> newValues = IntStream.range(values.size(), values.size() + valueCount)
                .mapToObj(offset -> offset + "-".repeat(8_192))
                .toList();
        clients.produceValues(TOPIC, newValues, Map.of("batch.size", 512 * 1024));
        values.addAll(newValues);
        return newValues;
    }

    private void assertTopicHasValues() {
        List<String> stored =
                clients.readTopic(TOPIC).stream().map(ConsumerRecord::value).toList();
        assertThat(stored.size()).isEqualTo(values.size());
        assertThat(stored.equals(values))
                .as("the log has the acknowledged values in order")
                .isTrue();
    }

    private void assertRoundTrip(ExternalClient client) throws IOException {
        String servers = cluster.getBootstrapServers();
        try (var producer = ExternalCommand.startWithInput(
                directory, client.buildProducerCommand(directory, servers, client.name(), "none"))) {
            try (OutputStream input = producer.getInput()) {
                input.write("1 first\n2 second\n".getBytes(StandardCharsets.UTF_8));
            }
            producer.expectExitCode(0);
        }
        String output = ExternalCommand.runCommand(
                directory, client.buildConsumerCommand(directory, servers, client.name(), 2));
        assertThat(output.lines()).as("records of %s", client).containsExactly("0 0 1 first", "0 1 2 second");
    }

    private TopicPartitionInfo describePartition(String topic) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            return admin.describeTopics(List.of(topic))
                    .allTopicNames()
                    .get()
                    .get(topic)
                    .partitions()
                    .getFirst();
        }
    }

    private void waitUntilSubstitutesAreReleased() throws IOException {
        commands.waitForStatus(SubstituteIT::isHealthyWithoutSubstitutes);
    }

    private static boolean isHealthyWithoutSubstitutes(JsonObject status) {
        return status.get("health").getAsString().equalsIgnoreCase("healthy")
                && status.getAsJsonArray("substitutedPartitions").isEmpty();
    }
}
