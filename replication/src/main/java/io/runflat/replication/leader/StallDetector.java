package io.runflat.replication.leader;

import io.runflat.replication.state.ShardContext;

/** Tells whether appends have waited for one partition's high watermark much longer than they usually do. */
final class StallDetector {
    /** Above the commit latency of a healthy partition, since a false positive costs the client a retry backoff. */
    private static final long MIN_STALL_MS = 60;

    private static final int USUAL_WAIT_FACTOR = 4;
    private static final double SMOOTHING_FACTOR = 0.25;

    private final ShardContext shard;
    private boolean waiting;

    /** In the shard's time, which excludes pauses of this broker. */
    private long waitStartMs;

    private long monotonicWaitStartMs;
    private double usualWaitMs;

    StallDetector(ShardContext shard) {
        this.shard = shard;
    }

    /** An append waits for the high watermark. */
    void recordWait() {
        if (!waiting) {
            waiting = true;
            waitStartMs = shard.getTimeMs();
            monotonicWaitStartMs = shard.getLoop().getClock().getMonotonicMs();
        }
    }

    /** The high watermark has moved. */
    void recordProgress() {
        if (waiting) {
            waiting = false;
            usualWaitMs += SMOOTHING_FACTOR * (Math.min(getWaitMs(), getThresholdMs()) - usualWaitMs);
        }
    }

    boolean isStalled() {
        return waiting && getWaitMs() > getThresholdMs();
    }

    long getMonotonicWaitStartMs() {
        return monotonicWaitStartMs;
    }

    private double getWaitMs() {
        return (double) (shard.getTimeMs() - waitStartMs);
    }

    private double getThresholdMs() {
        return MIN_STALL_MS + USUAL_WAIT_FACTOR * usualWaitMs;
    }
}
