package io.runflat.kafka.protocol;

/** Bounds the time that a client can make an admin request wait. */
public final class RequestTimeouts {
    /** For requests without a timeout. Below the 30 s after which Java clients drop the connection. */
    public static final int DEFAULT_MS = 20_000;

    private static final int MAX_MS = 60_000;

    private RequestTimeouts() {}

    /** Kafka answers at once if {@code requestedMs} is not positive. Waiting gives such clients a definite result. */
    public static int limitTimeout(int requestedMs) {
        return requestedMs <= 0 ? DEFAULT_MS : Math.min(requestedMs, MAX_MS);
    }

    /**
     * Returns the monotonic time at which an admin request times out. A positive {@code requestedMs} includes the wait
     * behind the connection's earlier requests, since librdkafka stays connected after its timeout. {@link #DEFAULT_MS}
     * is not the client's timeout, so it starts at {@code dispatchTimeMs}.
     */
    public static long computeDeadlineMs(int requestedMs, long readTimeMs, long dispatchTimeMs) {
        long startMs = requestedMs <= 0 ? dispatchTimeMs : readTimeMs;
        return Math.min(startMs + limitTimeout(requestedMs), readTimeMs + MAX_MS);
    }
}
