package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** Three brokers with an object store, whose tiered topics keep one second of records on their disks. */
record TieredCluster(LocalCluster nodes, JavaClients clients, Admin admin, Map<Integer, MonitoringClient> monitors)
        implements AutoCloseable {
    static final int VALUE_BYTES = 10_000;

    /** So many values displace the earlier ones from a broker's memory. */
    static final int UNCACHED_VALUE_COUNT = 1_500;

    static final Map<String, String> TOPIC_SETTINGS =
            Map.of("remote.storage.enable", "true", "local.retention.ms", "1000", "segment.bytes", "1048576");

    static TieredCluster startCluster(ClusterOptions options) {
        options.setProperty(Node::isBroker, "storage.memory.bytes", Integer.toString(16 << 20));
        Map<Integer, MonitoringClient> monitors = MonitoringClient.configureListeners(options, List.of(1, 2, 3));
        LocalCluster nodes = LocalCluster.startCluster(options);
        JavaClients clients = new JavaClients(nodes.getBootstrapServers());
        return new TieredCluster(nodes, clients, clients.createAdmin(), monitors);
    }

    CheckedTopic createTopic(String name, Map<String, String> settings)
            throws ExecutionException, InterruptedException {
        return new CheckedTopic(clients, name, nodes.getBrokerIds(), settings);
    }

    long listOffset(String topicName, OffsetSpec spec) {
        return listOffset(admin, topicName, spec);
    }

    static long listOffset(Admin admin, String topicName, OffsetSpec spec) {
        TopicPartition partition = new TopicPartition(topicName, 0);
        return admin.listOffsets(Map.of(partition, spec))
                .partitionResult(partition)
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .offset();
    }

    /** Waits until the leader has evicted the offsets below {@code endOffset}. */
    void waitForEviction(String topicName, long endOffset) {
        waitUntil(
                topicName + " is evicted up to " + endOffset,
                () -> listOffset(topicName, OffsetSpec.earliestLocal()) >= endOffset);
    }

    /** A leader serves what a follower still holds, so only then does a read depend on the store. */
    void waitUntilNoReplicaHasRecords(String topicName) {
        waitUntil(
                "all replicas of " + topicName + " are evicted",
                () -> admin
                        .describeLogDirs(nodes.getBrokerIds())
                        .allDescriptions()
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join()
                        .values()
                        .stream()
                        .flatMap(directories -> directories.values().stream())
                        .allMatch(directory -> directory
                                        .replicaInfos()
                                        .get(new TopicPartition(topicName, 0))
                                        .size()
                                == 0));
    }

    void alterTopic(String name, Map<String, String> settings) throws ExecutionException, InterruptedException {
        List<AlterConfigOp> operations = settings.entrySet().stream()
                .map(entry ->
                        new AlterConfigOp(new ConfigEntry(entry.getKey(), entry.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, name), operations))
                .all()
                .get();
    }

    double readMetric(int brokerId, String name) {
        return monitors.get(brokerId).sumSamples("runflat_remote_" + name, "");
    }

    /**
     * Polls {@code consumer} until it has returned exactly the offsets from {@code startOffset} to {@code endOffset}.
     */
    static void assertConsumerReadsOffsets(KafkaConsumer<String, String> consumer, long startOffset, long endOffset) {
        List<Long> offsets = new ArrayList<>();
        waitUntil("the consumer reaches offset " + endOffset, () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> offsets.add(record.offset()));
            return offsets.size() >= endOffset - startOffset;
        });
        assertThat(offsets)
                .isEqualTo(LongStream.range(startOffset, endOffset).boxed().toList());
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, condition))
                .as(description)
                .isTrue();
    }

    @Override
    public void close() {
        admin.close();
        nodes.close();
    }
}
