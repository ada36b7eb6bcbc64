package io.runflat.kafka.produce;

import io.runflat.replication.AppendOrigin;
import io.runflat.replication.ClientProfile;
import io.runflat.replication.ForwardingPolicy;
import io.runflat.replication.RejectionHistory;
import java.util.function.LongSupplier;

/**
 * All that a connection's rejections keep of a Produce request, so that they retain none of its content. Thread-safe.
 */
final class RequestTiming implements LongSupplier {
    private final ProducerConnection producer;
    private final long arrivalTimeMs;
    private final long minArrivalTimeMs;
    private final int clientTimeoutMs;
    private final long metadataVersion;
    private final ClientProfile profile;
    private volatile long responseTimeMs = Long.MAX_VALUE;

    RequestTiming(
            ProducerConnection producer,
            ClientProfile profile,
            long arrivalTimeMs,
            long minArrivalTimeMs,
            int clientTimeoutMs,
            long metadataVersion) {
        this.producer = producer;
        this.arrivalTimeMs = arrivalTimeMs;
        this.minArrivalTimeMs = minArrivalTimeMs;
        this.clientTimeoutMs = clientTimeoutMs;
        this.metadataVersion = metadataVersion;
        this.profile = profile;
    }

    /** When a response with an error was written; {@link Long#MAX_VALUE} until then. */
    long getResponseTimeMs() {
        return responseTimeMs;
    }

    /** Returns {@link #getResponseTimeMs}. */
    @Override
    public long getAsLong() {
        return responseTimeMs;
    }

    boolean reversesRetries() {
        return profile.reversesRetries();
    }

    boolean allowsForwarding() {
        return profile.forwarding() != ForwardingPolicy.NEVER;
    }

    void setResponseTimeMs(long timeMs) {
        responseTimeMs = timeMs;
    }

    AppendOrigin createOrigin(RejectionHistory rejections) {
        return new AppendOrigin(
                rejections,
                producer.activity(),
                profile,
                producer,
                arrivalTimeMs,
                clientTimeoutMs,
                metadataVersion,
                this,
                minArrivalTimeMs);
    }
}
