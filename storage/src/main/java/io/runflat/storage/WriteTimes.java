package io.runflat.storage;

import io.runflat.common.ClusterTime;

/**
 * When a range's data was written and compacted, by the {@link ClusterTime}. A copy keeps both, so that it restarts no
 * retention time.
 *
 * @param writeTimeMs an upper bound of the time at which the last batch was committed
 */
public record WriteTimes(long writeTimeMs, CompactionState compaction) {
    /** The log replaces the write time with that of its last commit. */
    public static final WriteTimes UNKNOWN = new WriteTimes(ClusterTime.UNKNOWN_MS, CompactionState.NOT_COMPACTED);
}
