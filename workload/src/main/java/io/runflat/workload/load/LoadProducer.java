package io.runflat.workload.load;

import io.runflat.local.Units;
import io.runflat.workload.history.History;
import io.runflat.workload.history.RecordFormat;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.latency.LatencyRecorder;
import io.runflat.workload.latency.RunClock;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * One producer and its open-loop schedule. A record's intended send time depends only on the rate, so a blocked
 * {@code send} adds to the latency of all the records behind it.
 *
 * <p>One thread at a time sends. Acknowledgments arrive on the client's I/O thread.
 */
final class LoadProducer {
    /** Bounds the wake-ups at high rates; the delay that it adds counts in the latency. */
    private static final long MIN_PARK_NS = 100_000;

    private static final long MAX_OVERRUN_NS = 10 * Units.NANOS_PER_SECOND;
    private static final double INITIAL_RATE_FRACTION = 0.1;

    final LatencyRecorder sendDelays;
    final LatencyRecorder acknowledgmentLatencies;
    final LatencyRecorder produceGaps;
    final LongAdder acknowledgedCount = new LongAdder();
    final LongAdder failedCount = new LongAdder();
    final LongAdder unsentCount = new LongAdder();

    private final RunContext context;
    private final RunClock clock;
    private final History history;
    private final int index;
    private final ZipfKeys keys;
    private final SplittableRandom random;
    private final Producer<byte[], byte[]> producer;
    private final long[] lastAcknowledgmentNs;

    // The client copies a record into its batch before send returns, so both buffers are reused.
    private final ByteBuffer key = ByteBuffer.allocate(RecordFormat.KEY_SIZE);
    private final ByteBuffer value;

    private long remainingWithKey;
    private long sentCount;

    LoadProducer(RunContext context, int index, ZipfKeys keys) {
        this.context = context;
        this.clock = context.clock();
        this.history = context.history();
        this.index = index;
        this.keys = keys;
        this.random =
                new SplittableRandom(RecordFormat.mixBits(history.getSettings().runId() + index));
        this.sendDelays = context.createRecorder();
        this.acknowledgmentLatencies = context.createRecorder();
        this.produceGaps = context.createRecorder();
        this.lastAcknowledgmentNs = new long[history.getSettings().partitionCount()];
        this.value = ByteBuffer.allocate(history.getSettings().recordSize());
        this.producer = context.clients().createProducer(context.options().getProducerDefaults());
    }

    /** Sends as fast as the cluster accepts. Stops at the first failure. */
    void sendBacklog(long recordCount) {
        for (long count = 0; count < recordCount && failedCount.sum() == 0; count++) {
            long nowNs = clock.getNowNs();
            sendRecord(nowNs, nowNs, context.options().getRecordsPerBulkKey());
        }
        producer.flush();
    }

    /** Sends from the start of the warm-up to the end of the measured period. */
    void sendScheduledRecords(Duration warmUp) {
        LoadOptions options = context.options();
        long recordsPerKey = options.workload == LoadOptions.Workload.bulk ? options.getRecordsPerBulkKey() : 1;
        double intervalNs = (double) Units.NANOS_PER_SECOND * options.producerCount * options.shardCount / options.rate;
        long startNs = clock.getMeasurementStartNs() - warmUp.toNanos();
        long endNs = clock.getMeasurementEndNs();
        double rampNs = warmUp.toNanos() / 2.0;
        double elapsedNs = intervalNs * index / options.producerCount;
        remainingWithKey = 0;
        for (long intendedNs = startNs + (long) elapsedNs;
                intendedNs < endNs;
                intendedNs = startNs + (long) elapsedNs) {
            long nowNs = waitUntilTime(intendedNs);
            if (nowNs > endNs + MAX_OVERRUN_NS || Thread.currentThread().isInterrupted()) {
                unsentCount.add((long) Math.ceil((endNs - intendedNs) / intervalNs));
                return;
            }
            sendDelays.recordLatency(sendRecord(intendedNs, nowNs, recordsPerKey), intendedNs, nowNs);
            elapsedNs +=
                    elapsedNs < rampNs ? intervalNs / Math.max(INITIAL_RATE_FRACTION, elapsedNs / rampNs) : intervalNs;
        }
    }

    /** Returns the records that are neither acknowledged nor failed. Call after the sending thread has ended. */
    long countOutstanding() {
        return sentCount - acknowledgedCount.sum() - failedCount.sum();
    }

    double readMetric(String name) {
        return producer.metrics().entrySet().stream()
                .filter(metric -> metric.getKey().name().equals(name)
                        && metric.getKey().group().equals("producer-metrics"))
                .mapToDouble(metric -> ((Number) metric.getValue().metricValue()).doubleValue())
                .sum();
    }

    /** Fails the outstanding records and waits for the I/O thread to end. */
    void closeProducer() {
        producer.close(Duration.ofMillis(100));
    }

    private long waitUntilTime(long timeNs) {
        long nowNs = clock.getNowNs();
        while (nowNs < timeNs && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(Math.max(timeNs - nowNs, MIN_PARK_NS));
            nowNs = clock.getNowNs();
        }
        return nowNs;
    }

    /** Returns the record's partition. */
    @SuppressWarnings({"FutureReturnValueIgnored", "ByteBufferBackingArray"})
    private int sendRecord(long intendedNs, long sendTimeNs, long recordsPerKey) {
        if (remainingWithKey == 0) {
            key.putLong(0, keys.drawKey(random));
            remainingWithKey = recordsPerKey;
        }
        remainingWithKey--;
        long keyId = key.getLong(0);
        int partition = Math.floorMod(RecordFormat.mixBits(keyId), lastAcknowledgmentNs.length);
        long sequence = history.recordSend(index, partition);
        history.getFormat().writeValue(value, partition, keyId, index, sequence, intendedNs);
        sentCount++;
        try {
            producer.send(
                    new ProducerRecord<>(history.getSettings().topic(), partition, key.array(), value.array()),
                    (metadata, error) -> {
                        if (error == null && metadata.hasOffset() && context.retention() != null) {
                            context.retention().recordAcknowledgment(partition, metadata.offset(), sendTimeNs);
                        }
                        completeSend(partition, sequence, intendedNs, metadata, error);
                    });
        } catch (KafkaException e) {
            recordFailure(e);
        }
        return partition;
    }

    private void completeSend(
            int partition, long sequence, long intendedNs, RecordMetadata metadata, @Nullable Exception error) {
        if (error != null) {
            recordFailure(error);
            return;
        }
        long nowNs = clock.getNowNs();
        if (metadata.hasOffset()) {
            history.recordAcknowledgment(index, partition, sequence, metadata.offset());
        } else {
            history.recordAcknowledgmentWithoutOffset(index, partition, sequence);
        }
        acknowledgmentLatencies.recordLatency(partition, intendedNs, nowNs);
        produceGaps.recordLatency(partition, Math.max(intendedNs, lastAcknowledgmentNs[partition]), nowNs);
        lastAcknowledgmentNs[partition] = nowNs;
        acknowledgedCount.increment();
    }

    private void recordFailure(Exception error) {
        context.clients().recordError("produce", error);
        if (error instanceof ApiException && !(error instanceof RetriableException)) {
            history.getViolations().addViolation(ViolationKind.NON_RETRIABLE_ERROR, error.toString());
        }
        failedCount.increment();
    }
}
