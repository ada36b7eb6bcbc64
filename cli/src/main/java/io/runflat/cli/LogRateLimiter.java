package io.runflat.cli;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A token bucket for each kind of log event, so that a retrying client or peer cannot flood the log. Thread-safe. */
final class LogRateLimiter {
    /** Enough for one event about each broker of a large cluster. */
    static final int BURST_COUNT = 200;

    static final long INTERVAL_MS = 1_000;
    static final long SUPPRESSED = -1;

    /** Kinds beyond this count share one bucket. */
    private static final int MAX_KIND_COUNT = 1_000;

    private static final class Bucket {
        /** The time at which the bucket is full again. */
        private long refillTimeMs = Long.MIN_VALUE;

        private long suppressedCount;

        synchronized long admitEvent(long nowMs) {
            if (refillTimeMs > nowMs + (BURST_COUNT - 1) * INTERVAL_MS) {
                suppressedCount++;
                return SUPPRESSED;
            }
            refillTimeMs = Math.max(refillTimeMs, nowMs) + INTERVAL_MS;
            long count = suppressedCount;
            suppressedCount = 0;
            return count;
        }
    }

    private final Map<String, Bucket> buckets = new ConcurrentHashMap<>();
    private final Bucket sharedBucket = new Bucket();

    /** Returns {@link #SUPPRESSED}, or how many events of {@code kind} were suppressed since the last admitted one. */
    long admitEvent(String kind, long nowMs) {
        Bucket bucket = buckets.size() < MAX_KIND_COUNT
                ? buckets.computeIfAbsent(kind, _ -> new Bucket())
                : buckets.getOrDefault(kind, sharedBucket);
        return bucket.admitEvent(nowMs);
    }
}
