package io.runflat.storage.io;

import java.util.concurrent.TimeUnit;

/**
 * Limits the scrub of all shards of a directory to one rate. It yields to all other I/O but never stops, so that a
 * directory that is always busy is still scrubbed. Thread-safe.
 */
public final class ScrubPacer {
    private static final int BUSY_RATE_DIVISOR = 8;
    /** How long a slow commit or another read keeps the directory busy. */
    private static final long BUSY_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final DirectoryContext context;
    private long lastForegroundReadNanos;
    private long nextReadNanos;

    public ScrubPacer(DirectoryContext context) {
        this.context = context;
        this.nextReadNanos = context.clock().getMonotonicNanos();
        this.lastForegroundReadNanos = nextReadNanos - BUSY_PERIOD_NANOS;
    }

    /** Records a read for a consumer or a follower. */
    public synchronized void recordForegroundRead() {
        lastForegroundReadNanos = context.clock().getMonotonicNanos();
    }

    /** Records a read of the scrub, and returns the time after which its shard may start the next. */
    public synchronized long recordRead(int sizeBytes, boolean hasWriteBacklog) {
        long nowNanos = context.clock().getMonotonicNanos();
        boolean isBusy = hasWriteBacklog
                || nowNanos - lastForegroundReadNanos < BUSY_PERIOD_NANOS
                || context.scheduler().hasSlowCommitWithin(BUSY_PERIOD_NANOS);
        double bytesPerSecond = (double) context.config().scrub().bytesPerSecond() / (isBusy ? BUSY_RATE_DIVISOR : 1);
        // Small segments must not turn the byte rate into a high operation rate.
        int cost = Math.max(sizeBytes, context.config().segments().ioBytes() / 8);
        long durationNanos = (long) (cost / bytesPerSecond * TimeUnit.SECONDS.toNanos(1));
        // The read has already taken some time, which counts toward its duration.
        nextReadNanos = Math.max(nextReadNanos, nowNanos - durationNanos / 2) + durationNanos;
        return nextReadNanos - nowNanos;
    }
}
