package io.runflat.control.protocol;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The Kafka request that a broker passes on to the controller. The client sent it at an unknown time during the idle
 * time between the connection's previous response and the read. A response to a request that may itself have been
 * delayed does not count.
 *
 * @param readTimeNanos the monotonic time at which the broker read the request
 * @param arrival precedes the read if the broker was paused, or did not read the socket because earlier requests were
 *     waiting
 * @param idleTimeNanos the length of the idle time
 * @param idleStartVersion the broker's metadata version at the start of the idle time
 * @param acceptTimeNanos the monotonic time at which the broker accepted the connection, which also identifies that
 * @param isConnected whether the client may still wait for the response. Thread-safe.
 */
public record RequestOrigin(
        long readTimeNanos,
        ArrivalInterval arrival,
        long idleTimeNanos,
        long idleStartVersion,
        long acceptTimeNanos,
        BooleanSupplier isConnected) {
    /**
     * Requests that start within this time are concurrent and may apply in either order. Must be below the clients'
     * timeouts.
     */
    public static final long MAX_REORDERING_MS = 1_000;

    /** Covers a round trip and one retransmission of the close. */
    private static final long MAX_CLOSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * Returns the time from which another request may follow this one's timeout, and so must not be overwritten by it.
     */
    public long getConcurrencyEndNanos() {
        return arrival.earliestNanos() + TimeUnit.MILLISECONDS.toNanos(MAX_REORDERING_MS);
    }

    /**
     * Returns the time from which {@link #isConnected} is reliable. After packet loss, TCP delivers the request of a
     * client that has long gone one round trip before its close. A short idle time leaves no time for that.
     */
    public long getCloseDeadlineNanos() {
        return computeCloseDeadlineNanos(readTimeNanos, idleTimeNanos);
    }

    public static long computeCloseDeadlineNanos(long readTimeNanos, long idleTimeNanos) {
        return readTimeNanos + Math.min(idleTimeNanos, MAX_CLOSE_DELAY_NANOS);
    }
}
