package io.runflat.metadata;

import io.runflat.common.TopicId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code partitions} is indexed by partition index. {@code creation} is null if the topic predates cluster version 3.
 */
public record TopicInfo(
        TopicId id,
        String name,
        TopicConfig config,
        List<PartitionInfo> partitions,
        @Nullable TopicCreation creation) {
    /** Holds group membership and committed offsets. Clients can read it but not write or delete it. */
    public static final String OFFSETS_TOPIC_NAME = "__consumer_offsets";

    public TopicInfo(TopicId id, String name, TopicConfig config, List<PartitionInfo> partitions) {
        this(id, name, config, partitions, null);
    }

    /** Returns whether this name had a predecessor, and {@code leaderEpoch} is below every epoch of this topic. */
    public boolean isPredecessorEpoch(int leaderEpoch) {
        return creation != null
                && creation.hasPredecessor()
                && leaderEpoch >= 0
                && leaderEpoch < creation.leaderEpoch();
    }
}
