package io.runflat.controller.partition;

import io.runflat.common.PartitionId;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionIndex.Condition;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the assigned replicas that stay outside the ISR although their broker reports no fault. Unlike
 * {@link ReplicaOutages}, it measures each replica, because short lags of different partitions must not add up. Not in
 * the log.
 */
final class LaggingReplicas {
    /** A scan visits every under-replicated partition. */
    private static final long MAX_SCAN_INTERVAL_MS = 10_000;

    private static final int MIN_SCANS_PER_GRACE_PERIOD = 10;

    private record Replica(PartitionId partitionId, int brokerId) {}

    private final SubstituteConfig config;
    private final MetadataState state;
    private Map<Replica, Long> lagDurationsMs = Map.of();
    private Map<PartitionId, Set<Integer>> overdueBrokerIds = Map.of();
    private long scanAgeMs;

    LaggingReplicas(SubstituteConfig config, MetadataState state) {
        this.config = config;
        this.state = state;
    }

    void advanceTime(long elapsedMs) {
        scanAgeMs += elapsedMs;
        if (scanAgeMs >= Math.min(MAX_SCAN_INTERVAL_MS, config.gracePeriodMs() / MIN_SCANS_PER_GRACE_PERIOD)) {
            scanPartitions();
            scanAgeMs = 0;
        }
    }

    /**
     * Returns the partitions of the replicas that had lagged for the return delay and the grace period at the last
     * scan.
     */
    Set<PartitionId> getOverduePartitions() {
        return overdueBrokerIds.keySet();
    }

    /** Returns the brokers of those replicas of the partition, unless they have stopped lagging since that scan. */
    Set<Integer> findOverdueBrokerIds(PartitionId partitionId, PartitionInfo partition) {
        Set<Integer> brokerIds = overdueBrokerIds.get(partitionId);
        if (brokerIds == null) {
            return Set.of();
        }
        brokerIds.removeIf(brokerId -> !isLagging(partitionId, partition, brokerId));
        return brokerIds;
    }

    private void scanPartitions() {
        Map<Replica, Long> previousDurationsMs = lagDurationsMs;
        lagDurationsMs = new HashMap<>();
        overdueBrokerIds = new HashMap<>();
        state.getPartitionIndex()
                .createSelection()
                .addMatches(Condition.UNDER_REPLICATED)
                .forEach((partitionId, partition) -> {
                    for (int brokerId : partition.getAssignedReplicas()) {
                        if (isLagging(partitionId, partition, brokerId)) {
                            Replica replica = new Replica(partitionId, brokerId);
                            Long previousMs = previousDurationsMs.get(replica);
                            // The outage of a replica that already has a substitute measures its return.
                            if (previousMs != null
                                    || partition.getSlotMembers(brokerId).size() == 1) {
                                recordLag(replica, previousMs == null ? 0 : previousMs + scanAgeMs);
                            }
                        }
                    }
                });
    }

    private void recordLag(Replica replica, long durationMs) {
        lagDurationsMs.put(replica, durationMs);
        if (durationMs >= config.returnDelayMs() + config.gracePeriodMs()) {
            overdueBrokerIds
                    .computeIfAbsent(replica.partitionId(), _ -> new HashSet<>())
                    .add(replica.brokerId());
        }
    }

    /** A missing leader, a reassignment or an operator's throttle explains a lag. */
    private boolean isLagging(PartitionId partitionId, PartitionInfo partition, int brokerId) {
        return !partition.isr().contains(brokerId)
                && partition.replicas().contains(brokerId)
                && partition.leader() != PartitionInfo.NO_BROKER
                && partition.targetReplicas().isEmpty()
                && ReplicaCondition.evaluateCandidate(state.getBroker(brokerId), partition.getDirectoryId(brokerId))
                        == ReplicaCondition.HEALTHY
                && !state.getTopic(partitionId.topicId())
                        .getConfig()
                        .isReplicaThrottled(partitionId.index(), brokerId, partition.leader());
    }
}
