package io.runflat.common;

import java.util.concurrent.TimeUnit;

/**
 * Bounds how long input has waited in the sockets of an event loop that was paused, starved or busy. Owned by that
 * loop.
 */
public final class SocketPollTracker implements AutoCloseable {
    private static final long INTERVAL_MS = 25;

    /** A loop that polls without delay shows one interval and the timer's latency. */
    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * INTERVAL_MS);

    private final EventLoop loop;
    private final ScheduledTask task;

    /** The loop has polled its sockets after this monotonic time, and has read the input that the poll found. */
    private long polledTimeNanos;

    public SocketPollTracker(EventLoop loop) {
        this.loop = loop;
        this.polledTimeNanos = loop.getClock().getMonotonicNanos();
        this.task = loop.schedulePeriodic(INTERVAL_MS, this::recordNextPoll);
    }

    /**
     * Returns an upper bound of the wait of the input that the loop reads at {@code nowNanos}, or 0 if it is below the
     * resolution.
     */
    public long getReadDelayNanos(long nowNanos) {
        long delayNanos = nowNanos - polledTimeNanos;
        return delayNanos > RESOLUTION_NANOS ? delayNanos : 0;
    }

    @Override
    public void close() {
        task.cancel();
    }

    /** An overdue timer can run before the first poll after a pause. A timer that it schedules runs after that poll. */
    private void recordNextPoll() {
        long nowNanos = loop.getClock().getMonotonicNanos();
        loop.scheduleNanos(0, () -> polledTimeNanos = nowNanos);
    }
}
