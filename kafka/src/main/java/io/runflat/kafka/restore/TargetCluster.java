package io.runflat.kafka.restore;

import io.runflat.kafka.restore.RestoreReport.RestoredPartition;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicSetting;
import io.runflat.replication.catalog.TopicCatalog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/**
 * The running cluster that a restore writes to, through Kafka's clients. Only {@link #writePartition} is thread-safe.
 */
final class TargetCluster implements AutoCloseable {
    private static final int TOPICS_PER_REQUEST = 500;
    private static final String RETENTION_MS = TopicSetting.RETENTION_MS.getName();
    private static final String RETENTION_BYTES = TopicSetting.RETENTION_BYTES.getName();

    private static final List<TopicSetting> DELETING_SETTINGS =
            List.of(TopicSetting.RETENTION_MS, TopicSetting.RETENTION_BYTES, TopicSetting.CLEANUP_POLICY);

    /** During the copy, a topic keeps the original timestamps, and accepts and retains the producer's own batches. */
    private static final Map<String, String> COPY_SETTINGS = Map.of(
            TopicSetting.MESSAGE_TIMESTAMP_TYPE.getName(),
            "CreateTime",
            TopicSetting.MESSAGE_TIMESTAMP_BEFORE_MAX_MS.getName(),
            Long.toString(Long.MAX_VALUE),
            TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS.getName(),
            Long.toString(Long.MAX_VALUE),
            TopicSetting.MAX_MESSAGE_BYTES.getName(),
            Integer.toString(64 << 20),
            RETENTION_MS,
            "-1",
            RETENTION_BYTES,
            "-1");

    private final Admin admin;
    private final Map<String, String> clientSettings;
    private final Map<String, Long> maxPartitionBytesByTopic = new ConcurrentHashMap<>();
    private Map<String, String> topicDefaults = Map.of();

    TargetCluster(Map<String, String> clientSettings) {
        this.clientSettings = clientSettings;
        admin = Admin.create(new HashMap<String, Object>(clientSettings));
    }

    /** Fails if a topic exists, so that a restore never adds to other records. */
    void createTopics(List<TopicCatalog.Topic> topics, boolean validateOnly) throws IOException, InterruptedException {
        if (!topics.isEmpty()) {
            topicDefaults = readTopicDefaults(topics.getFirst().name());
        }
        for (List<TopicCatalog.Topic> part : splitTopics(topics)) {
            List<NewTopic> requests = part.stream().map(this::createRequest).toList();
            var results = admin.createTopics(requests, new CreateTopicsOptions().validateOnly(validateOnly))
                    .values();
            for (NewTopic request : requests) {
                awaitResult(
                        Objects.requireNonNull(results.get(request.name())), "Cannot create topic " + request.name());
            }
        }
    }

    /** Returns the settings that a new topic gets. {@code unusedName} is that of no topic. */
    private Map<String, String> readTopicDefaults(String unusedName) throws IOException, InterruptedException {
        Future<Config> config = admin.createTopics(
                        List.of(new NewTopic(unusedName, 1, (short) 1)), new CreateTopicsOptions().validateOnly(true))
                .config(unusedName);
        awaitResult(config, "Cannot create topic " + unusedName);
        return config.resultNow().entries().stream()
                .filter(entry -> entry.value() != null)
                .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
    }

    /**
     * Removes each inherited setting that is this cluster's default too, so that it follows later changes of that. Adds
     * each built-in default in place of which this cluster's would delete records.
     */
    private void adaptToDefaults(TopicCatalog.Topic topic, Map<String, String> settings) {
        List<String> inheritedNames = new ArrayList<>(Objects.requireNonNullElse(topic.inheritedNames(), List.of()));
        for (TopicSetting setting : DELETING_SETTINGS) {
            if (settings.putIfAbsent(setting.getName(), TopicConfig.DEFAULT.getValue(setting)) == null) {
                inheritedNames.add(setting.getName());
            }
        }
        inheritedNames.forEach(name -> settings.remove(name, topicDefaults.get(name)));
    }

