package io.runflat.storage.io;

import io.runflat.common.Clock;
import io.runflat.common.CodeProbes;

/**
 * Divides a volume of unknown speed between WAL commits, background writes and cold reads, in that order. Thread-safe.
 *
 * <p>Rates are in cost units per second. An operation costs its size, but at least {@link #OPERATION_COST}, so one
 * number covers both a bandwidth cap and an IOPS cap. The only sign of a cap is a slow commit: it lengthens the commit
 * interval and sets a rate limit of which reads get the remainder. Both relax over time.
 */
public final class IoScheduler {
    /** 250 MiB/s divided by 3,000 IOPS, the caps of a common cloud volume. */
    private static final int OPERATION_COST = 85 * 1024;

    private static final int OPERATIONS_PER_SYNC = 4;
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long SLOW_COMMIT_NANOS = 30_000_000;
    private static final long WINDOW_NANOS = 500_000_000;
    private static final double MIN_READ_RATE = 16e6;
    private static final double MIN_WRITE_RATE = 48e6;
    private static final double WRITE_RATE_PER_WAL_RATE = 1.5;
    private static final double MAX_INTERVAL_FACTOR = 4;
    private static final double MIN_COMMIT_RATE_FOR_BACKOFF = 200;

    private final Clock clock;
    private final long minCommitIntervalNanos;
    private final RateMeter commitCounts = new RateMeter();
    private final RateMeter walCosts = new RateMeter();
    private final RateMeter writeCosts = new RateMeter();
    private final RateMeter readCosts = new RateMeter();
    private long windowStartNanos;
    private long lastSlowCommitNanos;
    private long limitStartNanos;
    private long nextWriteNanos;
    private long nextReadNanos;
    private double intervalFactor = 1;
    private double saturationRate = Double.POSITIVE_INFINITY;
    private double writePressure;

    IoScheduler(Clock clock, long minCommitIntervalNanos) {
        this.clock = clock;
        this.minCommitIntervalNanos = minCommitIntervalNanos;
        long nowNanos = clock.getMonotonicNanos();
        windowStartNanos = nowNanos;
        lastSlowCommitNanos = nowNanos - WINDOW_NANOS;
        limitStartNanos = nowNanos;
        nextWriteNanos = nowNanos;
        nextReadNanos = nowNanos;
    }

    /** Returns the minimum time from the start of this commit to the start of the next. */
    public synchronized long recordCommit(int sizeBytes, long latencyNanos) {
        long nowNanos = clock.getMonotonicNanos();
        if (latencyNanos >= SLOW_COMMIT_NANOS && nowNanos - lastSlowCommitNanos >= WINDOW_NANOS) {
            reduceRates(nowNanos);
        }
        advanceWindow(nowNanos);
        commitCounts.addAmount(1);
        walCosts.addAmount(Math.max(sizeBytes, OPERATION_COST));
        return (long) (minCommitIntervalNanos * intervalFactor);
    }

    /** At a {@code pressure} of 0 background writes slightly outpace the WAL; at 1 they are not paced. */
    public synchronized void setWritePressure(double pressure) {
        writePressure = Math.clamp(pressure, 0, 1);
    }

    public synchronized void recordWrite(int sizeBytes) {
        long nowNanos = clock.getMonotonicNanos();
        advanceWindow(nowNanos);
        int cost = Math.max(sizeBytes, OPERATION_COST);
        writeCosts.addAmount(cost);
        double rate = Math.max(MIN_WRITE_RATE, WRITE_RATE_PER_WAL_RATE * walCosts.rate);
        long durationNanos = (long) (cost / rate * NANOS_PER_SECOND * (1 - writePressure));
        // The write has already taken some time, which counts toward its duration.
        nextWriteNanos = Math.max(nextWriteNanos, nowNanos - durationNanos / 2) + durationNanos;
    }

    public void recordSync() {
        recordWrite(OPERATIONS_PER_SYNC * OPERATION_COST);
    }

    synchronized long getWriteDelayNanos() {
        return Math.max(0, nextWriteNanos - clock.getMonotonicNanos());
    }

    /** Returns the time after which a read of {@code sizeBytes} may start. */
    public synchronized long reserveRead(int sizeBytes) {
        long nowNanos = clock.getMonotonicNanos();
        advanceWindow(nowNanos);
        int cost = Math.max(sizeBytes, OPERATION_COST);
        readCosts.addAmount(cost);
        double rate = Math.max(MIN_READ_RATE, getRateLimit(nowNanos) - walCosts.rate - writeCosts.rate);
        long startNanos = Math.max(nextReadNanos, nowNanos);
        nextReadNanos = startNanos + (long) (cost / rate * NANOS_PER_SECOND);
        return startNanos - nowNanos;
    }

    private void reduceRates(long nowNanos) {
        CodeProbes.recordHit("storage.slow_commit");
        lastSlowCommitNanos = nowNanos;
        long elapsedNanos = nowNanos - windowStartNanos;
        double readRate = readCosts.getPeakRate(elapsedNanos);
        if (readRate > MIN_READ_RATE) {
            double otherRate = walCosts.getPeakRate(elapsedNanos) + writeCosts.getPeakRate(elapsedNanos);
            saturationRate = Math.clamp(getRateLimit(nowNanos), MIN_READ_RATE + otherRate, readRate + otherRate);
            limitStartNanos = nowNanos;
        } else if (commitCounts.getPeakRate(elapsedNanos) > MIN_COMMIT_RATE_FOR_BACKOFF) {
            intervalFactor = Math.min(MAX_INTERVAL_FACTOR, intervalFactor * 1.5);
        }
    }

    /** Climbs from 70% to 95% of the saturation rate in 10 s, then probes beyond it with cubic growth. */
    private double getRateLimit(long nowNanos) {
        double seconds = (nowNanos - limitStartNanos) / NANOS_PER_SECOND;
        double probeSeconds = Math.max(0, seconds - 10);
        double share = 0.7 + 0.025 * Math.min(seconds, 10) + 0.001 * probeSeconds * probeSeconds * probeSeconds;
        return saturationRate * share;
    }

    private void advanceWindow(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            commitCounts.endWindow(elapsedNanos);
            walCosts.endWindow(elapsedNanos);
            writeCosts.endWindow(elapsedNanos);
            readCosts.endWindow(elapsedNanos);
            intervalFactor = Math.max(1, intervalFactor - 0.05 * elapsedNanos / NANOS_PER_SECOND);
        }
    }

    private static final class RateMeter {
        private long amount;

        /** Per second, in the last complete window. */
        private double rate;

        void addAmount(long value) {
            amount += value;
        }

        void endWindow(long elapsedNanos) {
            rate = amount * NANOS_PER_SECOND / elapsedNanos;
            amount = 0;
        }

        /** The higher of the rates in the last and the current window. */
        double getPeakRate(long elapsedNanos) {
            return Math.max(rate, amount * NANOS_PER_SECOND / Math.max(elapsedNanos, WINDOW_NANOS / 2));
        }
    }
}
