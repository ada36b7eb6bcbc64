package io.runflat.storage.io;

import io.runflat.common.EventLoop;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Samples the delay of one shard's live traffic for the {@link BackgroundBudget}: how late a timer fires, which
 * includes the wait for a core, the age of the oldest unsynced append, and the round trip to its followers. Owned by
 * the shard's event loop.
 */
public final class DelayProbe {
    private static final long INTERVAL_NANOS = 8_000_000;
    private static final long IDLE_INTERVAL_NANOS = 100_000_000;

    private final BackgroundBudget budget;
    private final EventLoop loop;
    private final LongUnaryOperator walWaitNanos;
    private LongSupplier peerDelayNanos = () -> 0;
    private boolean appending;
    private boolean timerScheduled;

    /** {@code walWaitNanos} maps the current time to the age of the oldest unsynced append. */
    public DelayProbe(BackgroundBudget budget, EventLoop loop, LongUnaryOperator walWaitNanos) {
        this.budget = budget;
        this.loop = loop;
        this.walWaitNanos = walWaitNanos;
    }

    public void setPeerDelaySource(LongSupplier delayNanos) {
        peerDelayNanos = delayNanos;
    }

    /** Without appends there is no live traffic to protect, and the probe stops. */
    public void setAppending(boolean hasRecentAppends) {
        appending = hasRecentAppends;
        if (!timerScheduled) {
            scheduleSample(INTERVAL_NANOS);
        }
    }

    private void scheduleSample(long intervalNanos) {
        timerScheduled = appending;
        if (appending) {
            long deadlineNanos = loop.getClock().getMonotonicNanos() + intervalNanos;
            loop.scheduleNanos(intervalNanos, () -> recordSample(deadlineNanos));
        }
    }

    private void recordSample(long deadlineNanos) {
        long nowNanos = loop.getClock().getMonotonicNanos();
        boolean hasBackgroundWork = budget.recordSample(
                loop, nowNanos - deadlineNanos, walWaitNanos.applyAsLong(nowNanos), peerDelayNanos.getAsLong());
        scheduleSample(hasBackgroundWork ? INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
    }
}
