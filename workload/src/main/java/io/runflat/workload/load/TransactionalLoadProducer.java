package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.local.Units;
import io.runflat.workload.history.ProducerInstance;
import io.runflat.workload.history.Transaction;
import io.runflat.workload.history.TransactionChecker;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.latency.LatencyRecorder;
import io.runflat.workload.latency.RunClock;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Starts the transactions of one transactional ID on a fixed schedule. Each has four records, and every second one also
 * an offset. Some abort, and some try to commit after a successor has fenced their producer. Owned by one thread.
 */
final class TransactionalLoadProducer {
    /** The transaction's ID, the record's index and the transaction's intended start. */
    static final int VALUE_BYTES = 2 * Integer.BYTES + Long.BYTES;

    private static final int RECORDS_PER_TRANSACTION = 4;
    private static final int KEY_COUNT = 1_000;
    private static final int ABORT_ONE_IN = 10;
    private static final int FENCE_ONE_IN = 500;
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration WARM_UP = Duration.ofSeconds(10);

    private record Instance(Producer<byte[], byte[]> client, ProducerInstance id) {}

    private final RunContext context;
    private final RunClock clock;
    private final TransactionChecker checker;
    private final String topic;
    private final String transactionalId;
    private final SplittableRandom random = new SplittableRandom();
    private final Histogram latencies = LatencyRecorder.createHistogram();
    private long abortedCount;
    private long failedCount;

    TransactionalLoadProducer(RunContext context, TransactionChecker checker, String topic, String transactionalId) {
        this.context = context;
        this.clock = context.clock();
        this.checker = checker;
        this.topic = topic;
        this.transactionalId = transactionalId;
    }

    String getTransactionalId() {
        return transactionalId;
    }

    /** In microseconds from the intended start of each committed transaction. */
    Histogram getLatencies() {
        return latencies;
    }

    long getAbortedCount() {
        return abortedCount;
    }

    long getFailedCount() {
        return failedCount;
    }

    /** Leaves no transaction open. Ends with the measured period, also if it is behind its schedule. */
    void runTransactions() {
        long intervalNs = Units.NANOS_PER_SECOND / context.options().transactions.ratePerProducer;
        Instance instance = initializeInstance();
        try (Consumer<?, ?> consumer = context.clients().createConsumer(Map.of("group.id", transactionalId))) {
            long startNs = Math.max(clock.getNowNs(), clock.getMeasurementStartNs() - WARM_UP.toNanos())
                    + random.nextLong(intervalNs);
            for (; Math.max(startNs, clock.getNowNs()) < clock.getMeasurementEndNs(); startNs += intervalNs) {
                clock.sleepUntil(startNs);
                instance = runTransaction(instance, consumer.groupMetadata(), startNs);
            }
        } finally {
            instance.client.close(Duration.ZERO);
        }
    }

    /** Returns the instance for the next transaction. */
    private Instance runTransaction(Instance instance, ConsumerGroupMetadata group, long startNs) {
        int measuredCount = startNs >= clock.getMeasurementStartNs() ? 1 : 0;
        long beginNs = clock.getNowNs();
        Transaction transaction = checker.beginTransaction(instance.id);
        try {
            sendTransaction(instance.client, transaction, group, startNs);
            if (random.nextInt(FENCE_ONE_IN) == 0) {
                abortedCount += measuredCount;
                return fenceInstance(instance, transaction);
            }
            if (random.nextInt(ABORT_ONE_IN) == 0) {
                instance.client.flush();
                instance.client.abortTransaction();
                abortedCount += measuredCount;
            } else {
                commitTransaction(instance, transaction);
                latencies.recordValueWithCount(
                        TimeUnit.NANOSECONDS.toMicros(clock.getNowNs() - startNs), measuredCount);
            }
            return instance;
        } catch (KafkaException e) {
            failedCount += measuredCount;
            context.clients().recordError("transaction", e);
            if (!(e instanceof TimeoutException) && clock.getNowNs() - beginNs < TRANSACTION_TIMEOUT.toNanos()) {
                context.history()
                        .getViolations()
                        .addViolation(
                                ViolationKind.NON_RETRIABLE_ERROR, transaction + " failed: " + e + ", " + e.getCause());
            }
            instance.client.close(Duration.ZERO);
            return initializeInstance();
        }
    }

    private void sendTransaction(
            Producer<byte[], byte[]> client, Transaction transaction, ConsumerGroupMetadata group, long startNs) {
        client.beginTransaction();
        for (int count = 0; count < RECORDS_PER_TRANSACTION; count++) {
            int partition = random.nextInt(TransactionLoad.PARTITION_COUNT);
            long key = random.nextInt(KEY_COUNT);
            int index = checker.recordSend(transaction, partition, key);
            ByteBuffer value = ByteBuffer.allocate(VALUE_BYTES)
                    .putInt(transaction.getId())
                    .putInt(index)
                    .putLong(startNs);
            byte[] keyBytes = ByteBuffer.allocate(Long.BYTES).putLong(key).array();
            var _ = client.send(new ProducerRecord<>(topic, partition, keyBytes, value.array()), (metadata, error) -> {
                if (error == null && metadata.hasOffset()) {
                    checker.recordAcknowledgment(transaction, index, metadata.offset());
                }
            });
        }
        if (random.nextBoolean()) {
            checker.recordGroupOffset(transaction);
            client.sendOffsetsToTransaction(
                    Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(transaction.getId())), group);
        }
    }

    private void commitTransaction(Instance instance, Transaction transaction) {
        checker.recordCommitRequest(transaction);
        instance.client.commitTransaction();
        checker.recordCommit(transaction);
    }

    /** Returns the successor. The checker rejects a commit that succeeds. */
    private Instance fenceInstance(Instance instance, Transaction transaction) {
        instance.client.flush();
        Instance successor = initializeInstance();
        try {
            commitTransaction(instance, transaction);
        } catch (KafkaException _) {
            // The expected outcome, whose error differs between the versions of the protocol.
        }
        instance.client.close(Duration.ZERO);
        return successor;
    }

    private Instance initializeInstance() {
        ProducerInstance id = checker.createProducer(transactionalId);
        Producer<byte[], byte[]> client = context.clients()
                .createProducer(Map.of(
                        "transactional.id",
                        transactionalId,
                        "transaction.timeout.ms",
                        (int) TRANSACTION_TIMEOUT.toMillis(),
                        "max.block.ms",
                        context.clients().getTimeout().toMillis()));
        try {
            client.initTransactions();
        } catch (KafkaException e) {
            client.close(Duration.ZERO);
            throw new CommandException("Cannot initialize " + id, e);
        }
        checker.recordInitialization(id);
        return new Instance(client, id);
    }
}
