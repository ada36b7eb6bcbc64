package io.runflat.cli;

import io.runflat.common.TokenBucket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A token bucket for each kind of log event, so that a retrying client or peer cannot flood the log. Thread-safe. */
final class LogRateLimiter {
    /** Enough for one event about each broker of a large cluster. */
    static final int BURST_COUNT = 200;

    static final long INTERVAL_MS = 1_000;
    static final long SUPPRESSED = -1;

    /** Kinds beyond this count share one bucket. */
    private static final int MAX_KIND_COUNT = 1_000;

    private static final class Bucket {
        /** A balance of zero admits one more event. */
        private final TokenBucket tokens = new TokenBucket(1000.0 / INTERVAL_MS, BURST_COUNT - 1, 0);

        private long suppressedCount;

        synchronized long admitEvent(long nowMs) {
            if (!tokens.tryConsumeTokens(1, TimeUnit.MILLISECONDS.toNanos(nowMs))) {
                suppressedCount++;
                return SUPPRESSED;
            }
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
