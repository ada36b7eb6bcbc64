package io.runflat.replication.catalog;

import io.runflat.common.TopicId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All topics at one metadata version. {@code timeMs} is the exporter's wall clock, and is only displayed. */
public record TopicCatalog(long timeMs, List<Topic> topics) {
    public static final String PREFIX = "catalog/topics/";
    public static final MessageCodec<TopicCatalog> CODEC = MessageCodec.create(TopicCatalog.class);

    /**
     * @param settings the overrides and the brokers' defaults
     * @param tieredPartitions by index, or empty if the topic is not tiered
     */
    public record Topic(
            TopicId id,
            String name,
            int partitionCount,
            int replicationFactor,
            Map<String, String> settings,
            List<Partition> tieredPartitions) {}

    /** {@code deletedPrefixes} has every forced election up to {@code leaderEpoch}. */
    public record Partition(int leaderEpoch, DeletedPrefixes deletedPrefixes) {}

    static Topic describeTopic(TopicInfo topic) {
        Map<String, String> settings = new TreeMap<>(topic.config().brokerDefaults());
        settings.putAll(topic.config().overrides());
        PartitionInfo first = topic.partitions().getFirst();
        return new Topic(
                topic.id(),
                topic.name(),
                topic.partitions().size(),
                (first.targetReplicas().isEmpty() ? first.getAssignedReplicas() : first.targetReplicas()).size(),
                settings,
                topic.config().isTiered()
                        ? topic.partitions().stream()
                                .map(info -> new Partition(info.leaderEpoch(), info.deletedPrefixes()))
                                .toList()
                        : List.of());
    }
}
