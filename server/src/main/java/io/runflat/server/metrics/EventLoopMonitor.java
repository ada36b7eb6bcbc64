package io.runflat.server.metrics;

import io.runflat.common.EventLoop;
import io.runflat.common.LatencyHistogram;
import io.runflat.common.LoopDelaySampler;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Reports how late one event loop runs a timer. Thread-safe. */
final class EventLoopMonitor implements MetricSource {
    private static final long INTERVAL_MS = 100;
    private static final long LIVENESS_TIMEOUT_MS = 30_000;

    private final String name;
    private final LoopDelaySampler sampler;
    private final LatencyHistogram delays = new LatencyHistogram();

    private EventLoopMonitor(String name, LoopDelaySampler sampler) {
        this.name = name;
        this.sampler = sampler;
    }

    static EventLoopMonitor start(String name, EventLoop loop) {
        EventLoopMonitor monitor = new EventLoopMonitor(name, loop.getDelaySampler());
        monitor.sampler.addListener(INTERVAL_MS, monitor.delays::recordNanos);
        return monitor;
    }

    /** Returns why the process needs a restart, if it does. */
    Optional<String> findLivenessProblem() {
        long delayMs = TimeUnit.NANOSECONDS.toMillis(sampler.getCurrentDelayNanos());
        return delayMs > LIVENESS_TIMEOUT_MS
                ? Optional.of("event loop " + name + " has not run for " + delayMs + " ms")
                : Optional.empty();
    }

    @Override
    public void collectMetrics(Scrape scrape) {
        scrape.addHistogram(Metric.EVENT_LOOP_DELAY_SECONDS, delays, name);
    }
}
