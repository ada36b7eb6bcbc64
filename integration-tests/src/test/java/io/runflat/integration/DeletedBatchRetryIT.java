package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.integration.ProduceFaultProxy.BatchId;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java producer gets only errors for a stored batch, until it has left the last five and has been deleted. */
@Timeout(300)
class DeletedBatchRetryIT {
    private static final String TOPIC = "events";

    /** Large enough that no two share a batch. */
    private static final List<String> VALUES =
            IntStream.range(0, 8).mapToObj(index -> index + "x".repeat(2_000)).toList();

    /** The broker looks for expired producers every second. */
    private static final long IDLE_MS = 3_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"restart", "expiration"})
    void retrySucceedsAndIsNotStoredAgain(String fault) throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 1, 1);
        if (fault.equals("expiration")) {
            options.setProperty(Node::isBroker, "producer.id.expiration.ms", "1000")
                    .setProperty(Node::isBroker, "producer.id.retention.count", "0");
        }
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            int brokerId = cluster.getBrokerIds().getFirst();
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic(TOPIC, 1, (short) 1));
            // No batch has this ID, so the proxy creates no gap, and injects timeouts until endFaults.
            BatchId unusedBatch = new BatchId(1, 0);
            try (ProduceFaultProxy proxy =
                            new ProduceFaultProxy(cluster.getNode(brokerId).port(), unusedBatch, 1);
                    KafkaProducer<String, String> producer = new JavaClients(proxy.getAddress())
                            .createProducer(Map.of("batch.size", 0, "retry.backoff.max.ms", 100));
                    Admin admin = clients.createAdmin()) {
                proxy.injectTimeouts(new BatchId(0, 0));
                List<Future<RecordMetadata>> results = new ArrayList<>();
                VALUES.forEach(value -> results.add(producer.send(new ProducerRecord<>(TOPIC, value))));
                assertThat(Waits.waitUntil(
                                JavaClients.TIMEOUT, () -> results.getLast().isDone()))
                        .isTrue();
                admin.deleteRecords(Map.of(new TopicPartition(TOPIC, 0), RecordsToDelete.beforeOffset(1)))
                        .all()
                        .get();
                if (fault.equals("expiration")) {
                    Thread.sleep(IDLE_MS);
                } else {
                    cluster.killNode(brokerId);
                    cluster.startNode(brokerId);
                }
                proxy.endFaults();

                assertThat(results.getFirst().get(30, TimeUnit.SECONDS).hasOffset())
                        .isFalse();
                assertThat(producer.send(new ProducerRecord<>(TOPIC, "last"))
                                .get()
                                .offset())
                        .isEqualTo(VALUES.size());
            }
            assertThat(clients.readTopic(TOPIC))
                    .map(ConsumerRecord::value)
                    .hasSize(VALUES.size())
                    .startsWith(VALUES.subList(1, VALUES.size()).toArray(String[]::new));
        }
    }
}
