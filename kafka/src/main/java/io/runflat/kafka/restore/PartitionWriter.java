package io.runflat.kafka.restore;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Produces the records of one partition. From the source's first compressed batch on, it uses that batch's codec, which
 * the partition's consumers can decode. It has its own producer, whose metrics give the partition's size. Used by one
 * thread.
 */
final class PartitionWriter implements PartitionCopy.RecordSink, AutoCloseable {
    private static final int DELIVERY_TIMEOUT_MS = 600_000;

    /** Of unacknowledged records. A larger record is sent alone. */
    private static final int WINDOW_BYTES = 8 << 20;

    /** The heap that an unacknowledged record takes besides its content. */
    private static final int RECORD_OVERHEAD_BYTES = 200;

    private final TopicPartition partition;
    private final Map<String, Object> settings;
    private final Semaphore window = new Semaphore(WINDOW_BYTES);

    /** The first failed send. Later records would have other offsets than the translated ones. */
    private final AtomicReference<@Nullable String> sendFailure = new AtomicReference<>();

    private @Nullable KafkaProducer<byte[], byte[]> producer;
    private CompressionType codec = CompressionType.NONE;
    private long sentBytes;

    PartitionWriter(TopicPartition partition, Map<String, String> clientSettings) {
        this.partition = partition;
        settings = new HashMap<>(clientSettings);
        settings.remove(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
        settings.put(ProducerConfig.METRIC_REPORTER_CLASSES_CONFIG, "");
        settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        settings.put(ProducerConfig.ACKS_CONFIG, "all");
        settings.put(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
        settings.put(ProducerConfig.LINGER_MS_CONFIG, 10);
        settings.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, PartitionCopy.MAX_RECORD_BYTES + (1 << 20));
        settings.put(ProducerConfig.BUFFER_MEMORY_CONFIG, PartitionCopy.MAX_RECORD_BYTES + (1L << 20));
        settings.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, DELIVERY_TIMEOUT_MS);
        settings.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, DELIVERY_TIMEOUT_MS);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void acceptRecord(Record record, CompressionType sourceCodec, long newOffset) throws IOException {
        if (codec == CompressionType.NONE && sourceCodec != codec) {
            finishSends();
            codec = sourceCodec;
        }
        if (producer == null) {
            settings.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, codec.name);
            producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        }
        var message = new ProducerRecord<byte[], byte[]>(
                partition.topic(),
                partition.partition(),
                record.timestamp() < 0 ? null : record.timestamp(),
                Utils.toNullableArray(record.key()),
                Utils.toNullableArray(record.value()),
                Arrays.<Header>asList(record.headers()));
        int reservedBytes = Math.min(WINDOW_BYTES, record.sizeInBytes() + RECORD_OVERHEAD_BYTES);
        reserveWindow(reservedBytes);
        producer.send(message, (metadata, failure) -> {
            if (failure != null) {
                sendFailure.compareAndSet(null, "Cannot write to " + partition + ": " + failure.getMessage());
            } else if (metadata.hasOffset() && metadata.offset() != newOffset) {
                sendFailure.compareAndSet(
                        null,
                        "Another client has written to %s: a record got offset %d instead of %d"
                                .formatted(partition, metadata.offset(), newOffset));
            }
            window.release(reservedBytes);
        });
    }

    /** Waits until each record is acknowledged, and returns the bytes of all batches. A retry counts again. */
    long finishSends() throws IOException {
        reserveWindow(WINDOW_BYTES);
        window.release(WINDOW_BYTES);
        if (producer != null) {
            sentBytes += producer.metrics().entrySet().stream()
                    .filter(entry -> entry.getKey().group().equals("producer-topic-metrics")
                            && entry.getKey().name().equals("byte-total"))
                    .map(entry -> ((Number) entry.getValue().metricValue()).longValue())
                    .findAny()
                    .orElseThrow();
        }
        close();
        return sentBytes;
    }

    private void reserveWindow(int byteCount) throws IOException {
        try {
            window.acquire(byteCount);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The copy of " + partition + " was interrupted");
        }
        String failure = sendFailure.get();
        if (failure != null) {
            throw new IOException(failure);
        }
    }

    @Override
    public void close() {
        if (producer != null) {
            producer.close(Duration.ZERO);
            producer = null;
        }
    }
}
