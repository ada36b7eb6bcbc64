package io.runflat.integration;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Copies a topic exactly once, and exits at any error. Every fifth transaction is first aborted and then repeated. It
 * uses only the API of Kafka's client 3.9.
 */
final class TransactionalCopier {
    private static final int ABORT_INTERVAL = 5;

    private TransactionalCopier() {}

    /**
     * Arguments: bootstrap servers; input topic; name of the output topic, group and transactional ID; group protocol.
     */
    public static void main(String[] arguments) {
        String name = arguments[2];
        Map<String, Object> consumerSettings = Map.of(
                "bootstrap.servers",
                arguments[0],
                "group.id",
                name,
                "group.protocol",
                arguments[3],
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false,
                "max.poll.records",
                20);
        try (var consumer = new KafkaConsumer<>(consumerSettings, new StringDeserializer(), new StringDeserializer());
                var producer = new JavaClients(arguments[0]).createProducer(Map.of("transactional.id", name))) {
            consumer.subscribe(List.of(arguments[1]));
            producer.initTransactions();
            for (int transactionCount = 1; ; transactionCount++) {
                ConsumerRecords<String, String> records;
                do {
                    records = consumer.poll(Duration.ofSeconds(1));
                } while (records.isEmpty());
                if (transactionCount % ABORT_INTERVAL == 0) {
                    copyRecords(records, name, consumer, producer);
                    producer.flush();
                    producer.abortTransaction();
                }
                copyRecords(records, name, consumer, producer);
                producer.commitTransaction();
            }
        }
    }

    private static void copyRecords(
            ConsumerRecords<String, String> records,
            String topic,
            KafkaConsumer<String, String> consumer,
            KafkaProducer<String, String> producer) {
        producer.beginTransaction();
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        for (ConsumerRecord<String, String> record : records) {
            var _ = producer.send(new ProducerRecord<>(topic, record.partition(), null, record.value()));
            offsets.put(
                    new TopicPartition(record.topic(), record.partition()), new OffsetAndMetadata(record.offset() + 1));
        }
        producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata());
    }
}
