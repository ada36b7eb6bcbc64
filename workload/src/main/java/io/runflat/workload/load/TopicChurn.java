package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.workload.history.GenerationChecker;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.history.Violations;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Creates, fills, reads and deletes one topic name in a loop during the measured period. The producer and the consumer
 * outlive each topic, so they address its successor with stale leaders, topic IDs and sequence numbers. Owned by one
 * thread.
 */
final class TopicChurn {
    private static final int PARTITION_COUNT = 6;
    private static final int RECORDS_PER_PARTITION = 5;
    private static final Duration MIN_GENERATION_INTERVAL = Duration.ofSeconds(1);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final RunContext context;
    private final Clients clients;
    private final Violations violations;
    private final TopicAdmin admin;
    private final String topic;
    private final List<TopicPartition> partitions;
    private int generationCount;

    TopicChurn(RunContext context, TopicAdmin admin, int index) {
        this.context = context;
        this.clients = context.clients();
        this.violations = context.history().getViolations();
        this.admin = admin;
        this.topic = context.history().getSettings().topic() + "-churn-" + index;
        this.partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
    }

    /** Ends at the first operation that fails, which is a violation. */
    void recreateTopics() {
        long nextStartNs = context.clock().getMeasurementStartNs();
        Producer<byte[], byte[]> producer = clients.createProducer(Map.of());
        try (Consumer<ByteBuffer, ByteBuffer> consumer = clients.createConsumer(Map.of())) {
            while (nextStartNs < context.clock().getMeasurementEndNs()) {
                context.clock().sleepUntil(nextStartNs);
                GenerationChecker checker = new GenerationChecker(violations, topic, generationCount, PARTITION_COUNT);
                admin.createDefaultTopic(topic, PARTITION_COUNT);
                writeRecords(producer, checker);
                readRecords(consumer, checker);
                admin.deleteTopic(topic);
                generationCount++;
                nextStartNs = Math.max(context.clock().getNowNs(), nextStartNs + MIN_GENERATION_INTERVAL.toNanos());
            }
        } catch (CommandException e) {
            boolean isNonRetriable =
                    e.getCause() instanceof ApiException && !(e.getCause() instanceof RetriableException);
            violations.addViolation(
                    isNonRetriable ? ViolationKind.NON_RETRIABLE_ERROR : ViolationKind.UNAVAILABLE,
                    "generation " + generationCount + " of " + topic + ": " + e.getMessage());
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    long getRecreationCount() {
        return Math.max(0, generationCount - 1);
    }

    private void writeRecords(Producer<byte[], byte[]> producer, GenerationChecker checker) {
        List<Future<RecordMetadata>> sends = new ArrayList<>();
        for (int index = 0; index < RECORDS_PER_PARTITION; index++) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                sends.add(producer.send(
                        new ProducerRecord<>(topic, partition, null, checker.createValue(partition, index))));
            }
        }
        for (int sendIndex = 0; sendIndex < sends.size(); sendIndex++) {
            RecordMetadata metadata = Tasks.waitForResult(sends.get(sendIndex), clients.getTimeout(), "A send");
            checker.checkAcknowledgment(metadata.partition(), sendIndex / PARTITION_COUNT, metadata.offset());
        }
    }

    private void readRecords(Consumer<ByteBuffer, ByteBuffer> consumer, GenerationChecker checker) {
        consumer.assign(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
        boolean isComplete = Waits.waitUntil(clients.getTimeout(), () -> {
            try {
                for (ConsumerRecord<ByteBuffer, ByteBuffer> record : consumer.poll(POLL_TIMEOUT)) {
                    checker.checkRecord(record.partition(), record.offset(), record.value());
                }
            } catch (KafkaException e) {
                clients.recordError("poll", e);
            }
            return checker.countUnread(RECORDS_PER_PARTITION) == 0;
        });
        if (!isComplete) {
            throw new CommandException(
                    checker.countUnread(RECORDS_PER_PARTITION) + " acknowledged records were not delivered");
        }
    }
}
