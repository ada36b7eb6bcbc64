package io.runflat.control.protocol;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import io.runflat.metadata.PartitionInfo;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's proposals. Each one is validated and applied on its own, and raises its partition epoch if accepted. */
@WireTag(2)
public record AlterPartitionsRequest(int brokerId, long brokerEpoch, List<Proposal> proposals)
        implements ControllerRequest<AlterPartitionsRequest.Response> {

    public enum Action {
        /** Only changes the ISR. With an unchanged ISR, it invalidates earlier proposals whose outcome is unknown. */
        @WireTag(0)
        CHANGE_ISR,
        /** The leader has drained: elects the handover target. The ISR is unchanged. */
        @WireTag(1)
        COMPLETE_HANDOVER,
        /**
         * Replaces the replicas with the target replicas. The ISR is a subset of them; a removed leader is replaced.
         */
        @WireTag(2)
        COMPLETE_REASSIGNMENT,
        /**
         * Every committed record is durable on {@code minInsyncReplicas} ISR members, so recovery may rely on that
         * many. Unless that number rises, a durable position after the record suffices. The ISR is unchanged.
         */
        @WireTag(3)
        CONFIRM_MIN_INSYNC_REPLICAS,
        /**
         * Drops {@link PartitionInfo#getReleasableReplicas}: {@code minInsyncReplicas} ISR members hold every committed
         * record durably and without a gap. The ISR is unchanged. Requires cluster version 2.
         */
        @WireTag(4)
        RELEASE_REPLICAS,
        /**
         * Ends {@link io.runflat.metadata.CommitRule#LEAVING_QUORUM}: every ISR member has received the epoch marker,
         * each committed record and the committed log start, and {@code minInsyncReplicas} members are durable up to
         * the high watermark. The ISR is unchanged. Requires cluster version 4.
         */
        @WireTag(5)
        CONFIRM_COMMIT_RULE,
        /**
         * The handover target is still reading its input: extends the timeout of the handover. It changes no metadata,
         * and no epoch. Requires cluster version 5.
         */
        @WireTag(6)
        EXTEND_HANDOVER
    }

    /**
     * @param isr has at most one member of each slot
     * @param admissions one for each member of {@code isr} that is not in the committed ISR
     * @param incompleteReplicas the members of {@code isr} that have absent ranges; null keeps what is recorded for the
     *     current members and records the admitted ones as complete
     */
    public record Proposal(
            PartitionId partitionId,
            int leaderEpoch,
            int partitionEpoch,
            Action action,
            List<Integer> isr,
            List<Admission> admissions,
            @Nullable List<Integer> incompleteReplicas) {
        public Proposal(
                PartitionId partitionId,
                int leaderEpoch,
                int partitionEpoch,
                Action action,
                List<Integer> isr,
                List<Admission> admissions) {
            this(partitionId, leaderEpoch, partitionEpoch, action, isr, admissions, null);
        }
    }

    /** The incarnation and the directory from which the follower reported that it had caught up. */
    public record Admission(int brokerId, long brokerEpoch, DirectoryId directoryId) {}

    /** {@code errors} is parallel to the proposals. */
    public record Response(List<ControllerError> errors) {}

    @Override
    public Response createErrorResponse(ControllerError error) {
        return new Response(Collections.nCopies(proposals.size(), error));
    }
}
