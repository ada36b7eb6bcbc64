package io.runflat.controller;

import io.runflat.common.Endpoint;
import java.util.SortedMap;

/**
 * The settings of a controller.
 *
 * @param voters the endpoint of every controller by node ID
 * @param sessionTimeoutMs the silence after which a broker is fenced while the network is fast
 * @param recoveryWaitMs how long a recovery election that has enough intact answers waits for the others
 * @param placementWidth the number of replication peers per broker at which automatic placement aims
 * @param autoLeaderRebalance whether leadership returns to the preferred replicas automatically
 */
public record ControllerConfig(
        int nodeId,
        String clusterId,
        SortedMap<Integer, Endpoint> voters,
        long sessionTimeoutMs,
        long recoveryWaitMs,
        int placementWidth,
        boolean autoLeaderRebalance) {
    public static final long DEFAULT_SESSION_TIMEOUT_MS = 1_500;
    public static final long DEFAULT_RECOVERY_WAIT_MS = 10_000;
    public static final int DEFAULT_PLACEMENT_WIDTH = 6;

    public static ControllerConfig createDefault(int nodeId, String clusterId, SortedMap<Integer, Endpoint> voters) {
        return new ControllerConfig(
                nodeId,
                clusterId,
                voters,
                DEFAULT_SESSION_TIMEOUT_MS,
                DEFAULT_RECOVERY_WAIT_MS,
                DEFAULT_PLACEMENT_WIDTH,
                true);
    }
}
