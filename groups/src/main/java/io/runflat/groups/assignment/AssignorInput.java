package io.runflat.groups.assignment;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.groups.model.MemberIdentity;
import java.util.Set;
import java.util.SortedMap;

/**
 * One member, as an assignor sees it.
 *
 * @param partitionCounts the subscribed topics. Members with equal subscriptions should share one instance
 * @param previousPartitions a partition that several members have counts for the first
 */
public record AssignorInput(
        MemberIdentity identity, SortedMap<TopicId, Integer> partitionCounts, Set<PartitionId> previousPartitions) {}
