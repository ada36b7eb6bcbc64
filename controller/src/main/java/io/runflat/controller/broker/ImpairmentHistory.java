package io.runflat.controller.broker;

import io.runflat.metadata.Impairment;

/**
 * The timers of one broker's impairment. A slow broker can look healthy only because its load was taken away, so its
 * healthy period is longer than that of an unreachable one, and each relapse doubles it.
 */
final class ImpairmentHistory {
    private static final long SLOW_HEALTHY_PERIOD_MS = 20_000;
    private static final long UNREACHABLE_HEALTHY_PERIOD_MS = 3_000;
    private static final long EARLY_HEALTHY_PERIOD_MS = 3_000;
    private static final int MAX_RELAPSE_COUNT = 5;

    /** A demotion within this time after a recovery is a relapse. */
    private static final long RELAPSE_WINDOW_MS = 60_000;

    private long healthyMs;
    private long lostPeersMs;
    private long remainingRelapseWindowMs;
    private int relapseCount;

    void advanceTime(long elapsedMs, boolean isRecovering, boolean hasLostPeers) {
        remainingRelapseWindowMs = Math.max(0, remainingRelapseWindowMs - elapsedMs);
        healthyMs = isRecovering ? healthyMs + elapsedMs : 0;
        lostPeersMs = hasLostPeers ? lostPeersMs + elapsedMs : 0;
    }

    /** The time for which some peer has been unreachable. */
    long getLostPeersMs() {
        return lostPeersMs;
    }

    boolean hasRecovered(Impairment impairment) {
        long periodMs =
                impairment == Impairment.UNREACHABLE_PEERS ? UNREACHABLE_HEALTHY_PERIOD_MS : SLOW_HEALTHY_PERIOD_MS;
        return healthyMs >= periodMs << relapseCount;
    }

    boolean mayRecoverEarly() {
        return healthyMs >= EARLY_HEALTHY_PERIOD_MS << relapseCount;
    }

    void recordDemotion() {
        relapseCount = remainingRelapseWindowMs > 0 ? Math.min(relapseCount + 1, MAX_RELAPSE_COUNT) : 0;
    }

    void recordRecovery() {
        remainingRelapseWindowMs = RELAPSE_WINDOW_MS;
    }
}
