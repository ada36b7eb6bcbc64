package io.runflat.placement;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Plans the moves that are needed for safety or by request: off drained brokers, and out of shared racks. */
final class DrainPlanner {
    private static final Comparator<PlannedPartition> LARGEST_FIRST =
            Comparator.comparingLong(partition -> -partition.load.storedBytes());

    private final ClusterModel model;

    DrainPlanner(ClusterModel model) {
        this.model = model;
    }

    static String describeLackOfSpace(PlannedPartition partition, List<Integer> brokerIds) {
        return partition + " needs " + partition.load.storedBytes() + " bytes, but the directories of brokers "
                + brokerIds + " are nearly full";
    }

    /** Replaces every replica of the broker, the largest first. Moves another one only to make room. */
    void planDrain(PlannedBroker source) {
        for (PlannedPartition partition :
                source.listPartitions().stream().sorted(LARGEST_FIRST).toList()) {
            if (partition.isCancelling() || partition.relocating) {
                continue;
            }
            PlannedBroker destination = model.selectDestination(partition, source.id, /* isOptional= */ false);
            List<PlannedBroker> candidates =
                    destination == null ? model.listCandidates(partition, source.id) : List.of();
            if (destination != null) {
                model.moveReplica(partition, source.id, destination, Move.Reason.DRAIN);
            } else if (candidates.isEmpty()) {
                model.recordObstacle("The replica of " + partition + " on broker " + source.id
                        + " has no destination: the partition needs " + partition.replicas.size()
                        + " brokers, and only " + listIds(model.destinations)
                        + " are available, have free space and are not cordoned");
            } else if (!makeRoom(partition, candidates)) {
                model.recordObstacle(describeLackOfSpace(partition, listIds(candidates)));
            }
        }
    }

    private static List<Integer> listIds(List<PlannedBroker> brokers) {
        return brokers.stream().map(broker -> broker.id).toList();
    }

    /**
     * Reserves space that running moves will free, or else moves smaller replicas out of the directory that lacks the
     * least. A later plan moves {@code partition} itself. Returns false if the space is still missing.
     */
    private boolean makeRoom(PlannedPartition partition, List<PlannedBroker> candidates) {
        long sizeBytes = partition.load.storedBytes();
        List<DirectorySpace> directories = candidates.stream()
                .flatMap(broker -> broker.directories.stream())
                .filter(DirectorySpace::isWritable)
                .sorted(Comparator.comparingLong(directory -> directory.getMissingBytes(sizeBytes)))
                .toList();
        for (DirectorySpace directory : directories) {
            if (directory.getMissingBytes(sizeBytes) <= 0 || evictReplicas(directory, sizeBytes)) {
                directory.reserveLater(sizeBytes);
                return true;
            }
        }
        return false;
    }

    /** Changes nothing unless the evictions free enough for {@code sizeBytes}. */
    private boolean evictReplicas(DirectorySpace directory, long sizeBytes) {
        PlannedBroker source = model.getBroker(directory.brokerId);
        long missingBytes = directory.getMissingBytes(sizeBytes);
        long otherFreeBytes = model.destinations.stream()
                .filter(broker -> broker.id != source.id)
                .flatMap(broker -> broker.directories.stream())
                .mapToLong(other -> Math.clamp(other.freeBytes, 0, sizeBytes))
                .sum();
        if (otherFreeBytes < missingBytes) {
            return false;
        }
        List<PlannedPartition> evictable = source.listPartitions().stream()
                .filter(other -> other.reason == null
                        && !other.pinned
                        && other.isSettled()
                        && other.load.storedBytes() > 0
                        && other.load.storedBytes() < sizeBytes
                        && directory.equals(model.findDirectory(other, source)))
                .sorted(LARGEST_FIRST)
                .toList();
        Map<PlannedPartition, PlannedBroker> evictions = new LinkedHashMap<>();
        for (int index = 0; index < evictable.size() && directory.getMissingBytes(sizeBytes) > 0; index++) {
            PlannedPartition other = evictable.get(index);
            PlannedBroker destination = model.selectEquivalentDestination(other, source.id, /* isOptional= */ false);
            if (destination != null) {
                model.moveReplica(other, source.id, destination, Move.Reason.DRAIN);
                evictions.put(other, destination);
            }
        }
        if (directory.getMissingBytes(sizeBytes) <= 0) {
            return true;
        }
        evictions.forEach((other, destination) -> {
            model.moveReplica(other, destination.id, source, Move.Reason.DRAIN);
            other.reason = null;
        });
        return false;
    }

    void planRackRepairs() {
        for (PlannedPartition partition : model.partitions) {
            for (int sourceId : partition.targetReplicas.reversed()) {
                int conflictCount = model.countRackConflicts(partition, sourceId, model.getBroker(sourceId));
                if (conflictCount > 0 && model.canMoveReplica(partition, sourceId)) {
                    PlannedBroker destination = model.selectDestination(partition, sourceId, /* isOptional= */ false);
                    if (destination != null
                            && model.countRackConflicts(partition, sourceId, destination) < conflictCount) {
                        model.moveReplica(partition, sourceId, destination, Move.Reason.RACK_CONFLICT);
                    }
                }
            }
        }
    }
}
