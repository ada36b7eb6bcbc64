package io.runflat.control.protocol;

import io.runflat.common.SocketPollTracker;
import io.runflat.common.audit.Caller;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connection and the age of a Kafka request that carries no epoch. All times are monotonic. The client sent the
 * request at an unknown time during the idle time between the connection's previous response and the read. A response
 * to a request that may itself have been delayed does not count.
 *
 * @param readTimeNanos the time at which the broker read the request
 * @param arrival precedes the read if the broker was paused, or did not read the socket
 * @param idleTimeNanos the length of the idle time
 * @param minSendTimeNanos the time of the accept, or a later one at which the client is known to have waited
 * @param connectionId unique in the cluster
 * @param isConnected whether the client may still wait for the response. Thread-safe.
 * @param probe starts a TCP probe of the client, and returns whether it was acknowledged. Thread-safe.
 * @param caller for the audit log
 */
public record RequestOrigin(
        long readTimeNanos,
        ArrivalInterval arrival,
        long idleTimeNanos,
        long minSendTimeNanos,
        long connectionId,
        BooleanSupplier isConnected,
        BooleanSupplier probe,
        @Nullable Caller caller) {
    public static final long CONFIRMATION_POLL_MS = 10;

    /** Covers a round trip and one retransmission of the close. */
    private static final long MAX_CLOSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    public RequestOrigin(
            long readTimeNanos,
            ArrivalInterval arrival,
            long idleTimeNanos,
            long minSendTimeNanos,
            long connectionId,
            BooleanSupplier isConnected,
            BooleanSupplier probe) {
        this(readTimeNanos, arrival, idleTimeNanos, minSendTimeNanos, connectionId, isConnected, probe, null);
    }

    /**
     * Returns the time after which another request may follow this one's timeout, and so must not be overwritten by it.
     * A wait in the socket below the resolution of the arrival counts as delay in the network.
     */
    public long getConcurrencyEndNanos() {
        return Math.min(arrival.latestNanos(), arrival.earliestNanos() + SocketPollTracker.RESOLUTION_NANOS);
    }

    public long getIdleStartNanos() {
        return readTimeNanos - idleTimeNanos;
    }

    /**
     * Returns the time from which {@link #isConnected} is reliable. After packet loss, TCP delivers the request of a
     * client that has long gone one round trip before its close. A short idle time leaves no time for that.
     */
    public long getCloseDeadlineNanos() {
        return computeCloseDeadlineNanos(readTimeNanos, idleTimeNanos);
    }

    /**
     * Returns whether the client's socket was open after the read. Call it every {@link #CONFIRMATION_POLL_MS}. The
     * probe detects a close that the network has lost. The deadline covers a TCP proxy, which acknowledges the probe
     * itself.
     */
    public boolean confirmClient(long nowNanos) {
        return probe.getAsBoolean() && nowNanos - getCloseDeadlineNanos() >= 0 && isConnected.getAsBoolean();
    }

    /** For a request whose content proves that it was sent after {@code timeNanos}. */
    public RequestOrigin raiseMinSendTime(long timeNanos) {
        return timeNanos <= minSendTimeNanos
                ? this
                : new RequestOrigin(
                        readTimeNanos, arrival, idleTimeNanos, timeNanos, connectionId, isConnected, probe, caller);
    }

    public static long computeCloseDeadlineNanos(long readTimeNanos, long idleTimeNanos) {
        return readTimeNanos + Math.min(idleTimeNanos, MAX_CLOSE_DELAY_NANOS);
    }
}
