package io.runflat.common;

/**
 * Scales the time for which a component must be healthy before it is used again. A component without load can look
 * healthy, so each failure soon after a recovery, a <em>relapse</em>, doubles that time. Not thread-safe.
 */
public final class RelapseBackoff {
    private final int maxFactor;
    private final long relapseWindowMs;
    private int factor = 1;
    private long relapseDeadlineMs = Long.MIN_VALUE;

    public RelapseBackoff(int maxFactor, long relapseWindowMs) {
        this.maxFactor = maxFactor;
        this.relapseWindowMs = relapseWindowMs;
    }

    public long scalePeriodMs(long basePeriodMs) {
        return factor * basePeriodMs;
    }

    public void recordFailure(long timeMs) {
        factor = timeMs < relapseDeadlineMs ? Math.min(2 * factor, maxFactor) : 1;
    }

    /** Starts the relapse window at {@code timeMs}, which may be in the future. */
    public void recordRecovery(long timeMs) {
        relapseDeadlineMs = timeMs + relapseWindowMs;
    }
}
