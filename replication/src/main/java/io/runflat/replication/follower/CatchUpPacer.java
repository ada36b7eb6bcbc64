package io.runflat.replication.follower;

import io.runflat.common.Clock;
import io.runflat.replication.state.Ticker;
import java.util.concurrent.TimeUnit;

/**
 * Limits the share of a shard's event loop time that catch-up takes, because partitions that have rejoined the ISR wait
 * for the same loop. The cost is elapsed time, so the rate also falls while the JVM is cold or short of CPU.
 */
final class CatchUpPacer {
    private static final int LOOP_SHARE_DIVISOR = 8;

    /** After an idle period, the share starts at a quarter of its value, while the leaders compile their read path. */
    private static final int INITIAL_DIVISOR = 4 * LOOP_SHARE_DIVISOR;

    private static final long RAMP_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Credit is released at least once per tick, so the share of one tick may accumulate. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(Ticker.INTERVAL_MS);

    /** A pause of the process is not a cost of catch-up. */
    private static final long MAX_DELAY_NANOS = 200_000_000;

    private final Clock clock;
    private long resumeNanos;
    private long rampStartNanos;

    CatchUpPacer(Clock clock) {
        this.clock = clock;
        this.resumeNanos = clock.getMonotonicNanos() - RAMP_NANOS;
    }

    /** Charges the time from {@code startNanos} until now. */
    void recordWork(long startNanos) {
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - resumeNanos >= RAMP_NANOS) {
            rampStartNanos = nowNanos;
        }
        long divisor = Math.max(
                LOOP_SHARE_DIVISOR,
                INITIAL_DIVISOR - (INITIAL_DIVISOR - LOOP_SHARE_DIVISOR) * (nowNanos - rampStartNanos) / RAMP_NANOS);
        long delayNanos = Math.max(resumeNanos - nowNanos, -MAX_BURST_NANOS) + divisor * (nowNanos - startNanos);
        resumeNanos = nowNanos + Math.min(delayNanos, MAX_DELAY_NANOS);
    }

    boolean hasBudget() {
        return clock.getMonotonicNanos() - resumeNanos >= 0;
    }
}
