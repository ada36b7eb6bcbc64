package io.runflat.kafka.fetch;

/**
 * Decides how long one session's Fetch waits for the reads that it has started, although it could respond. A client
 * that returns at once finds their results in the caches, which keep them for at least twice {@link #SLOW_RETURN_MS},
 * so its live records wait for nothing. Any other client gets them in the same response. Without its history a session
 * waits, so losing that costs only time. Owned like its session.
 */
final class ReadWaitPolicy {
    /** For a read whose earlier result was evicted before the client returned. Its source is known to respond. */
    static final long LONG_WAIT_MS = 5_000;

    static final long SHORT_WAIT_MS = 500;
    static final long SLOW_RETURN_MS = 250;

    /** After a repeated read, so many requests wait long for all reads, so that not each is done twice. */
    private static final int LONG_WAIT_REQUEST_COUNT = 32;

    private boolean hasResponded;
    private long responseTimeMs;
    private boolean hadLiveRecords;
    private int remainingLongWaitCount;

    /** Returns whether a request that arrives at {@code nowMs} may delay its live records for a first read. */
    boolean isClientSlow(long nowMs) {
        return !hasResponded || nowMs - responseTimeMs >= SLOW_RETURN_MS;
    }

    long selectWaitMs(long nowMs) {
        boolean isSlow = isClientSlow(nowMs);
        if (remainingLongWaitCount > 0 && (isSlow || !hadLiveRecords)) {
            return LONG_WAIT_MS;
        }
        return isSlow ? SHORT_WAIT_MS : 0;
    }

    /**
     * @param hasLiveRecords whether the response has records that reach the end of a partition
     * @param hasRepeatedRead whether the request has started a read whose earlier result was evicted
     * @param durationMs the time since the request's arrival
     */
    void recordResponse(long nowMs, boolean hasLiveRecords, boolean hasRepeatedRead, long durationMs) {
        hasResponded = true;
        responseTimeMs = nowMs;
        hadLiveRecords = hasLiveRecords;
        if (durationMs >= LONG_WAIT_MS) {
            remainingLongWaitCount = 0;
        } else {
            remainingLongWaitCount =
                    hasRepeatedRead ? LONG_WAIT_REQUEST_COUNT : Math.max(remainingLongWaitCount - 1, 0);
        }
    }
}
