package io.runflat.storage.io;

/** An amount per second, averaged exponentially. Not thread-safe. */
final class RateMeter {
    private static final double TIME_CONSTANT_NANOS = 400e6;

    private double rate;
    private long updateNanos;

    RateMeter(long nowNanos) {
        this.updateNanos = nowNanos;
    }

    void addAmount(long amount, long nowNanos) {
        rate = getRate(nowNanos) + amount * 1e9 / TIME_CONSTANT_NANOS;
        updateNanos = nowNanos;
    }

    double getRate(long nowNanos) {
        return rate * StrictMath.exp((updateNanos - nowNanos) / TIME_CONSTANT_NANOS);
    }
}
