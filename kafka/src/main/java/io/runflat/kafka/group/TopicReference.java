package io.runflat.kafka.group;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A topic that an offset request names.
 *
 * @param topic null if the topic does not exist
 */
record TopicReference(@Nullable TopicInfo topic, boolean byId) {
    /** From this version of OffsetCommit and OffsetFetch, topics have an ID instead of a name. */
    private static final int FIRST_VERSION_WITH_TOPIC_IDS = 10;

    static TopicReference resolveTopic(ClusterImage image, short version, String name, Uuid id) {
        if (version < FIRST_VERSION_WITH_TOPIC_IDS) {
            return resolveName(image, name);
        }
        return new TopicReference(
                image.topics().get(new TopicId(id.getMostSignificantBits(), id.getLeastSignificantBits())), true);
    }

    static TopicReference resolveName(ClusterImage image, String name) {
        return new TopicReference(image.topicsByName().get(name), false);
    }

    @Nullable
    PartitionId findPartitionId(int index) {
        return topic == null || index < 0 || index >= topic.partitions().size()
                ? null
                : new PartitionId(topic.id(), index);
    }

    boolean isUnknownId() {
        return byId && topic == null;
    }

    /** Returns why {@link #findPartitionId} found no partition. */
    short getErrorCode() {
        return (isUnknownId() ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION).code();
    }
}
