package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.common.RecordBatches;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ReplicaInfo;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stock clients pass more consecutive emptied segments than one Fetch can read or the broker can cache. */
@Timeout(300)
class EmptiedSegmentsIT {
    private static final String TOPIC = "state";
    private static final int BROKER_ID = 1;
    private static final int SEGMENT_COUNT = 5_000;
    private static final int SEGMENT_BYTES = 1_024;

    /** A pass leaves the newest segments alone. */
    private static final int MAX_RETAINED_COUNT = 400;

    /**
     * A pass omits segments that have no write time yet. If those were many, a second pass would merge the emptied
     * ones.
     */
    private static final Duration WRITE_TIME_DELAY = Duration.ofSeconds(10);

    /** With a larger backlog, a segment would hold several batches. */
    private static final int MAX_UNFLUSHED_COUNT = 10;

    /** One batch fills a segment. */
    private static final String VALUE = "v".repeat(930);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;

    @BeforeAll
    static void createEmptiedSegments() throws Exception {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1)
                .setProperty(Node::isBroker, "offsets.topic.replication.factor", "1")
                .setProperty(Node::isBroker, "storage.memory.bytes", Integer.toString(16 << 20)));
        clients = new JavaClients(cluster.getBootstrapServers());
        clients.createTopic(
                new NewTopic(TOPIC, 1, (short) 1).configs(Map.of("segment.bytes", Integer.toString(SEGMENT_BYTES))));
        writeSegments();
        Thread.sleep(WRITE_TIME_DELAY);
        try (Admin admin = clients.createAdmin()) {
            var change = new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, TOPIC), List.of(change)))
                    .all()
                    .get();
            long maxSizeBytes =
                    (long) SEGMENT_COUNT * RecordBatches.HEADER_SIZE + (long) MAX_RETAINED_COUNT * SEGMENT_BYTES;
            assertThat(Waits.waitUntil(
                            Duration.ofMinutes(4), Duration.ofSeconds(1), () -> getLogSizeBytes(admin) <= maxSizeBytes))
                    .as("compaction has emptied the segments")
                    .isTrue();
        }
        assertThat(listSegments().size()).isGreaterThanOrEqualTo(SEGMENT_COUNT - 1);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (LocalCluster started = cluster) {
            TestCluster.assertNoNodeHasCrashed(started);
        }
    }

    @Test
    void javaConsumerReachesTheLastRecord() {
        assertThat(clients.readTopic(TOPIC)).extracting(ConsumerRecord::offset).endsWith(SEGMENT_COUNT - 1L);
    }

    @ParameterizedTest
    @EnumSource
    void consumerReachesTheFirstRetainedRecord(ExternalClient client) throws Exception {
        InstalledClients.requireClient(client);
        List<String> command = client.buildConsumerCommand(directory, cluster.getBootstrapServers(), TOPIC, 1);
        try (Admin admin = clients.createAdmin()) {
            // The clients share the group that has the topic's name.
            if (!admin.listGroups().all().get().isEmpty()) {
                admin.deleteConsumerGroups(List.of(TOPIC)).all().get();
            }
        }

        String firstLine = ExternalCommand.runCommand(directory, command)
                .lines()
                .findFirst()
                .orElseThrow();

        assertThat(firstLine).endsWith(VALUE);
        assertThat(Integer.parseInt(firstLine.split(" ", -1)[1]))
                .isGreaterThanOrEqualTo(SEGMENT_COUNT - 2 * MAX_RETAINED_COUNT);
    }

    private static void writeSegments() throws Exception {
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of("linger.ms", 0))) {
            for (int writtenCount = 1; writtenCount <= SEGMENT_COUNT; writtenCount++) {
                producer.send(new ProducerRecord<>(TOPIC, "1", VALUE)).get();
                if (writtenCount % MAX_UNFLUSHED_COUNT == 0) {
                    int expectedCount = writtenCount - 1;
                    assertThat(Waits.waitUntil(
                                    JavaClients.TIMEOUT,
                                    Duration.ofMillis(5),
                                    () -> listSegments().size() >= expectedCount))
                            .as("%d segments are flushed", expectedCount)
                            .isTrue();
                }
            }
        }
    }

    private static long getLogSizeBytes(Admin admin) {
        return admin
                .describeLogDirs(List.of(BROKER_ID))
                .allDescriptions()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .get(BROKER_ID)
                .values()
                .stream()
                .flatMap(description -> description.replicaInfos().values().stream())
                .mapToLong(ReplicaInfo::size)
                .sum();
    }

    private static List<File> listSegments() {
        File segmentDirectory = cluster.getNode(BROKER_ID)
                .getDataDirectory()
                .resolve("segments")
                .toFile();
        return List.of(segmentDirectory.listFiles((_, name) -> name.endsWith(".log")));
    }
}
