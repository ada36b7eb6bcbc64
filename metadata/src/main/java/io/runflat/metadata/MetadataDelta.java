package io.runflat.metadata;

import io.runflat.common.TopicId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The differences between the topics of two images. Immutable. It may list a change to an equal value. */
public record MetadataDelta(List<TopicInfo> removedTopics, List<TopicChange> changedTopics) {
    /**
     * @param previous null if the topic is new
     * @param partitionIndexes the new and the changed partitions in ascending order, or all if the configuration
     *     changed
     */
    public record TopicChange(@Nullable TopicInfo previous, TopicInfo topic, List<Integer> partitionIndexes) {
        public boolean hasConfigChanged() {
            return previous != null && !hasEqualConfig(previous, topic);
        }

        public @Nullable PartitionInfo findPreviousPartition(int index) {
            return previous == null || index >= previous.partitions().size()
                    ? null
                    : previous.partitions().get(index);
        }
    }

    /**
     * Reads only the changed topics if {@code image} is the successor of {@code previous}, and otherwise all topics.
     */
    @SuppressWarnings("ReferenceEquality") // Images share their unchanged parts.
    public static MetadataDelta compareImages(ClusterImage previous, ClusterImage image) {
        List<TopicInfo> removedTopics = new ArrayList<>();
        List<TopicChange> changedTopics = new ArrayList<>();
        for (TopicId topicId : listCandidateIds(previous, image)) {
            TopicInfo previousTopic = previous.topics().get(topicId);
            TopicInfo topic = image.topics().get(topicId);
            if (topic != null && topic != previousTopic) {
                changedTopics.add(new TopicChange(previousTopic, topic, listChangedIndexes(previousTopic, topic)));
            } else if (topic == null && previousTopic != null) {
                removedTopics.add(previousTopic);
            }
        }
        return new MetadataDelta(removedTopics, changedTopics);
    }

    @SuppressWarnings("ReferenceEquality")
    private static Collection<TopicId> listCandidateIds(ClusterImage previous, ClusterImage image) {
        if (image.topics() == previous.topics()) {
            return List.of();
        }
        ClusterImage.Changes changes = image.changes();
        if (changes != null && changes.previousVersion() == previous.version()) {
            return changes.topicIds();
        }
        Collection<TopicId> topicIds = new TreeSet<>(previous.topics().keySet());
        topicIds.addAll(image.topics().keySet());
        return topicIds;
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean hasEqualConfig(TopicInfo previous, TopicInfo topic) {
        return previous.config() == topic.config() || previous.config().equals(topic.config());
    }

    @SuppressWarnings("ReferenceEquality")
    private static List<Integer> listChangedIndexes(@Nullable TopicInfo previous, TopicInfo topic) {
        List<PartitionInfo> comparable =
                previous != null && hasEqualConfig(previous, topic) ? previous.partitions() : List.of();
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < topic.partitions().size(); index++) {
            if (index >= comparable.size()
                    || comparable.get(index) != topic.partitions().get(index)) {
                indexes.add(index);
            }
        }
        return indexes;
    }
}
