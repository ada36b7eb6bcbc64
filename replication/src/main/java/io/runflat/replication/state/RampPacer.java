package io.runflat.replication.state;

/**
 * Starts a shard's simultaneous changes one at a time, at a rising rate. A burst would hold the event loop, and its
 * code is not compiled yet. The change with index i starts after {@code maxDelayMs * i / (i + halfDelayCount)}.
 */
public final class RampPacer {
    private final long maxDelayMs;
    private final int halfDelayCount;
    private long seriesStartMs;
    private long seriesEndMs = Long.MIN_VALUE;
    private long changeCount;

    /** The first {@code halfDelayCount} changes of a series start within half of {@code maxDelayMs}. */
    public RampPacer(long maxDelayMs, int halfDelayCount) {
        this.maxDelayMs = maxDelayMs;
        this.halfDelayCount = halfDelayCount;
    }

    /** Returns when one more change may start, which is less than {@code maxDelayMs} after {@code nowMs}. */
    public long reserveStartMs(long nowMs) {
        if (nowMs >= seriesEndMs) {
            seriesStartMs = nowMs;
            changeCount = 0;
        }
        seriesEndMs = nowMs + maxDelayMs;
        long delayMs = maxDelayMs * changeCount / (changeCount + halfDelayCount);
        changeCount++;
        return Math.max(nowMs, seriesStartMs + delayMs);
    }
}
