package io.runflat.common;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts executions of rare branches, for the simulator's coverage report and for metrics. Thread-safe. */
public final class CodeProbes {
    private static final Map<String, LongAdder> COUNTS = new ConcurrentHashMap<>();

    private CodeProbes() {}

    /** {@code name} is a constant of the form {@code module.event}, such as {@code storage.torn_tail}. */
    public static void recordHit(String name) {
        COUNTS.computeIfAbsent(name, _ -> new LongAdder()).increment();
    }

    public static SortedMap<String, Long> getCounts() {
        SortedMap<String, Long> counts = new TreeMap<>();
        COUNTS.forEach((name, count) -> counts.put(name, count.sum()));
        return counts;
    }
}
