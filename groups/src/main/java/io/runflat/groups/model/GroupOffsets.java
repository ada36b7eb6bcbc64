package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * All committed offsets of a group. They may include those of deleted topics.
 *
 * @param predecessorPartitions the partitions whose offset is a position in a deleted topic of the same name
 * @param unstablePartitions the partitions with a pending offset, if the fetch requires stable offsets
 * @param mapFactory builds the map from an immutable snapshot, so that a large one is not built on the coordinator's
 *     loop
 */
public record GroupOffsets(
        CoordinatorError error,
        int offsetCount,
        List<PartitionId> predecessorPartitions,
        Set<PartitionId> unstablePartitions,
        Supplier<SortedMap<PartitionId, CommittedOffset>> mapFactory) {
    public static GroupOffsets createFailure(CoordinatorError error) {
        return new GroupOffsets(error, 0, List.of(), Set.of(), Collections::emptySortedMap);
    }

    /** Returns a copy with the offsets in {@code replacements}, which keep their metadata. */
    public GroupOffsets replaceOffsets(
            Map<PartitionId, Long> replacements, ToIntFunction<PartitionId> leaderEpochLookup) {
        List<PartitionId> remaining = predecessorPartitions.stream()
                .filter(id -> !replacements.containsKey(id))
                .toList();
        return new GroupOffsets(error, offsetCount, remaining, unstablePartitions, () -> {
            SortedMap<PartitionId, CommittedOffset> result = offsets();
            replacements.forEach((id, offset) -> result.computeIfPresent(
                    id,
                    (_, committed) ->
                            new CommittedOffset(offset, leaderEpochLookup.applyAsInt(id), committed.metadata())));
            return result;
        });
    }

    public GroupOffsets markUnstable(Set<PartitionId> partitionIds) {
        return new GroupOffsets(error, offsetCount, predecessorPartitions, partitionIds, mapFactory);
    }

    /** Builds a new map, on any thread. */
    public SortedMap<PartitionId, CommittedOffset> offsets() {
        return mapFactory.get();
    }
}
