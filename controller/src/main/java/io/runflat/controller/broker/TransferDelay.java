package io.runflat.controller.broker;

import io.runflat.controller.broker.ClusterHealth.Outlier;

/**
 * Recognizes a delay that the transfer of a large batch causes on whichever broker leads its partition. Each demotion
 * restarts that transfer. The first one shows whether the broker's link was at fault: if so, the next leader has no
 * long transfer.
 */
final class TransferDelay {
    /** The Java producer's default delivery timeout. */
    private static final long RETENTION_MS = 120_000;

    private int demotedBrokerId;
    private long remainingMs;
    private boolean hasMoved;

    void advanceTime(long elapsedMs, ClusterHealth health) {
        remainingMs = Math.max(0, remainingMs - elapsedMs);
        hasMoved = remainingMs > 0 && (hasMoved || health.hasLongTransfer(brokerId -> brokerId != demotedBrokerId));
    }

    void recordDemotion(Outlier outlier, ClusterHealth health) {
        if (health.hasLongTransfer(brokerId -> brokerId == outlier.brokerId())) {
            demotedBrokerId = outlier.brokerId();
            remainingMs = RETENTION_MS;
        }
    }

    boolean matchOutlier(Outlier outlier, ClusterHealth health) {
        return hasMoved && health.hasLongTransfer(brokerId -> brokerId == outlier.brokerId());
    }
}
