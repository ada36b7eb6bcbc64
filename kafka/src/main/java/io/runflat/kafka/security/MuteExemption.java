package io.runflat.kafka.security;

/**
 * The requests that one connection may dispatch during a quota's mute. A producer that reverses its retries and has no sequences
 * keeps its order in a handover only if its requests in flight are forwarded at once, so they must not wait in the socket. It sends
 * no further request during a throttle time. Exempt requests are charged and extend the mute. Owned by the connection's loop.
 */
public final class MuteExemption {
    /** Three times the clients' default limit of requests in flight. */
    private static final int MAX_REQUEST_COUNT = 15;

    /** That many requests of the clients' default maximum size. */
    private static final long MAX_BYTE_COUNT = (long) MAX_REQUEST_COUNT << 20;

    private int remainingRequestCount;
    private long remainingByteCount;
    private boolean hasForwardableBatch;

    /** Records a throttled Produce request with a batch that a former leader would forward. */
    public void recordForwardableBatch() {
        hasForwardableBatch = true;
    }

    /** A request outside a mute renews the exemption. */
    public void recordRequest(int sizeBytes, boolean isMuted) {
        hasForwardableBatch &= isMuted;
        remainingRequestCount = isMuted ? remainingRequestCount - 1 : MAX_REQUEST_COUNT;
        remainingByteCount = (isMuted ? remainingByteCount : MAX_BYTE_COUNT) - sizeBytes;
    }

    public boolean admitsRequest() {
        return hasForwardableBatch && remainingRequestCount > 0 && remainingByteCount > 0;
    }
}
