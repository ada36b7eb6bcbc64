package io.runflat.kafka.network;

import io.runflat.common.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Starts at most 1,000 new client connections of one shard per second, in arrival order. Thousands in one turn of the
 * loop would delay every step of the established connections by the first requests of all the new ones. Pacing here
 * instead of at the listening socket lets replication connections on the same listener pass. Owned by the shard's loop.
 */
public final class ConnectionPacer {
    private static final long START_INTERVAL_MS = 1;

    /** Keeps the rate while a turn of the loop takes up to this many intervals. */
    private static final long MAX_BURST_COUNT = 16;

    private static final long TIMER_DELAY_MS = 4;

    private final EventLoop loop;
    private final SequencedSet<ClientConnection> waitingConnections = new LinkedHashSet<>();
    private long nextStartMs = Long.MIN_VALUE;
    private boolean timerScheduled;

    public ConnectionPacer(EventLoop loop) {
        this.loop = loop;
    }

    void addConnection(ClientConnection connection) {
        waitingConnections.add(connection);
        startDueConnections();
    }

    void removeConnection(ClientConnection connection) {
        waitingConnections.remove(connection);
    }

    private void startDueConnections() {
        long nowMs = loop.getClock().getMonotonicMs();
        nextStartMs = Math.max(nextStartMs, nowMs - MAX_BURST_COUNT * START_INTERVAL_MS);
        while (!waitingConnections.isEmpty() && nextStartMs < nowMs) {
            nextStartMs += START_INTERVAL_MS;
            waitingConnections.removeFirst().startDispatching();
        }
        if (!waitingConnections.isEmpty() && !timerScheduled) {
            timerScheduled = true;
            loop.scheduleMs(TIMER_DELAY_MS, () -> {
                timerScheduled = false;
                startDueConnections();
            });
        }
    }
}
