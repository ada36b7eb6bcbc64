package io.runflat.common;

/**
 * A rate limit whose balance may be negative, so that an operation of any size can run and delays only those after it.
 * It starts full. Times are on one monotonic clock. Thread-safe.
 */
public final class TokenBucket {
    private static final double NANOS_PER_SECOND = 1e9;

    private double tokensPerSecond;
    private double capacity;
    private double balance;
    private long refillNanos;

    /** @param capacity the tokens that accumulate while the bucket is unused */
    public TokenBucket(double tokensPerSecond, double capacity, long nowNanos) {
        this.tokensPerSecond = tokensPerSecond;
        this.capacity = capacity;
        this.balance = capacity;
        this.refillNanos = nowNanos;
    }

    /** The new rate also repays the current deficit. */
    public synchronized void setRate(double newTokensPerSecond, double newCapacity, long nowNanos) {
        refillTokens(nowNanos);
        tokensPerSecond = newTokensPerSecond;
        capacity = newCapacity;
        balance = Math.min(balance, capacity);
    }

    /** Returns the time until the balance is no longer negative. */
    public synchronized long getWaitNanos(long nowNanos) {
        refillTokens(nowNanos);
        return balance >= 0 ? 0 : (long) Math.ceil(-balance / tokensPerSecond * NANOS_PER_SECOND);
    }

    /** Takes {@code tokenCount} whatever the balance, and returns the time until the deficit is repaid. */
    public synchronized long consumeTokens(double tokenCount, long nowNanos) {
        refillTokens(nowNanos);
        balance -= tokenCount;
        return getWaitNanos(nowNanos);
    }

    /** Takes {@code tokenCount} unless the balance is negative. */
    public synchronized boolean tryConsumeTokens(double tokenCount, long nowNanos) {
        if (getWaitNanos(nowNanos) > 0) {
            return false;
        }
        balance -= tokenCount;
        return true;
    }

    /** Adds {@code tokenCount} besides the rate, up to the capacity. */
    public synchronized void addTokens(double tokenCount, long nowNanos) {
        refillTokens(nowNanos);
        balance = Math.min(capacity, balance + tokenCount);
    }

    public synchronized double getBalance(long nowNanos) {
        refillTokens(nowNanos);
        return balance;
    }

    public synchronized boolean isFull(long nowNanos) {
        refillTokens(nowNanos);
        return balance >= capacity;
    }

    /** Threads that share a bucket may pass their times out of order. */
    private void refillTokens(long nowNanos) {
        if (nowNanos - refillNanos > 0) {
            balance = Math.min(capacity, balance + (nowNanos - refillNanos) * tokensPerSecond / NANOS_PER_SECOND);
            refillNanos = nowNanos;
        }
    }
}
