package io.runflat.common;

import java.util.random.RandomGenerator;

/**
 * A broker's reading of the time for which a controller has been active, by which stored data expires. It is part of
 * messages between nodes.
 *
 * <p>The time never advances faster than a monotonic clock, and a new active controller continues from the last
 * committed value. So a committed value minus an upper bound from the time of a write never exceeds that write's age.
 *
 * <p>That holds only within one history of the metadata. Each history therefore counts on a <i>timeline</i> of its own,
 * which the high bits of a time identify. A time of another timeline, such as a wall-clock time, implies no age.
 *
 * @param committedMs a value from which every later active controller continues, or from a higher one
 * @param upperBoundMs not below the value at {@code requestTimeMs}
 * @param requestTimeMs when the broker requested this reading, on its monotonic clock
 */
public record ClusterTime(long committedMs, long upperBoundMs, long requestTimeMs) {
    /** The write time of data that was written at an unknown time in the past. It is on no timeline. */
    public static final long UNKNOWN_MS = Long.MAX_VALUE;

    /** A timeline extends for 69 years in each direction from its origin. */
    private static final int TIMELINE_SHIFT = 42;

    /** Above every wall-clock time before the year 30,000. */
    private static final long MIN_TIMELINE_ID = 256;

    /** Returns the origin of a random timeline other than that of {@code previousTimeMs}. */
    public static long createOriginMs(RandomGenerator random, long previousTimeMs) {
        long originMs;
        do {
            long timelineId = random.nextLong(MIN_TIMELINE_ID, UNKNOWN_MS >> TIMELINE_SHIFT);
            originMs = (timelineId << TIMELINE_SHIFT) + (1L << (TIMELINE_SHIFT - 1));
        } while (isSameTimeline(originMs, previousTimeMs));
        return originMs;
    }

    public static boolean isSameTimeline(long firstMs, long secondMs) {
        return firstMs >> TIMELINE_SHIFT == secondMs >> TIMELINE_SHIFT;
    }

    public boolean isOnTimeline(long timeMs) {
        return isSameTimeline(timeMs, committedMs);
    }

    /** Returns a lower bound of the time that has passed since a write with {@code writeTimeMs}. */
    public long getMinAgeMs(long writeTimeMs) {
        return isOnTimeline(writeTimeMs) ? Math.max(0, committedMs - writeTimeMs) : 0;
    }

    /** Returns the write time of a write at {@code monotonicMs} on the broker's clock. */
    public long toWriteTimeMs(long monotonicMs) {
        return upperBoundMs + (monotonicMs - requestTimeMs);
    }
}
