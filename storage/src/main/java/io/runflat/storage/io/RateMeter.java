package io.runflat.storage.io;

/** An amount per second, averaged exponentially. Not thread-safe. */
final class RateMeter {
    private static final double DEFAULT_TIME_CONSTANT_SECONDS = 0.4;

    private final double timeConstantNanos;
    private double rate;
    private long updateNanos;

    RateMeter(long nowNanos) {
        this(DEFAULT_TIME_CONSTANT_SECONDS, nowNanos);
    }

    RateMeter(double timeConstantSeconds, long nowNanos) {
        this.timeConstantNanos = timeConstantSeconds * 1e9;
        this.updateNanos = nowNanos;
    }

    void addAmount(long amount, long nowNanos) {
        rate = getRate(nowNanos) + amount * 1e9 / timeConstantNanos;
        updateNanos = nowNanos;
    }

    double getRate(long nowNanos) {
        return rate * StrictMath.exp((updateNanos - nowNanos) / timeConstantNanos);
    }
}
