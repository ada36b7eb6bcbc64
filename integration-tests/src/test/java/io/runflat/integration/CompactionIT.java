package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stock clients read a log that is compacted from batches of every codec. */
@Timeout(300)
class CompactionIT {
    private static final Map<ExternalClient, List<String>> EXPECTED_LINES = new HashMap<>();
    private static final int KEY_COUNT = 300;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;

    private record Write(Future<RecordMetadata> result, String key, String value) {
        long getOffset() {
            return result.resultNow().offset();
        }
    }

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1));
        clients = new JavaClients(cluster.getBootstrapServers());
        for (ExternalClient client : ExternalClient.values()) {
            // kafka-python and KafkaJS need further packages for the other codecs.
            boolean hasAllCodecs = client == ExternalClient.KCAT || client == ExternalClient.CONFLUENT_KAFKA;
            EXPECTED_LINES.put(
                    client,
                    fillTopic(
                            client.name(),
                            hasAllCodecs
                                    ? List.of("none", "none", "gzip", "snappy", "lz4", "zstd")
                                    : List.of("none", "none", "gzip")));
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (LocalCluster started = cluster) {
            TestCluster.assertNoNodeHasCrashed(started);
        }
    }

    @ParameterizedTest
    @EnumSource
    void consumersReadTheLastValuesAtTheirOffsets(ExternalClient client) throws IOException {
        String topic = client.name();
        List<String> expectedLines = EXPECTED_LINES.get(client);
        Waits.waitUntil(
                JavaClients.TIMEOUT,
                Duration.ofSeconds(1),
                () -> readLines(topic).equals(expectedLines));
        assertThat(readLines(topic)).isEqualTo(expectedLines);

        InstalledClients.requireClient(client);
        List<String> command =
                client.buildConsumerCommand(directory, cluster.getBootstrapServers(), topic, expectedLines.size());
        assertThat(ExternalCommand.runCommand(directory, command).lines()).isEqualTo(expectedLines);
    }

    /** Each response has one record, and the read of the other partition ends after a gap. */
    @Test
    void librdkafkaReadsAcrossGapsThatEndItsResponses() throws Exception {
        InstalledClients.requireClient(ExternalClient.KCAT);
        String topic = "alternating";
        int retainedCount = 40;
        clients.createTopic(new NewTopic(topic, Map.of(0, List.of(1), 1, List.of(1)))
                .configs(createTopic(topic).configs()));
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < retainedCount; index++) {
                for (int partition = 0; partition < 2; partition++) {
                    producer.send(new ProducerRecord<>(topic, partition, "key-" + index, "v".repeat(2_000)))
                            .get();
                    producer.send(new ProducerRecord<>(topic, partition, "updated", "value"))
                            .get();
                }
            }
        }
        int expectedCount = 2 * (retainedCount + 1);
        Waits.waitUntil(
                JavaClients.TIMEOUT,
                Duration.ofSeconds(1),
                () -> readLines(topic).size() == expectedCount);

        List<String> command = List.of(
                "kcat",
                "-qeC",
                "-b",
                cluster.getBootstrapServers(),
                "-t",
                topic,
                "-Xmessage.max.bytes=3000",
                "-Xfetch.max.bytes=3000",
                "-Xmax.partition.fetch.bytes=1048576",
                "-f",
                "%o\\n");
        assertThat(ExternalCommand.runCommand(directory, command).lines()).hasSize(expectedCount);
    }

    @Test
    void rejectsARecordWithoutAKey() throws Exception {
        clients.createTopic(createTopic("keyed"));
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("keyed", "value"))
                            .get())
                    .hasCauseInstanceOf(InvalidRecordException.class)
                    .hasMessageContaining("without a key");
        }
    }

    @Test
    void rejectsToDeleteRecords() {
        TopicPartition partition = new TopicPartition(ExternalClient.KCAT.name(), 0);
        try (Admin admin = clients.createAdmin()) {
            assertThatThrownBy(() -> admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(1)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(PolicyViolationException.class);
        }
    }

    private static NewTopic createTopic(String name) {
        return new NewTopic(name, 1, (short) 3)
                .configs(Map.of(
                        "cleanup.policy", "compact",
                        "segment.bytes", "100000",
                        "max.compaction.lag.ms", "3000",
                        "delete.retention.ms", "1000"));
    }

    /**
     * Returns the records that compaction must leave. The first round leaves only gaps, and each later one parts of its
     * batches.
     */
    private static List<String> fillTopic(String topic, List<String> codecs) throws Exception {
        clients.createTopic(createTopic(topic));
        Map<String, Write> lastWrites = new HashMap<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < codecs.size(); round++) {
            try (KafkaProducer<String, String> producer =
                    clients.createProducer(Map.of("compression.type", codecs.get(round)))) {
                for (int index = 0; index < 5_000; index++) {
                    String key = Integer.toString(random.nextInt(KEY_COUNT - 40 * Math.max(0, round - 1)));
                    String value = index % 5 == 0 ? null : "value-" + round + "-" + index;
                    lastWrites.put(key, new Write(producer.send(new ProducerRecord<>(topic, key, value)), key, value));
                }
            }
        }
        return lastWrites.values().stream()
                .filter(write -> write.value() != null)
                .sorted(Comparator.comparingLong(Write::getOffset))
                .map(write -> "0 " + write.getOffset() + " " + write.key() + " " + write.value())
                .toList();
    }

    private static List<String> readLines(String topic) {
        return clients.readTopic(topic).stream()
                .map(record -> "0 " + record.offset() + " " + record.key() + " " + record.value())
                .toList();
    }
}
