package io.runflat.lifecycle;

import io.runflat.common.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The wall clocks of a broker and of the nodes that have recently responded to it. No data expires by them.
 * Thread-safe.
 */
public final class WallClocks {
    private static final long READING_TIMEOUT_MS = 5_000;

    /** {@code offsetMs} is relative to the local monotonic clock. */
    private record Reading(long offsetMs, long requestMs) {}

    private final Clock clock;
    private final String localNode;
    private final Map<String, Reading> readings = new HashMap<>();

    WallClocks(Clock clock, String localNode) {
        this.clock = clock;
        this.localNode = localNode;
    }

    /** Adds the time with which {@code node} has responded to a request that was sent at {@code requestTimeNanos}. */
    synchronized void addReading(String node, long wallClockMs, long requestTimeNanos) {
        long requestMs = Math.floorDiv(requestTimeNanos, 1_000_000);
        long midpointMs = requestMs + (clock.getMonotonicMs() - requestMs) / 2;
        readings.put(node, new Reading(wallClockMs - midpointMs, requestMs));
    }

    /** Returns the time of the clock that is furthest ahead. */
    synchronized long getHighestTimeMs() {
        long[] offsetsMs = sortOffsetsMs();
        return clock.getMonotonicMs() + offsetsMs[offsetsMs.length - 1];
    }

    /** Returns by how much each clock is ahead of their median. */
    public synchronized SortedMap<String, Long> getSkewsMs() {
        long[] offsetsMs = sortOffsetsMs();
        long lowerMedianMs = offsetsMs[(offsetsMs.length - 1) / 2];
        long medianMs = lowerMedianMs + (offsetsMs[offsetsMs.length / 2] - lowerMedianMs) / 2;
        SortedMap<String, Long> skewsMs = new TreeMap<>();
        readings.forEach((node, reading) -> skewsMs.put(node, reading.offsetMs() - medianMs));
        return skewsMs;
    }

    /** Reads the local clock, and removes the outdated readings. */
    private long[] sortOffsetsMs() {
        long nowMs = clock.getMonotonicMs();
        readings.put(localNode, new Reading(clock.getWallClockMs() - nowMs, nowMs));
        readings.values().removeIf(reading -> nowMs - reading.requestMs() > READING_TIMEOUT_MS);
        return readings.values().stream().mapToLong(Reading::offsetMs).sorted().toArray();
    }
}
