package io.runflat.replication.state;

/**
 * Spreads a shard's simultaneous changes over steps of growing size. Code that runs for the first time, in brokers and
 * in clients, is slow for tens of milliseconds; the small steps pay that while few records are waiting.
 */
public final class StepPacer {
    private static final long STEP_MS = 100;

    /** A change that follows the previous one within this time continues its series. */
    private static final long SERIES_GAP_MS = 1_000;

    private final int growthFactor;
    private final int lastStep;
    private long seriesStartMs;
    private long lastRequestMs = -SERIES_GAP_MS;
    private int changeCount;

    /**
     * Each step multiplies the number of started changes by {@code growthFactor}, and {@code lastStep} starts the rest.
     */
    public StepPacer(int growthFactor, int lastStep) {
        this.growthFactor = growthFactor;
        this.lastStep = lastStep;
    }

    /**
     * {@code nowMs} is the shard's time. Returns when one more change may start, which is at most {@code lastStep}
     * times 100 ms after {@code nowMs}.
     */
    public long reserveStartMs(long nowMs) {
        if (nowMs - lastRequestMs >= SERIES_GAP_MS) {
            seriesStartMs = nowMs;
            changeCount = 0;
        }
        lastRequestMs = nowMs;
        int step = 0;
        for (int remaining = changeCount++; remaining > 0 && step < lastStep; remaining /= growthFactor) {
            step++;
        }
        return Math.max(nowMs, seriesStartMs + step * STEP_MS);
    }
}
