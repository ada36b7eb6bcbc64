package io.runflat.controller.broker;

import io.runflat.controller.broker.ClusterHealth.Outlier;

/**
 * Recognizes a delay that producers cause on whichever broker leads their partitions. It shows in replication and not in the
 * probes, and after a demotion it reappears on another broker, where a further demotion would only move it again.
 */
final class LoadDelay {
    /** Covers a handover and the time until the next leader's delay is sustained. */
    private static final long RETENTION_MS = 10_000;

    private static final int MAX_DELAY_FACTOR = 2;

    private long demotedDelayMs;
    private long remainingMs;

    void advanceTime(long elapsedMs) {
        remainingMs = Math.max(0, remainingMs - elapsedMs);
    }

    void recordDemotion(Outlier outlier, ClusterHealth health) {
        if (health.hasOnlyReplicationDelay(outlier)) {
            demotedDelayMs = outlier.delayMs();
            remainingMs = RETENTION_MS;
        }
    }

    /** Returns whether the outlier has the delay of the last demotion, which is then retained for longer. */
    boolean matchOutlier(Outlier outlier, ClusterHealth health) {
        boolean matches = remainingMs > 0
                && outlier.delayMs() <= MAX_DELAY_FACTOR * demotedDelayMs
                && health.hasOnlyReplicationDelay(outlier);
        if (matches) {
            remainingMs = RETENTION_MS;
        }
        return matches;
    }
}
