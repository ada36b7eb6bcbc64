package io.runflat.metadata;

import io.runflat.common.TopicId;
import java.util.List;

/**
 * {@code partitions} is indexed by partition index.
 *
 * @param initialLeaderEpoch no record of this topic has a lower leader epoch
 */
public record TopicInfo(
        TopicId id, String name, TopicConfig config, List<PartitionInfo> partitions, int initialLeaderEpoch) {
    /** Holds group membership and committed offsets. Clients can read it but not write or delete it. */
    public static final String OFFSETS_TOPIC_NAME = "__consumer_offsets";

    /** Creates a topic whose records may have any leader epoch. */
    public TopicInfo(TopicId id, String name, TopicConfig config, List<PartitionInfo> partitions) {
        this(id, name, config, partitions, 0);
    }
}
