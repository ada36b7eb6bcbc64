package io.runflat.storage.log;

import io.runflat.common.ClusterClock;
import io.runflat.storage.segment.Segment;
import java.util.HashMap;
import java.util.Map;

/** The cluster's time during one retention check of a shard. */
final class RetentionTimes {
    private final ClusterClock clock;
    private final long monotonicMs;
    private final long writeTimeMs;
    private final Map<Long, Long> cutoffsByRetentionMs = new HashMap<>();

    RetentionTimes(ClusterClock clock, long monotonicMs) {
        this.clock = clock;
        this.monotonicMs = monotonicMs;
        this.writeTimeMs = clock.getWriteTimeMs();
    }

    /** See {@link ClusterClock#getWriteTimeMs}. */
    long getWriteTimeMs() {
        return writeTimeMs;
    }

    /** A monotonic time that is not after {@link #getWriteTimeMs}. */
    long getMonotonicMs() {
        return monotonicMs;
    }

    boolean isConfirmed() {
        return writeTimeMs != ClusterClock.UNKNOWN_TIME_MS;
    }

    boolean isExpired(Segment segment, long retentionMs) {
        return segment.getRetentionStartMs(writeTimeMs)
                        < cutoffsByRetentionMs.computeIfAbsent(retentionMs, clock::getExpirationCutoffMs)
                && !clock.isRetainedBeforeStep(segment.writeTimeMs(), retentionMs);
    }
}
