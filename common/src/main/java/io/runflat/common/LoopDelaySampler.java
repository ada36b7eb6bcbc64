package io.runflat.common;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Measures how late an event loop runs a timer. All listeners share that timer, so an idle loop wakes up once for them.
 * Thread-safe.
 */
public final class LoopDelaySampler {
    /** Compared by identity, so that a cancellation removes only its own. */
    private static final class Listener {
        private final long maxIntervalMs;
        private final LongConsumer onSample;

        Listener(long maxIntervalMs, LongConsumer onSample) {
            this.maxIntervalMs = maxIntervalMs;
            this.onSample = onSample;
        }
    }

    private final EventLoop loop;
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private boolean timerScheduled;
    private volatile long dueTimeNanos;

    public LoopDelaySampler(EventLoop loop) {
        this.loop = loop;
    }

    /**
     * {@code onSample} gets each delay in nanoseconds, on the loop. From the next sample on, the timer has the shortest
     * {@code maxIntervalMs} of all listeners.
     */
    public synchronized ScheduledTask addListener(long maxIntervalMs, LongConsumer onSample) {
        Listener listener = new Listener(maxIntervalMs, onSample);
        listeners.add(listener);
        if (!timerScheduled) {
            scheduleSample();
        }
        return () -> listeners.remove(listener);
    }

    /** Returns for how long the next sample has been due, or 0. Requires a listener. */
    public long getCurrentDelayNanos() {
        return Math.max(0, loop.getClock().getMonotonicNanos() - dueTimeNanos);
    }

    private void takeSample() {
        long delayNanos = getCurrentDelayNanos();
        listeners.forEach(listener -> listener.onSample.accept(delayNanos));
        scheduleSample();
    }

    private synchronized void scheduleSample() {
        long intervalMs = Long.MAX_VALUE;
        for (Listener listener : listeners) {
            intervalMs = Math.min(intervalMs, listener.maxIntervalMs);
        }
        timerScheduled = intervalMs != Long.MAX_VALUE;
        if (timerScheduled) {
            dueTimeNanos = loop.getClock().getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(intervalMs);
            loop.scheduleMs(intervalMs, this::takeSample);
        }
    }
}
