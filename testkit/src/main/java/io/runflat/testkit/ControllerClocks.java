package io.runflat.testkit;

import io.runflat.common.ClusterClock;

/** Supplies the clock readings of controllers to a test that runs none. */
public final class ControllerClocks {
    private static final long READING_INTERVAL_MS = 200;

    private long[] errorsMs = {0, 0, 0};

    /** Sets how far the clock of each reachable controller is ahead. */
    public void setErrorsMs(long... newErrorsMs) {
        errorsMs = newErrorsMs.clone();
    }

    /** Requires that the wall clock of {@code process} is still correct. */
    public ClusterClock startClusterClock(SimulatedProcess process) {
        ClusterClock clock = new ClusterClock(process, 3);
        long offsetMs = process.getWallClockMs() - process.getMonotonicMs();
        Runnable addReadings = () -> {
            for (int index = 0; index < errorsMs.length; index++) {
                long timeMs = process.getMonotonicMs() + offsetMs + errorsMs[index];
                clock.addReading("controller-" + index, timeMs, process.getMonotonicNanos());
            }
        };
        addReadings.run();
        process.createLoop("clock-readings").schedulePeriodic(READING_INTERVAL_MS, addReadings);
        return clock;
    }
}
