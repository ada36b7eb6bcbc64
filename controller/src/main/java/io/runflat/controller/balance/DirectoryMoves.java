package io.runflat.controller.balance;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.controller.partition.Reassignments;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataRecord.DirectoryTarget;
import io.runflat.metadata.MetadataRecord.DirectoryTarget.Relocation;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.placement.DirectoryPlanner;
import io.runflat.placement.Move;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.placement.ReplicaPlacer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/**
 * Keeps the {@link DirectoryTarget}s, and adds a relocated replica again once its broker has dropped it. Both halves of
 * a relocation are ordinary reassignments, so only the leader decides that a copy may be deleted.
 */
final class DirectoryMoves {
    private final MetadataWriter writer;
    private final MetadataState state;
    private final Reassignments reassignments;
    private final IntToLongFunction appliedVersions;
    /** For each relocation whose replica is removed, a metadata version that shows the removal. */
    private final Map<DirectoryTarget, Long> removalVersions = new HashMap<>();

    /** {@code appliedVersions} returns the metadata version that is in effect on a broker. */
    DirectoryMoves(MetadataWriter writer, Reassignments reassignments, IntToLongFunction appliedVersions) {
        this.writer = writer;
        this.state = writer.getState();
        this.reassignments = reassignments;
        this.appliedVersions = appliedVersions;
    }

    /** Records an operator's request. The next plan starts the relocation. */
    void requestDirectory(int brokerId, PartitionId partitionId, DirectoryId directoryId) {
        PartitionInfo partition = EpochChecks.requirePartition(state, partitionId);
        BrokerInfo broker = state.findBroker(brokerId);
        DirectoryTarget previous = state.getPlacements().findDirectoryTarget(partitionId, brokerId);
        Relocation relocation = previous == null ? null : previous.relocation();
        if (state.getClusterVersion() < ClusterVersion.BALANCING) {
            throw new RejectionException(
                    ControllerError.INVALID_REQUEST,
                    "Moving a replica to another directory needs cluster version " + ClusterVersion.BALANCING);
        }
        if (broker == null
                || broker.findDirectory(directoryId) == null
                || (relocation == null
                        && !ReassignmentPlanner.getFinalReplicas(partition).contains(brokerId))) {
            throw new RejectionException(
                    ControllerError.INELIGIBLE_REPLICA,
                    "Broker " + brokerId + " has no such replica, or no directory " + directoryId);
        }
        if (!partition.getDirectoryId(brokerId).equals(directoryId)
                && relocation == null
                && !DirectoryPlanner.canSpareReplica(partition)
                && ReplicaPlacer.getUncordonedBrokers(state).stream()
                        .allMatch(other ->
                                ReassignmentPlanner.getFinalReplicas(partition).contains(other.id()))) {
            throw new RejectionException(
                    ControllerError.INVALID_REPLICA_ASSIGNMENT,
                    "The partition has no replica to spare, and no other broker can hold it during the move");
        }
        writer.writeRecord(new DirectoryTarget(partitionId, brokerId, directoryId, /* requested= */ true, relocation));
    }

    /** Called together with the start of {@code move}. */
    void recordStart(Move move) {
        if (state.getClusterVersion() < ClusterVersion.BALANCING) {
            return;
        }
        move.directoryIds().forEach((brokerId, directoryId) -> {
            Relocation relocation = null;
            if (!move.targetReplicas().contains(brokerId)) {
                relocation = new Relocation(
                        move.replicas().indexOf(brokerId),
                        move.getAddedReplicas().stream().findFirst().orElse(NO_BROKER));
            }
            if (relocation != null || state.getBroker(brokerId).directories().size() > 1) {
                boolean isRequested = move.reason() == Move.Reason.REQUESTED_DIRECTORY && relocation != null;
                writer.writeRecord(
                        new DirectoryTarget(move.partitionId(), brokerId, directoryId, isRequested, relocation));
            }
        });
    }

    /**
     * An operator's reassignment replaces a running relocation. A cancellation does not, since it may come too late to
     * keep the replica.
     */
    void handleReassignment(AlterReassignmentsRequest.Reassignment reassignment) {
        for (DirectoryTarget target : state.getPlacements().getDirectoryTargets(reassignment.partitionId())) {
            if (target.relocation() != null && reassignment.targetReplicas() != null) {
                writer.writeRecord(target.withRelocation(null));
            }
        }
    }

