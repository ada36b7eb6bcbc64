package io.runflat.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.integration.ProduceFaultProxy.BatchId;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch of librdkafka reaches its partition, once or repeatedly, while its predecessor awaits a retry. */
@Timeout(300)
class LibrdkafkaSequenceGapIT {
    /** librdkafka assigns these keys to partitions 0 and 1 of two, by their CRC-32. */
    private static final List<String> KEYS_BY_PARTITION = List.of("4", "0");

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

    /**
     * After a sequence error, the client would renumber the stored batch. Seven gaps outlast the delay of that error.
     */
    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void gapDoesNotDuplicateUnacknowledgedBatchOfAnotherPartition(int gapCount) throws Exception {
        String topic = "known-producer-" + gapCount;
        try (ProduceFaultProxy proxy = startProxy(new BatchId(1, 1), gapCount);
                ExternalCommand producer = startProducer(proxy, topic)) {
            proxy.injectTimeouts(new BatchId(0, 0));
            produceBatches(proxy, producer, new BatchId(0, 0), new BatchId(1, 0), new BatchId(1, 1), new BatchId(1, 2));

            assertThat(clients.readTopic(topic)).map(ConsumerRecord::value).containsExactly("0-0", "1-0", "1-1", "1-2");
            assertThat(proxy.getRemainingGapCount()).isZero();
        }
    }

    /** After a success of the second batch, the client would report the first as delivered. */
    @Test
    void gapDoesNotLoseFirstBatchOfNewProducer() throws Exception {
        String topic = "new-producer";
        try (ProduceFaultProxy proxy = startProxy(new BatchId(0, 0), 4);
                ExternalCommand producer = startProducer(proxy, topic)) {
            produceBatches(proxy, producer, new BatchId(0, 0), new BatchId(0, 1));

            assertThat(clients.readTopic(topic)).map(ConsumerRecord::value).containsExactly("0-0", "0-1");
            assertThat(proxy.getRemainingGapCount()).isZero();
        }
    }

    /** The broker receives only the second batch, so no attempt count shows that the first is outstanding. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstBatchOfNewProducerSurvivesBeingOvertakenThreeTimes(boolean isRecreated) throws Exception {
        String topic = "overtaken-first-batch-" + isRecreated;
        if (isRecreated) {
            clients.createTopic(new NewTopic(topic, 1, (short) 1));
            try (Admin admin = clients.createAdmin()) {
                admin.deleteTopics(List.of(topic)).all().get();
            }
        }
        try (ProduceFaultProxy proxy = startProxy(new BatchId(0, 0), 3);
                ExternalCommand producer = startProducer(proxy, topic)) {
            proxy.hideCorruptedBatch();
            produceBatches(proxy, producer, new BatchId(0, 0), new BatchId(0, 1));

            assertThat(clients.readTopic(topic)).map(ConsumerRecord::value).containsExactly("0-0", "0-1");
            assertThat(proxy.getRemainingGapCount()).isZero();
        }
    }

    private static ProduceFaultProxy startProxy(BatchId corruptedBatch, int gapCount) throws IOException {
        return new ProduceFaultProxy(
                cluster.getNode(cluster.getBrokerIds().getFirst()).port(), corruptedBatch, gapCount);
    }

    private static ExternalCommand startProducer(ProduceFaultProxy proxy, String topic) throws Exception {
        InstalledClients.requireClient(ExternalClient.CONFLUENT_KAFKA);
        clients.createTopic(new NewTopic(topic, KEYS_BY_PARTITION.size(), (short) 1));
        return ExternalCommand.startWithInput(
                directory,
                ExternalClient.CONFLUENT_KAFKA.buildProducerCommand(directory, proxy.getAddress(), topic, "none"));
    }

    /**
     * Sends one record per batch, with the value {@code PARTITION-SEQUENCE}, and requires that all are acknowledged.
     */
    private static void produceBatches(ProduceFaultProxy proxy, ExternalCommand producer, BatchId... batchIds)
            throws IOException {
        try (var input = producer.getInput()) {
            for (BatchId batchId : batchIds) {
                String key = KEYS_BY_PARTITION.get(batchId.partitionIndex());
                input.write(
                        (key + " " + batchId.partitionIndex() + "-" + batchId.sequence() + "\n").getBytes(US_ASCII));
                input.flush();
                assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> proxy.hasReceived(batchId)))
                        .as("%s was sent%n%s", batchId, producer.readErrors())
                        .isTrue();
            }
        }
        producer.expectExitCode(0);
    }
}
