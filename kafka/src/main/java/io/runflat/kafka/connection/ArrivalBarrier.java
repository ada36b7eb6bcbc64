package io.runflat.kafka.connection;

import io.runflat.common.SocketPollTracker;
import java.util.List;

/**
 * Delays the acknowledgment of a change while an event loop is late. That loop would date the client's next request
 * before the change, which would then reject it. Thread-safe.
 */
public final class ArrivalBarrier implements AutoCloseable {
    private final List<SocketPollTracker> trackersByShard;

    public ArrivalBarrier(List<SocketPollTracker> trackersByShard) {
        this.trackersByShard = trackersByShard;
    }

    SocketPollTracker getTracker(int shardIndex) {
        return trackersByShard.get(shardIndex);
    }

    /** Returns whether {@link #runAfterPolls} would not wait. */
    boolean hasReached(long changeTimeNanos) {
        return trackersByShard.stream().allMatch(tracker -> tracker.hasReached(changeTimeNanos));
    }

    /**
     * Runs {@code action}, inline or on any shard, once a change at the monotonic {@code changeTimeNanos} rejects no
     * request that is sent later.
     */
    public void runAfterPolls(long changeTimeNanos, Runnable action) {
        for (SocketPollTracker tracker : trackersByShard) {
            if (!tracker.hasReached(changeTimeNanos)) {
                tracker.runWhenReached(changeTimeNanos, () -> runAfterPolls(changeTimeNanos, action));
                return;
            }
        }
        action.run();
    }

    @Override
    public void close() {
        trackersByShard.forEach(SocketPollTracker::close);
    }
}
