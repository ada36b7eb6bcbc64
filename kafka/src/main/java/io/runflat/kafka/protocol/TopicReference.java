package io.runflat.kafka.protocol;

import io.runflat.common.TopicId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A topic as a request identifies it: by {@code name} with a zero {@code id}, or by {@code id} with an empty name. */
public record TopicReference(String name, Uuid id) {
    public static Uuid convertToUuid(TopicId topicId) {
        return new Uuid(topicId.high(), topicId.low());
    }

    public static TopicId convertToTopicId(Uuid uuid) {
        return new TopicId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
    }

    public @Nullable TopicInfo findTopic(ClusterImage image) {
        return hasId()
                ? image.topics().get(convertToTopicId(id))
                : image.topicsByName().get(name);
    }

    /**
     * Also finds a deleted topic that a broker may still serve. Its partitions have no leader and no replicas, and its
     * configuration is unknown.
     */
    public @Nullable TopicInfo findListedTopic(ClusterImage image) {
        TopicInfo topic = findTopic(image);
        if (topic != null) {
            return topic;
        }
        return (hasId()
                        ? image.tombstones().values().stream()
                                .filter(tombstone -> convertToTopicId(id).equals(tombstone.id()))
                        : Stream.ofNullable(image.tombstones().get(name)))
                .flatMap(tombstone -> Stream.ofNullable(tombstone.createListedTopic()))
                .findFirst()
                .orElse(null);
    }

    /** The error for a partition that is missing from {@code topic}, the result of {@link #findTopic}. */
    public Errors getMissingError(@Nullable TopicInfo topic) {
        return topic == null && hasId() ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    }

    public boolean hasId() {
        return !id.equals(Uuid.ZERO_UUID);
    }
}
