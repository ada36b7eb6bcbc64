package io.runflat.common;

/**
 * Scales the time for which a component must be healthy before it is used again. A component without load can look
 * healthy, so each failure soon after a recovery, a <em>flapping</em>, doubles that time. Not thread-safe.
 */
public final class FlappingBackoff {
    private final int maxFactor;
    private final long flappingWindowMs;
    private int factor = 1;
    private long flappingDeadlineMs = Long.MIN_VALUE;

    public FlappingBackoff(int maxFactor, long flappingWindowMs) {
        this.maxFactor = maxFactor;
        this.flappingWindowMs = flappingWindowMs;
    }

    public long scalePeriodMs(long basePeriodMs) {
        return factor * basePeriodMs;
    }

    public void recordFailure(long timeMs) {
        factor = timeMs < flappingDeadlineMs ? Math.min(2 * factor, maxFactor) : 1;
    }

    /** Starts the flapping window at {@code timeMs}, which may be in the future. */
    public void recordRecovery(long timeMs) {
        flappingDeadlineMs = timeMs + flappingWindowMs;
    }
}
