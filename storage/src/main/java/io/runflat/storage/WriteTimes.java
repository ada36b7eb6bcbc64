package io.runflat.storage;

import io.runflat.common.ClusterClock;

/**
 * When a range's data was written and compacted, by the {@link ClusterClock}. A copy keeps both, so that it restarts no
 * retention time.
 *
 * @param writeTimeMs an upper bound of the time at which the last batch was committed
 */
public record WriteTimes(long writeTimeMs, CompactionState compaction) {
    /** The log replaces the write time with that of its last commit. */
    public static final WriteTimes UNKNOWN =
            new WriteTimes(ClusterClock.UNKNOWN_TIME_MS, CompactionState.NOT_COMPACTED);

    /** Returns times with which data that was written by {@code timeMs} does not expire early. */
    public WriteTimes raiseWriteTime(long timeMs) {
        return new WriteTimes(Math.max(writeTimeMs, timeMs), compaction);
    }
}
