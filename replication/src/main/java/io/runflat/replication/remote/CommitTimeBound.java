package io.runflat.replication.remote;

import io.runflat.common.Clock;
import io.runflat.common.ClusterTime;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound of the cluster time by which a prefix of a log was committed. Only a reading from after a commit
 * bounds its time, so the prefix trails the high watermark.
 */
final class CommitTimeBound {
    private final Clock clock;

    private long endOffset;
    private long timeMs = ClusterTime.UNKNOWN_MS;
    /** Was committed by the monotonic {@link #pendingSinceMs}, and waits for a reading. */
    private long pendingOffset;

    private long pendingSinceMs;

    CommitTimeBound(Clock clock) {
        this.clock = clock;
    }

    void recordCommit(long committedOffset, @Nullable ClusterTime reading) {
        if (pendingOffset > endOffset && reading != null && pendingSinceMs < reading.requestTimeMs()) {
            endOffset = pendingOffset;
            timeMs = reading.toWriteTimeMs(pendingSinceMs);
        }
        if (pendingOffset == endOffset) {
            awaitReading(committedOffset);
        }
    }

    /** The first reading from after this call extends the prefix to {@code committedOffset}. */
    void awaitReading(long committedOffset) {
        pendingOffset = committedOffset;
        pendingSinceMs = clock.getMonotonicMs();
    }

    long getEndOffset() {
        return endOffset;
    }

    long getTimeMs() {
        return timeMs;
    }
}
