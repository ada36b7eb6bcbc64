package io.runflat.kafka.security;

import io.runflat.common.TokenBucket;
import io.runflat.metadata.security.QuotaKey;

/**
 * The balance of one quota. A mute paces the requests of established connections, but not a connection's first request
 * or the input of a closed one. During a deficit, each of these two classes is entitled to half of the rate.
 * Thread-safe.
 *
 * <p>With {@code acks=0}, a first Produce request or one of a closed connection is charged at once, and runs when the
 * earlier charges are repaid. Together with the half of open connections, the total can reach 1.5 times the rate until
 * then. Later requests repay the excess.
 */
final class QuotaBucket {
    private static final double GUARANTEED_RATE_FRACTION = 0.5;
    private static final double NANOS_PER_SECOND = 1e9;

    /** Paced requests delay an overdue one by at most this, which is below the rest of a default request timeout. */
    private static final double MAX_PACED_DEFICIT_SECONDS = 10;

    /**
     * Request time beyond this is not charged, since a bounded mute may never repay it. Kafka's window has this length.
     */
    private static final double MAX_TIME_DEFICIT_SECONDS = 10;

    /** In bytes, or for a request quota in nanoseconds, per second. */
    private final double rate;

    private final TokenBucket balance;

    /** Limits the requests that bypass the deficit of {@link #balance}, to which they are charged too. */
    private final TokenBucket bypassBytes;

    /** When the paced Produce requests are repaid at the guaranteed rate, or the deficit ends if that is earlier. */
    private long pacedDueNanos;

    private long pipelineDueNanos;

    /** The connections whose first Fetch was rejected since the last bypass, and that have received no records yet. */
    private long rejectedFetchCount;

    QuotaBucket(QuotaKey.Type type, long quotaRate, long nowNanos) {
        this.rate = (double) quotaRate;
        // A client that was idle may use one second of its rate at once.
        this.balance = new TokenBucket(rate, rate, nowNanos);
        this.bypassBytes = new TokenBucket(
                type == QuotaKey.Type.CONSUMER_BYTE_RATE ? rate * GUARANTEED_RATE_FRACTION : rate, rate, nowNanos);
        this.pacedDueNanos = nowNanos;
        this.pipelineDueNanos = nowNanos;
    }

    /** For a request quota. Returns the time until the deficit is repaid. */
    long chargeTime(long durationNanos, long nowNanos) {
        double maxNanos = balance.getBalance(nowNanos) + MAX_TIME_DEFICIT_SECONDS * rate;
        return balance.consumeTokens(Math.clamp(maxNanos, 0, (double) durationNanos), nowNanos);
    }

    boolean isFull(long nowNanos) {
        return balance.isFull(nowNanos);
    }

    /** Returns the time until the deficit is repaid. A negative {@code byteCount} is a refund. */
    long chargeBytes(long byteCount, long nowNanos) {
        return balance.consumeTokens((double) byteCount, nowNanos);
    }

    /**
     * Returns the mute that follows a Produce request whose {@code byteCount} is already charged. A request that
     * {@code wasQueued} for the deficit does not extend the mutes of others beyond their guaranteed rate.
     */
    synchronized long throttleProduce(int byteCount, boolean wasQueued, long nowNanos) {
        long deficitNanos = balance.getWaitNanos(nowNanos);
        long earlierNanos = Math.max(pacedDueNanos - nowNanos, 0);
        long fullRateNanos = (long) Math.ceil(byteCount / rate * NANOS_PER_SECOND);
        long guaranteedRateNanos = (long) (fullRateNanos / GUARANTEED_RATE_FRACTION);
        if (!wasQueued) {
            pacedDueNanos = nowNanos + Math.min(deficitNanos, earlierNanos + guaranteedRateNanos);
            if (earlierNanos + guaranteedRateNanos < deficitNanos) {
                // Overdue requests get only the remaining rate, so that both together do not increase the deficit.
                double maxBytes = bypassBytes.getBalance(nowNanos) + MAX_PACED_DEFICIT_SECONDS * rate;
                bypassBytes.consumeTokens(Math.clamp(maxBytes, 0, byteCount), nowNanos);
            }
        }
        // The share of the queued requests can elapse during the wait for earlier ones.
        return Math.min(deficitNanos, Math.max(earlierNanos + fullRateNanos, guaranteedRateNanos));
    }

    /**
     * Returns 0 if a first Produce request that would time out may bypass the deficit, or else the time until the next
     * one may.
     */
    long tryAdmitOverdueRequest(int byteCount, long nowNanos) {
        return bypassBytes.tryConsumeTokens(byteCount, nowNanos) ? 0 : Math.max(bypassBytes.getWaitNanos(nowNanos), 1);
    }

    /**
     * Returns the time until the last {@link #chargeBypassingProduce} is repaid. A first request that is due also waits
     * for that.
     */
    synchronized long getPipelineDeficitNanos(long nowNanos) {
        return Math.clamp(pipelineDueNanos - nowNanos, 0, balance.getWaitNanos(nowNanos));
    }

    /** Counts a request that was pipelined behind a queued first one, in addition to {@link #chargeBytes}. */
    synchronized void chargeBypassingProduce(int byteCount, long nowNanos) {
        pipelineDueNanos = nowNanos + bypassBytes.consumeTokens(byteCount, nowNanos);
    }

    /**
     * Returns how many bytes a connection's first Fetch may get in spite of a deficit, or 0 if it is rejected. It
     * leaves half of the balance, so that one reconnecting consumer does not starve another.
     */
    synchronized long admitFirstFetch(long nowNanos) {
        long maxBytes = (long) Math.max(bypassBytes.getBalance(nowNanos) / 2, 0);
        if (maxBytes == 0) {
            rejectedFetchCount++;
        }
        return maxBytes;
    }

    /**
     * Counts a first response with records that {@link #admitFirstFetch} has admitted, in addition to
     * {@link #chargeBytes}.
     */
    synchronized void chargeBypassingFetch(int byteCount, long nowNanos) {
        rejectedFetchCount = 0;
        bypassBytes.consumeTokens(byteCount, nowNanos);
    }

    /**
     * Like {@link #chargeBypassingFetch}, for any other first response with records. These can exceed the guaranteed
     * rate indefinitely, so they take only a balance for which no rejected consumer waits.
     */
    synchronized void chargeFirstFetch(int byteCount, boolean wasRejected, long nowNanos) {
        if (wasRejected && rejectedFetchCount > 0) {
            rejectedFetchCount--;
        }
        if (rejectedFetchCount == 0) {
            bypassBytes.tryConsumeTokens(byteCount, nowNanos);
        }
    }
}
