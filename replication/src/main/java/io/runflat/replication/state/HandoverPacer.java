package io.runflat.replication.state;

/**
 * Spreads a shard's simultaneous handovers over four steps of growing size. Code that runs for the first time, in brokers
 * and in clients, is slow for tens of milliseconds; the small steps pay that while few records are waiting.
 */
public final class HandoverPacer {
    private static final long STEP_MS = 100;
    private static final int LAST_STEP = 3;
    private static final int STEP_GROWTH_FACTOR = 5;

    /** A handover that follows the previous one within this time continues its series. */
    private static final long SERIES_GAP_MS = 1_000;

    private long seriesStartMs;
    private long lastRequestMs = -SERIES_GAP_MS;
    private int handoverCount;

    /** Returns when one more handover may start, which is at most 300 ms after {@code nowMs}. */
    public long reserveStartMs(long nowMs) {
        if (nowMs - lastRequestMs >= SERIES_GAP_MS) {
            seriesStartMs = nowMs;
            handoverCount = 0;
        }
        lastRequestMs = nowMs;
        int step = 0;
        for (int remaining = handoverCount++; remaining > 0 && step < LAST_STEP; remaining /= STEP_GROWTH_FACTOR) {
            step++;
        }
        return Math.max(nowMs, seriesStartMs + step * STEP_MS);
    }
}
