package io.runflat.common;

import java.util.concurrent.TimeUnit;

/**
 * Bounds how long input has waited in the sockets of an event loop that was paused, starved or busy. Owned by that
 * loop, except where a method says otherwise.
 */
public final class SocketPollTracker implements AutoCloseable {
    private static final long INTERVAL_MS = 25;

    /** A loop that polls without delay shows one interval and the timer's latency. */
    public static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * INTERVAL_MS);

    /**
     * One poll returns at least 4,096 ready sockets, and the next one continues with the others. Half of that is left
     * to the sockets that this class does not count.
     */
    private static final int SOCKETS_PER_POLL = 2_048;

    private final EventLoop loop;
    private final ScheduledTask task;
    private int socketCount;
    private volatile long polledTimeNanos;

    public SocketPollTracker(EventLoop loop) {
        this.loop = loop;
        this.polledTimeNanos = loop.getClock().getMonotonicNanos();
        this.task = loop.getDelaySampler()
                .addListener(INTERVAL_MS, _ -> awaitPolls(1 + socketCount / SOCKETS_PER_POLL, getNowNanos()));
    }

    /** Call with 1 for each accepted socket of the loop, and with -1 at its close. */
    public void addSockets(int count) {
        socketCount += count;
    }

    /** Returns a monotonic time after which the loop has polled each socket, and has read those with input. */
    public long getPolledTimeNanos() {
        return polledTimeNanos;
    }

    /**
     * Returns an upper bound of the wait of the input that the loop reads at {@code nowNanos}, or 0 if it is below the
     * resolution.
     */
    public long getReadDelayNanos(long nowNanos) {
        return hasReached(nowNanos) ? 0 : nowNanos - polledTimeNanos;
    }

    /**
     * Returns whether all later reads are dated at most {@link #RESOLUTION_NANOS} before {@code timeNanos}. That is
     * true for the current time unless the loop is late. Thread-safe.
     */
    public boolean hasReached(long timeNanos) {
        return timeNanos - polledTimeNanos <= RESOLUTION_NANOS;
    }

    /** Runs {@code action} once {@link #hasReached} is true: inline, or later on the tracked loop. Thread-safe. */
    public void runWhenReached(long timeNanos, Runnable action) {
        if (hasReached(timeNanos)) {
            action.run();
        } else {
            loop.execute(() -> loop.scheduleMs(1, () -> runWhenReached(timeNanos, action)));
        }
    }

    @Override
    public void close() {
        task.cancel();
    }

    /** An overdue timer can run before the first poll after a pause. A timer that it schedules runs after that poll. */
    private void awaitPolls(int pollCount, long startNanos) {
        if (pollCount == 0) {
            polledTimeNanos = Math.max(polledTimeNanos, startNanos);
        } else {
            loop.scheduleNanos(0, () -> awaitPolls(pollCount - 1, startNanos));
        }
    }

    private long getNowNanos() {
        return loop.getClock().getMonotonicNanos();
    }
}
