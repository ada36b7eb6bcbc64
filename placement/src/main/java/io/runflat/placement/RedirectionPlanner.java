package io.runflat.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Changes the running moves that cannot or must not complete. It prefers to cancel one, because only that deletes the
 * partial copy. A later plan then moves the replica again if that is still necessary.
 *
 * <p>If a destination is fenced or its directory fails, a drain gets another one, unless that adds a rack conflict. In
 * that case, and in a rebalance, the move waits until the command is repeated or {@code substitute.grace.period.ms}
 * ends. A move without a request is cancelled, or else redirected like a drain. A copy for balance is also cancelled
 * once a load report shows a producer without idempotence, unless it repairs a rack conflict.
 */
final class RedirectionPlanner {
    private final ClusterModel model;
    private final PlanningInput input;

    RedirectionPlanner(ClusterModel model) {
        this.model = model;
        this.input = model.input;
    }

    void planRedirections() {
        for (PlannedBroker broker : model.brokers) {
            for (DirectorySpace directory : broker.directories) {
                if (directory.spareBytes <= 0 && !broker.info.fenced()) {
                    stopExcessCopies(directory);
                }
            }
        }
        for (PlannedPartition partition : model.partitions) {
            for (int brokerId : partition.info.addingReplicas()) {
                if (partition.targetReplicas.contains(brokerId)
                        && isRedirectable(partition, brokerId)
                        && ReassignmentPlanner.isUnwritable(input.image(), partition.info, brokerId)) {
                    replaceUnwritableDestination(partition, brokerId);
                }
            }
            if (partition.isReassigning() && partition.mustKeepLeader() && isOptionalLeaderRemoval(partition)) {
                cancelMove(partition);
            }
        }
    }

    /** The reason of a running move is not stored, so this excludes each one that may not be for balance. */
    private boolean isOptionalLeaderRemoval(PlannedPartition partition) {
        int leaderId = partition.info.leader();
        if (partition.reason != null
                || partition.pinned
                || input.hasRequest()
                || !partition.info.getRemovingReplicas().contains(leaderId)
                || ReassignmentPlanner.countSharedRacks(input.image(), partition.info.getOriginalReplicas())
                        > ReassignmentPlanner.countSharedRacks(input.image(), partition.replicas)) {
            return false;
        }
        DirectorySpace source = model.getBroker(leaderId).findDirectory(partition.info.getDirectoryId(leaderId));
        return source != null && source.isWritable() && !source.exceedsReportedUse(DirectorySpace.TARGET_USE);
    }

    /** The directory's copies are paused. It keeps the largest ones that fit once the others are deleted. */
    private void stopExcessCopies(DirectorySpace directory) {
        long availableBytes = directory.spareBytes + directory.cancelledBytes;
        List<DirectorySpace.IncomingCopy> copies = new ArrayList<>();
        for (DirectorySpace.IncomingCopy copy : directory.incomingCopies) {
            PlannedPartition partition = copy.partition();
            if (isRedirectable(partition, directory.brokerId)
                    && partition.targetReplicas.contains(directory.brokerId)
                    && !partition.info.getCompleteIsr().contains(directory.brokerId)) {
                availableBytes += copy.storedBytes();
                copies.add(copy);
            } else {
                availableBytes -= copy.getRemainingBytes();
            }
        }
        copies.sort(Comparator.comparingLong(copy -> -copy.partition().load.storedBytes()));
        for (DirectorySpace.IncomingCopy copy : copies) {
            long sizeBytes = copy.storedBytes() + Math.max(1, copy.getRemainingBytes());
            if (sizeBytes <= availableBytes) {
                availableBytes -= sizeBytes;
            } else if (!cancelMove(copy.partition()) && !redirectMove(copy.partition(), directory.brokerId)) {
                model.recordObstacle(DrainPlanner.describeLackOfSpace(copy.partition(), List.of(directory.brokerId)));
            }
        }
    }

    private void replaceUnwritableDestination(PlannedPartition partition, int brokerId) {
        // An available broker has no grace period, so only a request waits for its unwritable directory.
        boolean isExpected = input.expectedBrokerIds().contains(brokerId)
                && (input.hasRequest() || !model.getBroker(brokerId).available);
        if (!isDrainMove(partition)) {
            // An expected broker keeps the moves of a rebalance, which would assign it as many others.
            if ((input.rebalancing() && isExpected) || cancelMove(partition)) {
                return;
            }
        }
        PlannedBroker destination = model.selectDestination(partition, brokerId, /* isOptional= */ false);
        if (destination != null
                && model.isAvailable(partition, destination)
                && !(isExpected && model.addsRackConflict(partition, brokerId, destination))) {
            model.moveReplica(partition, brokerId, destination, Move.Reason.REDIRECTION);
        } else if (isDrainMove(partition) && model.getBroker(brokerId).available) {
            // Only a new replica can use another directory of that broker.
            cancelMove(partition);
        }
    }

    /** An operator's own reassignment is not, nor one that returns a pinned replica to its broker. */
    private boolean isRedirectable(PlannedPartition partition, int brokerId) {
        return partition.isDestination(brokerId)
                && (!partition.pinned
                        || partition.relocating
                        || isDrainMove(partition)
                        || !partition.info.addingReplicas().contains(brokerId));
    }

    private boolean isDrainMove(PlannedPartition partition) {
        return partition.info.getRemovingReplicas().stream()
                .anyMatch(brokerId -> input.drainedBrokerIds().contains(brokerId)
                        || (input.rebalancing() && input.image().overrides().isCordoned(brokerId)));
    }

    private boolean redirectMove(PlannedPartition partition, int brokerId) {
        PlannedBroker destination = model.selectEquivalentDestination(partition, brokerId, /* isOptional= */ false);
        if (destination != null) {
            model.moveReplica(partition, brokerId, destination, Move.Reason.REDIRECTION);
        }
        return destination != null;
    }

    /** Returns false if the cancellation could not complete either, or would lower the replication factor. */
    private boolean cancelMove(PlannedPartition partition) {
        List<Integer> originalIds = partition.info.getOriginalReplicas();
        if (!partition.canCancel() || originalIds.size() != partition.replicas.size()) {
            return false;
        }
        partition.targetReplicas.stream()
                .filter(brokerId -> !originalIds.contains(brokerId))
                .forEach(brokerId -> model.removeReplica(partition, model.getBroker(brokerId)));
        originalIds.stream()
                .filter(brokerId -> !partition.targetReplicas.contains(brokerId))
                .forEach(brokerId -> model.getBroker(brokerId).replicaCount++);
        partition.setTargetReplicas(originalIds, Move.Reason.REDIRECTION);
        return true;
    }
}
