package io.runflat.testkit;

import io.runflat.common.ClusterClock;
import io.runflat.common.ClusterTime;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Supplies the {@link ClusterTime} to a test that runs no controller. Instances that are not changed agree. */
public final class ControllerClocks {
    private static final long READING_INTERVAL_MS = 200;

    private final RandomGenerator random = new SplittableRandom(0);

    /** From the scheduler's time. */
    private long offsetMs = ClusterTime.createOriginMs(random, ClusterTime.UNKNOWN_MS);

    private boolean reachable = true;

    /** No reading arrives while the controllers are unreachable, or below cluster version 4. */
    public void setReachable(boolean newReachable) {
        reachable = newReachable;
    }

    /** Omits {@code durationMs} from the time, as a period without an active controller does. */
    public void omitDuration(long durationMs) {
        offsetMs -= durationMs;
    }

    /** Continues on another timeline, as after an accepted loss of metadata. */
    public void startTimeline() {
        offsetMs = ClusterTime.createOriginMs(random, offsetMs);
    }

    /** Requires that the wall clock of {@code process} is still correct. */
    public ClusterClock startClusterClock(SimulatedProcess process) {
        long schedulerOffsetMs =
                process.getWallClockMs() - SimulatedProcess.START_WALL_CLOCK_MS - process.getMonotonicMs();
        ClusterClock clock = new ClusterClock(process, process::getWallClockMs);
        Runnable sendReading = () -> {
            if (reachable) {
                long timeMs = offsetMs + schedulerOffsetMs + process.getMonotonicMs();
                clock.setTime(new ClusterTime(timeMs, timeMs, process.getMonotonicMs()));
            }
        };
        sendReading.run();
        process.createLoop("clock-readings").schedulePeriodic(READING_INTERVAL_MS, sendReading);
        return clock;
    }
}
