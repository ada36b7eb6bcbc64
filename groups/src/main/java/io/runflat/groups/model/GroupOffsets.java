package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import java.util.Collections;
import java.util.SortedMap;
import java.util.function.Supplier;

/**
 * All committed offsets of a group. They may include those of deleted topics.
 *
 * @param mapFactory builds the map from an immutable snapshot, so that a large one is not built on the coordinator's loop
 */
public record GroupOffsets(
        GroupError error, int offsetCount, Supplier<SortedMap<PartitionId, CommittedOffset>> mapFactory) {
    public static GroupOffsets createFailure(GroupError error) {
        return new GroupOffsets(error, 0, Collections::emptySortedMap);
    }

    /** Builds a new map, on any thread. */
    public SortedMap<PartitionId, CommittedOffset> offsets() {
        return mapFactory.get();
    }
}
