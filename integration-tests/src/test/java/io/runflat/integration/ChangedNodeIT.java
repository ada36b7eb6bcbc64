package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Brokers that restart with other settings or disks. */
@Timeout(240)
class ChangedNodeIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void brokersWithSwappedDisksExitAndDeleteNothing() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 2, 1))) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic("single", Map.of(0, List.of(1))));
            clients.produceValues("single", List.of("a", "b"), Map.of());
            cluster.getBrokerIds().forEach(cluster::stopNode);

            swapDisks(cluster);
            for (int brokerId : cluster.getBrokerIds()) {
                cluster.launchNode(brokerId);
                assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> !cluster.isRunning(brokerId)))
                        .isTrue();
                assertThat(cluster.readLog(brokerId)).contains("holds the data of brokers [" + (3 - brokerId) + "]");
            }
            swapDisks(cluster);

            assertThat(dumpLogs(cluster, cluster.getNode(1).getDataDirectory(), "--records")
                            .lines())
                    .hasSize(2);
            cluster.startAllNodes();
            new OperatorCommands(directory, cluster).waitUntilHealthy();
        }
    }

    @Test
    void recordsSurviveNewShardCountsRacksAndDirectoryLists() throws Exception {
        Path first = directory.resolve("first");
        Path second = directory.resolve("second");
        ClusterOptions options = TestCluster.createOptions(directory, 3, 1)
                .setProperty(node -> node.id() == 1, "log.dirs", first.toString());
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            List<CheckedTopic> topics = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                topics.add(new CheckedTopic(cluster, "topic" + index));
            }
            int shardCount = 5;
            for (String directories : List.of(second + "," + first, second.toString(), first + "," + second)) {
                for (CheckedTopic topic : topics) {
                    topic.appendValues(50, 100);
                }
                cluster.killNodes(cluster.getBrokerIds());
                options.setProperty(node -> node.id() == 1, "log.dirs", directories)
                        .setProperty(node -> node.isBroker(), "num.shards", String.valueOf(shardCount))
                        .setProperty(node -> node.isBroker(), "broker.rack", "rack" + shardCount);
                shardCount -= 2;
                cluster.startAllNodes();
                new OperatorCommands(directory, cluster).waitUntilHealthy();
                topics.forEach(CheckedTopic::assertLogHasAcknowledgedValues);
            }
            TestCluster.assertNoNodeHasCrashed(cluster);

            cluster.stopNode(1);
            assertThat(dumpLogs(cluster, second).lines()).hasSize(topics.size());
            assertThat(dumpLogs(cluster, first)).as("obsolete copies").isEmpty();
        }
    }

    private String dumpLogs(LocalCluster cluster, Path dataDirectory, String... options) throws Exception {
        List<Object> arguments = new ArrayList<>(List.of("log", "dump", dataDirectory));
        arguments.addAll(List.of(options));
        return new OperatorCommands(directory, cluster).runWithoutCluster(0, arguments.toArray());
    }

    private void swapDisks(LocalCluster cluster) throws IOException {
        Path temporary = directory.resolve("swap");
        Files.move(cluster.getNode(1).getDiskDirectory(), temporary);
        Files.move(cluster.getNode(2).getDiskDirectory(), cluster.getNode(1).getDiskDirectory());
        Files.move(temporary, cluster.getNode(2).getDiskDirectory());
    }
}
