package io.runflat.kafka.memory;

/**
 * The retry delays of one request that waits for a memory pool. They grow, so that many waiting requests cost little.
 */
public final class MemoryWait {
    public static final long TIMEOUT_MS = 10_000;

    private static final long MIN_DELAY_MS = 2;
    private static final long MAX_DELAY_MS = 50;

    private long waitedMs;

    public boolean hasTimedOut() {
        return waitedMs >= TIMEOUT_MS;
    }

    public long takeDelayMs() {
        long delayMs = Math.clamp(waitedMs / 4, MIN_DELAY_MS, MAX_DELAY_MS);
        waitedMs += delayMs;
        return delayMs;
    }

    public void reset() {
        waitedMs = 0;
    }
}
