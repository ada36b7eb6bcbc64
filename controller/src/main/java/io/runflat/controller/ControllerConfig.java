package io.runflat.controller;

import io.runflat.common.Endpoint;
import io.runflat.controller.balance.BalancerConfig;
import io.runflat.controller.partition.SubstituteConfig;
import java.util.List;
import java.util.SortedMap;

/**
 * The settings of a controller.
 *
 * @param voters the endpoint of every controller by node ID; another thread may change the endpoints
 * @param sessionTimeoutMs the idle time after which a broker is fenced while the network is fast
 * @param recoveryWaitMs how long a recovery election that has enough intact responses waits for the others, or
 *     {@link #UNLIMITED_RECOVERY_WAIT_MS}
 * @param placementWidth the number of replication peers per broker at which automatic placement aims
 * @param autoLeaderRebalance whether leadership returns to the preferred replicas automatically
 * @param leaderRebalanceIntervalMs the time between two batches of such handovers
 * @param witnessIntervalMs how often the directories' durable sequence numbers and the cluster time are persisted
 * @param heapBytes the maximum heap, which limits the metadata
 * @param acceptedLossVersion the highest metadata version whose loss the operator accepts, or 0
 * @param acceptedLossBrokerIds the brokers that may hold a log after that loss
 * @param isTopicDeletionEnabled {@code delete.topic.enable}
 */
public record ControllerConfig(
        int nodeId,
        String clusterId,
        SortedMap<Integer, Endpoint> voters,
        long sessionTimeoutMs,
        long recoveryWaitMs,
        int placementWidth,
        boolean autoLeaderRebalance,
        long leaderRebalanceIntervalMs,
        long witnessIntervalMs,
        SubstituteConfig substitutes,
        BalancerConfig balancer,
        long heapBytes,
        long acceptedLossVersion,
        List<Integer> acceptedLossBrokerIds,
        boolean isTopicDeletionEnabled) {
    public static final long DEFAULT_SESSION_TIMEOUT_MS = 1_500;
    public static final long UNLIMITED_RECOVERY_WAIT_MS = -1;
    public static final long DEFAULT_RECOVERY_WAIT_MS = UNLIMITED_RECOVERY_WAIT_MS;
    public static final int DEFAULT_PLACEMENT_WIDTH = 6;
    public static final long DEFAULT_LEADER_REBALANCE_INTERVAL_MS = 250;
    public static final long DEFAULT_WITNESS_INTERVAL_MS = 3_000;

    public static final long DEFAULT_HEAP_BYTES = 1 << 30;

    /** Uses the default intervals and {@link #DEFAULT_HEAP_BYTES}. */
    public ControllerConfig(
            int nodeId,
            String clusterId,
            SortedMap<Integer, Endpoint> voters,
            long sessionTimeoutMs,
            long recoveryWaitMs,
            int placementWidth,
            boolean autoLeaderRebalance,
            SubstituteConfig substitutes) {
        this(
                nodeId,
                clusterId,
                voters,
                sessionTimeoutMs,
                recoveryWaitMs,
                placementWidth,
                autoLeaderRebalance,
                DEFAULT_LEADER_REBALANCE_INTERVAL_MS,
                DEFAULT_WITNESS_INTERVAL_MS,
                substitutes,
                BalancerConfig.DEFAULT,
                DEFAULT_HEAP_BYTES,
                /* acceptedLossVersion= */ 0,
                /* acceptedLossBrokerIds= */ List.of(),
                /* isTopicDeletionEnabled= */ true);
    }

    public ControllerConfig withHeapBytes(long newHeapBytes) {
        return createCopy(balancer, newHeapBytes, acceptedLossVersion, acceptedLossBrokerIds, isTopicDeletionEnabled);
    }

    public ControllerConfig withAcceptedLoss(long version, List<Integer> brokerIds) {
        return createCopy(balancer, heapBytes, version, brokerIds, isTopicDeletionEnabled);
    }

    public ControllerConfig withBalancer(BalancerConfig newBalancer) {
        return createCopy(newBalancer, heapBytes, acceptedLossVersion, acceptedLossBrokerIds, isTopicDeletionEnabled);
    }

    public ControllerConfig withTopicDeletion(boolean isEnabled) {
        return createCopy(balancer, heapBytes, acceptedLossVersion, acceptedLossBrokerIds, isEnabled);
    }

    private ControllerConfig createCopy(
            BalancerConfig newBalancer,
            long newHeapBytes,
            long newAcceptedLossVersion,
            List<Integer> newAcceptedLossBrokerIds,
            boolean newIsTopicDeletionEnabled) {
        return new ControllerConfig(
                nodeId,
                clusterId,
                voters,
                sessionTimeoutMs,
                recoveryWaitMs,
                placementWidth,
                autoLeaderRebalance,
                leaderRebalanceIntervalMs,
                witnessIntervalMs,
                substitutes,
                newBalancer,
                newHeapBytes,
                newAcceptedLossVersion,
                newAcceptedLossBrokerIds,
                newIsTopicDeletionEnabled);
    }
}
