package io.runflat.kafka.connection;

import io.runflat.common.Clock;
import io.runflat.kafka.memory.ClientMemory;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Detects that one connection is idle, or holds exhausted memory without progress. Owned by the connection's loop. */
final class ConnectionTimeouts {
    private static final long MAX_CHECK_INTERVAL_MS = 10_000;

    /** While memory is exhausted, how long a connection may hold an incomplete request or an unread response. */
    private static final long STALL_TIMEOUT_MS = 20_000;

    /** Shorter, because large responses other than Fetch wait while their pool is exhausted. */
    static final long OTHER_RESPONSE_TIMEOUT_MS = 3_000;

    /** Covers the heartbeats and commits that a stock client sends during a rebalance. */
    private static final long MAX_BYTES_BEHIND_REBALANCE = 2048;

    private static final long NO_TIME = Long.MAX_VALUE;

    private final ConnectionLimits limits;
    private final Clock clock;
    private long lastActivityMs;
    private long partialFrameStartMs = NO_TIME;

    ConnectionTimeouts(ConnectionLimits limits, Clock clock) {
        this.limits = limits;
        this.clock = clock;
    }

    long getCheckIntervalMs() {
        return Math.min(MAX_CHECK_INTERVAL_MS, limits.idleTimeoutMs());
    }

    void recordActivity() {
        lastActivityMs = clock.getMonotonicMs();
    }

    void recordPartialFrame() {
        if (partialFrameStartMs == NO_TIME) {
            partialFrameStartMs = clock.getMonotonicMs();
        }
    }

    void restartPartialFrameTimeout() {
        if (partialFrameStartMs != NO_TIME) {
            partialFrameStartMs = clock.getMonotonicMs();
        }
    }

    void recordCompleteFrame() {
        partialFrameStartMs = NO_TIME;
    }

    /** Returns null if no timeout has expired. {@code waitsForBroker} means a request in flight or a quota's mute. */
    @Nullable
    String findCloseReason(boolean waitsForBroker, long undispatchedBytes, ResponseQueue responses) {
        long nowMs = clock.getMonotonicMs();
        long idleMs = nowMs - lastActivityMs;
        if (idleMs >= limits.idleTimeoutMs() && !waitsForBroker) {
            return "idle for connections.max.idle.ms=" + limits.idleTimeoutMs();
        }
        if (limits.getBudget(ClientMemory.Pool.REQUESTS).isExhausted()
                && partialFrameStartMs <= nowMs - STALL_TIMEOUT_MS) {
            return "request memory is exhausted and a request is incomplete after " + STALL_TIMEOUT_MS + " ms";
        }
        if (responses.getRebalanceWaitMs() >= STALL_TIMEOUT_MS
                && (holdsExhaustedPool(undispatchedBytes, ClientMemory.Pool.REQUESTS)
                        || holdsExhaustedPool(
                                responses.getUnsentBytes(),
                                ClientMemory.Pool.OTHER_RESPONSES,
                                ClientMemory.Pool.RESPONSES))) {
            return "memory is exhausted and requests have waited behind a rebalance for " + STALL_TIMEOUT_MS + " ms";
        }
        for (ClientMemory.Pool pool : List.of(ClientMemory.Pool.RESPONSES, ClientMemory.Pool.OTHER_RESPONSES)) {
            long timeoutMs = pool == ClientMemory.Pool.RESPONSES ? STALL_TIMEOUT_MS : OTHER_RESPONSE_TIMEOUT_MS;
            if (limits.getBudget(pool).isExhausted() && responses.getUnreadMs(pool) >= timeoutMs) {
                return "the memory pool " + pool + " is exhausted and a response is unread after " + timeoutMs + " ms";
            }
        }
        return null;
    }

    private boolean holdsExhaustedPool(long byteCount, ClientMemory.Pool... pools) {
        return byteCount > MAX_BYTES_BEHIND_REBALANCE
                && Arrays.stream(pools).anyMatch(pool -> limits.getBudget(pool).isExhausted());
    }
}
