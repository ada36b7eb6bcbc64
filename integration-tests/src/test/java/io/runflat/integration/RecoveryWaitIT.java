package io.runflat.integration;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Under the default settings, a partition waits for the broker that has the only good copy of a record. */
@Timeout(300)
class RecoveryWaitIT {
    private static final String TOPIC_NAME = "events";
    private static final String LAST_VALUE = "acknowledged-by-two-disks";
    /** Longer than the timeout of releases 0.1.0 and 0.2.0. */
    private static final Duration OBSERVATION_TIME = Duration.ofSeconds(12);

    @Test
    void corruptLastWalFrameLosesNoRecordWhileTheOtherCopyIsDown(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1))) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            OperatorCommands commands = new OperatorCommands(directory, cluster);
            int controllerId = cluster.getControllerIds().getFirst();
            CheckedTopic topic = new CheckedTopic(cluster, TOPIC_NAME);
            topic.waitUntilFullyReplicated();
            cluster.stopNode(3);
            clients.produceValues(TOPIC_NAME, List.of("first"), Map.of());
            // No witness covers the last write.
            cluster.killNode(controllerId);
            clients.produceValues(TOPIC_NAME, List.of(LAST_VALUE), Map.of("enable.idempotence", false));
            cluster.killNodes(List.of(1, 2));
            corruptLastFrame(cluster.getNode(2).getDataDirectory().resolve("wal"));

            cluster.startNodes(List.of(controllerId, 2, 3));
            Thread.sleep(OBSERVATION_TIME);

            JsonObject status = commands.runCommand(4, "cluster", "status");
            assertThat(status.getAsJsonArray("offlinePartitions"))
                    .anyMatch(partition -> partition
                            .getAsJsonObject()
                            .get("awaitedBrokers")
                            .toString()
                            .equals("[1]"));
            assertThat(Waits.waitUntil(
                            JavaClients.TIMEOUT,
                            () -> cluster.readLog(controllerId)
                                    .contains("events-0 has no leader and waits for brokers [1]")))
                    .isTrue();
            assertThat(cluster.readLog(2)).doesNotContain("gets a new ID");

            cluster.startNode(1);
            topic.waitUntilFullyReplicated();
            assertThat(clients.consumeValues(TOPIC_NAME, "reader", 2)).containsExactly("first", LAST_VALUE);
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    /** Brokers 1 and 2 have acknowledged the last record. Broker 2 loses it unnoticed, and a disk of broker 1 fails. */
    @Test
    void corruptLastWalFrameLosesNoRecordWhileTheOtherCopyIsInAFailedDirectory(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        Path disk = directory.resolve("disk0");
        Path unmountedDisk = directory.resolve("unmounted");
        ClusterOptions options = TestCluster.createOptions(directory, 3, 1)
                .setProperty(node -> node.id() == 1, "log.dirs", disk.toString());
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            OperatorCommands commands = new OperatorCommands(directory, cluster);
            int controllerId = cluster.getControllerIds().getFirst();
            CheckedTopic topic = new CheckedTopic(cluster, TOPIC_NAME);
            topic.waitUntilFullyReplicated();
            cluster.stopNode(3);
            clients.produceValues(TOPIC_NAME, List.of("first"), Map.of());
            cluster.killNode(controllerId);
            clients.produceValues(TOPIC_NAME, List.of(LAST_VALUE), Map.of("enable.idempotence", false));
            cluster.killNodes(List.of(1, 2));
            corruptLastFrame(cluster.getNode(2).getDataDirectory().resolve("wal"));
            Files.move(disk, unmountedDisk);
            Files.createFile(disk);
            options.setProperty(node -> node.id() == 1, "log.dirs", disk + "," + directory.resolve("disk1"));

            cluster.startAllNodes();
            Thread.sleep(OBSERVATION_TIME);

            assertThat(commands.runCommand(4, "cluster", "status")
                            .get("electionWaits")
                            .toString())
                    .contains("failed directories of brokers [1]");
            assertThat(cluster.readLog(2)).doesNotContain("gets a new ID");

            cluster.stopNode(1);
            Files.delete(disk);
            Files.move(unmountedDisk, disk);
            cluster.startNode(1);
            topic.waitUntilFullyReplicated();
            assertThat(clients.consumeValues(TOPIC_NAME, "reader", 2)).containsExactly("first", LAST_VALUE);
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    @Test
    void configuredTimeoutExpiresAlthoughARespondingBrokerKeepsRestarting(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 3, 1)
                .setProperty(node -> !node.isBroker(), "recovery.election.wait.ms", "10000");
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            CheckedTopic topic = new CheckedTopic(cluster, TOPIC_NAME);
            topic.appendValues(20, 0);
            topic.waitUntilFullyReplicated();
            int controllerId = cluster.getControllerIds().getFirst();
            cluster.killNode(controllerId);
            cluster.killAllNodes();
            cluster.startNodes(List.of(controllerId, 1, 2));

            int restartCount = 0;
            while (!topic.waitForLeader(List.of(1, 2), Duration.ofSeconds(4))) {
                assertThat(++restartCount).as("periods of 4 s without a leader").isLessThan(5);
                cluster.killNode(2);
                cluster.startNode(2);
            }

            assertThat(restartCount).as("restarts during the wait for broker 3").isPositive();
            topic.assertLogHasAcknowledgedValues();
        }
    }

    /** Also erases the later, empty frames, as if the outage had come before them. */
    private static void corruptLastFrame(Path walDirectory) throws IOException {
        int corruptedCount = 0;
        for (Path file : LocalFiles.listTree(walDirectory)) {
            byte[] content = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
            int position = new String(content, ISO_8859_1).indexOf(LAST_VALUE);
            if (position >= 0) {
                content[position] ^= 1;
                Arrays.fill(content, (position / BLOCK_SIZE + 1) * BLOCK_SIZE, content.length, (byte) 0);
                Files.write(file, content);
                corruptedCount++;
            }
        }
        assertThat(corruptedCount).isOne();
    }
}
