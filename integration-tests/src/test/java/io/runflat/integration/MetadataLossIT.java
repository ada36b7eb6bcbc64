package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows "Accept a loss of metadata" in docs/operations/controller-quorum.md. */
@Timeout(300)
class MetadataLossIT {
    private static final int SURVIVOR_ID = 1003;
    private static final Pattern BROKER_VERSION = Pattern.compile("log.dirs were written at version (\\d+)");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void clusterRunsFromOneLaggingControllerAndKeepsEveryLog() throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 3, 3);
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            OperatorCommands commands = new OperatorCommands(directory, cluster);
            CheckedTopic topic = new CheckedTopic(cluster, "known");
            topic.appendValues(100, 0);
            commands.waitUntilHealthy();
            cluster.killNode(SURVIVOR_ID);
            new CheckedTopic(cluster, "lost").appendValues(100, 0);
            // The survivor's metadata names broker 1 as the leader, which lacks these records.
            cluster.killNode(1);
            topic.appendValues(100, 0);
            cluster.killAllNodes();
            copySurvivorLog(cluster);
            cluster.startNodes(cluster.getControllerIds());
            long lostVersion = findVersionOfRejectedBrokers(cluster);

            cluster.killAllNodes();
            startWithAcceptedLoss(cluster, options, lostVersion);

            commands.waitUntilHealthy();
            topic.appendValues(100, 0);
            topic.assertLogHasAcknowledgedValues();
            assertLogCountAfterRestart(cluster, commands, 2);

            try (Admin admin = new JavaClients(cluster.getBootstrapServers()).createAdmin()) {
                AlterConfigOp deletion =
                        new AlterConfigOp(new ConfigEntry("retain.unassigned.logs", ""), AlterConfigOp.OpType.DELETE);
                admin.incrementalAlterConfigs(
                                Map.of(new ConfigResource(ConfigResource.Type.BROKER, ""), List.of(deletion)))
                        .all()
                        .get();
            }
            assertThat(cluster.getNodes())
                    .anySatisfy(node -> assertThat(node.getLogFile())
                            .content()
                            .containsPattern("\"AcceptMetadataLoss\".*\"new\":" + lostVersion));
            assertLogCountAfterRestart(cluster, commands, 1);
            topic.assertLogHasAcknowledgedValues();
        }
    }

    @Test
    void lostReassignmentAndLostPartitionKeepTheirRecords() throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 4, 3);
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            OperatorCommands commands = new OperatorCommands(directory, cluster);
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic("events", Map.of(0, List.of(1, 2))));
            clients.createTopic(new NewTopic("empty", 4, (short) 3));
            commands.waitUntilHealthy();
            cluster.killNode(SURVIVOR_ID);
            try (Admin admin = clients.createAdmin()) {
                movePartition(admin, List.of(3, 4));
                addPartition(admin, List.of(1, 2));
            }
            appendToBothPartitions(clients, 0);
            cluster.killAllNodes();
            copySurvivorLog(cluster);

            startWithAcceptedLoss(cluster, options, 100_000);

            try (Admin admin = clients.createAdmin()) {
                addPartition(admin, List.of(4, 1));
                appendToBothPartitions(clients, 1);
                movePartition(admin, List.of(3, 4));
            }
            assertThat(clients.readTopic("events"))
                    .map(ConsumerRecord::value)
                    .containsExactlyInAnyOrder("0@0", "0@1", "1@0", "1@1");
            commands.waitUntilHealthy();
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    @Test
    void logSearchWaitsForBrokersThatTheLostEntriesRegistered() throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 4, 3);
        Map<Integer, MonitoringClient> controllers =
                MonitoringClient.configureListeners(options, List.of(1001, 1002, SURVIVOR_ID));
        try (LocalCluster cluster = LocalCluster.openCluster(options)) {
            List<Integer> knownIds = List.of(1001, 1002, SURVIVOR_ID, 1, 2);
            cluster.startNodes(knownIds);
            OperatorCommands commands = new OperatorCommands(directory, cluster);
            CheckedTopic topic =
                    new CheckedTopic(new JavaClients(cluster.getBootstrapServers()), "events", List.of(1, 2));
            topic.appendValues(100, 0);
            commands.waitUntilHealthy();
            cluster.killNode(SURVIVOR_ID);
            cluster.startNodes(List.of(3, 4));
            // Brokers 3 and 4 become substitutes, and alone hold the last records.
            for (int brokerId : List.of(1, 2)) {
                cluster.stopNode(brokerId);
                topic.appendValues(100, 0);
            }
            cluster.killAllNodes();
            copySurvivorLog(cluster);
            acceptLoss(cluster, options, 100_000);

            // The second start follows one in which the brokers applied metadata that lacks brokers 3 and 4.
            for (int start = 0; start < 2; start++) {
                cluster.killAllNodes();
                cluster.startNodes(knownIds);
                commands.waitForStatus(
                        status -> status.get("offlinePartitions").toString().contains("\"awaitedBrokers\":[3,4]"));
                for (int brokerId : List.of(3, 4)) {
                    assertThat(controllers.values())
                            .map(controller -> controller.sumSamples(
                                    "runflat_cluster_broker_awaited_partitions", "broker=\"" + brokerId + "\""))
                            .as("partitions that await broker %s, by controller", brokerId)
                            .contains(1.0);
                }
            }
            cluster.startNodes(List.of(3, 4));

            commands.waitUntilHealthy();
            topic.assertLogHasAcknowledgedValues();
        }
    }

    @Test
    void logSearchCountsTheLogsOnDisksThatTheLostEntriesAdmitted() throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 3, 3);
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            OperatorCommands commands = new OperatorCommands(directory, cluster);
            CheckedTopic topic = new CheckedTopic(cluster, "events");
            topic.appendValues(100, 0);
            commands.waitUntilHealthy();
            cluster.killNode(SURVIVOR_ID);
            for (int brokerId : List.of(1, 2)) {
                cluster.stopNode(brokerId);
                cluster.wipeDisk(brokerId);
                cluster.startNode(brokerId);
                topic.waitUntilFullyReplicated();
            }
            cluster.killAllNodes();
            copySurvivorLog(cluster);

            startWithAcceptedLoss(cluster, options, 100_000);

            commands.waitUntilHealthy();
            topic.assertLogHasAcknowledgedValues();
        }
    }

    private static void movePartition(Admin admin, List<Integer> replicas) throws Exception {
        admin.alterPartitionReassignments(
                        Map.of(new TopicPartition("events", 0), Optional.of(new NewPartitionReassignment(replicas))))
                .all()
                .get();
        assertThat(Waits.waitUntil(
                        JavaClients.TIMEOUT,
                        () -> admin.listPartitionReassignments()
                                .reassignments()
                                .toCompletionStage()
                                .toCompletableFuture()
                                .join()
                                .isEmpty()))
                .as("the reassignment to %s completes", replicas)
                .isTrue();
    }

    private static void addPartition(Admin admin, List<Integer> replicas) throws Exception {
        admin.createPartitions(Map.of("events", NewPartitions.increaseTo(2, List.of(replicas))))
                .all()
                .get();
    }

    private static void appendToBothPartitions(JavaClients clients, long expectedOffset) throws Exception {
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < 2; index++) {
                var record = new ProducerRecord<String, String>("events", index, null, index + "@" + expectedOffset);
                assertThat(producer.send(record).get().offset())
                        .as("offset in partition %s", index)
                        .isEqualTo(expectedOffset);
            }
        }
    }

    private static void copySurvivorLog(LocalCluster cluster) throws IOException {
        for (int controllerId : List.of(1001, 1002)) {
            LocalFiles.copyTree(getRaftDirectory(cluster, SURVIVOR_ID), getRaftDirectory(cluster, controllerId));
        }
    }

    private static void startWithAcceptedLoss(LocalCluster cluster, ClusterOptions options, long lostVersion) {
        acceptLoss(cluster, options, lostVersion);
        cluster.startAllNodes();
    }

    private static void acceptLoss(LocalCluster cluster, ClusterOptions options, long lostVersion) {
        options.setProperty(
                node -> cluster.getControllerIds().contains(node.id()),
                "accepted.metadata.loss.version",
                Long.toString(lostVersion));
        options.setProperty(
                node -> cluster.getControllerIds().contains(node.id()),
                "accepted.metadata.loss.broker.ids",
                cluster.getBrokerIds().stream().map(String::valueOf).collect(Collectors.joining(",")));
    }

    private static long findVersionOfRejectedBrokers(LocalCluster cluster) {
        List<Integer> brokerIds = cluster.getBrokerIds();
        brokerIds.forEach(cluster::launchNode);
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> brokerIds.stream().noneMatch(cluster::isRunning)))
                .as("every broker is refused")
                .isTrue();
        return brokerIds.stream()
                .flatMap(id -> BROKER_VERSION.matcher(cluster.readLog(id)).results())
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .max()
                .orElseThrow();
    }

    private static void assertLogCountAfterRestart(LocalCluster cluster, OperatorCommands commands, int expectedCount)
            throws IOException {
        cluster.stopAllNodes();
        for (int brokerId : cluster.getBrokerIds()) {
            assertThat(commands.runWithoutCluster(
                                    0, "log", "dump", cluster.getNode(brokerId).getDataDirectory())
                            .lines())
                    .as("logs of broker %s", brokerId)
                    .hasSize(expectedCount);
        }
        cluster.startAllNodes();
    }

    private static Path getRaftDirectory(LocalCluster cluster, int controllerId) {
        return cluster.getNode(controllerId).getDataDirectory().resolve("raft");
    }
}
