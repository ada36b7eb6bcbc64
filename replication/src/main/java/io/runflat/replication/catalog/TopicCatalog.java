package io.runflat.replication.catalog;

import io.runflat.common.TopicId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All topics at one metadata version. {@code timeMs} is the exporter's wall clock, and is only displayed. */
public record TopicCatalog(long timeMs, List<Topic> topics) {
    public static final String PREFIX = "catalog/topics/";
    public static final MessageCodec<TopicCatalog> CODEC = MessageCodec.create(TopicCatalog.class);

    /**
     * @param settings the overrides and the brokers' defaults
     * @param tieredPartitions by index, or empty if the topic is not tiered
     * @param inheritedNames those of {@code settings} that are the brokers' defaults; null before release 0.5.0
     */
    public record Topic(
            TopicId id,
            String name,
            int partitionCount,
            int replicationFactor,
            Map<String, String> settings,
            List<Partition> tieredPartitions,
            @Nullable List<String> inheritedNames) {
        public Topic withName(String newName) {
            return new Topic(
                    id, newName, partitionCount, replicationFactor, settings, tieredPartitions, inheritedNames);
        }
    }

    /** {@code deletedPrefixes} has every forced election up to {@code leaderEpoch}. */
    public record Partition(int leaderEpoch, DeletedPrefixes deletedPrefixes) {}

    /**
     * Returns {@code current} with the tiered partitions that only this catalog has, except those of
     * {@code deletedIds}. Topics that only this catalog has come last, and may repeat a name.
     */
    List<Topic> addLostPartitions(List<Topic> current, Set<TopicId> deletedIds) {
        Map<TopicId, Topic> merged = new LinkedHashMap<>();
        current.forEach(topic -> merged.put(topic.id(), topic));
        for (Topic topic : topics) {
            if (!topic.tieredPartitions().isEmpty() && !deletedIds.contains(topic.id())) {
                merged.merge(topic.id(), topic, TopicCatalog::appendLostPartitions);
            }
        }
        return List.copyOf(merged.values());
    }

    private static Topic appendLostPartitions(Topic current, Topic earlier) {
        List<Partition> partitions = new ArrayList<>(current.tieredPartitions());
        earlier.tieredPartitions().stream().skip(partitions.size()).forEach(partitions::add);
        return new Topic(
                current.id(),
                current.name(),
                Math.max(current.partitionCount(), partitions.size()),
                current.replicationFactor(),
                current.tieredPartitions().isEmpty() ? earlier.settings() : current.settings(),
                partitions,
                current.inheritedNames());
    }

    static Topic describeTopic(TopicInfo topic) {
        Map<String, String> settings = new TreeMap<>(topic.config().brokerDefaults());
        settings.putAll(topic.config().overrides());
        return new Topic(
                topic.id(),
                topic.name(),
                topic.partitions().size(),
                topic.partitions().stream()
                        .mapToInt(info -> (info.targetReplicas().isEmpty()
                                        ? info.getAssignedReplicas()
                                        : info.targetReplicas())
                                .size())
                        .max()
                        .orElseThrow(),
                settings,
                topic.config().isTiered()
                        ? topic.partitions().stream()
                                .map(info -> new Partition(info.leaderEpoch(), info.deletedPrefixes()))
                                .toList()
                        : List.of(),
                settings.keySet().stream()
                        .filter(name -> !topic.config().overrides().containsKey(name))
                        .toList());
    }
}
