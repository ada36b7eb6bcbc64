package io.runflat.workload.latency;

import io.runflat.local.Waits;
import java.time.Duration;

/** Monotonic nanoseconds since the run was created, and the bounds of its measured period on that scale. */
public final class RunClock {
    private final long originNs = System.nanoTime();
    private volatile long measurementStartNs = Long.MAX_VALUE;
    private volatile long measurementEndNs = Long.MAX_VALUE;

    public long getNowNs() {
        return System.nanoTime() - originNs;
    }

    public void scheduleMeasurement(long startNs, Duration duration) {
        measurementEndNs = startNs + duration.toNanos();
        measurementStartNs = startNs;
    }

    public long getMeasurementStartNs() {
        return measurementStartNs;
    }

    public long getMeasurementEndNs() {
        return measurementEndNs;
    }

    public void sleepUntil(long timeNs) {
        Waits.sleepFor(Duration.ofNanos(timeNs - getNowNs()));
    }
}
