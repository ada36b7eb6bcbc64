package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DeleteRecordsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Drains and rebuilds while brokers or disks never return. */
@Timeout(300)
class LostReplicaIT {
    private static final String TOPIC = "events";
    private static final String RATE_SETTING = "follower.replication.throttled.rate";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private LocalCluster cluster;
    private JavaClients clients;
    private OperatorCommands commands;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void drainWaitsForPermanentSubstitutes() throws Exception {
        startCluster(TestCluster.createOptions(directory, 4, 1)
                .setProperty(node -> !node.isBroker(), "substitute.grace.period.ms", "1000"));
        createTopic(1, List.of(1, 2, 3), Map.of("follower.replication.throttled.replicas", "*"));
        clients.produceValues(
                TOPIC,
                IntStream.range(0, 1_024)
                        .mapToObj(offset -> offset + CheckedTopic.createRandomText(offset, 8_192))
                        .toList(),
                Map.of("batch.size", 512 * 1024));
        alterThrottle(new AlterConfigOp(new ConfigEntry(RATE_SETTING, "1000"), AlterConfigOp.OpType.SET));
        cluster.killNode(3);
        commands.waitForStatus(
                status -> status.get("substitutedPartitions").toString().contains("PERMANENT"));

        try (var drain = new ExternalCommand(
                directory, ExternalCommand.LAUNCHER, "broker", "drain", 3, "--command-config", commands.configFile())) {
            commands.waitForStatus(
                    status -> status.getAsJsonObject("defaultBrokerSettings").has("reassignment.throttled.rate"));
            alterThrottle(new AlterConfigOp(new ConfigEntry(RATE_SETTING, null), AlterConfigOp.OpType.DELETE));
            drain.expectExitCode(0);
        }
        commands.runCommand(0, "broker", "unregister", 3);
    }

    @Test
    void movesThatWaitForALostBrokerDoNotDelayTheOthers() throws Exception {
        startCluster(TestCluster.createOptions(directory, 5, 1));
        createTopic(6, List.of(1, 2, 3), Map.of("min.insync.replicas", "3"));
        cluster.killNodes(List.of(2, 3));

        try (var drain = new ExternalCommand(
                directory,
                ExternalCommand.LAUNCHER,
                "broker",
                "drain",
                2,
                "--max-moves-per-broker=1",
                "--command-config",
                commands.configFile())) {
            commands.waitForStatus(status -> countPartitions(status, "reassigningPartitions") == 6);
            commands.runCommand(0, "broker", "drain", 3);
            drain.expectExitCode(0);
        }
        clients.produceValues(TOPIC, List.of("value"), Map.of());
    }

