package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A broker returns with a value whose tombstone its peers applied more than {@code delete.retention.ms} ago. */
@Timeout(300)
class TombstoneRetentionIT {
    private static final String TOPIC = "state";
    private static final String DELETED_KEY = "deleted-key";
    private static final String OLD_VALUE = "old value";
    private static final Duration DELETE_RETENTION = Duration.ofSeconds(20);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    /** The time counts from the last read of the value, or from the broker's start if its pass precedes every read. */
    @Test
    void tombstoneStaysAfterAReturningBrokerHasHeldTheValue() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1))) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            List<Integer> brokerIds = cluster.getBrokerIds();
            int returningId = brokerIds.getFirst();
            clients.createTopic(new NewTopic(TOPIC, Map.of(0, brokerIds))
                    .configs(Map.of(
                            "cleanup.policy", "compact",
                            "delete.retention.ms", Long.toString(DELETE_RETENTION.toMillis()),
                            "segment.ms", "2000",
                            "min.cleanable.dirty.ratio", "0")));
            writeDeletedKey(clients, OLD_VALUE);
            assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> countInSyncReplicas(clients) == 3))
                    .isTrue();
            // The value's segment ends, so that the tombstone's range is backfilled without it.
            Waits.sleepFor(Duration.ofSeconds(8));
            cluster.stopNode(returningId);
            writeDeletedKey(clients, null);
            waitForValues(clients, Arrays.asList((String) null));
            Waits.sleepFor(DELETE_RETENTION.plusSeconds(2));

            long valueTimeNanos = System.nanoTime();
            cluster.startNode(returningId);
            long deadlineNanos =
                    valueTimeNanos + JavaClients.TIMEOUT.multipliedBy(2).toNanos();
            while (true) {
                long readTimeNanos = System.nanoTime();
                List<String> values = readValues(clients);
                if (values.contains(OLD_VALUE)) {
                    valueTimeNanos = readTimeNanos;
                }
                if (values.isEmpty()) {
                    break;
                }
                assertThat(readTimeNanos - deadlineNanos)
                        .as("the tombstone is removed")
                        .isNegative();
                Waits.sleepFor(POLL_INTERVAL);
            }

            assertThat(Duration.ofNanos(System.nanoTime() - valueTimeNanos)).isGreaterThan(DELETE_RETENTION);
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    /** Another record follows, because the last one of a log is never removed. */
    private static void writeDeletedKey(JavaClients clients, String value) throws Exception {
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(TOPIC, DELETED_KEY, value)).get();
            producer.send(new ProducerRecord<>(TOPIC, "last-key", "value")).get();
        }
    }

    private static void waitForValues(JavaClients clients, List<String> expectedValues) {
        Waits.waitUntil(
                JavaClients.TIMEOUT, POLL_INTERVAL, () -> readValues(clients).equals(expectedValues));
        assertThat(readValues(clients)).isEqualTo(expectedValues);
    }

    private static List<String> readValues(JavaClients clients) {
        return clients.readTopic(TOPIC).stream()
                .filter(record -> record.key().equals(DELETED_KEY))
                .map(ConsumerRecord::value)
                .toList();
    }

    private static int countInSyncReplicas(JavaClients clients) {
        try (Admin admin = clients.createAdmin()) {
            KafkaFuture<Integer> count = admin.describeTopics(List.of(TOPIC))
                    .allTopicNames()
                    .thenApply(topics ->
                            topics.get(TOPIC).partitions().getFirst().isr().size());
            return count.toCompletionStage().toCompletableFuture().join();
        }
    }
}
