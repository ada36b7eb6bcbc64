package io.runflat.kafka.security;

import java.util.concurrent.TimeUnit;

/**
 * The requests that one connection may dispatch during a quota's mute. A producer that reverses its retries and has no
 * sequences keeps its order in a handover only if its requests in flight are forwarded at once, so they must not wait
 * in the socket. Exempt requests are charged and extend the mute, in which the next request of a client that ignores
 * {@code throttle_time_ms} can time out. Owned by the connection's loop.
 */
public final class MuteExemption {
    /** The clients' default limit of requests in flight. */
    private static final int DEFAULT_IN_FLIGHT_COUNT = 5;

    private static final int MAX_REQUEST_COUNT = 3 * DEFAULT_IN_FLIGHT_COUNT;

    /** That many requests of the clients' default maximum size. */
    private static final long MAX_BYTE_COUNT = (long) MAX_REQUEST_COUNT << 20;

    /** Includes the request that started the mute. */
    private int requestCount;

    private long remainingByteCount;
    private long requestTimeoutNanos;
    private boolean hasForwardableBatch;
    private boolean lastRequestWasProduce;
    private boolean hasPipelinedProduce;

    /** Records a throttled Produce request with a batch that a former leader would forward. */
    public void recordForwardableBatch(int timeoutMs) {
        hasForwardableBatch = true;
        requestTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    }

    /** A request outside a mute renews the exemption. {@code inFlightCount} earlier requests are pending. */
    public void recordRequest(boolean isProduce, int sizeBytes, boolean isMuted, int inFlightCount) {
        hasPipelinedProduce |= isProduce && lastRequestWasProduce && inFlightCount > 0;
        lastRequestWasProduce = isProduce;
        hasForwardableBatch &= isMuted;
        requestCount = isMuted ? requestCount + 1 : 1;
        remainingByteCount = (isMuted ? remainingByteCount : MAX_BYTE_COUNT) - sizeBytes;
    }

    /**
     * A request that arrives after the throttled response was either in transit, or its client ignores the throttle
     * time. It is exempt only within the default pipeline of a client that has pipelined, or while {@code muteNanos} is
     * far below its timeout.
     */
    public boolean admitsRequest(long muteNanos, int inFlightCount) {
        boolean isThrottledRequestInFlight = inFlightCount >= requestCount;
        return hasForwardableBatch
                && requestCount <= MAX_REQUEST_COUNT
                && remainingByteCount > 0
                && (isThrottledRequestInFlight
                        || (hasPipelinedProduce && requestCount < DEFAULT_IN_FLIGHT_COUNT)
                        || muteNanos < requestTimeoutNanos / 4);
    }
}