    private NewTopic createRequest(TopicCatalog.Topic topic) {
        Map<String, String> settings = new HashMap<>(topic.settings());
        // These name the former brokers.
        settings.remove(TopicSetting.LEADER_THROTTLED_REPLICAS.getName());
        settings.remove(TopicSetting.FOLLOWER_THROTTLED_REPLICAS.getName());
        adaptToDefaults(topic, settings);
        settings.putAll(COPY_SETTINGS);
        return new NewTopic(topic.name(), topic.partitionCount(), (short) topic.replicationFactor()).configs(settings);
    }

    /** {@code copyDurationMs} bounds the age of the restored records. */
    void restoreSettings(List<TopicCatalog.Topic> topics, long copyDurationMs, Consumer<String> problems)
            throws IOException, InterruptedException {
        for (List<TopicCatalog.Topic> part : splitTopics(topics)) {
            Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
            for (TopicCatalog.Topic topic : part) {
                Map<String, String> settings = computeFinalSettings(topic, problems);
                extendRetentionTime(topic.name(), settings, copyDurationMs, problems);
                adaptToDefaults(topic, settings);
                changes.put(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic.name()),
                        COPY_SETTINGS.keySet().stream()
                                .map(name -> new AlterConfigOp(
                                        new ConfigEntry(name, settings.get(name)),
                                        settings.containsKey(name)
                                                ? AlterConfigOp.OpType.SET
                                                : AlterConfigOp.OpType.DELETE))
                                .toList());
            }
            awaitResult(admin.incrementalAlterConfigs(changes).all(), "Cannot restore the settings of the topics");
        }
    }

    /** The new batches can be larger than the source's, and {@code retention.bytes} must delete none of them. */
    private Map<String, String> computeFinalSettings(TopicCatalog.Topic topic, Consumer<String> problems) {
        Map<String, String> settings = new HashMap<>(topic.settings());
        long retentionBytes =
                Long.parseLong(settings.getOrDefault(RETENTION_BYTES, "-1").strip());
        long partitionBytes = maxPartitionBytesByTopic.getOrDefault(topic.name(), 0L);
        if (retentionBytes >= 0 && partitionBytes > retentionBytes) {
            settings.put(RETENTION_BYTES, Long.toString(partitionBytes));
            problems.accept("The setting %s=%d of topic %s: it is now %d, the size of its largest restored partition"
                    .formatted(RETENTION_BYTES, retentionBytes, topic.name(), partitionBytes));
        }
        return settings;
    }

    /** Records age during the copy, while no client may read. They keep at least half of {@code retention.ms}. */
    static void extendRetentionTime(
            String topicName, Map<String, String> settings, long copyDurationMs, Consumer<String> problems) {
        long retentionMs = TopicConfig.create(settings, Map.of()).retentionMs();
        if (retentionMs >= 0 && copyDurationMs > retentionMs / 2) {
            settings.put(RETENTION_MS, Long.toString(retentionMs + copyDurationMs));
            problems.accept("The setting %s=%d of topic %s: it is now %d, which adds the duration of the copy"
                    .formatted(RETENTION_MS, retentionMs, topicName, retentionMs + copyDurationMs));
        }
    }

    private static List<List<TopicCatalog.Topic>> splitTopics(List<TopicCatalog.Topic> topics) {
        return topics.stream().gather(Gatherers.windowFixed(TOPICS_PER_REQUEST)).toList();
    }

    /** Returns once each record is acknowledged at the offset that {@code copy} expects. */
    RestoredPartition writePartition(PartitionCopy copy) throws IOException {
        try (LeaderClient client = new LeaderClient(copy.getPartition(), clientSettings)) {
            PartitionWriter writer = new PartitionWriter(client);
            RestoredPartition result = copy.copyRecords(writer);
            maxPartitionBytesByTopic.merge(result.topic(), writer.flushRecords(), Math::max);
            return result;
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
        admin.close(Duration.ZERO);
    }
}