    void advanceTargets() {
        removalVersions
                .keySet()
                .removeIf(target -> !target.equals(
                        state.getPlacements().findDirectoryTarget(target.partitionId(), target.brokerId())));
        state.getPlacements().streamDirectoryTargets().forEach(target -> {
            PartitionInfo partition = Objects.requireNonNull(state.findPartition(target.partitionId()));
            Relocation relocation = target.relocation();
            if (relocation != null) {
                advanceRelocation(target, relocation, partition);
            } else if (isObsolete(target, partition)) {
                removeTarget(target);
            }
        });
    }

    private boolean isObsolete(DirectoryTarget target, PartitionInfo partition) {
        int brokerId = target.brokerId();
        if (!ReassignmentPlanner.getFinalReplicas(partition).contains(brokerId)) {
            return true;
        }
        return partition.targetReplicas().isEmpty()
                && (!target.requested()
                        || partition.getDirectoryId(brokerId).equals(target.directoryId())
                        || state.getBroker(brokerId).findDirectory(target.directoryId()) == null);
    }

    private void advanceRelocation(DirectoryTarget target, Relocation relocation, PartitionInfo partition) {
        if (!partition.targetReplicas().isEmpty()) {
            cancelIfUnsafe(target, partition);
        } else if (partition.getAssignedReplicas().contains(target.brokerId())) {
            writer.writeRecord(target.withRelocation(null));
        } else {
            restoreReplica(target, relocation, partition);
        }
    }

    /** The replica stays if the partition has lost the others' redundancy, or if the directory cannot take it. */
    private void cancelIfUnsafe(DirectoryTarget target, PartitionInfo partition) {
        List<Integer> originalIds = partition.getOriginalReplicas();
        if (!partition.targetReplicas().equals(originalIds)
                && originalIds.contains(target.brokerId())
                && !state.getBrokerOverrides().isCordoned(target.brokerId())
                && ReplicaCondition.evaluateCandidate(state.getBroker(target.brokerId()), target.directoryId())
                        != ReplicaCondition.UNAVAILABLE
                && partition.targetReplicas().stream()
                        .anyMatch(id ->
                                ReplicaCondition.evaluateCandidate(state.getBroker(id), partition.getDirectoryId(id))
                                        != ReplicaCondition.HEALTHY)) {
            CodeProbes.recordHit("controller.relocation_cancelled");
            reassignments.writeTargets(target.partitionId(), partition, originalIds);
            writer.writeRecord(target.withRelocation(null));
        }
    }

    /**
     * A broker that missed the removal would keep its log in the old directory. A partition that lacks a replica does
     * not wait for a broker that is out of service, so that the replica can get a substitute.
     */
    private void restoreReplica(DirectoryTarget target, Relocation relocation, PartitionInfo partition) {
        int brokerId = target.brokerId();
        BrokerInfo broker = state.findBroker(brokerId);
        boolean isUsable = broker != null
                && broker.isHealthy(target.directoryId())
                && !state.getBrokerOverrides().isCordoned(brokerId);
        List<Integer> brokerIds = new ArrayList<>(ReassignmentPlanner.getFinalReplicas(partition));
        boolean lacksReplica = relocation.temporaryBrokerId() == NO_BROKER;
        if (broker == null
                || brokerIds.contains(brokerId)
                || (!lacksReplica && (!isUsable || !brokerIds.contains(relocation.temporaryBrokerId())))) {
            removeTarget(target);
            return;
        }
        long removalVersion = removalVersions.computeIfAbsent(target, _ -> writer.getWrittenVersion());
        if (isUsable && appliedVersions.applyAsLong(brokerId) < removalVersion) {
            return;
        }
        if (lacksReplica) {
            brokerIds.add(Math.min(relocation.replicaIndex(), brokerIds.size()), brokerId);
        } else {
            Collections.replaceAll(brokerIds, relocation.temporaryBrokerId(), brokerId);
        }
        CodeProbes.recordHit("controller.relocated_replica_restored");
        reassignments.writeTargets(target.partitionId(), partition, brokerIds);
        writer.writeRecord(target.withRelocation(null));
    }

    private void removeTarget(DirectoryTarget target) {
        writer.writeRecord(new MetadataRecord.DirectoryTargetRemoval(target.partitionId(), target.brokerId()));
    }
}
