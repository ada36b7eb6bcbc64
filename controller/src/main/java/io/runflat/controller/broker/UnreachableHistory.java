package io.runflat.controller.broker;

import io.runflat.common.FlappingBackoff;

/** For how long one broker has lost or reached its peers. Each flapping doubles its healthy period. */
final class UnreachableHistory {
    private static final long HEALTHY_PERIOD_MS = 3_000;
    private static final int MAX_BACKOFF_FACTOR = 32;
    private static final long FLAPPING_WINDOW_MS = 60_000;

    private final FlappingBackoff backoff = new FlappingBackoff(MAX_BACKOFF_FACTOR, FLAPPING_WINDOW_MS);
    private long timeMs;
    private long healthyMs;
    private long lostPeersMs;

    void advanceTime(long elapsedMs, boolean isDemoted, boolean hasLostPeers) {
        timeMs += elapsedMs;
        healthyMs = isDemoted && !hasLostPeers ? healthyMs + elapsedMs : 0;
        lostPeersMs = hasLostPeers ? lostPeersMs + elapsedMs : 0;
    }

    /** The time for which some peer has been unreachable. */
    long getLostPeersMs() {
        return lostPeersMs;
    }

    boolean hasRecovered() {
        return healthyMs >= backoff.scalePeriodMs(HEALTHY_PERIOD_MS);
    }

    /** The backoff does not apply here, because writes fail until the next broker is demoted. */
    boolean mayRecoverEarly() {
        return healthyMs >= HEALTHY_PERIOD_MS;
    }

    void recordDemotion() {
        backoff.recordFailure(timeMs);
    }

    void recordRecovery() {
        backoff.recordRecovery(timeMs);
    }
}
