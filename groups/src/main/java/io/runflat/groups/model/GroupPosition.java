package io.runflat.groups.model;

import io.runflat.common.PartitionId;

/** One committed offset of a group. */
public record GroupPosition(String groupId, PartitionId partitionId, long offset) {}
