package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowerFetchIT {
    private static final TopicPartition PARTITION = new TopicPartition("racks", 0);
    private static final int LEADER_ID = 1;
    private static final int FOLLOWER_ID = 3;
    private static final int VALUE_COUNT = 200;
    private static final int VALUE_LENGTH = 1_000;

    @TempDir
    Path directory;

    private final List<String> producedValues = new ArrayList<>();
    private final List<String> consumedValues = new ArrayList<>();

    @Test
    void consumersReadFromTheirRackAndReturnToTheLeaderWhenItFails() throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 3, 1);
        IntStream.rangeClosed(1, 3)
                .forEach(id -> options.setProperty(node -> node.id() == id, "broker.rack", "rack-" + id));
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic(PARTITION.topic(), Map.of(0, cluster.getBrokerIds())));
            produceValues(clients);
            try (KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                    Map.of("bootstrap.servers", cluster.getBootstrapServers(), "client.rack", "rack-" + FOLLOWER_ID),
                    new StringDeserializer(),
                    new StringDeserializer())) {
                consumer.assign(List.of(PARTITION));
                consumer.seek(PARTITION, 0);
                consumeValues(consumer);
                produceValues(clients);
                consumeValues(consumer);
                assertThat(JavaClients.getReceivedBytes(consumer, FOLLOWER_ID))
                        .isGreaterThan(2 * VALUE_COUNT * VALUE_LENGTH);
                assertThat(JavaClients.getReceivedBytes(consumer, LEADER_ID))
                        .isLessThan(VALUE_COUNT * VALUE_LENGTH / 4.0);

                cluster.killNode(FOLLOWER_ID);
                produceValues(clients);
                consumeValues(consumer);
                assertThat(JavaClients.getReceivedBytes(consumer, LEADER_ID)).isGreaterThan(VALUE_COUNT * VALUE_LENGTH);
            }
        }
    }

    private void produceValues(JavaClients clients) throws Exception {
        List<String> values = IntStream.range(producedValues.size(), producedValues.size() + VALUE_COUNT)
                .mapToObj(offset -> offset + "-".repeat(VALUE_LENGTH))
                .toList();
        clients.produceValues(PARTITION.topic(), values, Map.of());
        producedValues.addAll(values);
    }

    private void consumeValues(KafkaConsumer<String, String> consumer) {
        Waits.waitUntil(JavaClients.TIMEOUT, () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> consumedValues.add(record.value()));
            return consumedValues.size() >= producedValues.size();
        });
        assertThat(consumedValues).isEqualTo(producedValues);
    }
}
