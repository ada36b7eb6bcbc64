package io.runflat.groups.model;

import io.runflat.common.PartitionId;

/** One committed offset of a group. {@code offset} is 0 for a position in a deleted topic of the same name. */
public record GroupPosition(String groupId, PartitionId partitionId, long offset) {}
