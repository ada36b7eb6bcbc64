package io.runflat.control.protocol;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The active controller's latest plan.
 *
 * @param pendingMoveCounts the planned moves that have not started, by reason
 * @param obstacle why a necessary move is not planned
 * @param busiestShardPercent the load of the busiest shard relative to the mean; null while every broker is nearly idle
 * @param busiestBrokerPercent likewise
 * @param dominantPartition the heaviest partition, if it alone exceeds the mean load of a shard
 */
public record BalancerStatus(
        String mode,
        SortedMap<String, Integer> pendingMoveCounts,
        @Nullable String obstacle,
        @Nullable Integer busiestShardPercent,
        @Nullable Integer busiestBrokerPercent,
        @Nullable String dominantPartition) {}
