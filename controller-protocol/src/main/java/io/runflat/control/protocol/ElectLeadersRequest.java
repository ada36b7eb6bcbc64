package io.runflat.control.protocol;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.PartitionInfo;
import io.runflat.storage.OffsetRange;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator's elections. With {@code dryRun}, the response shows what would happen and nothing changes. */
@WireTag(8)
public record ElectLeadersRequest(Type type, List<Target> targets, boolean dryRun)
        implements ControllerRequest<ElectLeadersRequest.Response> {

    public enum Type {
        /** Hands leadership over to the first replica. The response is sent once the handover has ended. */
        @WireTag(0)
        PREFERRED,
        /**
         * Elects a replica that has reported its position for a recovering partition, even if that may lose records.
         */
        @WireTag(1)
        FORCED
    }

    /**
     * @param leaderEpoch the one that the sender has seen; the election is rejected in any other epoch
     * @param brokerId the winner of a forced election, or null for the best log. A controller of release 0.3.0 ignores
     *     it, so it needs {@link ClusterVersion#OPERATOR_CHOICES}
     */
    public record Target(
            PartitionId partitionId,
            int leaderEpoch,
            @Nullable Integer brokerId) {
        public Target(PartitionId partitionId, int leaderEpoch) {
            this(partitionId, leaderEpoch, null);
        }
    }

    /**
     * @param position null if the replica has not answered, in which case it may hold records that the election loses
     * @param intact whether the replica answered from the directory with which it was last admitted to the ISR
     * @param missingRanges cover the offsets below {@code position} that the replica cannot read; null if not reported
     */
    public record ReplicaPosition(
            int brokerId,
            @Nullable LogPosition position,
            boolean intact,
            @Nullable List<OffsetRange> missingRanges) {}

    /**
     * @param outcome for a successful forced election, its message says what may be lost
     * @param leader the elected replica, or {@link PartitionInfo#NO_BROKER}
     * @param replicas every replica of a recovering partition in a forced election, otherwise empty
     */
    public record Result(Outcome outcome, int leader, boolean mayLoseRecords, List<ReplicaPosition> replicas) {
        public static Result createRejection(Outcome outcome) {
            return new Result(outcome, PartitionInfo.NO_BROKER, false, List.of());
        }
    }

    /** {@code results} is parallel to the targets. */
    public record Response(List<Result> results) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(Collections.nCopies(targets.size(), Result.createRejection(new Outcome(error, null))));
    }
}
