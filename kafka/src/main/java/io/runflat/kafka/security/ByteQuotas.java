package io.runflat.kafka.security;

import io.runflat.common.TokenBucket;
import io.runflat.metadata.security.QuotaKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The token buckets of one broker, which all connections with the same quota share. Thread-safe. */
public final class ByteQuotas {

    private static final long CLEANUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Clients choose their IDs, so both the number of buckets and the length of their keys need a limit. */
    private static final int BUCKET_HEAP_BYTES = 1024;

    private static final int MAX_CLIENT_ID_LENGTH = 256;

    /** The fraction of the rate for first Fetch responses during a deficit. The remainder repays the deficit. */
    private static final double FIRST_FETCH_RATE_FRACTION = 0.5;

    private static final double NANOS_PER_SECOND = 1e9;

    /** Identifies a bucket. {@code user} and {@code clientId} are empty if {@code key} omits them. */
    record Limit(QuotaKey key, String user, String clientId, long bytesPerSecond) {}

    /** {@code overdueBytes} counts the requests of {@link #tryAdmitOverdueRequest} or {@link #chargeFirstFetchedBytes}, which are in {@code allBytes} too. */
    private record Buckets(TokenBucket allBytes, TokenBucket overdueBytes, AtomicLong reservedBytes) {}

    private final ConcurrentHashMap<Limit, Buckets> buckets = new ConcurrentHashMap<>();

    private final long maxBucketCount;
    private volatile long nextCleanupNanos = Long.MIN_VALUE;

    /** The buckets take up to 1/32 of {@code heapBytes}. Further client IDs of a user share one. */
    public ByteQuotas(long heapBytes) {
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

    /** Returns how long the client must pause to be within {@code limit} again. A negative {@code byteCount} is a refund. */
    long chargeBytes(Limit limit, long byteCount, long nowNanos) {
        return getBuckets(limit, nowNanos).allBytes().consumeTokens((double) byteCount, nowNanos);
    }

    /** Like {@link #chargeBytes}, but the result excludes the time that repays {@link #getReservedByteCounter}. */
    long chargeUnreservedBytes(Limit limit, int byteCount, long nowNanos) {
        Buckets current = getBuckets(limit, nowNanos);
        double reservedSeconds = (double) current.reservedBytes().get() / limit.bytesPerSecond();
        long deficitNanos = current.allBytes().consumeTokens(byteCount, nowNanos);
        return Math.max(deficitNanos - (long) (reservedSeconds * NANOS_PER_SECOND), 0);
    }

    /** Returns the counter of the bytes that are charged to {@code limit} for requests that still wait. */
    AtomicLong getReservedByteCounter(Limit limit, long nowNanos) {
        return getBuckets(limit, nowNanos).reservedBytes();
    }

    /**
     * Returns 0 if a request that would time out may pass the deficit, or else the time until the next one may. Such requests
     * together get at most the rate of {@code limit}, so they do not increase the deficit in the long run.
     */
    long tryAdmitOverdueRequest(Limit limit, int byteCount, long nowNanos) {
        TokenBucket bucket = getBuckets(limit, nowNanos).overdueBytes();
        return bucket.tryConsumeTokens(byteCount, nowNanos) ? 0 : Math.max(bucket.getWaitNanos(nowNanos), 1);
    }

    /**
     * Returns how many bytes a connection's first Fetch may get in spite of a deficit, or 0. It leaves half of the balance, so
     * that one reconnecting consumer does not starve another.
     */
    long getFirstFetchMaxBytes(Limit limit, long nowNanos) {
        return (long) Math.max(getBuckets(limit, nowNanos).overdueBytes().getBalance(nowNanos) / 2, 0);
    }

    /**
     * Counts a connection's first response with records, in addition to {@link #chargeBytes}. Responses without
     * {@code bypassedDeficit} can exceed the bucket's rate indefinitely, so they do not lower a negative balance.
     */
    void chargeFirstFetchedBytes(Limit limit, int byteCount, boolean bypassedDeficit, long nowNanos) {
        TokenBucket bucket = getBuckets(limit, nowNanos).overdueBytes();
        if (bypassedDeficit || bucket.getBalance(nowNanos) >= 0) {
            bucket.consumeTokens(byteCount, nowNanos);
        }
    }

    private Buckets getBuckets(Limit limit, long nowNanos) {
        if (nowNanos >= nextCleanupNanos) {
            nextCleanupNanos = nowNanos + CLEANUP_INTERVAL_NANOS;
            buckets.values().removeIf(pair -> pair.allBytes().isFull(nowNanos));
        }
        Limit key = buckets.size() < maxBucketCount || buckets.containsKey(limit)
                ? limit
                : new Limit(limit.key(), limit.user(), "", limit.bytesPerSecond());
        // A client that was idle may use one second of its rate at once.
        double rate = (double) limit.bytesPerSecond();
        double overdueRate =
                limit.key().type() == QuotaKey.Type.CONSUMER_BYTE_RATE ? rate * FIRST_FETCH_RATE_FRACTION : rate;
        return buckets.computeIfAbsent(
                key,
                _ -> new Buckets(
                        new TokenBucket(rate, rate, nowNanos),
                        new TokenBucket(overdueRate, rate, nowNanos),
                        new AtomicLong()));
    }
}
