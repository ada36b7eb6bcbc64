package io.runflat.controller.broker;

import io.runflat.common.FlappingBackoff;
import io.runflat.metadata.Impairment;
import org.jspecify.annotations.Nullable;

/**
 * The timers of one broker's impairment. A slow broker can look healthy only because its load was taken away, so its
 * healthy period is longer than that of an unreachable one, and each flapping doubles it.
 */
final class ImpairmentHistory {
    private static final long SLOW_HEALTHY_PERIOD_MS = 20_000;
    private static final long UNREACHABLE_HEALTHY_PERIOD_MS = 3_000;
    private static final long EARLY_HEALTHY_PERIOD_MS = 3_000;
    private static final int MAX_BACKOFF_FACTOR = 32;
    private static final long FLAPPING_WINDOW_MS = 60_000;

    private final FlappingBackoff backoff = new FlappingBackoff(MAX_BACKOFF_FACTOR, FLAPPING_WINDOW_MS);
    private long timeMs;
    private long healthyMs;
    private long lostPeersMs;

    /** Whether the current demotion began for slowness. A saturated link also makes peers unreachable. */
    private boolean wasSlow;

    void advanceTime(long elapsedMs, boolean isRecovering, boolean hasLostPeers) {
        timeMs += elapsedMs;
        healthyMs = isRecovering ? healthyMs + elapsedMs : 0;
        lostPeersMs = hasLostPeers ? lostPeersMs + elapsedMs : 0;
    }

    /** The time for which some peer has been unreachable. */
    long getLostPeersMs() {
        return lostPeersMs;
    }

    boolean hasRecovered(Impairment impairment) {
        long periodMs = impairment == Impairment.UNREACHABLE_PEERS && !wasSlow
                ? UNREACHABLE_HEALTHY_PERIOD_MS
                : SLOW_HEALTHY_PERIOD_MS;
        return healthyMs >= backoff.scalePeriodMs(periodMs);
    }

    /**
     * The backoff does not apply if {@code unreachable} is set, because writes fail until the next broker is demoted.
     */
    boolean mayRecoverEarly(boolean unreachable) {
        return healthyMs >= (unreachable ? EARLY_HEALTHY_PERIOD_MS : backoff.scalePeriodMs(EARLY_HEALTHY_PERIOD_MS));
    }

    /** {@code previous} is the broker's impairment until now. A change of the cause is no flapping. */
    void recordDemotion(@Nullable Impairment previous) {
        wasSlow = previous != null;
        if (previous == null) {
            backoff.recordFailure(timeMs);
        }
    }

    void recordRecovery() {
        backoff.recordRecovery(timeMs);
    }
}
