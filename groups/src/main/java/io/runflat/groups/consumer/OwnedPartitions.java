package io.runflat.groups.consumer;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.IntHashSet;

/** The partitions that have an owner in one group, without an object for each. */
final class OwnedPartitions {
    private static final int MAX_CAPACITY_PER_INDEX = 8;

    private final Map<TopicId, IntHashSet> indexesByTopic = new HashMap<>();

    boolean hasPartition(PartitionId partitionId) {
        IntHashSet indexes = indexesByTopic.get(partitionId.topicId());
        return indexes != null && indexes.contains(partitionId.index());
    }

    /** Returns whether the partition had no owner. */
    boolean addPartition(PartitionId partitionId) {
        return indexesByTopic
                .computeIfAbsent(partitionId.topicId(), _ -> new IntHashSet())
                .add(partitionId.index());
    }

    void removePartition(PartitionId partitionId) {
        indexesByTopic.computeIfPresent(partitionId.topicId(), (_, indexes) -> {
            indexes.remove(partitionId.index());
            if (indexes.capacity() > MAX_CAPACITY_PER_INDEX * (indexes.size() + 1)) {
                indexes.compact();
            }
            return indexes.isEmpty() ? null : indexes;
        });
    }
}
