package io.runflat.kafka.produce;

import io.runflat.replication.AppendOrigin;
import io.runflat.replication.RefusalHistory;

/** All that a connection's refusals keep of a Produce request, so that they retain none of its content. Thread-safe. */
final class RequestTiming {
    private final long arrivalTimeMs;
    private final boolean reversesRetries;
    private volatile long responseTimeMs = Long.MAX_VALUE;

    RequestTiming(long arrivalTimeMs, boolean reversesRetries) {
        this.arrivalTimeMs = arrivalTimeMs;
        this.reversesRetries = reversesRetries;
    }

    /** When a response with an error was written; {@link Long#MAX_VALUE} until then. */
    long getResponseTimeMs() {
        return responseTimeMs;
    }

    void setResponseTimeMs(long timeMs) {
        responseTimeMs = timeMs;
    }

    AppendOrigin createOrigin(RefusalHistory refusals) {
        return new AppendOrigin(refusals, arrivalTimeMs, this::getResponseTimeMs, reversesRetries);
    }
}
