package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.workload.history.TransactionChecker;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.latency.LatencyRecorder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads the topic of a {@link TransactionLoad} from offset 0 with {@code read_committed}. Owned by one thread. */
final class TransactionReader {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final String name;
    private final RunContext context;
    private final TransactionChecker checker;
    private final List<TopicPartition> partitions;
    private final long[] positions;
    private final Histogram latencies = LatencyRecorder.createHistogram();
    private long lastProgressNs;

    TransactionReader(String name, RunContext context, TransactionChecker checker, List<TopicPartition> partitions) {
        this.name = name;
        this.context = context;
        this.checker = checker;
        this.partitions = partitions;
        this.positions = new long[partitions.size()];
    }

    /** In microseconds from the intended start of each record's transaction. */
    Histogram getLatencies() {
        return latencies;
    }

    /** @throws CommandException if a last stable offset stays below {@code endOffsets} */
    void readUpTo(long[] endOffsets) {
        lastProgressNs = context.clock().getNowNs();
        readUntil(() -> {
            if (context.clock().getNowNs() - lastProgressNs
                    > context.clients().getTimeout().toNanos()) {
                throw new CommandException(name + " stays at offsets " + Arrays.toString(positions) + " of "
                        + Arrays.toString(endOffsets));
            }
            return IntStream.range(0, positions.length).allMatch(index -> positions[index] >= endOffsets[index]);
        });
    }

    void readUntil(BooleanSupplier isDone) {
        try (Consumer<ByteBuffer, ByteBuffer> consumer =
                context.clients().createConsumer(Map.of("isolation.level", "read_committed"))) {
            consumer.assign(partitions);
            partitions.forEach(partition -> consumer.seek(partition, 0));
            while (!isDone.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
                try {
                    var records = consumer.poll(POLL_TIMEOUT);
                    records.forEach(this::checkRecord);
                    records.nextOffsets()
                            .forEach((partition, next) -> advancePosition(partition.partition(), next.offset()));
                } catch (KafkaException e) {
                    context.clients().recordError("poll", e);
                }
            }
        }
    }

    private void checkRecord(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        advancePosition(record.partition(), record.offset());
        positions[record.partition()] = record.offset() + 1;
        ByteBuffer value = record.value();
        if (value == null || value.remaining() != TransactionalLoadProducer.VALUE_BYTES) {
            context.history().getViolations().addViolation(ViolationKind.CORRUPT_RECORD, name + " read " + record);
            return;
        }
        checker.recordRead(name, record.partition(), record.offset(), value.getInt(), value.getInt());
        long startNs = value.getLong();
        if (startNs >= context.clock().getMeasurementStartNs()) {
            latencies.recordValue(
                    Math.max(0, TimeUnit.NANOSECONDS.toMicros(context.clock().getNowNs() - startNs)));
        }
    }

    private void advancePosition(int partition, long offset) {
        if (offset < positions[partition]) {
            context.history()
                    .getViolations()
                    .addViolation(
                            ViolationKind.OFFSET_REWIND,
                            "%s went from offset %d to %d in %s"
                                    .formatted(name, positions[partition], offset, partitions.get(partition)));
        } else {
            checker.recordOmission(partition, positions[partition], offset);
        }
        positions[partition] = offset;
        lastProgressNs = context.clock().getNowNs();
    }
}
