package io.runflat.common;

import java.util.LinkedHashMap;

/**
 * An upper bound of the latest time recorded for each key, in bounded memory. The bound is exact until keys have the
 * same hash code or a key is evicted. Not thread-safe.
 */
public final class LatestTimes {
    private final int maxKeyCount;
    private final LinkedHashMap<Integer, Long> timesByHashCode = new LinkedHashMap<>();
    private long maxEvictedTimeMs = Long.MIN_VALUE;

    public LatestTimes(int maxKeyCount) {
        this.maxKeyCount = maxKeyCount;
    }

    /** Evicts the least recently recorded key above {@code maxKeyCount}. */
    public void recordTime(String key, long timeMs) {
        timesByHashCode.putLast(key.hashCode(), Math.max(timeMs, getLatestTimeMs(key)));
        if (timesByHashCode.size() > maxKeyCount) {
            maxEvictedTimeMs =
                    Math.max(maxEvictedTimeMs, timesByHashCode.pollFirstEntry().getValue());
        }
    }

    /** Returns {@link Long#MIN_VALUE} if {@code key} was never recorded and no key was evicted. */
    public long getLatestTimeMs(String key) {
        return timesByHashCode.getOrDefault(key.hashCode(), maxEvictedTimeMs);
    }
}
