package io.runflat.controller.partition;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.controller.validation.ClusterCapacity;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RejectionException;
import io.runflat.controller.validation.TopicValidation;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Starts, replaces and cancels reassignments.
 *
 * <p>A replica that was ever admitted may be one of the durable copies of a committed record, so only the leader can
 * drop it, once the target replicas hold enough copies. A cancellation is therefore a reassignment to the original
 * replicas.
 */
public final class Reassignments {
    private final MetadataWriter writer;
    private final MetadataState state;
    private final PartitionControl partitions;

    public Reassignments(MetadataWriter writer, PartitionControl partitions) {
        this.writer = writer;
        this.state = writer.getState();
        this.partitions = partitions;
    }

    /** @throws RejectionException if the request is invalid, which changes nothing */
    public void alterReassignment(
            AlterReassignmentsRequest.Reassignment reassignment, boolean allowFactorChange, ClusterCapacity capacity) {
        PartitionInfo partition = EpochChecks.requirePartition(state, reassignment.partitionId());
        List<Integer> originalReplicas = partition.getOriginalReplicas();
        List<Integer> targetReplicas = reassignment.targetReplicas();
        if (targetReplicas == null) {
            if (partition.targetReplicas().isEmpty()) {
                throw new RejectionException(
                        ControllerError.NO_REASSIGNMENT_IN_PROGRESS, "The partition is not being reassigned");
            }
            targetReplicas = originalReplicas;
        } else {
            TopicValidation.checkReplicas(state, targetReplicas, partition.getAssignedReplicas());
        }
        int factor = state.getPlacements().getReplicationFactor(reassignment.partitionId(), partition);
        if (!allowFactorChange && reassignment.targetReplicas() != null && targetReplicas.size() != factor) {
            throw new RejectionException(
                    ControllerError.INVALID_REPLICATION_FACTOR,
                    "The reassignment changes the replication factor from " + factor + " to " + targetReplicas.size()
                            + ", which the request does not allow");
        }
        capacity.reserveAddedReplicas(targetReplicas.stream()
                .filter(id -> !partition.replicas().contains(id))
                .toList());
        writer.advanceVersion();
        writeTargets(reassignment.partitionId(), partition, targetReplicas);
    }

    /** {@code targetReplicas} must be distinct, registered brokers. */
    public void writeTargets(PartitionId partitionId, PartitionInfo partition, List<Integer> targetReplicas) {
        PartitionChange change = new PartitionChange(partition);
        applyTargets(change, targetReplicas);
        partitions.writeChange(partitionId, change);
    }

    /** Drops only the slots of which no member was ever admitted. */
    static void applyTargets(PartitionChange change, List<Integer> targetReplicas) {
        PartitionInfo partition = change.getCurrent();
        List<Integer> replicas = new ArrayList<>(partition.getAssignedReplicas());
        replicas.removeIf(slot -> partition.getSlotMembers(slot).stream()
                .allMatch(id -> partition.getDirectoryId(id).equals(DirectoryId.NONE)));
        // An added replica is admitted long before it has the log, so only the leader can complete a move to it.
        if (replicas.size() == targetReplicas.size()
                && replicas.containsAll(targetReplicas)
                && Collections.disjoint(targetReplicas, partition.addingReplicas())) {
            change.setReplicas(targetReplicas, List.of(), List.of());
            return;
        }
        targetReplicas.stream().filter(id -> !replicas.contains(id)).forEach(replicas::add);
        List<Integer> addingReplicas = new ArrayList<>(replicas);
        addingReplicas.removeAll(partition.getOriginalReplicas());
        change.setReplicas(replicas, targetReplicas, addingReplicas);
    }
}
