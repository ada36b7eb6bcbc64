package io.runflat.workload.load;

import io.runflat.local.Waits;
import io.runflat.workload.history.ReadChecker;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;

/** A consumer whose every record passes through a {@link ReadChecker}. Owned by one thread. */
final class CheckedConsumer implements AutoCloseable {
    @FunctionalInterface
    interface RecordListener {
        /** Called for each valid record that the reader's group has not received before. */
        void acceptRecord(int partition, ByteBuffer value);
    }

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    final Consumer<ByteBuffer, ByteBuffer> client;
    final ReadChecker checker;

    private final Clients clients;

    CheckedConsumer(Clients clients, Map<String, Object> settings, ReadChecker checker) {
        this.clients = clients;
        this.client = clients.createConsumer(settings);
        this.checker = checker;
    }

    /** A client error is counted and does not end the run; if it persists, the reader is found to make no progress. */
    void pollRecords(RecordListener listener) {
        try {
            for (ConsumerRecord<ByteBuffer, ByteBuffer> record : client.poll(POLL_TIMEOUT)) {
                if (checker.checkRecord(record.partition(), record.offset(), record.key(), record.value())) {
                    listener.acceptRecord(record.partition(), record.value());
                }
            }
        } catch (KafkaException | IllegalStateException e) {
            clients.recordError("poll", e);
            Waits.sleepFor(POLL_TIMEOUT);
        }
    }

    @Override
    public void close() {
        client.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }
}
