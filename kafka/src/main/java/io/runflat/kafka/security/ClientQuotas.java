package io.runflat.kafka.security;

import io.runflat.metadata.security.QuotaKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The token buckets of one broker, which all connections with the same quota share. Thread-safe. */
public final class ClientQuotas {

    private static final long CLEANUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Clients choose their IDs, so both the number of buckets and the length of their keys need a limit. */
    private static final int BUCKET_HEAP_BYTES = 1024;

    private static final int MAX_CLIENT_ID_LENGTH = 256;

    /** Identifies a bucket. {@code user} and {@code clientId} are empty if {@code key} omits them. */
    record Limit(QuotaKey key, String user, String clientId, long rate) {}

    private record Summary(Map<QuotaKey, Long> quotas, boolean hasRequestQuota) {}

    private volatile Summary summary = new Summary(Map.of(), false);
    private final ConcurrentHashMap<Limit, QuotaBucket> buckets = new ConcurrentHashMap<>();

    private final long maxBucketCount;
    private volatile long nextCleanupNanos = Long.MIN_VALUE;

    /** The buckets take up to 1/32 of {@code heapBytes}. Further client IDs of a user share one. */
    public ClientQuotas(long heapBytes) {
        this.maxBucketCount = heapBytes / 32 / BUCKET_HEAP_BYTES;
    }

    /** Returns the most specific quota, in Kafka's order of precedence, or null if there is none. */
    static @Nullable Limit findLimit(Map<QuotaKey, Long> quotas, QuotaKey.Type type, String user, String clientId) {
        for (QuotaKey.Match userMatch : QuotaKey.Match.values()) {
            for (QuotaKey.Match clientMatch : QuotaKey.Match.values()) {
                QuotaKey key = new QuotaKey(
                        QuotaKey.Selector.create(userMatch, user),
                        QuotaKey.Selector.create(clientMatch, clientId),
                        type);
                Long rate = quotas.get(key);
                if (rate != null) {
                    return new Limit(
                            key,
                            userMatch == QuotaKey.Match.OMITTED ? "" : user,
                            clientMatch == QuotaKey.Match.OMITTED
                                    ? ""
                                    : clientId.substring(0, Math.min(clientId.length(), MAX_CLIENT_ID_LENGTH)),
                            rate);
                }
            }
        }
        return null;
    }

    /**
     * Takes constant time while {@code quotas} is the same object, so that byte quotas add no lookup to other requests.
     */
    @SuppressWarnings("ReferenceEquality") // Images share their unchanged parts.
    boolean hasRequestQuota(Map<QuotaKey, Long> quotas) {
        Summary current = summary;
        if (current.quotas() != quotas) {
            current = new Summary(
                    quotas, quotas.keySet().stream().anyMatch(key -> key.type() == QuotaKey.Type.REQUEST_PERCENTAGE));
            summary = current;
        }
        return current.hasRequestQuota();
    }

    /** The caller must not retain the result, because a full bucket is evicted. */
    QuotaBucket getBucket(Limit limit, long nowNanos) {
        if (nowNanos >= nextCleanupNanos) {
            nextCleanupNanos = nowNanos + CLEANUP_INTERVAL_NANOS;
            buckets.values().removeIf(bucket -> bucket.isFull(nowNanos));
        }
        Limit key = buckets.size() < maxBucketCount || buckets.containsKey(limit)
                ? limit
                : new Limit(limit.key(), limit.user(), "", limit.rate());
        return buckets.computeIfAbsent(key, _ -> new QuotaBucket(limit.key().type(), limit.rate(), nowNanos));
    }
}
