package io.runflat.control.protocol;

import io.runflat.common.Endpoint;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Asks for the active controller's view of the quorum and of the brokers' sessions. */
@WireTag(11)
public record DescribeQuorumRequest() implements ControllerRequest<DescribeQuorumRequest.Response> {

    /** {@code idleTimeMs} is the time since the last heartbeat, or since the controller became active. */
    public record BrokerSession(int brokerId, boolean fenced, long appliedVersion, long idleTimeMs) {}

    /** A log that no other log of its partition continues. */
    public record DivergentLog(int brokerId, LogPosition position) {}

    /**
     * A recovery election that has not ended, and in which at least one replica could be elected.
     *
     * @param repliedBrokers those that have reported a log and are able to lead
     * @param divergentLogs the logs among which an operator must choose; empty if a forced election needs no choice
     */
    public record ElectionStatus(
            PartitionId partitionId, int leaderEpoch, List<Integer> repliedBrokers, List<DivergentLog> divergentLogs) {}

    /**
     * @param committedIndex the Raft index of the entry that produced {@code metadataVersion}
     * @param stalledPartitions those that cannot commit although the metadata allows it
     * @param searchAwaitedBrokers those, registered or not, for which the log searches wait
     * @param elections null from release 0.3.0, like {@code balancer}
     */
    public record Response(
            ControllerError error,
            int leaderId,
            long term,
            long committedIndex,
            long metadataVersion,
            Map<Integer, Endpoint> voters,
            List<BrokerSession> brokers,
            int placementWidth,
            @Nullable Map<Integer, Long> matchIndexes,
            @Nullable List<PartitionId> stalledPartitions,
            @Nullable List<Integer> searchAwaitedBrokers,
            @Nullable List<ElectionStatus> elections,
            @Nullable BalancerStatus balancer) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(error, -1, -1, -1, -1, Map.of(), List.of(), 0, null, null, null, null, null);
    }
}
