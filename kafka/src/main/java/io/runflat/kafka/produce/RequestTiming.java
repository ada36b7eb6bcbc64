package io.runflat.kafka.produce;

import io.runflat.replication.AppendOrigin;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.ForwardingPolicy;
import io.runflat.replication.RejectionHistory;

/**
 * All that a connection's rejections keep of a Produce request, so that they retain none of its content. Thread-safe.
 */
final class RequestTiming {
    private final ClientActivity client;
    private final long arrivalTimeMs;
    private final int clientTimeoutMs;
    private final long metadataVersion;
    private final boolean reversesRetries;
    private final ForwardingPolicy forwarding;
    private volatile long responseTimeMs = Long.MAX_VALUE;

    RequestTiming(
            ClientActivity client,
            long arrivalTimeMs,
            int clientTimeoutMs,
            long metadataVersion,
            boolean reversesRetries,
            ForwardingPolicy forwarding) {
        this.forwarding = forwarding;
        this.client = client;
        this.arrivalTimeMs = arrivalTimeMs;
        this.clientTimeoutMs = clientTimeoutMs;
        this.metadataVersion = metadataVersion;
        this.reversesRetries = reversesRetries;
    }

    /** When a response with an error was written; {@link Long#MAX_VALUE} until then. */
    long getResponseTimeMs() {
        return responseTimeMs;
    }

    boolean reversesRetries() {
        return reversesRetries;
    }

    void setResponseTimeMs(long timeMs) {
        responseTimeMs = timeMs;
    }

    AppendOrigin createOrigin(RejectionHistory rejections) {
        return new AppendOrigin(
                rejections,
                client,
                arrivalTimeMs,
                clientTimeoutMs,
                metadataVersion,
                this::getResponseTimeMs,
                reversesRetries,
                forwarding);
    }
}
