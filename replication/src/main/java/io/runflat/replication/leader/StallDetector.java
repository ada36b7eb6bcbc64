package io.runflat.replication.leader;

import io.runflat.replication.ClientActivity;
import io.runflat.replication.state.ShardContext;

/**
 * Tells whether one partition has delayed the responses of others for much longer than its appends usually wait. An
 * error costs the client a retry backoff, so a delay that all partitions share must not count; see
 * journal/decisions/delay-amplification.md.
 */
final class StallDetector {
    /** Above the commit latency of a healthy partition, since a false positive costs the client a retry backoff. */
    private static final long MIN_STALL_MS = 60;

    /**
     * Added for a connection on which all partitions may be waiting. An error costs about this much: the clients'
     * backoff of 100 ms, and up to five retries in series.
     */
    private static final long AMBIGUOUS_STALL_MS = 200;

    private static final long NOT_BLOCKING = Long.MAX_VALUE;
    private static final int USUAL_WAIT_FACTOR = 4;
    private static final double SMOOTHING_FACTOR = 0.25;

    private final ShardContext shard;
    private boolean waiting;

    /** In the shard's time, which excludes pauses of this broker. */
    private long waitStartMs;

    /** When this wait was first seen to delay a committed batch, in the shard's time. */
    private long blockingStartMs = NOT_BLOCKING;

    private boolean stalled;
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
            stalled = false;
            blockingStartMs = NOT_BLOCKING;
            usualWaitMs += SMOOTHING_FACTOR * (Math.min(getWaitMs(), getThresholdMs()) - usualWaitMs);
        }
    }

    /** Called periodically for the connection of each waiting append. */
    void checkClient(ClientActivity client) {
        if (blocksClient(client)) {
            blockingStartMs = Math.min(blockingStartMs, shard.getTimeMs());
            double thresholdMs = getThresholdMs() + (client.hasCommitInLastRequest() ? 0 : AMBIGUOUS_STALL_MS);
            stalled |= shard.getTimeMs() - blockingStartMs >= thresholdMs;
        }
    }

    /** Stays true until the high watermark moves. */
    boolean isStalled() {
        return stalled;
    }

    /** Returns whether {@code client} has a committed batch that arrived during this wait. */
    boolean blocksClient(ClientActivity client) {
        return client.hasCommitSince(monotonicWaitStartMs);
    }

    private double getWaitMs() {
        return (double) (shard.getTimeMs() - waitStartMs);
    }

    private double getThresholdMs() {
        return MIN_STALL_MS + USUAL_WAIT_FACTOR * usualWaitMs;
    }
}
