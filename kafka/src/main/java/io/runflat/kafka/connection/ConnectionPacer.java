package io.runflat.kafka.connection;

import io.runflat.common.EventLoop;
import io.runflat.common.TokenBucket;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Starts the new client connections of one shard in arrival order, with the time that its loop has to spare. Their
 * first requests would otherwise delay every step of the established connections. A late timer shows that the loop has
 * a queue, waits for a core or was paused, and reduces the rate to a minimum until the timer is punctual again. Pacing
 * here instead of at the listening socket lets replication connections on the same listener pass. Owned by the shard's
 * loop.
 */
public final class ConnectionPacer {
    private static final double MAX_STARTS_PER_SECOND = 1_000;

    /** Of all shards together, since they may share a thread. Keeps saturated loops from starving new clients. */
    private static final double MIN_BROKER_STARTS_PER_SECOND = 200;

    /**
     * Starts above the minimum rate, of all shards together. A collection copies all new connections, which no timer
     * foresees, so more of them per second put its pauses into the p99; see journal/decisions/connection-storms.md.
     */
    private static final double EXTRA_BROKER_STARTS_PER_SECOND = 300;

    /** A burst of this size is too short for that. */
    private static final double MAX_EXTRA_BROKER_START_COUNT = 1_000;

    /** Keeps the minimum rate while a cycle of the loop takes up to 80 ms per shard. */
    private static final double MAX_BURST_COUNT = 16;

    private static final long TIMER_DELAY_MS = 4;
    private static final long MAX_LATENESS_NANOS = 2 * EventLoop.TASK_QUANTUM_NANOS;

    /** A start causes several requests, so the loop must have been punctual for some timers in a row. */
    private static final int MIN_PUNCTUAL_COUNT = 3;

    private final EventLoop loop;
    private final SequencedSet<Runnable> startTasks = new LinkedHashSet<>();
    private final TokenBucket starts;
    private final TokenBucket extraStarts;
    private final double startsPerPunctualTimer;
    private int punctualCount = MIN_PUNCTUAL_COUNT;
    private boolean timerScheduled;

    public ConnectionPacer(EventLoop loop, int shardCount) {
        this.loop = loop;
        double minStartsPerSecond = MIN_BROKER_STARTS_PER_SECOND / shardCount;
        this.startsPerPunctualTimer = (MAX_STARTS_PER_SECOND - minStartsPerSecond) * TIMER_DELAY_MS / 1_000;
        this.extraStarts = new TokenBucket(
                EXTRA_BROKER_STARTS_PER_SECOND / shardCount,
                MAX_EXTRA_BROKER_START_COUNT / shardCount,
                loop.getClock().getMonotonicNanos());
        this.starts = new TokenBucket(
                minStartsPerSecond, MAX_BURST_COUNT, loop.getClock().getMonotonicNanos());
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
            long dueNanos = loop.getClock().getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(TIMER_DELAY_MS);
            loop.scheduleMs(TIMER_DELAY_MS, () -> handleTimer(dueNanos));
        }
    }

    private void handleTimer(long dueNanos) {
        timerScheduled = false;
        long nowNanos = loop.getClock().getMonotonicNanos();
        punctualCount = nowNanos - dueNanos > MAX_LATENESS_NANOS ? 0 : Math.min(punctualCount + 1, MIN_PUNCTUAL_COUNT);
        if (punctualCount == MIN_PUNCTUAL_COUNT && extraStarts.tryConsumeTokens(startsPerPunctualTimer, nowNanos)) {
            starts.addTokens(startsPerPunctualTimer, nowNanos);
        }
        startDueConnections();
    }
}
