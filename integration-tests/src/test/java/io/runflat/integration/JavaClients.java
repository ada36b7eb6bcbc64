package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka's Java clients with their default settings. */
record JavaClients(String bootstrapServers) {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    static List<String> createValues(int valueCount) {
        return IntStream.range(0, valueCount)
                .mapToObj(index -> "value-" + index)
                .toList();
    }

    Admin createAdmin() {
        return Admin.create(addBootstrapServers(Map.of()));
    }

    KafkaProducer<String, String> createProducer(Map<String, Object> settings) {
        return new KafkaProducer<>(addBootstrapServers(settings), new StringSerializer(), new StringSerializer());
    }

    KafkaConsumer<String, String> createConsumer(String groupId) {
        return createConsumer(Map.of("group.id", groupId, "auto.offset.reset", "earliest"));
    }

    KafkaConsumer<String, String> createConsumer(Map<String, Object> settings) {
        return new KafkaConsumer<>(addBootstrapServers(settings), new StringDeserializer(), new StringDeserializer());
    }

    KafkaConsumer<String, String> createConsumerWithoutGroup() {
        return createConsumer(Map.of());
    }

    void createTopic(NewTopic topic) throws ExecutionException, InterruptedException {
        try (Admin admin = createAdmin()) {
            admin.createTopics(List.of(topic)).all().get();
        }
    }

    void produceValues(String topic, List<String> values, Map<String, Object> settings)
            throws ExecutionException, InterruptedException {
        try (KafkaProducer<String, String> producer = createProducer(settings)) {
            List<Future<RecordMetadata>> results = values.stream()
                    .map(value -> producer.send(new ProducerRecord<>(topic, value, value)))
                    .toList();
            for (Future<RecordMetadata> result : results) {
                result.get();
            }
        }
    }

    /** Reads at least {@code valueCount} values from the group's position, and commits. */
    List<String> consumeValues(String topic, String groupId, int valueCount) {
        List<String> values = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = createConsumer(groupId)) {
            consumer.subscribe(List.of(topic));
            Waits.waitUntil(TIMEOUT, () -> {
                consumer.poll(Duration.ofMillis(200)).forEach(record -> values.add(record.value()));
                return values.size() >= valueCount;
            });
            assertThat(values).hasSizeGreaterThanOrEqualTo(valueCount);
            consumer.commitSync();
        }
        return values;
    }

    /** Returns all committed records, ordered by partition and offset. */
    List<ConsumerRecord<String, String>> readTopic(String topic) {
        return readTopic(topic, Map.of());
    }

    /** Returns the values that a {@code read_committed} consumer gets, ordered by partition and offset. */
    List<String> readCommittedValues(String topic) {
        return readTopic(topic, Map.of("isolation.level", "read_committed")).stream()
                .map(ConsumerRecord::value)
                .toList();
    }

    private List<ConsumerRecord<String, String>> readTopic(String topic, Map<String, Object> settings) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = createConsumer(settings)) {
            List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                    .map(info -> new TopicPartition(topic, info.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
            boolean hasReachedEnd = Waits.waitUntil(TIMEOUT, Duration.ZERO, () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return endOffsets.entrySet().stream()
                        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
            });
            assertThat(hasReachedEnd)
                    .as("the consumer has reached %s", endOffsets)
                    .isTrue();
        }
        records.sort(Comparator.comparingInt(ConsumerRecord::partition));
        return records;
    }

    private Map<String, Object> addBootstrapServers(Map<String, Object> settings) {
        Map<String, Object> result = new HashMap<>(settings);
        result.put("bootstrap.servers", bootstrapServers);
        return result;
    }

    static double getReceivedBytes(KafkaConsumer<String, String> consumer, int brokerId) {
        return consumer.metrics().entrySet().stream()
                .filter(metric -> metric.getKey().name().equals("incoming-byte-total"))
                .filter(metric ->
                        ("node-" + brokerId).equals(metric.getKey().tags().get("node-id")))
                .mapToDouble(metric -> (Double) metric.getValue().metricValue())
                .sum();
    }
}
