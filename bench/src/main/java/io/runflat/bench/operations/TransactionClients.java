package io.runflat.bench.operations;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Producers whose transactions each write one record of 1 KB to 10 partitions and commit an offset, and a
 * {@code read_committed} consumer that checks them.
 */
final class TransactionClients {
    static final int PARTITION_COUNT = 10;
    static final int DEFAULT_BACKOFF_MS = 100;

    /**
     * Kafka rejects requests that meet another change of their transaction, so the default would dominate its times.
     */
    static final int TUNED_BACKOFF_MS = 1;

    private static final int VALUE_BYTES = 1_000;

    private final OperationContext context;
    private final int transactionCount;
    private final List<TopicPartition> partitions;
    private final NumberedValues values;
    private final List<Producer<byte[], byte[]>> producers;
    private final List<Consumer<byte[], byte[]>> groups;
    private final List<ConsumerGroupMetadata> groupMetadata;
    private final Consumer<byte[], byte[]> reader;

    /** Runs transaction 0 of each producer, which opens its connections. {@code transactionCount} more must follow. */
    TransactionClients(OperationContext context, int producerCount, int transactionCount, int backoffMs) {
        this.context = context;
        this.transactionCount = transactionCount;
        partitions = context.createTopic(context.getName(), PARTITION_COUNT);
        values = new NumberedValues(producerCount * (transactionCount + 1) * PARTITION_COUNT, VALUE_BYTES);
        producers = OperationContext.createList(
                producerCount,
                index -> context.createProducer(
                        false, Map.of("transactional.id", getId(index), "retry.backoff.ms", backoffMs)));
        groups = OperationContext.createList(
                producerCount,
                index -> context.createConsumer(false, Map.of("group.id", getId(index), "enable.auto.commit", false)));
        groupMetadata = groups.stream().map(Consumer::groupMetadata).toList();
        reader = context.createConsumer(false, Map.of("isolation.level", "read_committed"));
        reader.assign(partitions);
        reader.seekToBeginning(partitions);
        partitions.forEach(reader::position);
        context.runConcurrently(producerCount, index -> {
            producers.get(index).initTransactions();
            runTransaction(index, 0);
        });
    }

    /** Both the transactional ID and the group ID. */
    String getId(int producerIndex) {
        return context.getName() + "-" + producerIndex;
    }

    void runTransaction(int producerIndex, int number) {
        Producer<byte[], byte[]> producer = producers.get(producerIndex);
        int firstIndex = (producerIndex * (transactionCount + 1) + number) * PARTITION_COUNT;
        producer.beginTransaction();
        for (TopicPartition partition : partitions) {
            byte[] value = values.createValue(firstIndex + partition.partition());
            var _ = producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), null, value));
        }
        producer.sendOffsetsToTransaction(createOffsets(number), groupMetadata.get(producerIndex));
        producer.commitTransaction();
    }

    /** Reads until each record has arrived once, and passes on the number of each record's transaction. */
    void readRecords(IntConsumer onRead) {
        long deadlineNanos = System.nanoTime() + OperationContext.TIMEOUT.toNanos();
        while (values.getUnreadCount() > 0) {
            context.checkResult(System.nanoTime() - deadlineNanos < 0, "a committed record is missing");
            for (ConsumerRecord<byte[], byte[]> record : reader.poll(Duration.ofSeconds(1))) {
                onRead.accept(values.checkValue(record.value()) / PARTITION_COUNT % (transactionCount + 1));
            }
        }
    }

    void checkOffsets() {
        groups.forEach(group -> context.checkResult(
                group.committed(Set.of(partitions.getFirst())).equals(createOffsets(transactionCount)),
                "a group's offset differs from that of its last transaction"));
    }

    private Map<TopicPartition, OffsetAndMetadata> createOffsets(int number) {
        return Map.of(partitions.getFirst(), new OffsetAndMetadata(number));
    }
}
