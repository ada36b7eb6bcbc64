package io.runflat.kafka.restore;

import io.runflat.kafka.restore.RestoreReport.RestoredPartition;
import io.runflat.metadata.TopicSetting;
import io.runflat.replication.catalog.TopicCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The running cluster that a restore writes to, through Kafka's clients. Thread-safe. */
final class TargetCluster implements AutoCloseable {
    private static final int TOPICS_PER_REQUEST = 500;
    private static final int DELIVERY_TIMEOUT_MS = 600_000;

    /** During the copy, a topic keeps the original timestamps and accepts the producer's own batches. */
    private static final Map<String, String> COPY_SETTINGS = Map.of(
            TopicSetting.MESSAGE_TIMESTAMP_TYPE.getName(), "CreateTime",
            TopicSetting.MESSAGE_TIMESTAMP_BEFORE_MAX_MS.getName(), Long.toString(Long.MAX_VALUE),
            TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS.getName(), Long.toString(Long.MAX_VALUE),
            TopicSetting.MAX_MESSAGE_BYTES.getName(), Integer.toString(64 << 20));

    private final Admin admin;
    private final KafkaProducer<byte[], byte[]> producer;

    /** The first failed send. Later records would have other offsets than the translated ones. */
    private final AtomicReference<@Nullable String> sendFailure = new AtomicReference<>();

    TargetCluster(Map<String, String> clientSettings) {
        Map<String, Object> settings = new HashMap<>(clientSettings);
        admin = Admin.create(settings);
        settings.remove(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
        settings.putAll(Map.of(
                ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG,
                true,
                ProducerConfig.ACKS_CONFIG,
                "all",
                ProducerConfig.COMPRESSION_TYPE_CONFIG,
                "lz4",
                ProducerConfig.BATCH_SIZE_CONFIG,
                256 << 10,
                ProducerConfig.LINGER_MS_CONFIG,
                10,
                ProducerConfig.MAX_REQUEST_SIZE_CONFIG,
                PartitionCopy.MAX_RECORD_BYTES + (1 << 20),
                ProducerConfig.BUFFER_MEMORY_CONFIG,
                PartitionCopy.MAX_RECORD_BYTES + (1L << 20),
                ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
                DELIVERY_TIMEOUT_MS,
                ProducerConfig.MAX_BLOCK_MS_CONFIG,
                DELIVERY_TIMEOUT_MS));
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Fails if a topic exists, so that a restore never adds to other records. */
    void createTopics(List<TopicCatalog.Topic> topics, boolean validateOnly) throws IOException, InterruptedException {
        for (List<TopicCatalog.Topic> part : splitTopics(topics)) {
            List<NewTopic> requests =
                    part.stream().map(TargetCluster::createRequest).toList();
            var results = admin.createTopics(requests, new CreateTopicsOptions().validateOnly(validateOnly))
                    .values();
            for (NewTopic request : requests) {
                awaitResult(
                        Objects.requireNonNull(results.get(request.name())), "Cannot create topic " + request.name());
            }
        }
    }

    private static NewTopic createRequest(TopicCatalog.Topic topic) {
        Map<String, String> settings = new HashMap<>(topic.settings());
        // These name the former brokers.
        settings.remove(TopicSetting.LEADER_THROTTLED_REPLICAS.getName());
        settings.remove(TopicSetting.FOLLOWER_THROTTLED_REPLICAS.getName());
        settings.putAll(COPY_SETTINGS);
        return new NewTopic(topic.name(), topic.partitionCount(), (short) topic.replicationFactor()).configs(settings);
    }

    void restoreSettings(List<TopicCatalog.Topic> topics) throws IOException, InterruptedException {
        for (List<TopicCatalog.Topic> part : splitTopics(topics)) {
            Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
            for (TopicCatalog.Topic topic : part) {
                changes.put(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic.name()),
                        COPY_SETTINGS.keySet().stream()
                                .map(name -> new AlterConfigOp(
                                        new ConfigEntry(name, topic.settings().get(name)),
                                        topic.settings().containsKey(name)
                                                ? AlterConfigOp.OpType.SET
                                                : AlterConfigOp.OpType.DELETE))
                                .toList());
            }
            awaitResult(admin.incrementalAlterConfigs(changes).all(), "Cannot restore the settings of the topics");
        }
    }

    private static List<List<TopicCatalog.Topic>> splitTopics(List<TopicCatalog.Topic> topics) {
        return topics.stream().gather(Gatherers.windowFixed(TOPICS_PER_REQUEST)).toList();
    }

    /** Returns once each record is acknowledged at the offset that {@code copy} expects. */
    RestoredPartition writePartition(PartitionCopy copy) throws IOException, InterruptedException {
        TopicPartition partition = copy.getPartition();
        Semaphore completions = new Semaphore(0);
        long[] openCount = {0};
        RestoredPartition result = copy.copyRecords((record, newOffset) -> {
            checkSends();
            openCount[0] += 1 - completions.drainPermits();
            sendRecord(partition, record, newOffset, completions);
        });
        completions.acquire(Math.toIntExact(openCount[0]));
        checkSends();
        return result;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void sendRecord(TopicPartition partition, Record record, long newOffset, Semaphore completions) {
        var message = new ProducerRecord<byte[], byte[]>(
                partition.topic(),
                partition.partition(),
                record.timestamp() < 0 ? null : record.timestamp(),
                Utils.toNullableArray(record.key()),
                Utils.toNullableArray(record.value()),
                Arrays.<Header>asList(record.headers()));
        producer.send(message, (metadata, failure) -> {
            if (failure != null) {
                sendFailure.compareAndSet(null, "Cannot write to " + partition + ": " + failure.getMessage());
            } else if (metadata.hasOffset() && metadata.offset() != newOffset) {
                sendFailure.compareAndSet(
                        null,
                        "Another client has written to %s: a record got offset %d instead of %d"
                                .formatted(partition, metadata.offset(), newOffset));
            }
            completions.release();
        });
    }

    private void checkSends() throws IOException {
        String failure = sendFailure.get();
        if (failure != null) {
            throw new IOException(failure);
        }
    }

    Future<Void> commitOffsets(String groupId, Map<TopicPartition, OffsetAndMetadata> offsets) {
        return admin.alterConsumerGroupOffsets(groupId, offsets).all();
    }

    static void awaitResult(Future<?> result, String context) throws IOException, InterruptedException {
        try {
            result.get();
        } catch (ExecutionException e) {
            Throwable cause = e.getCause();
            throw new IOException(context + ": " + (cause == null ? e : cause).getMessage(), e);
        }
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
    }
}