    @Test
    void drainWaitsForTheOnlyDestinationInItsRack() throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 5, 1);
        IntStream.range(0, 3)
                .forEach(rack -> options.setProperty(
                        node -> node.isBroker() && node.id() % 3 == rack, "broker.rack", "rack-" + rack));
        startCluster(options);

        JsonObject result = runWhileFourthBrokerFails(true, "broker", "drain", 1);

        assertReplicaCount(result, 4, 8);
    }

    @Test
    void rebalanceContinuesAfterARestartOfTheNewBroker() throws Exception {
        startCluster(TestCluster.createOptions(directory, 4, 1));

        JsonObject result = runWhileFourthBrokerFails(true, "cluster", "rebalance");

        assertReplicaCount(result, 4, 6);
    }

    @Test
    void drainReportsTheDestinationsThatReplacedALostOne() throws Exception {
        startCluster(TestCluster.createOptions(directory, 5, 1));

        JsonObject result = runWhileFourthBrokerFails(false, "broker", "drain", 1);

        assertReplicaCount(result, 5, 8);
    }

    /** Broker 4 is killed during its first move, which cannot complete because of its throttle. */
    private JsonObject runWhileFourthBrokerFails(boolean isRestarted, Object... arguments) throws Exception {
        createTopic(8, List.of(1, 2, 3), Map.of("follower.replication.throttled.replicas", "*"));
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", cluster.getBootstrapServers()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
            for (int index = 0; index < 96; index++) {
                // The throttle counts stored bytes, so a compressible log would fit in its first burst.
                byte[] value = new byte[512 * 1024];
                new SplittableRandom(index).nextBytes(value);
                producer.send(new ProducerRecord<>(TOPIC, index % 8, null, value))
                        .get();
            }
        }
        alterThrottle(new AlterConfigOp(new ConfigEntry(RATE_SETTING, "1000"), AlterConfigOp.OpType.SET));
        try (var command = new ExternalCommand(
                directory,
                ExternalCommand.LAUNCHER,
                List.of(arguments),
                "--max-moves-per-broker=1",
                "--throttle=0",
                "--json",
                "--command-config",
                commands.configFile())) {
            commands.waitForStatus(
                    status -> getBroker(status, 4).get("replicaCount").getAsInt() > 0);
            cluster.killNode(4);
            if (isRestarted) {
                commands.waitForStatus(status ->
                        getBroker(status, 4).get("state").getAsString().equals("fenced"));
                cluster.startNodes(List.of(4));
                alterThrottle(new AlterConfigOp(new ConfigEntry(RATE_SETTING, null), AlterConfigOp.OpType.DELETE));
            }
            return OperatorCommands.parseJson(command.expectExitCode(0).readOutput());
        }
    }

    /** Checks the cluster and the command's {@code result} for a broker that had no replica. */
    private void assertReplicaCount(JsonObject result, int brokerId, int expectedCount) throws Exception {
        assertThat(getBroker(commands.waitForStatus(_ -> true), brokerId)
                        .get("replicaCount")
                        .getAsInt())
                .isEqualTo(expectedCount);
        assertThat(result.getAsJsonObject("replicaCountChanges")
                        .get(Integer.toString(brokerId))
                        .getAsInt())
                .isEqualTo(expectedCount);
    }

    private static JsonObject getBroker(JsonObject status, int brokerId) {
        return status.getAsJsonArray("brokers").get(brokerId - 1).getAsJsonObject();
    }

    @Test
    void replacementDiskIsFilledWhileAnotherDoesNotOpen() throws Exception {
        List<Path> disks = List.of(directory.resolve("disk0"), directory.resolve("disk1"));
        startCluster(TestCluster.createOptions(directory, 3, 1)
                .setProperty(node -> node.id() == 3, "log.dirs", disks.get(0) + "," + disks.get(1)));
        createTopic(8, List.of(1, 2, 3), Map.of());
        cluster.stopNode(3);
        for (Path disk : disks) {
            LocalFiles.deleteTree(disk);
        }
        Files.createFile(disks.get(1));

        cluster.startNodes(List.of(3));

        commands.waitForStatus(status -> countPartitions(status, "underReplicatedPartitions") == 4);
    }

    @Test
    void returningReplicaQuarantinesRecordsWhoseOffsetsTheForcedLeaderHasDeleted() throws Exception {
        startCluster(TestCluster.createOptions(directory, 2, 1));
        createTopic(1, List.of(1, 2), Map.of("min.insync.replicas", "1"));
        clients.produceValues(TOPIC, List.of("shared"), Map.of());
        cluster.stopNode(2);
        clients.produceValues(TOPIC, List.of("discarded"), Map.of());
        cluster.stopNode(1);
        cluster.startNode(2);
        commands.runCommand(0, "partition", "force-election", "--topic=" + TOPIC, "--yes");
        clients.produceValues(TOPIC, List.of("first", "second"), Map.of());
        try (Admin admin = clients.createAdmin()) {
            var deletion = admin.deleteRecords(
                    Map.of(new TopicPartition(TOPIC, 0), RecordsToDelete.beforeOffset(3)),
                    new DeleteRecordsOptions().timeoutMs(5_000));
            assertThatThrownBy(deletion.all()::get)
                    .as("while the replaced ISR may serve")
                    .hasCauseInstanceOf(TimeoutException.class);
        }
        assertThat(Waits.waitUntil(
                        JavaClients.TIMEOUT, () -> clients.readTopic(TOPIC).isEmpty()))
                .as("the leader has applied the stored deletion")
                .isTrue();

        cluster.startAllNodes();
        commands.waitUntilHealthy();

        try (var files = Files.walk(cluster.getNode(1).getDataDirectory())) {
            assertThat(files.filter(path -> path.toString().endsWith("_discarded.log")))
                    .singleElement(InstanceOfAssertFactories.PATH)
                    .content(StandardCharsets.ISO_8859_1)
                    .contains("discarded");
        }
    }

    @Test
    void forcedLeaderServesNoRecordWhoseDeletionItHasMissed() throws Exception {
        startCluster(TestCluster.createOptions(directory, 2, 1));
        createTopic(1, List.of(1, 2), Map.of("min.insync.replicas", "1"));
        TopicPartition partition = new TopicPartition(TOPIC, 0);
        clients.produceValues(TOPIC, List.of("deleted", "also deleted"), Map.of());
        cluster.stopNode(2);
        clients.produceValues(TOPIC, List.of("discarded", "also discarded"), Map.of());
        try (Admin admin = clients.createAdmin()) {
            admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(3)))
                    .all()
                    .get();
        }
        cluster.stopNode(1);
        cluster.startNode(2);
        commands.runCommand(0, "partition", "force-election", "--topic=" + TOPIC, "--yes");
        clients.produceValues(TOPIC, List.of("reuses offset 2"), Map.of());
        assertThat(findEarliestOffset(partition)).isEqualTo(2);

        cluster.startAllNodes();
        commands.waitUntilHealthy();
        cluster.stopNode(2);

        assertThat(findEarliestOffset(partition)).isEqualTo(2);
    }

    private long findEarliestOffset(TopicPartition partition) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            return admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                    .partitionResult(partition)
                    .get()
                    .offset();
        }
    }

    private static int countPartitions(JsonObject status, String listName) {
        return status.getAsJsonArray(listName).size();
    }

    private void startCluster(ClusterOptions options) {
        cluster = LocalCluster.startCluster(options);
        clients = new JavaClients(cluster.getBootstrapServers());
        commands = new OperatorCommands(directory, cluster);
    }

    private void createTopic(int partitionCount, List<Integer> replicas, Map<String, String> settings)
            throws Exception {
        Map<Integer, List<Integer>> assignment =
                IntStream.range(0, partitionCount).boxed().collect(Collectors.toMap(index -> index, _ -> replicas));
        clients.createTopic(new NewTopic(TOPIC, assignment).configs(settings));
    }

    private void alterThrottle(AlterConfigOp operation) throws Exception {
        try (Admin admin = clients.createAdmin()) {
            admin.incrementalAlterConfigs(
                            Map.of(new ConfigResource(ConfigResource.Type.BROKER, "4"), List.of(operation)))
                    .all()
                    .get();
        }
    }
}
