package io.runflat.server.process;

/**
 * Decides whether threads may be in the kernel's idle scheduling class, in which they get only spare CPU time. Without
 * enough of it, a cold node would never finish compiling. If other processes take it, a preempted compiler thread would
 * also delay safepoints.
 */
final class IdleClassPolicy {
    /** Idle-class threads are starved in an interval in which less than this share of the CPUs is spare. */
    private static final double MIN_SPARE_SHARE = 0.125;

    /** Up to this share of other processes, a safepoint frees a CPU for a preempted thread. */
    private static final double MAX_FOREIGN_SHARE = 0.25;

    /** Outlasts the load of a broker's stop, during which the event loops need the CPUs most. */
    private static final int MAX_STARVED_INTERVAL_COUNT = 5;

    private static final int INITIAL_NORMAL_INTERVAL_COUNT = 5;

    /** A saturated node thus compiles at the normal priority for five sixths of the time. */
    private static final int NORMAL_INTERVAL_COUNT = 25;

    /**
     * CPU times within one interval.
     *
     * @param totalTicks the interval's length, summed over the CPUs that the process may use
     * @param idleTicks the idle time of those CPUs
     * @param processTicks the time of the whole process
     * @param threadTicks the part of that time which the threads have used
     */
    record Interval(long totalTicks, long idleTicks, long processTicks, long threadTicks) {}

    /** 0 in the idle class. */
    private int remainingNormalCount = INITIAL_NORMAL_INTERVAL_COUNT;

    private int starvedIntervalCount;

    /** Returns the class for the next interval. An empty interval ends the idle class. */
    SchedulingClass recordInterval(Interval interval) {
        boolean isIdleClass = remainingNormalCount == 0;
        // In the normal class, the threads may have taken their time from others.
        long spareTicks = interval.idleTicks + (isIdleClass ? interval.threadTicks : 0);
        long foreignTicks = interval.totalTicks - interval.idleTicks - interval.processTicks;
        boolean lacksSpareTime = spareTicks < MIN_SPARE_SHARE * interval.totalTicks;
        boolean isContended =
                interval.totalTicks <= 0 || (lacksSpareTime && foreignTicks > MAX_FOREIGN_SHARE * interval.totalTicks);
        starvedIntervalCount = isIdleClass && lacksSpareTime ? starvedIntervalCount + 1 : 0;
        remainingNormalCount = isContended || starvedIntervalCount == MAX_STARVED_INTERVAL_COUNT
                ? NORMAL_INTERVAL_COUNT
                : Math.max(0, remainingNormalCount - 1);
        return remainingNormalCount == 0 ? SchedulingClass.IDLE : SchedulingClass.NORMAL;
    }
}
