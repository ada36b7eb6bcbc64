package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock producers without idempotence store each record once and in order while all their leaders move. */
@Timeout(300)
class HandoverOrderIT {
    private static final int PARTITION_COUNT = 6;
    private static final int HANDOVER_COUNT = 6;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1));
        clients = new JavaClients(cluster.getBootstrapServers());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** Without retries, any rejection or lost response would fail a send. */
    @Test
    void javaProducerKeepsItsOrder() throws Exception {
        checkOrder("java", () -> {
            AtomicInteger failedCount = new AtomicInteger();
            int sentCount = 0;
            try (KafkaProducer<String, String> producer =
                    clients.createProducer(Map.of("acks", "1", "linger.ms", 0, "retries", 0))) {
                for (; !Files.exists(getStopFile("java")); sentCount++) {
                    var _ = producer.send(
                            new ProducerRecord<>("java", sentCount / 4 % PARTITION_COUNT, null, "" + sentCount),
                            (_, error) -> failedCount.addAndGet(error == null ? 0 : 1));
                    Thread.sleep(3);
                }
            }
            return sentCount + " " + failedCount;
        });
    }

    /** The broker does not recognize kafka-python by the client ID {@code billing}. */
    @ParameterizedTest
    @ValueSource(strings = {"librdkafka", "kafka-python", "billing"})
    void pythonProducerKeepsItsOrder(String client) throws Exception {
        InstalledClients.requireClient(
                client.equals("librdkafka") ? ExternalClient.CONFLUENT_KAFKA : ExternalClient.KAFKA_PYTHON);
        Path script = Path.of(getClass().getResource("/produce_in_order.py").toURI());

        checkOrder(
                client,
                () -> ExternalCommand.runCommand(
                        directory,
                        "python3",
                        script,
                        cluster.getBootstrapServers(),
                        client,
                        PARTITION_COUNT,
                        client,
                        getStopFile(client)));
    }

    /** {@code producer} returns the counts of its sent and failed records. */
    private static void checkOrder(String topic, Callable<String> producer) throws Exception {
        clients.createTopic(new NewTopic(
                topic,
                IntStream.range(0, PARTITION_COUNT)
                        .boxed()
                        .collect(Collectors.toMap(Function.identity(), _ -> List.of(1, 2, 3)))));
        String counts;
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Admin admin = clients.createAdmin()) {
            Future<String> result = executor.submit(producer);
            try {
                assertThat(Waits.waitUntil(
                                JavaClients.TIMEOUT,
                                () -> !clients.readTopic(topic).isEmpty()))
                        .isTrue();
                for (int index = 1; index <= HANDOVER_COUNT; index++) {
                    moveLeaders(admin, topic, List.of(index % 3 + 1, (index + 1) % 3 + 1, (index + 2) % 3 + 1));
                    Thread.sleep(1_000);
                }
            } finally {
                Files.createFile(getStopFile(topic));
            }
            counts = result.get().strip().lines().toList().getLast();
        }

        List<ConsumerRecord<String, String>> records = clients.readTopic(topic);
        assertThat(counts).isEqualTo(records.size() + " 0");
        for (int index = 0; index < PARTITION_COUNT; index++) {
            int partition = index;
            assertThat(records.stream()
                            .filter(record -> record.partition() == partition)
                            .map(record -> Integer.valueOf(record.value())))
                    .containsExactlyElementsOf(IntStream.range(0, records.size())
                            .filter(value -> value / 4 % PARTITION_COUNT == partition)
                            .boxed()
                            .toList());
        }
    }

    private static void moveLeaders(Admin admin, String topic, List<Integer> replicas) throws Exception {
        Map<TopicPartition, Optional<NewPartitionReassignment>> assignments = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(topic, index))
                .collect(Collectors.toMap(
                        Function.identity(), _ -> Optional.of(new NewPartitionReassignment(replicas))));
        admin.alterPartitionReassignments(assignments).all().get();
        admin.electLeaders(ElectionType.PREFERRED, assignments.keySet())
                .partitions()
                .get();
    }

    private static Path getStopFile(String topic) {
        return directory.resolve(topic + ".stop");
    }
}
