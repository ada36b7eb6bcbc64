package io.runflat.metadata;

import io.runflat.common.TopicId;
import java.util.List;

/** {@code partitions} is indexed by partition index. */
public record TopicInfo(TopicId id, String name, TopicConfig config, List<PartitionInfo> partitions) {
    /** Holds group membership and committed offsets. Clients can read it but not write or delete it. */
    public static final String OFFSETS_TOPIC_NAME = "__consumer_offsets";
}
