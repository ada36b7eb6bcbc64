package io.runflat.lifecycle;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.control.protocol.HealthReport.Delay;
import java.util.concurrent.TimeUnit;

/**
 * Measures how late one event loop runs a timer, less the CPU time that the loop used meanwhile. A loop that is busy
 * thus shows a high usage, and one that is paused or starved shows a delay. The getters are thread-safe.
 */
final class SchedulingMonitor {
    private static final long INTERVAL_MS = 25;
    private static final int USAGE_SMOOTHING_SAMPLES = 32;

    private final Clock clock;
    private final ScheduledTask task;
    private final DelayWindow delays;
    private boolean started;
    private long lastTimeNanos;
    private long lastCpuNanos;
    private long smoothedElapsedNanos;
    private long smoothedCpuNanos;
    private volatile int usagePercent;

    SchedulingMonitor(EventLoop loop) {
        this.clock = loop.getClock();
        this.delays = new DelayWindow(clock.getMonotonicMs());
        this.task = loop.schedulePeriodic(INTERVAL_MS, this::takeSample);
    }

    Delay getDelay() {
        return delays.getDelay();
    }

    int getUsagePercent() {
        return usagePercent;
    }

    void close() {
        task.cancel();
    }

    private void takeSample() {
        long elapsedNanos = clock.getMonotonicNanos() - lastTimeNanos;
        long cpuNanos = clock.getThreadCpuNanos() - lastCpuNanos;
        lastTimeNanos += elapsedNanos;
        lastCpuNanos += cpuNanos;
        if (!started) {
            started = true;
            return;
        }
        delays.addSample(Math.max(0, elapsedNanos - TimeUnit.MILLISECONDS.toNanos(INTERVAL_MS) - cpuNanos));
        smoothedElapsedNanos += (elapsedNanos - smoothedElapsedNanos) / USAGE_SMOOTHING_SAMPLES;
        smoothedCpuNanos += (cpuNanos - smoothedCpuNanos) / USAGE_SMOOTHING_SAMPLES;
        usagePercent = Math.clamp(100 * smoothedCpuNanos / Math.max(smoothedElapsedNanos, 1), 0, 100);
        delays.advanceTime(clock.getMonotonicMs());
    }
}
