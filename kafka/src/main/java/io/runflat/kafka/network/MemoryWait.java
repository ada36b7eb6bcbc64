package io.runflat.kafka.network;

/** The retry delays of one request that waits for a memory pool. They grow, so that many waiting requests cost little. */
final class MemoryWait {
    static final long TIMEOUT_MS = 10_000;

    private static final long MIN_DELAY_MS = 2;
    private static final long MAX_DELAY_MS = 50;

    private long waitedMs;

    boolean hasTimedOut() {
        return waitedMs >= TIMEOUT_MS;
    }

    long takeDelayMs() {
        long delayMs = Math.clamp(waitedMs / 4, MIN_DELAY_MS, MAX_DELAY_MS);
        waitedMs += delayMs;
        return delayMs;
    }

    void reset() {
        waitedMs = 0;
    }
}
