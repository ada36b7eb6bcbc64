package io.runflat.storage.log;

import io.runflat.common.EventLoop;
import java.util.function.LongUnaryOperator;

/**
 * Limits one shard's cold reads to the CPU and disk time that its live traffic leaves. Owned by the shard's event loop.
 *
 * <p>A timer samples the queueing delay: how late the timer fires, which includes the wait for a core, plus a share of the
 * age of the oldest unsynced append. See journal/cold-read-pacing.md.
 */
final class ColdReadPacer {
    private static final double NANOS_PER_SECOND = 1e9;
    private static final long PROBE_INTERVAL_NANOS = 4_000_000;
    private static final long IDLE_PROBE_INTERVAL_NANOS = 100_000_000;
    private static final long IDLE_TIMEOUT_NANOS = 500_000_000;
    private static final int SMOOTHING_SAMPLE_COUNT = 64;
    /** A record waits for an event loop about this many times for each wait for a WAL. */
    private static final int LOOP_WAITS_PER_WAL_WAIT = 4;
    /** Bounds the effect of one pause or stall. */
    private static final long MAX_SAMPLE_NANOS = 10_000_000;

    private static final double MIN_TARGET_DELAY_NANOS = 1_400_000;
    /** Where the delay is high without cold reads, they may still raise it by this factor. */
    private static final double TARGET_PER_BASELINE = 1.25;

    private static final double RATE_AT_TARGET = 32e6;
    private static final double MIN_RATE = 8e6;
    private static final double MIN_RATE_PER_GROWTH_RATE = 1.5;

    private final EventLoop loop;
    private final LongUnaryOperator walWaitNanos;
    private double baselineDelayNanos;
    private double delayNanos;
    private boolean appending;
    private long nextReadNanos;
    private boolean probing;

    /** {@code walWaitNanos} maps the current time to the age of the oldest unsynced append. */
    ColdReadPacer(EventLoop loop, LongUnaryOperator walWaitNanos) {
        this.loop = loop;
        this.walWaitNanos = walWaitNanos;
        this.nextReadNanos = loop.getClock().getMonotonicNanos() - IDLE_TIMEOUT_NANOS;
    }

    /** Without appends there is no live traffic to protect, and reads are not paced. */
    void setAppending(boolean hasRecentAppends) {
        appending = hasRecentAppends;
        if (!probing) {
            scheduleProbe();
        }
    }

    /** Returns the time until the next read may start. */
    long getWaitNanos() {
        return Math.max(0, nextReadNanos - loop.getClock().getMonotonicNanos());
    }

    /** {@code growthRate} sums the append rate of each waiting reader's log. Reads outpace it, so that all catch up. */
    void recordRead(long sizeBytes, long growthRate) {
        double rate = Math.max(getRateLimit(), MIN_RATE_PER_GROWTH_RATE * growthRate);
        // A read that started late keeps that time as credit.
        long startNanos = Math.max(nextReadNanos, loop.getClock().getMonotonicNanos() - PROBE_INTERVAL_NANOS);
        nextReadNanos = startNanos + (long) (sizeBytes / rate * NANOS_PER_SECOND);
    }

    /** The cube holds the delay near the target, and needs no state that could wind up. */
    private double getRateLimit() {
        if (!appending) {
            return Double.POSITIVE_INFINITY;
        }
        return Math.max(MIN_RATE, RATE_AT_TARGET * Math.pow(getTargetDelayNanos() / delayNanos, 3));
    }

    private double getTargetDelayNanos() {
        return Math.max(MIN_TARGET_DELAY_NANOS, TARGET_PER_BASELINE * baselineDelayNanos);
    }

    private boolean isIdle(long nowNanos) {
        return nowNanos - nextReadNanos >= IDLE_TIMEOUT_NANOS;
    }

    private void scheduleProbe() {
        probing = appending;
        if (probing) {
            long nowNanos = loop.getClock().getMonotonicNanos();
            long intervalNanos = isIdle(nowNanos) ? IDLE_PROBE_INTERVAL_NANOS : PROBE_INTERVAL_NANOS;
            loop.scheduleNanos(intervalNanos, () -> completeProbe(nowNanos + intervalNanos));
        }
    }

    private void completeProbe(long deadlineNanos) {
        long nowNanos = loop.getClock().getMonotonicNanos();
        long sampleNanos = Math.clamp(
                nowNanos - deadlineNanos + walWaitNanos.applyAsLong(nowNanos) / LOOP_WAITS_PER_WAL_WAIT,
                0,
                MAX_SAMPLE_NANOS);
        if (isIdle(nowNanos)) {
            baselineDelayNanos += (sampleNanos - baselineDelayNanos) / SMOOTHING_SAMPLE_COUNT;
            // The next replay starts at RATE_AT_TARGET.
            delayNanos = getTargetDelayNanos();
        } else {
            delayNanos += (sampleNanos - delayNanos) / SMOOTHING_SAMPLE_COUNT;
        }
        scheduleProbe();
    }
}
