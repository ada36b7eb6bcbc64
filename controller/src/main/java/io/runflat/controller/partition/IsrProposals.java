package io.runflat.controller.partition;

import static io.runflat.control.protocol.ControllerError.INELIGIBLE_REPLICA;
import static io.runflat.control.protocol.ControllerError.INVALID_REQUEST;
import static io.runflat.control.protocol.ControllerError.NONE;
import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Admission;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import java.util.ArrayList;
import java.util.List;

/** Validates and applies the proposals of partition leaders. */
public final class IsrProposals {
    private final MetadataState state;
    private final PartitionControl partitions;

    public IsrProposals(MetadataState state, PartitionControl partitions) {
        this.state = state;
        this.partitions = partitions;
    }

    public AlterPartitionsRequest.Response alterPartitions(AlterPartitionsRequest request) {
        if (!EpochChecks.isCurrentIncarnation(state, request.brokerId(), request.brokerEpoch())) {
            CodeProbes.recordHit("controller.proposal_with_stale_broker_epoch");
            return request.createErrorResponse(ControllerError.STALE_BROKER_EPOCH);
        }
        List<ControllerError> errors = new ArrayList<>(request.proposals().size());
        for (Proposal proposal : request.proposals()) {
            errors.add(applyProposal(request.brokerId(), proposal));
        }
        return new AlterPartitionsRequest.Response(errors);
    }

    private ControllerError applyProposal(int brokerId, Proposal proposal) {
        PartitionInfo partition = state.findPartition(proposal.partitionId());
        if (partition == null) {
            CodeProbes.recordHit("controller.proposal_for_deleted_topic");
            return ControllerError.UNKNOWN_TOPIC_ID;
        }
        if (proposal.leaderEpoch() != partition.leaderEpoch()) {
            CodeProbes.recordHit("controller.proposal_with_stale_leader_epoch");
            return ControllerError.STALE_LEADER_EPOCH;
        }
        if (proposal.partitionEpoch() != partition.partitionEpoch()) {
            CodeProbes.recordHit("controller.proposal_with_stale_partition_epoch");
            return ControllerError.STALE_PARTITION_EPOCH;
        }
        if (brokerId != partition.leader()
                || !isWellFormed(proposal, partition)
                || !isAllowedByCommitRule(proposal.action(), partition.commitRule())) {
            return INVALID_REQUEST;
        }
        PartitionChange change = new PartitionChange(partition);
        recordCompleteness(proposal, change);
        ControllerError error = switch (proposal.action()) {
            case CHANGE_ISR -> changeIsr(proposal, change);
            case COMPLETE_HANDOVER -> completeHandover(change);
            case COMPLETE_REASSIGNMENT -> completeReassignment(proposal, change);
            case CONFIRM_MIN_INSYNC_REPLICAS -> {
                change.confirmMinInsyncReplicas();
                yield NONE;
            }
            case RELEASE_REPLICAS -> releaseReplicas(proposal, change);
            case CONFIRM_COMMIT_RULE -> confirmCommitRule(change);
            case EXTEND_HANDOVER -> partitions.extendHandover(proposal.partitionId(), change) ? NONE : INVALID_REQUEST;
        };
        if (error == NONE && proposal.action() != AlterPartitionsRequest.Action.EXTEND_HANDOVER) {
            change.requireEpochIncrease();
            partitions.writeChange(proposal.partitionId(), change);
        }
        return error;
    }

    /**
     * The ISR has followers of distinct slots, each new member has one admission, and only {@code CHANGE_ISR} admits.
     */
    private boolean isWellFormed(Proposal proposal, PartitionInfo partition) {
        boolean isLeaderSlotShared = state.getClusterVersion() >= ClusterVersion.LEADER_SUBSTITUTES;
        List<Integer> addedIds = new ArrayList<>();
        List<Integer> slots = new ArrayList<>();
        for (Integer brokerId : proposal.isr()) {
            Integer slot =
                    isLeaderSlotShared && brokerId == partition.leader() ? NO_BROKER : partition.getSlot(brokerId);
            if (!partition.replicas().contains(brokerId) || slots.contains(slot)) {
                return false;
            }
            slots.add(slot);
            if (!partition.isr().contains(brokerId)) {
                addedIds.add(brokerId);
            }
        }
        if (!addedIds.isEmpty() && proposal.action() != AlterPartitionsRequest.Action.CHANGE_ISR) {
            return false;
        }
        for (Admission admission : proposal.admissions()) {
            if (!addedIds.remove(Integer.valueOf(admission.brokerId()))) {
                return false;
            }
        }
        return addedIds.isEmpty();
    }

    /**
     * While a partition leaves the quorum rule, {@code minInsyncReplicas} copies may be fewer than an election assumes.
     */
    private static boolean isAllowedByCommitRule(AlterPartitionsRequest.Action action, CommitRule rule) {
        return switch (action) {
            case CHANGE_ISR, COMPLETE_HANDOVER, EXTEND_HANDOVER -> true;
            case COMPLETE_REASSIGNMENT, CONFIRM_MIN_INSYNC_REPLICAS, RELEASE_REPLICAS ->
                rule != CommitRule.LEAVING_QUORUM;
            case CONFIRM_COMMIT_RULE -> rule == CommitRule.LEAVING_QUORUM;
        };
    }

