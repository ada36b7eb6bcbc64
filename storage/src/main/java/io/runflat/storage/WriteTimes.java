package io.runflat.storage;

import io.runflat.common.ClusterClock;

/**
 * The times of a range's data, by the {@link ClusterClock}. A copy keeps them, so that it does not restart the retention time.
 *
 * @param writeTimeMs an upper bound of the time at which the last batch was committed
 * @param compactionTimeMs the last compaction, or {@link #NOT_COMPACTED}
 */
public record WriteTimes(long writeTimeMs, long compactionTimeMs) {
    public static final long NOT_COMPACTED = 0;

    /** The log replaces the write time with that of its last commit. */
    public static final WriteTimes UNKNOWN = new WriteTimes(ClusterClock.UNKNOWN_TIME_MS, NOT_COMPACTED);

    /** Returns times for the data of both ranges, with which it neither expires early nor misses a compaction. */
    public WriteTimes mergeWith(WriteTimes other) {
        return new WriteTimes(
                Math.max(writeTimeMs, other.writeTimeMs), Math.min(compactionTimeMs, other.compactionTimeMs));
    }
}
