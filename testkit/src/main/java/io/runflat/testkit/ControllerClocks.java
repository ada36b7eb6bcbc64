package io.runflat.testkit;

import io.runflat.common.Clock;
import io.runflat.common.ClusterClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Supplies the clock readings of controllers to a test that runs none. */
public final class ControllerClocks {
    private static final long READING_INTERVAL_MS = 200;

    private final List<ClusterClock> localClocks = new ArrayList<>();
    private long[] errorsMs = {0, 0, 0};
    private long correctTimeMs;

    private final class ControllerClock implements Clock {
        private final int index;

        ControllerClock(int index) {
            this.index = index;
        }

        @Override
        public long getMonotonicNanos() {
            return TimeUnit.MILLISECONDS.toNanos(correctTimeMs);
        }

        @Override
        public long getWallClockMs() {
            return correctTimeMs + errorsMs[index];
        }
    }

    /** The controllers forget the steps of their clocks. */
    public void restartControllers() {
        localClocks.clear();
    }

    /** Sets how far the clock of each reachable controller is ahead. */
    public void setErrorsMs(long... newErrorsMs) {
        errorsMs = newErrorsMs.clone();
    }

    /** Requires that the wall clock of {@code process} is still correct. */
    public ClusterClock startClusterClock(SimulatedProcess process) {
        ClusterClock clock = new ClusterClock(process, 3);
        long offsetMs = process.getWallClockMs() - process.getMonotonicMs();
        Runnable addReadings = () -> {
            correctTimeMs = process.getMonotonicMs() + offsetMs;
            for (int index = 0; index < errorsMs.length; index++) {
                if (index == localClocks.size()) {
                    localClocks.add(ClusterClock.createLocal(new ControllerClock(index)));
                }
                String node = "controller-" + index;
                clock.addSteps(node, localClocks.get(index).listSteps(), process.getMonotonicNanos());
                clock.addReading(node, correctTimeMs + errorsMs[index], process.getMonotonicNanos());
            }
        };
        addReadings.run();
        process.createLoop("clock-readings").schedulePeriodic(READING_INTERVAL_MS, addReadings);
        return clock;
    }
}
