package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.TopicPartitionReplica;
import org.apache.kafka.common.errors.LogDirNotFoundException;
import org.apache.kafka.common.errors.ReplicaNotAvailableException;
import org.apache.kafka.tools.reassign.ReassignPartitionsCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One cluster gets skewed traffic, a disk and a broker, in this order. */
@Timeout(240)
class BalancerIT {
    private static final String TOPIC = "balanced";
    private static final String PINNED_TOPIC = "pinned";
    private static final int PARTITION_COUNT = 12;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<String> values = new ArrayList<>();
    private Admin admin;

    @Test
    void leadersDisksAndBrokersBalanceThemselves() throws Exception {
        Path firstDisk = directory.resolve("first");
        Path secondDisk = directory.resolve("second");
        ClusterOptions options = TestCluster.createOptions(directory, 4, 1)
                .setProperty(node -> !node.isBroker(), "balancer.interval.ms", "500")
                .setProperty(Node::isBroker, "num.shards", "1")
                .setProperty(node -> node.id() == 1, "log.dirs", firstDisk.toString());
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            OperatorCommands commands = new OperatorCommands(directory, cluster);
            commands.runCommand(0, "broker", "drain", 4);
            try (Admin opened = clients.createAdmin()) {
                admin = opened;
                clients.createTopic(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3));
                clients.createTopic(new NewTopic(PINNED_TOPIC, Map.of(0, List.of(1, 2, 3))));

                produceUntilLeadersSpread(clients);

                options.setProperty(node -> node.id() == 1, "log.dirs", firstDisk + "," + secondDisk);
                cluster.restartNode(1);
                waitUntil(() -> listReplicas(secondDisk).size() >= PARTITION_COUNT / 2 && !isReassigning());
                assertThat(listReplicas(firstDisk)).contains(new TopicPartition(PINNED_TOPIC, 0));

                moveReplicaWithKafkaTool(cluster, secondDisk);

                commands.runCommand(0, "broker", "uncordon", 4);
                waitUntil(() -> !isReassigning()
                        && describePartitions(TOPIC).stream()
                                        .filter(partition ->
                                                listReplicaIds(partition).contains(4))
                                        .count()
                                >= 9);
                assertThat(describePartitions(TOPIC))
                        .allMatch(partition -> partition.replicas().size() == 3);
                assertThat(listReplicaIds(describePartitions(PINNED_TOPIC).getFirst()))
                        .containsExactly(1, 2, 3);
            }
            commands.waitUntilHealthy();
            assertThat(clients.readTopic(TOPIC).stream()
                            .map(ConsumerRecord::key)
                            .sorted())
                    .containsExactlyElementsOf(values.stream().sorted().toList());
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    /** Writes only to the partitions that one broker leads, in single-record batches. */
    private void produceUntilLeadersSpread(JavaClients clients) throws Exception {
        List<Integer> busyIndexes = describePartitions(TOPIC).stream()
                .filter(partition -> partition.replicas().getFirst().id() == 2)
                .map(TopicPartitionInfo::partition)
                .toList();
        String padding = "x".repeat(64 * 1024);
        try (var producer = clients.createProducer(Map.of("batch.size", 0, "linger.ms", 0))) {
            waitUntil(() -> {
                List<Future<RecordMetadata>> results = new ArrayList<>();
                for (int count = 0; count < 25 * busyIndexes.size(); count++) {
                    values.add(Integer.toString(values.size()));
                    int index = busyIndexes.get(count % busyIndexes.size());
                    results.add(producer.send(new ProducerRecord<>(TOPIC, index, values.getLast(), padding)));
                }
                for (Future<RecordMetadata> result : results) {
                    result.get();
                }
                return describePartitions(TOPIC).stream()
                                .filter(partition -> busyIndexes.contains(partition.partition()))
                                .map(partition -> partition.leader())
                                .filter(Objects::nonNull)
                                .distinct()
                                .count()
                        == 3;
            });
        }
    }

    private void moveReplicaWithKafkaTool(LocalCluster cluster, Path disk) throws Exception {
        var replica = new TopicPartitionReplica(PINNED_TOPIC, 0, 1);
        assertThatThrownBy(() -> admin.alterReplicaLogDirs(Map.of(replica, "/missing"))
                        .all()
                        .get())
                .hasCauseInstanceOf(LogDirNotFoundException.class);
        assertThatThrownBy(() -> admin.alterReplicaLogDirs(
                                Map.of(new TopicPartitionReplica(PINNED_TOPIC, 1, 1), disk.toString()))
                        .all()
                        .get())
                .hasCauseInstanceOf(ReplicaNotAvailableException.class);
        Path plan = Files.writeString(directory.resolve("plan.json"), """
                {"version":1,"partitions":[{"topic":"%s","partition":0,"replicas":[1,2,3],"log_dirs":["%s","any","any"]}]}
                """.formatted(PINNED_TOPIC, disk));
        List<String> arguments =
                List.of("--bootstrap-server=" + cluster.getBootstrapServers(), "--reassignment-json-file=" + plan);

        ExternalCommand.runKafkaTool(directory, ReassignPartitionsCommand.class, arguments, "--execute");
        waitUntil(() -> listReplicas(disk).contains(new TopicPartition(PINNED_TOPIC, 0)) && !isReassigning());

        assertThat(ExternalCommand.runKafkaTool(directory, ReassignPartitionsCommand.class, arguments, "--verify"))
                .contains("Reassignment of replica pinned-0-1 completed successfully");
    }

    private List<TopicPartitionInfo> describePartitions(String topic) throws Exception {
        return admin.describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .partitions();
    }

    private static List<Integer> listReplicaIds(TopicPartitionInfo partition) {
        return partition.replicas().stream().map(node -> node.id()).toList();
    }

    /** Without future replicas. */
    private List<TopicPartition> listReplicas(Path disk) throws Exception {
        return admin
                .describeLogDirs(List.of(1))
                .allDescriptions()
                .get()
                .get(1)
                .get(disk.toString())
                .replicaInfos()
                .entrySet()
                .stream()
                .filter(entry -> !entry.getValue().isFuture())
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isReassigning() throws Exception {
        return !admin.listPartitionReassignments().reassignments().get().isEmpty();
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + JavaClients.TIMEOUT.toNanos();
        while (!condition.call()) {
            assertThat(deadlineNanos - System.nanoTime()).as("remaining time").isPositive();
            Thread.sleep(50);
        }
    }
}
