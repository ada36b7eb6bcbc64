package io.runflat.kafka.security;

import io.runflat.metadata.security.QuotaKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The token buckets of one broker, which all connections with the same quota share. Thread-safe. */
public final class ByteQuotas {
    /** A client that was idle may use this much of its rate at once. */
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long CLEANUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Clients choose their IDs, so both the number of buckets and the length of their keys need a limit. */
    private static final int MAX_BUCKET_COUNT = 100_000;

    private static final int MAX_CLIENT_ID_LENGTH = 256;

    /** Identifies a bucket. {@code user} and {@code clientId} are empty if {@code key} omits them. */
    record Limit(QuotaKey key, String user, String clientId, long bytesPerSecond) {}

    /** The time until which each bucket's past traffic uses up its rate. */
    private final ConcurrentHashMap<Limit, Long> busyUntilNanos = new ConcurrentHashMap<>();

    private volatile long nextCleanupNanos = Long.MIN_VALUE;

    /** Returns the most specific quota, in Kafka's order of precedence, or null if there is none. */
    static @Nullable Limit findLimit(Map<QuotaKey, Long> quotas, QuotaKey.Type type, String user, String clientId) {
        for (QuotaKey.Match userMatch : QuotaKey.Match.values()) {
            for (QuotaKey.Match clientMatch : QuotaKey.Match.values()) {
                QuotaKey key = new QuotaKey(
                        QuotaKey.Selector.create(userMatch, user),
                        QuotaKey.Selector.create(clientMatch, clientId),
                        type);
                Long bytesPerSecond = quotas.get(key);
                if (bytesPerSecond != null) {
                    return new Limit(
                            key,
                            userMatch == QuotaKey.Match.OMITTED ? "" : user,
                            clientMatch == QuotaKey.Match.OMITTED
                                    ? ""
                                    : clientId.substring(0, Math.min(clientId.length(), MAX_CLIENT_ID_LENGTH)),
                            bytesPerSecond);
                }
            }
        }
        return null;
    }

    /** Returns how long the client must pause to be within {@code limit} again. */
    long chargeBytes(Limit limit, int byteCount, long nowNanos) {
        long fullSinceNanos = nowNanos - BURST_NANOS;
        if (nowNanos >= nextCleanupNanos) {
            nextCleanupNanos = nowNanos + CLEANUP_INTERVAL_NANOS;
            busyUntilNanos.values().removeIf(timeNanos -> timeNanos <= fullSinceNanos);
        }
        Limit bucket = busyUntilNanos.size() < MAX_BUCKET_COUNT || busyUntilNanos.containsKey(limit)
                ? limit
                : new Limit(limit.key(), limit.user(), "", limit.bytesPerSecond());
        long costNanos = TimeUnit.SECONDS.toNanos(byteCount) / limit.bytesPerSecond();
        // The debt is capped so that it cannot overflow.
        long maxTimeNanos = nowNanos + TimeUnit.DAYS.toNanos(1);
        long timeNanos = busyUntilNanos.merge(
                bucket,
                Math.min(fullSinceNanos + costNanos, maxTimeNanos),
                (previous, _) -> Math.min(Math.max(previous, fullSinceNanos) + costNanos, maxTimeNanos));
        return Math.max(timeNanos - nowNanos, 0);
    }
}
