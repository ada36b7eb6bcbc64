package io.runflat.control.protocol;

import io.runflat.common.ClusterTime;
import io.runflat.common.Endpoint;
import io.runflat.common.WireTag;
import io.runflat.common.codec.MessageCodec;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A controller's role and the metadata that it has committed.
 *
 * @param formationId 0 before the cluster has formed
 * @param lease present in the active controller's response to a broker's heartbeat
 * @param clockReading present in every response to a heartbeat, from protocol version 2
 * @param voters where this controller reaches each member, so that clients follow one that has moved; from protocol
 *     version 2
 * @param nodeId the sender, from protocol version 3
 * @param historyRejection present if the sender leads the log and rejects the receiver's last {@link Heartbeat#history}
 */
public record ControllerStatus(
        Role role,
        long term,
        String clusterId,
        long formationId,
        long metadataVersion,
        @Nullable Lease lease,
        @Nullable ClockReading clockReading,
        @Nullable Map<Integer, Endpoint> voters,
        @Nullable Integer nodeId,
        @Nullable HistoryRejection historyRejection) {
    public static final MessageCodec<ControllerStatus> CODEC = MessageCodec.create(ControllerStatus.class);

    public enum Role {
        @WireTag(0)
        STANDBY,
        @WireTag(1)
        ACTIVE,
        /**
         * Leads the log, but a broker has seen metadata that it lacks: it was deposed, or the quorum has lost entries.
         */
        @WireTag(2)
        OUTDATED
    }

    public enum HistoryRejection {
        /** The broker has applied an entry that the controller lacks. */
        @WireTag(0)
        MISSING_ENTRIES,
        /** The broker has been running since before an accepted loss of entries, and must load the metadata again. */
        @WireTag(1)
        RESTART_REQUIRED,
        /**
         * The broker's metadata is of a term that the controller no longer retains. Sent only for a heartbeat with
         * {@link Heartbeat.BrokerHistory#acceptedVersion}.
         */
        @WireTag(55)
        UNVERIFIABLE
    }

    /**
     * The broker is not fenced for idle time before {@code expiryNanos} on its own monotonic clock. Until then, no
     * admin request after {@code requiredVersion} completes before the broker has applied it.
     *
     * @param durationNanos every decision from more than this long before the expiry is within {@code requiredVersion}.
     *     Null from releases up to 0.2.0.
     * @param clusterTime valid once {@code requiredVersion} is applied. Null until this controller has committed one
     */
    public record Lease(
            long expiryNanos,
            long requiredVersion,
            @Nullable Long durationNanos,
            @Nullable ClusterTime clusterTime) {}

    /**
     * The controller's wall clock when it answered the heartbeat with that {@link Heartbeat#sendTimeNanos}. Release
     * 0.3.0 appends a further component, so none can be added while that release is supported.
     */
    public record ClockReading(long wallClockMs, long requestTimeNanos) {}

    public ControllerStatus addLease(Lease newLease) {
        return new ControllerStatus(
                role,
                term,
                clusterId,
                formationId,
                metadataVersion,
                newLease,
                clockReading,
                voters,
                nodeId,
                historyRejection);
    }

    public ControllerStatus addClockReading(ClockReading reading) {
        return new ControllerStatus(
                role, term, clusterId, formationId, metadataVersion, lease, reading, voters, nodeId, historyRejection);
    }

    public ControllerStatus addHistoryRejection(@Nullable HistoryRejection rejection) {
        return new ControllerStatus(
                role, term, clusterId, formationId, metadataVersion, lease, clockReading, voters, nodeId, rejection);
    }
}
