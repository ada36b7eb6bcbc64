package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Broker 1 leads a partition whose oldest records are only in segments. The scrub has its default settings. */
@Timeout(300)
class CorruptionIT {
    private static final String TOPIC_NAME = "corrupted";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC_NAME, 0);
    private static final int RECORD_COUNT = 30_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final Map<Integer, Path> segments = new HashMap<>();
    private LocalCluster cluster;
    private OperatorCommands commands;
    private CheckedTopic topic;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1));
        commands = new OperatorCommands(directory, cluster);
        topic = new CheckedTopic(cluster, TOPIC_NAME);
        topic.appendRandomValues(RECORD_COUNT, 1_000);
        for (int brokerId : cluster.getBrokerIds()) {
            assertThat(Waits.waitUntil(
                            JavaClients.TIMEOUT, () -> !listSegments(brokerId).isEmpty()))
                    .isTrue();
            segments.put(brokerId, listSegments(brokerId).getFirst());
        }
        writeUntilCheckpoint();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void followerThatNobodyReadsIsRepairedAndOutlivesBothOtherCopies() throws Exception {
        cluster.stopNode(3);
        corruptSegment(3, 100_000);
        corruptSegment(3, 5_000_000);
        Files.delete(Path.of(segments.get(3).toString().replaceAll("log$", "index")));
        assertThat(commands.runWithoutCluster(
                        3, "log", "verify", cluster.getNode(3).getDataDirectory()))
                .contains("startOffset");
        cluster.startNode(3);
        waitForLogLine(3, "Repaired " + PARTITION);
        commands.waitUntilHealthy();

        // The first wiped broker can copy the records only from broker 3.
        cluster.stopNode(2);
        cluster.wipeDisk(2);
        cluster.stopNode(1);
        cluster.startNode(2);
        commands.runCommand(0, "broker", "check-restart", 1, "--wait=60s");
        cluster.wipeDisk(1);
        cluster.startNode(1);
        commands.waitUntilHealthy();

        topic.appendValues(100, 10);
        topic.assertLogHasAcknowledgedValues();
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    @Test
    void lostRangeIsReportedReplicatedPastAndDeleted() throws Exception {
        cluster.stopAllNodes();
        for (int brokerId : cluster.getBrokerIds()) {
            corruptSegment(brokerId, 100_000);
        }
        cluster.startAllNodes();
        waitForLogLine(1, "has a good copy of");
        assertThat(commands.runCommand(3, "cluster", "status").getAsJsonArray("damagedPartitions"))
                .hasSize(1);

        cluster.stopNode(3);
        cluster.wipeDisk(3);
        cluster.startNode(3);
        topic.waitUntilFullyReplicated();
        topic.appendValues(100, 10);
        commands.runCommand(3, "broker", "check-restart", 2);

        Matcher lost = Pattern.compile("good copy of offsets (\\d+) to .* seek to offset (\\d+)")
                .matcher(Files.readString(cluster.getNode(1).getLogFile()));
        assertThat(lost.find()).isTrue();
        long startOffset = Long.parseLong(lost.group(1));
        long endOffset = Long.parseLong(lost.group(2));
        JavaClients clients = new JavaClients(cluster.getBootstrapServers());
        try (KafkaConsumer<String, String> consumer = clients.createConsumerWithoutGroup()) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 0);
            assertThatThrownBy(() -> pollUntilEnd(consumer))
                    .isInstanceOf(KafkaException.class)
                    .hasMessageContaining("corrupt message when fetching offset " + startOffset);
            consumer.seek(PARTITION, endOffset);
            assertThat(pollUntilEnd(consumer)).isEqualTo(RECORD_COUNT + 100 - endOffset);
        }
        try (Admin admin = clients.createAdmin()) {
            admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(endOffset)))
                    .all()
                    .get();
        }
        commands.waitUntilHealthy();
        commands.runCommand(0, "broker", "check-restart", 2);
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    /** Returns the number of records. */
    private static long pollUntilEnd(KafkaConsumer<String, String> consumer) {
        AtomicLong recordCount = new AtomicLong();
        Waits.waitUntil(JavaClients.TIMEOUT, () -> {
            recordCount.addAndGet(consumer.poll(Duration.ofMillis(100)).count());
            return consumer.position(PARTITION) >= RECORD_COUNT + 100;
        });
        return recordCount.get();
    }

    /** Until a checkpoint covers a segment, a restart replaces it from the WAL. */
    private void writeUntilCheckpoint() throws Exception {
        JavaClients clients = new JavaClients(cluster.getBootstrapServers());
        List<File> checkpoints = cluster.getBrokerIds().stream()
                .map(brokerId -> cluster.getNode(brokerId)
                        .getDataDirectory()
                        .resolve("checkpoint")
                        .toFile())
                .toList();
        long startMs = System.currentTimeMillis();
        clients.createTopic(new NewTopic("filler", 1, (short) 3));
        while (checkpoints.stream().anyMatch(file -> file.lastModified() <= startMs)) {
            clients.produceValues(
                    "filler", Collections.nCopies(200, CheckedTopic.createRandomText(0, 100_000)), Map.of());
        }
        try (Admin admin = clients.createAdmin()) {
            admin.deleteTopics(List.of("filler")).all().get();
        }
    }

    private void waitForLogLine(int brokerId, String text) {
        assertThat(Waits.waitUntil(
                        JavaClients.TIMEOUT, () -> cluster.readLog(brokerId).contains(text)))
                .as("broker %d logs '%s'%n%s", brokerId, text, cluster.readLog(brokerId))
                .isTrue();
    }

    private void corruptSegment(int brokerId, long position) throws IOException {
        try (FileChannel file = FileChannel.open(segments.get(brokerId), StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate(64).putLong(0, 0x0123456789ABCDEFL), position);
        }
    }

    private List<Path> listSegments(int brokerId) {
        File segmentDirectory =
                cluster.getNode(brokerId).getDataDirectory().resolve("segments").toFile();
        return Stream.of(segmentDirectory.listFiles((_, name) -> name.endsWith(".log")))
                .map(File::toPath)
                .toList();
    }
}