    private static void recordCompleteness(Proposal proposal, PartitionChange change) {
        List<Integer> incompleteReplicas = proposal.incompleteReplicas();
        if (incompleteReplicas == null) {
            proposal.admissions().forEach(admission -> change.setComplete(admission.brokerId(), true));
        } else {
            proposal.isr().forEach(brokerId -> change.setComplete(brokerId, !incompleteReplicas.contains(brokerId)));
        }
    }

    private ControllerError changeIsr(Proposal proposal, PartitionChange change) {
        PartitionInfo partition = change.getPrevious();
        List<Integer> slots = proposal.isr().stream().map(partition::getSlot).toList();
        boolean removesMember =
                !partition.isr().stream().map(partition::getSlot).allMatch(slots::contains);
        // A member behind the high watermark may have to leave the ISR to skip.
        int minIsrSize = partition.commitRule().allowsLaggingMembers() ? 1 : partition.minInsyncReplicas();
        if (!proposal.isr().contains(partition.leader())
                || (removesMember && partition.countSlots(proposal.isr(), _ -> true) < minIsrSize)) {
            return INVALID_REQUEST;
        }
        for (Admission admission : proposal.admissions()) {
            if (!EpochChecks.isCurrentIncarnation(state, admission.brokerId(), admission.brokerEpoch())
                    || !partition.canAdmit(
                            state.getBroker(admission.brokerId()),
                            admission.directoryId(),
                            proposal.isr(),
                            state::findBroker)) {
                CodeProbes.recordHit("controller.ineligible_admission");
                return INELIGIBLE_REPLICA;
            }
            change.setDirectoryId(admission.brokerId(), admission.directoryId());
        }
        change.setIsr(proposal.isr());
        return NONE;
    }

    /** A higher minimum needs complete copies, so it has its own confirmation. */
    private static ControllerError confirmCommitRule(PartitionChange change) {
        PartitionInfo partition = change.getPrevious();
        change.setCommitRule(CommitRule.ALL_MEMBERS);
        if (partition.recoveryMinInsyncReplicas() == partition.minInsyncReplicas()) {
            change.confirmMinInsyncReplicas();
        }
        return NONE;
    }

    /** The policy has kept the target available, or the partition epoch would have changed. */
    private static ControllerError completeHandover(PartitionChange change) {
        if (change.getHandoverTarget() == NO_BROKER) {
            return INVALID_REQUEST;
        }
        change.setLeader(change.getHandoverTarget());
        return NONE;
    }

    private ControllerError completeReassignment(Proposal proposal, PartitionChange change) {
        PartitionInfo partition = change.getPrevious();
        List<Integer> targetReplicas = partition.targetReplicas();
        if (targetReplicas.isEmpty()
                || !targetReplicas.containsAll(proposal.isr())
                || proposal.isr().size() < partition.minInsyncReplicas()
                || targetReplicas.stream().map(partition::getDirectoryId).anyMatch(DirectoryId.NONE::equals)) {
            return INVALID_REQUEST;
        }
        List<Integer> requiredTargets = partition.getRequiredTargets();
        if (!requiredTargets.stream().allMatch(change::isComplete)) {
            return INELIGIBLE_REPLICA;
        }
        if (partition.isReassignmentAwaitingRepair(proposal.partitionId(), state::findBroker)) {
            CodeProbes.recordHit("controller.reassignment_waits_for_repair");
            return INELIGIBLE_REPLICA;
        }
        change.setIsr(proposal.isr());
        change.setReplicas(targetReplicas, List.of(), List.of());
        partition.substitutes().forEach(substitute -> change.removeSubstitute(substitute.brokerId()));
        return partitions.getPolicy().findBestIsrMember(change) == NO_BROKER ? INELIGIBLE_REPLICA : NONE;
    }

    /** The leader has verified the durable copies for the ISR and the replicas of the same partition epoch. */
    private ControllerError releaseReplicas(Proposal proposal, PartitionChange change) {
        PartitionInfo partition = change.getPrevious();
        List<Integer> released = partition.getReleasableReplicas();
        if (released.isEmpty()) {
            return INVALID_REQUEST;
        }
        PartitionInfo reported = change.getCurrent();
        if (reported.isReleaseAwaitingRepair(proposal.partitionId(), state::findBroker)
                || !reported.getReleasableReplicas().containsAll(released)) {
            CodeProbes.recordHit("controller.release_refused");
            return INELIGIBLE_REPLICA;
        }
        for (int brokerId : released) {
            Substitute promoted = partition.findSlotSubstitute(brokerId, Substitute.Role.PERMANENT);
            if (promoted == null) {
                CodeProbes.recordHit("controller.substitute_released");
                change.removeSubstitute(brokerId);
            } else {
                CodeProbes.recordHit("controller.substitute_promoted");
                change.promoteSubstitute(promoted);
            }
        }
        return NONE;
    }
}
