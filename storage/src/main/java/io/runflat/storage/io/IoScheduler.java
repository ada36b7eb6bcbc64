package io.runflat.storage.io;

import io.runflat.common.Clock;
import io.runflat.common.CodeProbes;
import io.runflat.common.TokenBucket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces the writes that live traffic needs on a volume of unknown speed: WAL commits, and the flushes and checkpoints
 * that follow them. All other work has the {@link BackgroundBudget}. Thread-safe.
 *
 * <p>An operation costs its size, but at least {@link #OPERATION_COST}, so one rate covers both a bandwidth cap and an
 * IOPS cap. A series of slow commits that background work does not explain lengthens the commit interval temporarily.
 */
public final class IoScheduler {
    /** 250 MiB/s divided by 3,000 IOPS, the caps of a common cloud volume. */
    static final int OPERATION_COST = 85 * 1024;

    private static final int OPERATIONS_PER_SYNC = 4;
    private static final double NANOS_PER_SECOND = 1e9;
    static final long SLOW_COMMIT_NANOS = 30_000_000;

    /** The share of the time that slow commits may take without a reaction, and the burst above that share. */
    private static final double TOLERATED_SLOW_SHARE = 0.02;

    private static final long TOLERATED_SLOW_NANOS = 90_000_000;

    /** One commit counts at most this much, since a single stall says nothing about a cap. */
    private static final long MAX_SLOW_SAMPLE_NANOS = 60_000_000;

    private static final long MIN_BACKOFF_INTERVAL_NANOS = 500_000_000;
    private static final double INTERVAL_RECOVERY_PER_SECOND = 0.05;

    private static final double MIN_WRITE_RATE = 48e6;
    /** A write is charged when it ends, so this is credit for the time that it took. */
    private static final double WRITE_BURST_BYTES = 512 * 1024;

    private static final double WRITE_RATE_PER_WAL_RATE = 1.5;
    private static final double MAX_INTERVAL_FACTOR = 4;
    private static final double MIN_COMMIT_RATE_FOR_BACKOFF = 200;

    private static final Logger LOGGER = LoggerFactory.getLogger(IoScheduler.class);

    private final Clock clock;
    private final long minCommitIntervalNanos;
    private final BackgroundBudget budget;
    private final RateMeter commitCounts;
    private final RateMeter walCosts;
    private final TokenBucket writeBucket;
    private long lastSlowCommitNanos;
    private long lastBackoffNanos;
    private double excessSlowNanos;
    private long writtenBytes;
    private long pauseEndNanos;
    private long totalPauseNanos;
    private double intervalFactorAtBackoff = 1;
    private double writePressure;
    private double flushShare = 1;

    IoScheduler(Clock clock, long minCommitIntervalNanos, BackgroundBudget budget) {
        this.clock = clock;
        this.minCommitIntervalNanos = minCommitIntervalNanos;
        this.budget = budget;
        long nowNanos = clock.getMonotonicNanos();
        commitCounts = new RateMeter(nowNanos);
        walCosts = new RateMeter(nowNanos);
        writeBucket = new TokenBucket(MIN_WRITE_RATE, WRITE_BURST_BYTES, nowNanos);
        pauseEndNanos = nowNanos;
        lastSlowCommitNanos = nowNanos;
        lastBackoffNanos = nowNanos - MIN_BACKOFF_INTERVAL_NANOS;
    }

    /** Returns the minimum time from the start of this commit to the start of the next. */
    public synchronized long recordCommit(int sizeBytes, long latencyNanos) {
        long nowNanos = clock.getMonotonicNanos();
        if (latencyNanos >= SLOW_COMMIT_NANOS) {
            LOGGER.debug("A commit of {} bytes took {} ms", sizeBytes, latencyNanos / 1_000_000);
            recordSlowCommit(nowNanos, latencyNanos);
        }
        writtenBytes += sizeBytes;
        commitCounts.addAmount(1, nowNanos);
        walCosts.addAmount(Math.max(sizeBytes, OPERATION_COST), nowNanos);
        return (long) (minCommitIntervalNanos * getIntervalFactor(nowNanos));
    }

    /** At a {@code pressure} of 0 background writes slightly outpace the WAL; at 1 they are not paced. */
    public synchronized void setWritePressure(double pressure) {
        writePressure = Math.clamp(pressure, 0, 1);
    }

    /** See {@link io.runflat.storage.DeferralLevel#getFlushShare}. Faster flushes would only delay commits. */
    public synchronized void setFlushShare(double share) {
        flushShare = share;
    }

    /** The total of all commits and background writes. */
    public synchronized long getWrittenBytes() {
        return writtenBytes;
    }

    public synchronized void recordWrite(int sizeBytes) {
        writtenBytes += sizeBytes;
        // A deferral saves bytes but no operations, so it must not slow small flushes.
        delayNextWrite(Math.max((long) (sizeBytes / flushShare), OPERATION_COST));
    }

    /** Charges a write outside the queue of paced tasks, and returns the pause that must precede its successor. */
    public synchronized long chargeWrite(long cost) {
        delayNextWrite(cost);
        return writeBucket.getWaitNanos(clock.getMonotonicNanos());
    }

    /**
     * The first of consecutive syncs commits the file system's journal, and each further one only flushes the cache.
     */
    public synchronized void recordSyncs(int fileCount) {
        delayNextWrite((OPERATIONS_PER_SYNC + fileCount - 1L) * OPERATION_COST);
    }

    private void recordSlowCommit(long nowNanos, long latencyNanos) {
        CodeProbes.recordHit("storage.slow_commit");
        double remainingNanos = Math.max(0, excessSlowNanos - TOLERATED_SLOW_SHARE * (nowNanos - lastSlowCommitNanos));
        lastSlowCommitNanos = nowNanos;
        excessSlowNanos =
                Math.min(TOLERATED_SLOW_NANOS, remainingNanos + Math.min(latencyNanos, MAX_SLOW_SAMPLE_NANOS));
        if (excessSlowNanos >= TOLERATED_SLOW_NANOS
                && nowNanos - lastBackoffNanos >= MIN_BACKOFF_INTERVAL_NANOS
                && commitCounts.getRate(nowNanos) > MIN_COMMIT_RATE_FOR_BACKOFF
                && budget.isAtMinimum()) {
            intervalFactorAtBackoff = Math.min(MAX_INTERVAL_FACTOR, 1.5 * getIntervalFactor(nowNanos));
            lastBackoffNanos = nowNanos;
        }
    }

    private double getIntervalFactor(long nowNanos) {
        return Math.max(
                1,
                intervalFactorAtBackoff
                        - INTERVAL_RECOVERY_PER_SECOND * (nowNanos - lastBackoffNanos) / NANOS_PER_SECOND);
    }

    private void delayNextWrite(long cost) {
        long nowNanos = clock.getMonotonicNanos();
        double rate = Math.max(MIN_WRITE_RATE, WRITE_RATE_PER_WAL_RATE * walCosts.getRate(nowNanos));
        writeBucket.setRate(rate, WRITE_BURST_BYTES, nowNanos);
        writeBucket.consumeTokens(cost * (1 - writePressure), nowNanos);
    }

    /** A monotonic time that excludes the pauses of paced writes. */
    public synchronized long getUnpacedNanos() {
        return Math.max(clock.getMonotonicNanos(), pauseEndNanos) - totalPauseNanos;
    }

    /** Returns the length of the pause that must precede the next paced write. The previous pause has ended. */
    synchronized long startPause() {
        long nowNanos = clock.getMonotonicNanos();
        long pauseNanos = writeBucket.getWaitNanos(nowNanos);
        pauseEndNanos = nowNanos + pauseNanos;
        totalPauseNanos += pauseNanos;
        return pauseNanos;
    }
}
