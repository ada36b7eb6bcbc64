package io.runflat.server.metrics;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.LatencyHistogram;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Measures how late one event loop runs a timer. Thread-safe. */
final class EventLoopMonitor implements MetricSource {
    private static final long INTERVAL_MS = 100;
    private static final long LIVENESS_TIMEOUT_MS = 30_000;

    private final String name;
    private final Clock clock;
    private final LatencyHistogram delays = new LatencyHistogram();
    private volatile long dueTimeNanos;

    private EventLoopMonitor(String name, Clock clock) {
        this.name = name;
        this.clock = clock;
        this.dueTimeNanos = clock.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(INTERVAL_MS);
    }

    static EventLoopMonitor start(String name, EventLoop loop) {
        EventLoopMonitor monitor = new EventLoopMonitor(name, loop.getClock());
        loop.schedulePeriodic(INTERVAL_MS, monitor::recordTick);
        return monitor;
    }

    /** Returns why the process needs a restart, if it does. */
    Optional<String> findLivenessProblem() {
        long delayMs = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - dueTimeNanos);
        return delayMs > LIVENESS_TIMEOUT_MS
                ? Optional.of("event loop " + name + " has not run for " + delayMs + " ms")
                : Optional.empty();
    }

    @Override
    public void collectMetrics(Scrape scrape) {
        scrape.addHistogram(Metric.EVENT_LOOP_DELAY_SECONDS, delays, name);
    }

    private void recordTick() {
        long nowNanos = clock.getMonotonicNanos();
        delays.recordNanos(Math.max(0, nowNanos - dueTimeNanos));
        dueTimeNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(INTERVAL_MS);
    }
}
