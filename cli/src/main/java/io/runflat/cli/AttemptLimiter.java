package io.runflat.cli;

import io.runflat.common.audit.Caller;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the audit events per window that change nothing, and counts the others by principal and host. Each of those
 * has its first event admitted, so that a flood does not hide another caller. Thread-safe.
 */
final class AttemptLimiter {
    static final long WINDOW_MS = 10_000;
    static final int MAX_EVENT_COUNT_PER_CALLER = 100;
    static final int MAX_EVENT_COUNT = 1_000;

    /** Further callers count as {@link #OTHER_CALLERS}. */
    static final int MAX_CALLER_COUNT = 500;

    static final Caller OTHER_CALLERS = new Caller(null, null, null);

    private static final class Counts {
        private int admittedCount;
        private long suppressedCount;
    }

    private final Map<Caller, Counts> countsByCaller = new LinkedHashMap<>();
    private int admittedCount;

    /** Without {@code hasQueueCapacity}, the event is only counted. */
    synchronized boolean admitAttempt(Caller caller, boolean hasQueueCapacity) {
        Caller key = new Caller(caller.principal(), caller.findHost(), null);
        boolean isTracked = countsByCaller.size() < MAX_CALLER_COUNT || countsByCaller.containsKey(key);
        Counts counts = countsByCaller.computeIfAbsent(isTracked ? key : OTHER_CALLERS, _ -> new Counts());
        boolean isAdmitted = hasQueueCapacity
                && counts.admittedCount < MAX_EVENT_COUNT_PER_CALLER
                && (counts.admittedCount == 0 || admittedCount < MAX_EVENT_COUNT);
        if (isAdmitted) {
            counts.admittedCount++;
            admittedCount++;
        } else {
            counts.suppressedCount++;
        }
        return isAdmitted;
    }

    /** Starts the next window, and returns the number of suppressed events of each caller in the previous one. */
    synchronized Map<Caller, Long> endWindow() {
        Map<Caller, Long> suppressedCounts = new LinkedHashMap<>();
        countsByCaller.forEach((caller, counts) -> suppressedCounts.put(caller, counts.suppressedCount));
        countsByCaller.clear();
        admittedCount = 0;
        return suppressedCounts;
    }
}
