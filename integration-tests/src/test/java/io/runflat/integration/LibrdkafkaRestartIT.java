package io.runflat.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Idempotent librdkafka producers with default settings run while all brokers are killed at once and restarted. */
@Timeout(600)
class LibrdkafkaRestartIT {
    private static final String TOPIC = "history";
    private static final int PARTITION_COUNT = 12;
    private static final int PRODUCER_COUNT = 3;
    private static final int RESTART_COUNT = 2;
    private static final Duration INPUT_INTERVAL = Duration.ofMillis(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<ExternalCommand> producers = new ArrayList<>();
    private volatile boolean isInputFinished;

    /** Per producer. Owned by the input thread until it ends. */
    private int recordCount;

    @AfterEach
    void stopProducers() {
        isInputFinished = true;
        producers.forEach(ExternalCommand::close);
    }

    @Test
    void eachAcknowledgedRecordIsStoredOnceAndInOrder() throws Exception {
        InstalledClients.requireClient(ExternalClient.CONFLUENT_KAFKA);
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1))) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3));
            List<String> command = ExternalClient.CONFLUENT_KAFKA.buildProducerCommand(
                    directory, cluster.getBootstrapServers(), TOPIC, "none");
            for (int index = 0; index < PRODUCER_COUNT; index++) {
                producers.add(ExternalCommand.startWithInput(directory, command));
            }
            Future<?> inputTask = Tasks.startTask("producer-input", this::writeInput);

            waitForProgress(clients);
            for (int restart = 0; restart < RESTART_COUNT; restart++) {
                cluster.killNodes(cluster.getBrokerIds());
                cluster.startNodes(cluster.getBrokerIds());
                new OperatorCommands(directory, cluster).waitUntilHealthy();
                waitForProgress(clients);
            }
            isInputFinished = true;
            Tasks.joinTask(inputTask);
            for (ExternalCommand producer : producers) {
                producer.getInput().close();
                // The exit code is 0 only if every record was acknowledged.
                producer.expectExitCode(0);
            }

            List<ConsumerRecord<String, String>> records = clients.readTopic(TOPIC);
            IntStream.range(0, PRODUCER_COUNT).forEach(producerIndex -> checkHistory(producerIndex, records));
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    /** A record's key is its index, and its value is the index of its producer. */
    private void writeInput() {
        try {
            for (; !isInputFinished; recordCount++) {
                for (int index = 0; index < PRODUCER_COUNT; index++) {
                    producers.get(index).getInput().write((recordCount + " " + index + "\n").getBytes(US_ASCII));
                    producers.get(index).getInput().flush();
                }
                Waits.sleepFor(INPUT_INTERVAL);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void waitForProgress(JavaClients clients) {
        List<TopicPartition> partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(TOPIC, index))
                .toList();
        try (KafkaConsumer<String, String> consumer = clients.createConsumerWithoutGroup()) {
            Map<TopicPartition, Long> initialOffsets = consumer.endOffsets(partitions);
            assertThat(Waits.waitUntil(
                            JavaClients.TIMEOUT,
                            () -> consumer.endOffsets(partitions).entrySet().stream()
                                    .allMatch(entry -> entry.getValue() > initialOffsets.get(entry.getKey()))))
                    .as("every partition has new records")
                    .isTrue();
        }
    }

    private void checkHistory(int producerIndex, List<ConsumerRecord<String, String>> records) {
        Map<Integer, List<Integer>> keysByPartition = records.stream()
                .filter(record -> Integer.parseInt(record.value()) == producerIndex)
                .collect(Collectors.groupingBy(
                        ConsumerRecord::partition,
                        Collectors.mapping(record -> Integer.valueOf(record.key()), Collectors.toList())));
        assertThat(keysByPartition.values().stream()
                        .flatMap(List::stream)
                        .sorted()
                        .toList())
                .as("keys of producer %d", producerIndex)
                .isEqualTo(IntStream.range(0, recordCount).boxed().toList());
        keysByPartition.forEach((partitionIndex, keys) -> assertThat(keys)
                .as("keys of producer %d in partition %d", producerIndex, partitionIndex)
                .isSorted());
    }
}
