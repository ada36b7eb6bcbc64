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
}
