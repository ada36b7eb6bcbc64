package io.runflat.integration;

import com.google.gson.JsonObject;
import io.runflat.local.LocalFiles;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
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
                        .mapToObj(offset -> offset + "-".repeat(8_192))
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
