package io.runflat.kafka.security;

import io.runflat.common.Clock;
import java.util.concurrent.TimeUnit;

/**
 * The end of a SASL session under {@code connections.max.reauth.ms} or its token's expiration. A muted connection is
 * not read, so the requests that its client sent in time, and the renewal behind them, are dispatched late. A mute
 * therefore extends the former limit, but never the token's. Thread-safe.
 */
final class SessionExpiry {
    /** The time for dispatching the waiting requests after a mute. */
    private static final long GRACE_PERIOD_MS = 1_000;

    /** More than socket buffers hold. A client that never renews its session gets no more after its end. */
    private static final long MAX_LATE_BYTES = 32 << 20;

    /**
     * What a mute by the request quota counts as, so that at most 32 requests follow the end, however small they are.
     */
    static final int REQUEST_MUTE_BYTES = 1 << 20;

    /** The default request timeout of a Java client, which has given up a request that is older. */
    private static final long MAX_EXTENSION_MS = 30_000;

    private final Clock clock;
    private final long lifetimeMs;
    private final long endTimeMs;
    private final long maxEndTimeMs;
    private volatile long extendedEndTimeMs;
    private long lateBytes;

    /** {@code tokenLifetimeMs} is at least {@code lifetimeMs}. */
    SessionExpiry(long lifetimeMs, long tokenLifetimeMs, Clock clock) {
        this.clock = clock;
        this.lifetimeMs = lifetimeMs;
        this.endTimeMs = clock.getMonotonicMs() + Math.min(lifetimeMs, Long.MAX_VALUE / 2);
        this.maxEndTimeMs = endTimeMs + Math.min(tokenLifetimeMs - lifetimeMs, MAX_EXTENSION_MS);
        this.extendedEndTimeMs = endTimeMs;
    }

    long getLifetimeMs() {
        return lifetimeMs;
    }

    boolean hasExpired() {
        return clock.getMonotonicMs() > extendedEndTimeMs;
    }

    /** Records a mute that starts now, after {@code byteCount} were charged to a quota. */
    synchronized void recordMute(long durationNanos, int byteCount) {
        long nowMs = clock.getMonotonicMs();
        lateBytes += nowMs > endTimeMs ? byteCount : 0;
        if (nowMs <= extendedEndTimeMs && lateBytes < MAX_LATE_BYTES) {
            extendedEndTimeMs = Math.clamp(
                    nowMs + TimeUnit.NANOSECONDS.toMillis(durationNanos) + GRACE_PERIOD_MS,
                    extendedEndTimeMs,
                    maxEndTimeMs);
        }
    }
}
