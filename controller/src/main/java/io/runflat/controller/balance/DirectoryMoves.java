package io.runflat.controller.balance;

import static io.runflat.common.Checks.checkState;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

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
        int replicationFactor = previous != null
                        && (previous.requested()
                                || relocation != null
                                || partition.getOriginalReplicas().size() < previous.replicationFactor())
                ? previous.replicationFactor()
                : 0;
        writer.writeRecord(new DirectoryTarget(
                partitionId,
                brokerId,
                directoryId,
                /* requested= */ true,
                relocation,
                replicationFactor,
                previous == null ? null : previous.restoredReplicas()));
    }

    /**
     * Returns the assignment that a cancellation must restore while a requested replica returns from a temporary
     * broker, which the partition's original replicas include. Returns null at any other time.
     */
    @Nullable
    List<Integer> findRestoredReplicas(PartitionId partitionId) {
        PartitionInfo partition = EpochChecks.requirePartition(state, partitionId);
        return state.getPlacements().getDirectoryTargets(partitionId).stream()
                .filter(target -> partition.addingReplicas().contains(target.brokerId())
                        && partition.targetReplicas().contains(target.brokerId()))
                .map(DirectoryTarget::restoredReplicas)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Called together with the start of {@code move}, so that one entry has a replica's removal and its return. */
    void recordStart(Move move) {
        if (state.getClusterVersion() < ClusterVersion.BALANCING) {
            checkState(
                    move.targetReplicas().containsAll(move.directoryIds().keySet()),
                    "The cluster version cannot record the relocation of move=%s",
                    move);
            return;
        }
        // A running reassignment may raise the factor, and its cancellation must lower it again.
        int replicationFactor = Math.min(
                move.replicas().size(),
                state.getPlacements()
                        .getReplicationFactor(
                                move.partitionId(), EpochChecks.requirePartition(state, move.partitionId())));
        move.directoryIds().forEach((brokerId, directoryId) -> {
            Relocation relocation = null;
            if (!move.targetReplicas().contains(brokerId)) {
                relocation = new Relocation(
                        move.replicas().indexOf(brokerId),
                        move.getAddedReplicas().stream().findFirst().orElse(NO_BROKER));
            }
            if (relocation != null || state.getBroker(brokerId).directories().size() > 1) {
                boolean isRequested = move.reason() == Move.Reason.REQUESTED_DIRECTORY && relocation != null;
                writer.writeRecord(new DirectoryTarget(
                        move.partitionId(),
                        brokerId,
                        directoryId,
                        isRequested,
                        relocation,
                        replicationFactor,
                        /* restoredReplicas= */ null));
            }
        });
    }

    /**
     * An operator's reassignment replaces a running relocation. A cancellation does not, since it may come too late to
     * keep the replica.
     */
    void handleReassignment(AlterReassignmentsRequest.Reassignment reassignment) {
        List<Integer> targetIds = reassignment.targetReplicas();
        for (DirectoryTarget target : state.getPlacements().getDirectoryTargets(reassignment.partitionId())) {
            if (targetIds != null) {
                writer.writeRecord(new DirectoryTarget(
                        target.partitionId(),
                        target.brokerId(),
                        target.directoryId(),
                        target.requested(),
                        /* relocation= */ null,
                        Math.min(target.replicationFactor(), targetIds.size()),
                        targetIds.contains(target.brokerId()) ? target.restoredReplicas() : null));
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
            boolean lacksReplica = partition.getOriginalReplicas().size() < target.replicationFactor();
            if (!partition.targetReplicas().isEmpty()) {
                if (relocation != null) {
                    cancelIfUnsafe(target, partition);
                } else if (!lacksReplica && isObsolete(target, partition)) {
                    removeTarget(target);
                }
            } else if (lacksReplica) {
                addMissingReplica(target, partition);
            } else if (relocation != null) {
                replaceTemporaryReplica(target, relocation, partition);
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

    /** The replica stays if another one is out of service. */
    private void cancelIfUnsafe(DirectoryTarget target, PartitionInfo partition) {
        List<Integer> originalIds = partition.getOriginalReplicas();
        if (originalIds.contains(target.brokerId())
                && partition.targetReplicas().stream().anyMatch(id -> !isInService(partition, id))) {
            CodeProbes.recordHit("controller.relocation_cancelled");
            endRelocation(target, partition, originalIds);
        }
    }

    /** An added replica must also be able to store its copy. */
    private boolean isInService(PartitionInfo partition, int brokerId) {
        ReplicaCondition condition =
                ReplicaCondition.evaluateCandidate(state.getBroker(brokerId), partition.getDirectoryId(brokerId));
        return partition.addingReplicas().contains(brokerId)
                ? condition == ReplicaCondition.HEALTHY
                : condition.servesCopies();
    }

    /** No plan would repair a pinned assignment, so a requested relocation also returns to an unusable broker. */
    private void replaceTemporaryReplica(DirectoryTarget target, Relocation relocation, PartitionInfo partition) {
        List<Integer> brokerIds = new ArrayList<>(ReassignmentPlanner.getFinalReplicas(partition));
        if (!(target.requested() ? acceptsReplicas(target.brokerId()) : isUsable(target))
                || brokerIds.contains(target.brokerId())
                || !brokerIds.contains(relocation.temporaryBrokerId())) {
            writer.writeRecord(target.withRelocation(null));
        } else if (!isUsable(target) || hasAppliedRemoval(target)) {
            CodeProbes.recordHit("controller.relocated_replica_restored");
            Collections.replaceAll(brokerIds, relocation.temporaryBrokerId(), target.brokerId());
            endRelocation(target.requested() ? target.withRestoredReplicas(brokerIds) : target, partition, brokerIds);
        }
    }

    /**
     * Does not wait for a broker that is out of service, so that the replica can get a substitute. Another broker takes
     * its position if it has been unregistered, or has got the partition again by other means.
     */
    private void addMissingReplica(DirectoryTarget target, PartitionInfo partition) {
        if (isUsable(target) && !hasAppliedRemoval(target)) {
            return;
        }
        List<Integer> brokerIds = new ArrayList<>(ReassignmentPlanner.getFinalReplicas(partition));
        state.getBrokers().stream()
                .filter(broker -> !brokerIds.contains(broker.id()))
                .min(Comparator.comparing((BrokerInfo broker) -> broker.id() != target.brokerId())
                        .thenComparing(broker -> state.getBrokerOverrides().isCordoned(broker.id()))
                        .thenComparing(BrokerInfo::fenced))
                .ifPresent(broker -> {
                    CodeProbes.recordHit("controller.relocated_replica_restored");
                    Relocation relocation = target.relocation();
                    int index = relocation == null ? brokerIds.size() : relocation.replicaIndex();
                    brokerIds.add(Math.min(index, brokerIds.size()), broker.id());
                    endRelocation(target, partition, brokerIds);
                });
    }

    private boolean isUsable(DirectoryTarget target) {
        return acceptsReplicas(target.brokerId())
                && state.getBroker(target.brokerId()).isHealthy(target.directoryId());
    }

    private boolean acceptsReplicas(int brokerId) {
        return state.findBroker(brokerId) != null && !state.getBrokerOverrides().isCordoned(brokerId);
    }

    /** A broker that missed the removal would keep its log in the old directory. */
    private boolean hasAppliedRemoval(DirectoryTarget target) {
        return appliedVersions.applyAsLong(target.brokerId())
                >= removalVersions.computeIfAbsent(target, _ -> writer.getWrittenVersion());
    }

    private void endRelocation(DirectoryTarget target, PartitionInfo partition, List<Integer> brokerIds) {
        reassignments.writeTargets(target.partitionId(), partition, brokerIds);
        writer.writeRecord(target.withRelocation(null));
        removalVersions.remove(target);
    }

    private void removeTarget(DirectoryTarget target) {
        writer.writeRecord(new MetadataRecord.DirectoryTargetRemoval(target.partitionId(), target.brokerId()));
    }
}
