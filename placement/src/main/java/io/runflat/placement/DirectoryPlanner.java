package io.runflat.placement;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.PartitionInfo;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Moves replicas out of nearly full directories, and among the directories of one broker.
 *
 * <p>The latter is a <em>relocation</em>: one reassignment removes the replica, and a second adds it again. Another
 * broker holds it meanwhile if one can. Otherwise the partition must have a replica to spare.
 */
public final class DirectoryPlanner {
    /** A brief lack of space moves nothing. */
    private static final int REQUIRED_HIGH_USE_REPORT_COUNT = 4;

    private final ClusterModel model;

    DirectoryPlanner(ClusterModel model) {
        this.model = model;
    }

    /** Returns whether the other replicas keep both the commit quorum and a redundant copy. */
    public static boolean canSpareReplica(PartitionInfo partition) {
        return partition.getOriginalReplicas().size()
                > Math.max(PartitionInfo.MIN_QUORUM_SIZE, partition.minInsyncReplicas());
    }

    void planRequestedMoves() {
        model.input.placements().streamDirectoryTargets().forEach(target -> {
            PlannedPartition partition = model.findPartition(target.partitionId());
            DirectorySpace directory = model.findTargetDirectory(target);
            if (!target.requested()
                    || partition == null
                    || directory == null
                    || partition.reason != null
                    || partition.isReassigning()
                    || partition.relocating
                    || !partition.replicas.contains(target.brokerId())) {
                return;
            }
            if (!directory.canStore(partition.load.storedBytes(), /* isOptional= */ false)) {
                model.recordObstacle(DrainPlanner.describeLackOfSpace(partition, List.of(target.brokerId())));
            } else if (!relocateReplica(partition, directory, Move.Reason.REQUESTED_DIRECTORY)) {
                model.recordObstacle(partition + " changes its directory on broker " + target.brokerId()
                        + " once that is healthy, and enough other brokers can hold the partition meanwhile");
            }
        });
    }

    void planSpaceRelief(LoadTracker load) {
        for (PlannedBroker broker : model.brokers) {
            if (load.hasUnreportedRemoval(broker.id)) {
                load.postponedReliefBrokerIds.add(broker.id);
                continue;
            }
            boolean isContinuing = load.postponedReliefBrokerIds.remove(broker.id)
                    || model.input.unfinishedReasons().contains(Move.Reason.DISK_SPACE);
            for (DirectorySpace directory : broker.directories) {
                boolean needsRelief = directory.highUseReportCount >= REQUIRED_HIGH_USE_REPORT_COUNT
                        && directory.exceedsUse(DirectorySpace.HIGH_USE, 0);
                if ((needsRelief || isContinuing)
                        && !broker.info.fenced()
                        && directory.health != DirectoryHealth.FAILED) {
                    relieveDirectory(broker, directory);
                }
            }
        }
    }

    private void relieveDirectory(PlannedBroker broker, DirectorySpace directory) {
        if (!directory.exceedsUse(DirectorySpace.TARGET_USE, 0)) {
            return;
        }
        List<PlannedPartition> partitions = listReplicas(broker, directory).stream()
                .filter(partition -> canReplaceReplica(partition, broker.id)
                        && (partition.load.storedBytes() > 0 || directory.spareBytes < 0))
                .sorted(Comparator.comparingLong(partition -> -partition.load.storedBytes()))
                .toList();
        for (PlannedPartition partition : partitions) {
            if (!directory.exceedsUse(DirectorySpace.TARGET_USE, 0)) {
                return;
            }
            PlannedBroker destination = model.selectEquivalentDestination(partition, broker.id, /* isOptional= */ true);
            DirectorySpace sibling = broker.selectDirectory(partition.load.storedBytes(), /* isOptional= */ true);
            if (destination != null) {
                model.moveReplica(partition, broker.id, destination, Move.Reason.DISK_SPACE);
            } else if (sibling != null && !sibling.equals(directory)) {
                relocateReplica(partition, sibling, Move.Reason.DISK_SPACE);
            }
        }
        if (directory.exceedsUse(DirectorySpace.HIGH_USE, 0)) {
            model.recordObstacle("Directory " + directory.id + " of broker " + broker.id
                    + " is nearly full, and its replicas are pinned, fit nowhere else or wait for other replicas");
        }
    }

