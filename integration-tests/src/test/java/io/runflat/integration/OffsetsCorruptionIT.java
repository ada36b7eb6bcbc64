package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The offsets topic has a commit for 20 partitions in its first segment, and a later commit for one of them. */
@Timeout(300)
class OffsetsCorruptionIT {
    private static final String GROUP_ID = "billing";
    private static final String TOPIC_NAME = "orders";
    private static final String FIRST_SEGMENT_NAME = ".*_0_.*\\.log";
    private static final int PARTITION_COUNT = 20;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private LocalCluster cluster;
    private Admin admin;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1)
                .setProperty(Node::isBroker, "offsets.topic.num.partitions", "1")
                .setProperty(Node::isBroker, "storage.scrub.interval.ms", "1000"));
        JavaClients clients = new JavaClients(cluster.getBootstrapServers());
        admin = clients.createAdmin();
        clients.createTopic(new NewTopic(TOPIC_NAME, PARTITION_COUNT, (short) 3));
        commitOffsets(PARTITION_COUNT, 1);
        waitUntil(() -> listFiles(FIRST_SEGMENT_NAME).size() == 3);
        long flushTimeMs = System.currentTimeMillis();
        waitUntil(() ->
                listFiles("checkpoint").stream().allMatch(file -> file.toFile().lastModified() > flushTimeMs));
        // A restart begins a new segment, which ends the corrupt range.
        restartCluster();
        commitOffsets(1, 2);
    }

    @AfterEach
    void stopCluster() {
        admin.close();
        cluster.close();
    }

    @Test
    void runningCoordinatorReplacesLostRangeWithoutLoss() throws Exception {
        // Until the cold cache expires, peers repair the segment from the copy that their start-up has read.
        Waits.sleepFor(Duration.ofSeconds(32));
        corruptFirstSegments();
        waitForLogLine("has a good copy of");
        waitUntil(() -> listFiles(FIRST_SEGMENT_NAME).isEmpty());
        restartCluster();

        assertOffsets(PARTITION_COUNT);
    }

    @Test
    void restartedCoordinatorSkipsLostRangeOnRequest() throws Exception {
        cluster.stopAllNodes();
        corruptFirstSegments();
        cluster.startAllNodes();
        waitForLogLine("its groups have no coordinator");

        var change = new AlterConfigOp(new ConfigEntry("offsets.skip.lost.ranges", "true"), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.BROKER, ""), List.of(change)))
                .all()
                .get();
        new OperatorCommands(directory, cluster).waitUntilHealthy();

        assertOffsets(1);
    }

    private void assertOffsets(int expectedCount) throws Exception {
        Map<TopicPartition, OffsetAndMetadata> offsets = admin.listConsumerGroupOffsets(GROUP_ID)
                .partitionsToOffsetAndMetadata()
                .get();
        assertThat(offsets.keySet()).hasSize(expectedCount);
        assertThat(offsets.get(new TopicPartition(TOPIC_NAME, 0)).offset()).isEqualTo(2);
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    private void commitOffsets(int partitionCount, long offset) throws Exception {
        Map<TopicPartition, OffsetAndMetadata> offsets = IntStream.range(0, partitionCount)
                .boxed()
                .collect(Collectors.toMap(
                        index -> new TopicPartition(TOPIC_NAME, index),
                        index -> new OffsetAndMetadata(offset, CheckedTopic.createRandomText(index, 4_000))));
        admin.alterConsumerGroupOffsets(GROUP_ID, offsets).all().get();
    }

    private void restartCluster() throws IOException {
        cluster.stopAllNodes();
        cluster.startAllNodes();
        new OperatorCommands(directory, cluster).waitUntilHealthy();
    }

    private void corruptFirstSegments() throws IOException {
        for (Path segment : listFiles(FIRST_SEGMENT_NAME)) {
            try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
                file.write(ByteBuffer.allocate(64), 1_000);
            }
        }
    }

    private List<Path> listFiles(String namePattern) {
        return LocalFiles.listTree(cluster.getDirectory()).stream()
                .filter(file -> file.getFileName().toString().matches(namePattern))
                .toList();
    }

    private void waitForLogLine(String text) {
        waitUntil(() -> cluster.getBrokerIds().stream()
                .anyMatch(id -> cluster.readLog(id).contains(text)));
    }

    private static void waitUntil(BooleanSupplier condition) {
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, condition)).isTrue();
    }
}
