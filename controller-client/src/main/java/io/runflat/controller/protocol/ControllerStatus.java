package io.runflat.controller.protocol;

import io.runflat.common.Endpoint;
import io.runflat.common.codec.MessageCodec;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A controller's role and the metadata that it has committed.
 *
 * @param formationId 0 before the cluster has formed
 * @param lease present in the active controller's response to a broker's heartbeat
 * @param clockReading present in every response to a heartbeat, from protocol version 2
 * @param voters where this controller reaches each member, so that clients follow one that has moved; from protocol version 2
 */
public record ControllerStatus(
        Role role,
        long term,
        String clusterId,
        long formationId,
        long metadataVersion,
        @Nullable Lease lease,
        @Nullable ClockReading clockReading,
        @Nullable Map<Integer, Endpoint> voters) {
    public static final MessageCodec<ControllerStatus> CODEC = MessageCodec.create(ControllerStatus.class);

    public enum Role {
        STANDBY,
        ACTIVE,
        /** Leads the log, but a broker has seen newer metadata: it was deposed, or the quorum has lost entries. */
        OUTDATED
    }

    /**
     * The broker is not fenced for silence before {@code expiryNanos} on its own monotonic clock. Until then, no admin
     * request after {@code requiredVersion} completes before the broker has applied it.
     */
    public record Lease(long expiryNanos, long requiredVersion) {}

    /** The controller's wall clock when it answered the heartbeat with that {@link Heartbeat#sendTimeNanos}. */
    public record ClockReading(long wallClockMs, long requestTimeNanos) {}

    public ControllerStatus addLease(Lease newLease) {
        return new ControllerStatus(
                role, term, clusterId, formationId, metadataVersion, newLease, clockReading, voters);
    }

    public ControllerStatus addClockReading(ClockReading reading) {
        return new ControllerStatus(role, term, clusterId, formationId, metadataVersion, lease, reading, voters);
    }
}