    /** Fills a directory that has far fewer replicas than the others of its broker. */
    void planCountBalance() {
        boolean isContinuing =
                model.input.rebalancing() || model.input.unfinishedReasons().contains(Move.Reason.DIRECTORY_COUNT);
        for (PlannedBroker broker : model.destinations) {
            List<DirectorySpace> directories = broker.directories.stream()
                    .filter(directory -> directory.health == DirectoryHealth.HEALTHY)
                    .toList();
            double meanCount = directories.stream()
                    .mapToInt(directory -> directory.replicaCount)
                    .average()
                    .orElse(0);
            if (directories.size() > 1
                    && (isContinuing
                            || directories.stream()
                                    .anyMatch(directory ->
                                            directory.replicaCount + 1 < CountPlanner.UNDERFILLED_RATIO * meanCount))) {
                balanceDirectories(broker, meanCount);
            }
        }
    }

    private void balanceDirectories(PlannedBroker broker, double meanCount) {
        for (PlannedPartition partition : broker.listPartitions()) {
            DirectorySpace source = model.findDirectory(partition, broker);
            DirectorySpace destination = broker.selectDirectory(partition.load.storedBytes(), /* isOptional= */ true);
            if (source != null
                    && destination != null
                    && source.replicaCount > meanCount
                    && CountPlanner.isImbalanced(source.replicaCount, destination.replicaCount, meanCount)
                    && partition.reason == null
                    && partition.isSettled()
                    && model.canMoveReplica(partition, broker.id)) {
                relocateReplica(partition, destination, Move.Reason.DIRECTORY_COUNT);
            }
        }
    }

    private List<PlannedPartition> listReplicas(PlannedBroker broker, DirectorySpace directory) {
        return broker.listPartitions().stream()
                .filter(partition -> partition.reason == null
                        && !partition.pinned
                        && directory.equals(model.findDirectory(partition, broker)))
                .toList();
    }

    /**
     * Returns whether a move that first adds a replica can complete, which needs {@code min.insync.replicas} complete
     * ISR members. The replica of {@code brokerId} itself may be outside the ISR, as it is in a full directory.
     */
    private boolean canReplaceReplica(PlannedPartition partition, int brokerId) {
        PartitionInfo info = partition.info;
        long copyCount = streamPeers(partition, brokerId)
                .filter(id -> info.getCompleteIsr().contains(id) && keepsCopy(partition, id))
                .count();
        return !partition.isReassigning()
                && !partition.relocating
                && !info.recovering()
                && info.substitutes().isEmpty()
                && copyCount >= Math.min(info.getRequiredCopyCount(), partition.replicas.size()) - 1
                && streamPeers(partition, brokerId)
                        .allMatch(id -> info.isComplete(id) || !info.isr().contains(id));
    }

    /** A full leader stays until a peer can take over, so full replicas move in turn, from outside the ISR inwards. */
    private boolean canRemoveReplica(PlannedPartition partition, int brokerId) {
        return streamPeers(partition, brokerId).allMatch(partition.info.getCompleteIsr()::contains)
                && (brokerId != partition.info.leader()
                        || streamPeers(partition, brokerId)
                                .anyMatch(id -> model.isAvailable(partition, model.getBroker(id))));
    }

    private boolean keepsCopy(PlannedPartition partition, int brokerId) {
        return ReassignmentPlanner.evaluateTarget(model.input.image(), partition.info, brokerId)
                .servesCopies();
    }

    private static Stream<Integer> streamPeers(PlannedPartition partition, int brokerId) {
        return partition.replicas.stream().filter(id -> id != brokerId);
    }

    private boolean relocateReplica(PlannedPartition partition, DirectorySpace directory, Move.Reason reason) {
        PlannedBroker broker = model.getBroker(directory.brokerId);
        // An older cluster version cannot record that the removed replica must return.
        if (model.input.image().clusterVersion() < ClusterVersion.BALANCING
                || !broker.destination
                || !broker.info.isHealthy(directory.id)
                || !canReplaceReplica(partition, broker.id)
                || !streamPeers(partition, broker.id).allMatch(id -> keepsCopy(partition, id))) {
            return false;
        }
        boolean canSpareReplica = canSpareReplica(partition.info);
        PlannedBroker temporary = model.selectDestination(partition, broker.id, /* isOptional= */ true);
        if (temporary != null
                && model.isAvailable(partition, temporary)
                && !(canSpareReplica && model.addsRackConflict(partition, broker.id, temporary))) {
            model.moveReplica(partition, broker.id, temporary, reason);
        } else if (canSpareReplica && canRemoveReplica(partition, broker.id)) {
            model.removeReplica(partition, broker);
            partition.setTargetReplicas(
                    partition.replicas.stream().filter(id -> id != broker.id).toList(), reason);
        } else {
            return false;
        }
        partition.setDirectoryId(broker.id, directory.id);
        partition.relocating = true;
        directory.freeBytes -= partition.load.storedBytes();
        directory.replicaCount++;
        return true;
    }
}
