package io.runflat.bench.operations;

import io.runflat.local.CommandException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Idempotent Java producers write the records as fast as they can; then up to four consumers read them back. */
record JavaTransfer(
        int recordCount,
        int recordSize,
        int partitionCount,
        int producerCount,
        boolean usesTls,
        Map<String, Object> producerSettings)
        implements Operation {
    private static final int MAX_CONSUMER_COUNT = 4;

    @Override
    public void runOperation(OperationContext context) {
        int count = context.scaleCount(recordCount);
        NumberedValues values = new NumberedValues(count, recordSize);
        List<TopicPartition> partitions = context.createTopic(context.getName(), partitionCount);
        var producers =
                OperationContext.createList(producerCount, _ -> context.createProducer(usesTls, producerSettings));
        producers.forEach(producer -> producer.partitionsFor(context.getName()));
        context.measurePhase(
                "produce " + count,
                () -> context.runConcurrently(
                        producerCount,
                        index -> produceValues(producers.get(index), context.getName(), values, index, count)));

        int consumerCount = Math.min(MAX_CONSUMER_COUNT, partitionCount);
        var consumers = OperationContext.createList(consumerCount, index -> {
            Consumer<byte[], byte[]> consumer = context.createConsumer(usesTls, Map.of());
            consumer.assign(partitions.stream()
                    .filter(partition -> partition.partition() % consumerCount == index)
                    .toList());
            consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
            return consumer;
        });
        var endOffsets = consumers.stream()
                .map(consumer -> consumer.endOffsets(consumer.assignment()))
                .toList();
        context.measurePhase(
                "consume",
                () -> context.runConcurrently(
                        consumerCount, index -> consumeValues(consumers.get(index), endOffsets.get(index), values)));
        context.checkResult(
                values.getUnreadCount() == 0, values.getUnreadCount() + " acknowledged records are missing");
    }

    private void produceValues(
            Producer<byte[], byte[]> producer, String topic, NumberedValues values, int firstIndex, int endIndex) {
        AtomicReference<@Nullable Exception> firstError = new AtomicReference<>();
        for (int index = firstIndex; index < endIndex; index += producerCount) {
            var _ = producer.send(new ProducerRecord<>(topic, values.createValue(index)), (_, error) -> {
                if (error != null) {
                    firstError.compareAndSet(null, error);
                }
            });
        }
        producer.flush();
        Exception error = firstError.get();
        if (error != null) {
            throw new CommandException("A send to " + topic + " failed", error);
        }
    }

    private void consumeValues(
            Consumer<byte[], byte[]> consumer, Map<TopicPartition, Long> endOffsets, NumberedValues values) {
        int[] lastIndexes = new int[partitionCount * producerCount];
        Arrays.fill(lastIndexes, -1);
        long remainingCount =
                endOffsets.values().stream().mapToLong(Long::longValue).sum();
        while (remainingCount > 0) {
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
                int index = values.checkValue(record.value());
                int stream = record.partition() * producerCount + index % producerCount;
                if (index < lastIndexes[stream]) {
                    throw new CommandException("Partition " + record.partition() + " has value " + index + " after "
                            + lastIndexes[stream]);
                }
                lastIndexes[stream] = index;
                remainingCount--;
            }
        }
    }
}
