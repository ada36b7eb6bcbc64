package io.runflat.placement;

import io.runflat.common.PartitionId;
import io.runflat.metadata.BalancerMode;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.Placements;
import java.util.Map;
import java.util.Set;

/**
 * Everything on which a plan depends, besides the load.
 *
 * @param placements replaces that of {@code image}
 * @param expectedBrokerIds the brokers that keep their running moves, and may get those of a request, although they are
 *     not healthy now, so that a restart or a stall costs neither the rack spread nor the balance. New moves start once
 *     the broker is healthy
 * @param mode what may move besides the requested drains, rebalance and directories
 * @param unfinishedReasons those of the previous plan's moves that have not started. They continue to a closer balance
 *     than the one that starts them
 * @param restingPartitionIds those that have moved too recently to move for load again
 * @param minBrokerLoad the {@link PartitionLoad load} below which a broker needs no relief; infinite to ignore all load
 * @param maxReplicaCounts by broker ID; unlimited if absent
 * @param maxMoveCount bounds the time of a plan and of its execution. The next plan continues
 */
public record PlanningInput(
        ClusterImage image,
        Placements placements,
        int width,
        Set<Integer> drainedBrokerIds,
        boolean rebalancing,
        Set<Integer> expectedBrokerIds,
        BalancerMode mode,
        Set<Move.Reason> unfinishedReasons,
        Set<PartitionId> restingPartitionIds,
        double minBrokerLoad,
        Map<Integer, Long> maxReplicaCounts,
        int maxMoveCount) {
    boolean hasRequest() {
        return rebalancing || !drainedBrokerIds.isEmpty();
    }

    /** Returns whether a drain or a rebalance may plan new moves to {@code brokerId} during its outage. */
    boolean isExpectedByRequest(int brokerId) {
        return hasRequest() && expectedBrokerIds.contains(brokerId);
    }
}
