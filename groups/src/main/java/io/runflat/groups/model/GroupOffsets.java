package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import java.util.Collections;
import java.util.SortedMap;

/** All committed offsets of a group. They may include those of deleted topics. */
public record GroupOffsets(GroupError error, SortedMap<PartitionId, CommittedOffset> offsets) {
    public static GroupOffsets createFailure(GroupError error) {
        return new GroupOffsets(error, Collections.emptySortedMap());
    }
}
