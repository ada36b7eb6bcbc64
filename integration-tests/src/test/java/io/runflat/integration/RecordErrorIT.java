package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stock producers tell the invalid records of a batch from the others, and then continue. */
@Timeout(300)
class RecordErrorIT {
    private static final int RECORD_COUNT = 100;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1));
        clients = new JavaClients(cluster.getBootstrapServers());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "key, 10, InvalidRecordException",
        "key, 1, InvalidRecordException",
        "timestamp, 10, InvalidRecordException",
        "timestamp, 1, InvalidTimestampException"
    })
    void javaProducerReportsOnlyTheInvalidRecords(String violation, int invalidCount, String expectedError)
            throws Exception {
        String topic = createTopic("java-" + violation + invalidCount);
        List<String> results = new ArrayList<>();
        Callback addResult = (metadata, error) -> results.add(
                error == null
                        ? Long.toString(metadata.offset())
                        : error.getClass().getSimpleName());
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of("linger.ms", 60_000))) {
            for (int index = 0; index < RECORD_COUNT; index++) {
                boolean isInvalid = isInvalid(index, invalidCount);
                String key = isInvalid && violation.equals("key") ? null : "key";
                Long timestampMs = isInvalid && violation.equals("timestamp") ? 1L : null;
                var _ = producer.send(new ProducerRecord<>(topic, 0, timestampMs, key, "value"), addResult);
            }
            producer.flush();
            var _ = producer.send(new ProducerRecord<>(topic, "key", "valid"), addResult);
        }

        assertThat(results).isEqualTo(listExpectedResults(invalidCount, expectedError, "KafkaException"));
    }

    @ParameterizedTest
    @CsvSource({"key, 10", "key, 1", "timestamp, 10", "timestamp, 1"})
    void librdkafkaReportsOnlyTheInvalidRecords(String violation, int invalidCount) throws Exception {
        InstalledClients.requireClient(ExternalClient.CONFLUENT_KAFKA);
        String topic = createTopic("librdkafka-" + violation + invalidCount);
        Path script =
                Path.of(getClass().getResource("/produce_invalid_records.py").toURI());

        String output = ExternalCommand.runCommand(
                directory, "python3", script, cluster.getBootstrapServers(), topic, violation, invalidCount);

        assertThat(output.lines().toList())
                .isEqualTo(listExpectedResults(invalidCount, "INVALID_RECORD", "_INVALID_DIFFERENT_RECORD"));
    }

    private static String createTopic(String name) throws Exception {
        clients.createTopic(new NewTopic(name, 1, (short) 1)
                .configs(Map.of("cleanup.policy", "compact", "message.timestamp.before.max.ms", "3600000")));
        return name;
    }

    /** The errors of the batch, and the offset of the valid record after it. */
    private static List<String> listExpectedResults(int invalidCount, String invalidError, String otherError) {
        return Stream.concat(
                        IntStream.range(0, RECORD_COUNT)
                                .mapToObj(index -> isInvalid(index, invalidCount) ? invalidError : otherError),
                        Stream.of("0"))
                .toList();
    }

    private static boolean isInvalid(int index, int invalidCount) {
        return index % 10 == 3 && index / 10 < invalidCount;
    }
}
