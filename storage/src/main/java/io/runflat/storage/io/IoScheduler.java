package io.runflat.storage.io;

import io.runflat.common.Clock;
import io.runflat.common.CodeProbes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a volume of unknown speed between WAL commits, background writes and cold reads, in that order. Thread-safe.
 *
 * <p>Rates are in cost units per second. An operation costs its size, but at least {@link #OPERATION_COST}, so one
 * number covers both a bandwidth cap and an IOPS cap. The only sign of a cap is a series of slow commits: it limits
 * the read rate or, without reads, lengthens the commit interval. Both relax over time. Replication hides one disk's
 * slow commits, so a few of them are the accepted cost of finding the cap.
 */
public final class IoScheduler {
    /** 250 MiB/s divided by 3,000 IOPS, the caps of a common cloud volume. */
    private static final int OPERATION_COST = 85 * 1024;

    private static final int OPERATIONS_PER_SYNC = 4;
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long SLOW_COMMIT_NANOS = 30_000_000;

    /** The share of the time that slow commits may take without a reaction, and the burst above that share. */
    private static final double TOLERATED_SLOW_SHARE = 0.02;

    private static final long TOLERATED_SLOW_NANOS = 90_000_000;

    /** One commit counts at most this much, since a single stall says nothing about a cap. */
    private static final long MAX_SLOW_SAMPLE_NANOS = 60_000_000;

    private static final double REDUCED_SHARE = 0.7;
    private static final double PLATEAU_SHARE = 0.9;
    private static final double PLATEAU_SECONDS = 6;
    private static final long WINDOW_NANOS = 500_000_000;
    private static final double MIN_READ_RATE = 16e6;

    private static final double MIN_WRITE_RATE = 48e6;
    private static final double WRITE_RATE_PER_WAL_RATE = 1.5;
    private static final double MAX_INTERVAL_FACTOR = 4;
    private static final double MIN_COMMIT_RATE_FOR_BACKOFF = 200;

    private static final Logger LOGGER = LoggerFactory.getLogger(IoScheduler.class);

    private final Clock clock;
    private final long minCommitIntervalNanos;
    private final RateMeter commitCounts = new RateMeter();
    private final RateMeter walCosts = new RateMeter();
    private final RateMeter readCosts = new RateMeter();
    private long windowStartNanos;
    private long lastSlowCommitNanos;
    private long lastReductionNanos;
    private double excessSlowNanos;
    private long writtenBytes;
    private long limitStartNanos;
    private long nextWriteNanos;
    private long nextReadNanos;
    private double intervalFactor = 1;
    private double saturatingReadRate = Double.POSITIVE_INFINITY;
    private double writePressure;

    IoScheduler(Clock clock, long minCommitIntervalNanos) {
        this.clock = clock;
        this.minCommitIntervalNanos = minCommitIntervalNanos;
        long nowNanos = clock.getMonotonicNanos();
        windowStartNanos = nowNanos;
        lastSlowCommitNanos = nowNanos;
        lastReductionNanos = nowNanos - WINDOW_NANOS;
        limitStartNanos = nowNanos;
        nextWriteNanos = nowNanos;
        nextReadNanos = nowNanos;
    }

    /** Returns the minimum time from the start of this commit to the start of the next. */
    public synchronized long recordCommit(int sizeBytes, long latencyNanos) {
        long nowNanos = clock.getMonotonicNanos();
        if (latencyNanos >= SLOW_COMMIT_NANOS) {
            LOGGER.debug("A commit of {} bytes took {} ms", sizeBytes, latencyNanos / 1_000_000);
            recordSlowCommit(nowNanos, latencyNanos);
        }
        writtenBytes += sizeBytes;
        advanceWindow(nowNanos);
        commitCounts.addAmount(1);
        walCosts.addAmount(Math.max(sizeBytes, OPERATION_COST));
        return (long) (minCommitIntervalNanos * intervalFactor);
    }

    /** At a {@code pressure} of 0 background writes slightly outpace the WAL; at 1 they are not paced. */
    public synchronized void setWritePressure(double pressure) {
        writePressure = Math.clamp(pressure, 0, 1);
    }

    /** The total of all commits and background writes. */
    public synchronized long getWrittenBytes() {
        return writtenBytes;
    }

    public synchronized void recordWrite(int sizeBytes) {
        writtenBytes += sizeBytes;
        delayNextWrite(Math.max(sizeBytes, OPERATION_COST));
    }

    /** The first of consecutive syncs commits the file system's journal, and each further one only flushes the cache. */
    public synchronized void recordSyncs(int fileCount) {
        delayNextWrite((OPERATIONS_PER_SYNC + fileCount - 1) * OPERATION_COST);
    }

    private void delayNextWrite(int cost) {
        long nowNanos = clock.getMonotonicNanos();
        advanceWindow(nowNanos);
        double rate = Math.max(MIN_WRITE_RATE, WRITE_RATE_PER_WAL_RATE * walCosts.rate);
        long durationNanos = (long) (cost / rate * NANOS_PER_SECOND * (1 - writePressure));
        // The write has already taken some time, which counts toward its duration.
        nextWriteNanos = Math.max(nextWriteNanos, nowNanos - durationNanos / 2) + durationNanos;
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
        double rate = getReadRateLimit(nowNanos);
        long startNanos = Math.max(nextReadNanos, nowNanos);
        nextReadNanos = startNanos + (long) (cost / rate * NANOS_PER_SECOND);
        return startNanos - nowNanos;
    }

    synchronized boolean hasSlowCommitWithin(long periodNanos) {
        return excessSlowNanos > 0 && clock.getMonotonicNanos() - lastSlowCommitNanos < periodNanos;
    }

    private void recordSlowCommit(long nowNanos, long latencyNanos) {
        CodeProbes.recordHit("storage.slow_commit");
        double remainingNanos = Math.max(0, excessSlowNanos - TOLERATED_SLOW_SHARE * (nowNanos - lastSlowCommitNanos));
        lastSlowCommitNanos = nowNanos;
        excessSlowNanos =
                Math.min(TOLERATED_SLOW_NANOS, remainingNanos + Math.min(latencyNanos, MAX_SLOW_SAMPLE_NANOS));
        if (excessSlowNanos >= TOLERATED_SLOW_NANOS && nowNanos - lastReductionNanos >= WINDOW_NANOS) {
            lastReductionNanos = nowNanos;
            reduceRates(nowNanos);
        }
    }

    private void reduceRates(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        double readRate = readCosts.getPeakRate(elapsedNanos);
        if (readRate > MIN_READ_RATE) {
            saturatingReadRate = Math.min(getReadRateLimit(nowNanos), readRate);
            limitStartNanos = nowNanos;
            LOGGER.debug("Slow commits limit cold reads to {} bytes/s", (long) getReadRateLimit(nowNanos));
        } else if (commitCounts.getPeakRate(elapsedNanos) > MIN_COMMIT_RATE_FOR_BACKOFF) {
            intervalFactor = Math.min(MAX_INTERVAL_FACTOR, intervalFactor * 1.5);
        }
    }

    /** A cubic curve, as in TCP CUBIC: it climbs quickly to a plateau below the saturating rate, then probes beyond it. */
    private double getReadRateLimit(long nowNanos) {
        double distance = (nowNanos - limitStartNanos) / NANOS_PER_SECOND / PLATEAU_SECONDS - 1;
        double share = PLATEAU_SHARE + (PLATEAU_SHARE - REDUCED_SHARE) * distance * distance * distance;
        return Math.max(MIN_READ_RATE, saturatingReadRate * share);
    }

    private void advanceWindow(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            commitCounts.endWindow(elapsedNanos);
            walCosts.endWindow(elapsedNanos);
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
