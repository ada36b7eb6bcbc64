package io.runflat.storage.log;

import io.runflat.common.ClusterClock;
import io.runflat.storage.LogConfig;
import io.runflat.storage.segment.Segment;
import java.util.HashMap;
import java.util.Map;

/** The cluster's time during one retention check of a shard. */
final class RetentionTimes {
    private final ClusterClock clock;
    private final long writeTimeMs;
    private final Map<Long, Long> cutoffsByRetentionMs = new HashMap<>();

    RetentionTimes(ClusterClock clock) {
        this.clock = clock;
        this.writeTimeMs = clock.getWriteTimeMs();
    }

    /** See {@link ClusterClock#getWriteTimeMs}. */
    long getWriteTimeMs() {
        return writeTimeMs;
    }

    boolean isExpired(Segment segment, long retentionMs) {
        return retentionMs != LogConfig.UNLIMITED
                && segment.getRetentionStartMs(writeTimeMs)
                        < cutoffsByRetentionMs.computeIfAbsent(retentionMs, clock::getExpirationCutoffMs);
    }
}
