package io.runflat.kafka.connection;

import io.runflat.common.EventLoop;
import io.runflat.common.TokenBucket;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Starts at most 1,000 new client connections of one shard per second, in arrival order. Thousands in one turn of the
 * loop would delay every step of the established connections by the first requests of all the new ones. Pacing here
 * instead of at the listening socket lets replication connections on the same listener pass. Owned by the shard's loop.
 */
public final class ConnectionPacer {
    private static final double STARTS_PER_SECOND = 1_000;

    /** Keeps the rate while a turn of the loop takes up to this many milliseconds. */
    private static final double MAX_BURST_COUNT = 16;

    private static final long TIMER_DELAY_MS = 4;

    private final EventLoop loop;
    private final SequencedSet<Runnable> startTasks = new LinkedHashSet<>();
    private final TokenBucket starts;
    private boolean timerScheduled;

    public ConnectionPacer(EventLoop loop) {
        this.loop = loop;
        this.starts = new TokenBucket(
                STARTS_PER_SECOND, MAX_BURST_COUNT, loop.getClock().getMonotonicNanos());
    }

    void scheduleStart(Runnable startTask) {
        startTasks.add(startTask);
        startDueConnections();
    }

    void cancelStart(Runnable startTask) {
        startTasks.remove(startTask);
    }

    private void startDueConnections() {
        long nowNanos = loop.getClock().getMonotonicNanos();
        while (!startTasks.isEmpty() && starts.tryConsumeTokens(1, nowNanos)) {
            startTasks.removeFirst().run();
        }
        if (!startTasks.isEmpty() && !timerScheduled) {
            timerScheduled = true;
            loop.scheduleMs(TIMER_DELAY_MS, () -> {
                timerScheduled = false;
                startDueConnections();
            });
        }
    }
}
