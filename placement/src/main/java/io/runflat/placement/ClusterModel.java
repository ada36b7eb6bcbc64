package io.runflat.placement;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.LoadReport;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The assignments and the disk space of the cluster once the running and the planned moves are complete. The steps of
 * one plan change it in turn. Each added replica reserves its size in one directory. Space that a move frees serves no
 * move of the same plan, so the moves fit in any order.
 */
final class ClusterModel {
    private record ReplicaId(PartitionId partitionId, int brokerId) {}

    final PlanningInput input;
    /** In ascending order of ID. */
    final List<PlannedBroker> brokers = new ArrayList<>();
    /** The brokers that may receive replicas. */
    final List<PlannedBroker> destinations = new ArrayList<>();
    /** In ascending order of ID. */
    final List<PlannedPartition> partitions = new ArrayList<>();

    private final BrokerRing ring;
    private final Map<Integer, PlannedBroker> brokersById = new HashMap<>();
    private final Map<TopicId, PlannedPartition[]> partitionsByTopic = new HashMap<>();
    private final Map<Integer, BitSet[]> peersByReplicationFactor = new HashMap<>();
    private final Map<ReplicaId, LoadReport.Copy> reportedCopies = new LinkedHashMap<>();
    private final BitSet replicationFactors = new BitSet();
    private @Nullable String obstacle;

    ClusterModel(PlanningInput input, LoadTracker load) {
        this.input = input;
        ClusterImage image = input.image();
        this.ring = new BrokerRing(image.brokers().values().stream()
                .filter(broker -> !input.drainedBrokerIds().contains(broker.id())
                        && !image.overrides().isCordoned(broker.id()))
                .toList());
        addBrokers(load);
        addPartitions(load);
        reserveRunningCopies(load);
    }

    private void addBrokers(LoadTracker load) {
        Map<String, Integer> rackIndexes = new HashMap<>();
        for (BrokerInfo info : input.image().brokers().values()) {
            int rackIndex = info.rack() == null
                    ? PlannedBroker.NO_INDEX
                    : rackIndexes.computeIfAbsent(info.rack(), _ -> rackIndexes.size());
            LoadTracker.BrokerSpace space = load.findSpace(info);
            var broker = new PlannedBroker(
                    info, rackIndex, input.maxReplicaCounts().getOrDefault(info.id(), Long.MAX_VALUE), space);
            broker.ringIndex = ring.getBrokers().indexOf(info);
            broker.destination = broker.ringIndex != PlannedBroker.NO_INDEX
                    && (broker.available || input.isExpectedByRequest(broker.id));
            brokers.add(broker);
            brokersById.put(broker.id, broker);
            if (broker.destination) {
                destinations.add(broker);
            }
            if (space != null) {
                space.copies().forEach(copy -> reportedCopies.put(new ReplicaId(copy.partitionId(), broker.id), copy));
            }
        }
    }

    private void addPartitions(LoadTracker load) {
        boolean arePinsUnknown = input.image().clusterVersion() < ClusterVersion.BALANCING && !input.rebalancing();
        for (TopicInfo topic : input.image().topics().values()) {
            BitSet pinnedIndexes = input.placements().getPinnedIndexes(topic.id());
            IntFunction<PartitionLoad> loads = load.getLoads(topic.id());
            PlannedPartition[] planned = new PlannedPartition[topic.partitions().size()];
            Arrays.setAll(
                    planned,
                    index -> new PlannedPartition(
                            topic, index, loads.apply(index), arePinsUnknown || pinnedIndexes.get(index)));
            partitionsByTopic.put(topic.id(), planned);
            Collections.addAll(partitions, planned);
        }
        input.placements().streamDirectoryTargets().forEach(target -> {
            PlannedPartition partition = findPartition(target.partitionId());
            if (partition != null
                    && (target.relocation() != null || partition.replicas.size() < target.replicationFactor())) {
                partition.relocating = true;
            }
        });
        for (PlannedPartition partition : partitions) {
            replicationFactors.set(partition.replicas.size());
            for (int brokerId : partition.replicas) {
                PlannedBroker broker = getBroker(brokerId);
                broker.partitions.add(partition);
                broker.replicaCount++;
                DirectorySpace directory = findDirectory(partition, broker);
                if (directory != null) {
                    directory.replicaCount++;
                }
            }
        }
    }

    private void reserveRunningCopies(LoadTracker load) {
        Set<ReplicaId> replicaIds = new LinkedHashSet<>(reportedCopies.keySet());
        load.getAdditions()
                .forEach(addition -> replicaIds.add(new ReplicaId(addition.partitionId(), addition.brokerId())));
        for (PlannedPartition partition : partitions) {
            if (!partition.isSettled()) {
                for (int brokerId : partition.info.replicas()) {
                    if (!partition.replicas.contains(brokerId)) {
                        recordLeavingReplica(partition, brokerId);
                    } else if (partition.isDestination(brokerId)
                            && !partition.info.getCompleteIsr().contains(brokerId)) {
                        replicaIds.add(new ReplicaId(partition.id, brokerId));
                    }
                }
            }
        }
        for (ReplicaId replicaId : replicaIds) {
            PlannedPartition partition = findPartition(replicaId.partitionId());
            if (partition != null && partition.replicas.contains(replicaId.brokerId())) {
                reserveRunningCopy(partition, getBroker(replicaId.brokerId()));
            } else if (partition == null || !partition.info.replicas().contains(replicaId.brokerId())) {
                recordDeletedCopy(replicaId);
            }
        }
        input.placements().streamDirectoryTargets().forEach(this::reserveRelocation);
    }

    private void reserveRunningCopy(PlannedPartition partition, PlannedBroker broker) {
        DirectorySpace directory = findDirectory(partition, broker);
        if (directory == null) {
            directory = broker.selectDirectory(0, /* isOptional= */ false);
        }
        if (directory != null) {
            LoadReport.Copy reported = reportedCopies.get(new ReplicaId(partition.id, broker.id));
            var copy = new DirectorySpace.IncomingCopy(partition, reported == null ? 0 : reported.storedBytes());
            directory.incomingCopies.add(copy);
            directory.freeBytes -= copy.getRemainingBytes();
        }
    }

    private void reserveRelocation(MetadataRecord.DirectoryTarget target) {
        PlannedPartition partition = findPartition(target.partitionId());
        DirectorySpace directory = findTargetDirectory(target);
        if (partition != null && directory != null && target.relocation() != null) {
            directory.freeBytes -= partition.load.storedBytes();
            directory.replicaCount++;
        }
    }

    private void recordLeavingReplica(PlannedPartition partition, int brokerId) {
        DirectorySpace directory = findDirectory(partition, getBroker(brokerId));
        if (directory != null && partition.info.findSubstitute(brokerId) == null) {
            LoadReport.Copy copy = reportedCopies.get(new ReplicaId(partition.id, brokerId));
            long sizeBytes = copy != null
                    ? copy.storedBytes()
                    : partition.info.isComplete(brokerId) ? partition.load.storedBytes() : 0;
            directory.leavingBytes += sizeBytes;
            directory.cancelledBytes += partition.replicas.stream().anyMatch(partition::isDestination) ? 0 : sizeBytes;
        }
    }

    /** The report precedes the deletion. */
    private void recordDeletedCopy(ReplicaId replicaId) {
        LoadReport.Copy copy = reportedCopies.get(replicaId);
        DirectorySpace directory =
                copy == null ? null : getBroker(replicaId.brokerId()).findDirectory(copy.directoryId());
        if (copy != null && directory != null) {
            directory.leavingBytes += copy.storedBytes();
            directory.cancelledBytes += copy.storedBytes();
        }
    }

    PlannedBroker getBroker(int brokerId) {
        return Objects.requireNonNull(brokersById.get(brokerId), "The broker of a replica is not registered");
    }

    @Nullable
    PlannedPartition findPartition(PartitionId partitionId) {
        PlannedPartition[] planned = partitionsByTopic.get(partitionId.topicId());
        return planned == null || partitionId.index() >= planned.length ? null : planned[partitionId.index()];
    }

    @Nullable
    DirectorySpace findTargetDirectory(MetadataRecord.DirectoryTarget target) {
        return input.image().brokers().containsKey(target.brokerId())
                ? getBroker(target.brokerId()).findDirectory(target.directoryId())
                : null;
    }

    /** Returns the directory in which the replica is, or is due. */
    @Nullable
    DirectorySpace findDirectory(PlannedPartition partition, PlannedBroker broker) {
        if (broker.directories.size() == 1) {
            return broker.directories.getFirst();
        }
        DirectorySpace directory = broker.findDirectory(
                partition.directoryIds.getOrDefault(broker.id, partition.info.getDirectoryId(broker.id)));
        if (directory != null) {
            return directory;
        }
        LoadReport.Copy copy = reportedCopies.get(new ReplicaId(partition.id, broker.id));
        MetadataRecord.DirectoryTarget target = input.placements().findDirectoryTarget(partition.id, broker.id);
        return broker.findDirectory(copy != null ? copy.directoryId() : target != null ? target.directoryId() : null);
    }

    /** Ignores the disk space. An existing replica stays in its directory, so that must be writable. */
    boolean canReceiveReplica(PlannedPartition partition, PlannedBroker broker) {
        return broker.destination
                && broker.replicaCount < broker.maxReplicaCount
                && !partition.targetReplicas.contains(broker.id)
                && (!partition.info.replicas().contains(broker.id)
                        || input.isExpectedByRequest(broker.id)
                        || !ReassignmentPlanner.isUnwritable(input.image(), partition.info, broker.id));
    }

    /** Returns whether a move for balance may remove the replica. A rebalance also changes unsettled partitions. */
    boolean canMoveReplica(PlannedPartition partition, int brokerId) {
        return input.rebalancing()
                ? !partition.pinned && !partition.relocating && !partition.isCancelling()
                : partition.canMoveAutomatically(brokerId);
    }

    /** Returns whether any partition can move between the two and keep its peers. */
    boolean haveCommonPeer(PlannedBroker first, PlannedBroker second) {
        return replicationFactors.stream()
                .anyMatch(factor -> factor == 1 || getPeers(factor, first).intersects(getPeers(factor, second)));
    }

    private BitSet getPeers(int replicationFactor, PlannedBroker broker) {
        return peersByReplicationFactor
                .computeIfAbsent(replicationFactor, factor -> ring.computePeers(input.width(), factor))[
                broker.ringIndex];
    }

    boolean hasSpace(PlannedPartition partition, PlannedBroker broker, boolean isOptional) {
        if (!partition.info.replicas().contains(broker.id)) {
            return broker.selectDirectory(partition.load.storedBytes(), isOptional) != null;
        }
        DirectorySpace directory = findDirectory(partition, broker);
        return directory == null
                || partition.info.getCompleteIsr().contains(broker.id)
                || (directory.spareBytes > 0 && directory.canStore(partition.load.storedBytes(), isOptional));
    }

    /** A substitute or a former destination may have its replica in an unhealthy directory beside a healthy one. */
    boolean isAvailable(PlannedPartition partition, PlannedBroker broker) {
        return partition.info.replicas().contains(broker.id)
                ? ReassignmentPlanner.evaluateTarget(input.image(), partition.info, broker.id)
                        == ReplicaCondition.HEALTHY
                : broker.available;
    }

    /** Counts the other target replicas in the rack of {@code candidate}, as the replacement of {@code sourceId}. */
    int countRackConflicts(PlannedPartition partition, int sourceId, PlannedBroker candidate) {
        int conflictCount = 0;
        for (int brokerId : partition.targetReplicas) {
            if (brokerId != sourceId
                    && candidate.rackIndex != PlannedBroker.NO_INDEX
                    && candidate.rackIndex == getBroker(brokerId).rackIndex) {
                conflictCount++;
            }
        }
        return conflictCount;
    }

    boolean addsRackConflict(PlannedPartition partition, int sourceId, PlannedBroker candidate) {
        return countRackConflicts(partition, sourceId, candidate)
                > countRackConflicts(partition, sourceId, getBroker(sourceId));
    }

    /** Counts those of {@code brokerIds}, except {@code sourceId}, that are not peers of {@code candidate}. */
    int countNonPeers(PlannedPartition partition, List<Integer> brokerIds, int sourceId, PlannedBroker candidate) {
        BitSet peers = getPeers(partition.replicas.size(), candidate);
        int count = 0;
        for (int brokerId : brokerIds) {
            int ringIndex = getBroker(brokerId).ringIndex;
            count += brokerId == sourceId || ringIndex == PlannedBroker.NO_INDEX || peers.get(ringIndex) ? 0 : 1;
        }
        return count;
    }

    /**
     * Returns the brokers that can replace {@code sourceId} with the fewest rack conflicts, whatever their space: a
     * move rather waits for space than gives up a rack.
     */
    List<PlannedBroker> listCandidates(PlannedPartition partition, int sourceId) {
        List<PlannedBroker> candidates = new ArrayList<>();
        int lowestCount = Integer.MAX_VALUE;
        for (PlannedBroker broker : destinations) {
            if (canReceiveReplica(partition, broker)) {
                int conflictCount = countRackConflicts(partition, sourceId, broker);
                if (conflictCount < lowestCount) {
                    candidates.clear();
                    lowestCount = conflictCount;
                }
                if (conflictCount == lowestCount) {
                    candidates.add(broker);
                }
            }
        }
        return candidates;
    }

    /** Selects a {@linkplain #listCandidates candidate} with space: a healthy one, then a peer, then the emptiest. */
    @Nullable
    PlannedBroker selectDestination(PlannedPartition partition, int sourceId, boolean isOptional) {
        PlannedBroker best = null;
        long lowestCost = Long.MAX_VALUE;
        for (PlannedBroker broker : listCandidates(partition, sourceId)) {
            long cost = (isAvailable(partition, broker) ? 0 : 1L << 48)
                    + ((long) countNonPeers(partition, partition.targetReplicas, sourceId, broker) << 32)
                    + broker.replicaCount;
            if (cost < lowestCost && hasSpace(partition, broker, isOptional)) {
                best = broker;
                lowestCost = cost;
            }
        }
        return best;
    }

    /** Like {@link #selectDestination}, but only if that is healthy and adds no rack conflict. */
    @Nullable
    PlannedBroker selectEquivalentDestination(PlannedPartition partition, int sourceId, boolean isOptional) {
        PlannedBroker destination = selectDestination(partition, sourceId, isOptional);
        return destination != null
                        && isAvailable(partition, destination)
                        && !addsRackConflict(partition, sourceId, destination)
                ? destination
                : null;
    }

    /** {@code destination} takes the position of {@code sourceId}, and must {@linkplain #hasSpace have space}. */
    void moveReplica(PlannedPartition partition, int sourceId, PlannedBroker destination, Move.Reason reason) {
        removeReplica(partition, getBroker(sourceId));
        long sizeBytes = partition.load.storedBytes();
        DirectorySpace directory;
        if (partition.info.replicas().contains(destination.id)) {
            directory = findDirectory(partition, destination);
        } else {
            directory = destination.selectDirectory(sizeBytes, /* isOptional= */ true);
            if (directory == null) {
                directory = Objects.requireNonNull(destination.selectDirectory(sizeBytes, /* isOptional= */ false));
            }
            partition.setDirectoryId(destination.id, directory.id);
        }
        if (directory != null) {
            directory.replicaCount++;
            if (partition.info.getCompleteIsr().contains(destination.id)) {
                directory.leavingBytes -= sizeBytes;
            } else {
                directory.freeBytes -= sizeBytes;
            }
        }
        destination.partitions.add(partition);
        destination.replicaCount++;
        List<Integer> brokerIds = new ArrayList<>(partition.targetReplicas);
        Collections.replaceAll(brokerIds, sourceId, destination.id);
        partition.setTargetReplicas(brokerIds, reason);
    }

    /** Updates the counts and the space. The caller changes the target replicas. */
    void removeReplica(PlannedPartition partition, PlannedBroker broker) {
        DirectorySpace directory = findDirectory(partition, broker);
        broker.replicaCount--;
        if (directory != null) {
            directory.replicaCount--;
            if (partition.directoryIds.containsKey(broker.id)) {
                directory.freeBytes += partition.load.storedBytes();
                partition.setDirectoryId(broker.id, null);
            } else {
                directory.leavingBytes += partition.load.storedBytes();
            }
        }
    }

    void recordObstacle(String description) {
        if (obstacle == null) {
            obstacle = description;
        }
    }

    boolean hasChanges() {
        return partitions.stream().anyMatch(partition -> partition.reason != null);
    }

    Plan createPlan(Plan.@Nullable Imbalance imbalance) {
        List<Move> moves = new ArrayList<>();
        for (PlannedPartition partition : partitions) {
            if (partition.reason != null && !partition.targetReplicas.equals(partition.replicas)) {
                moves.add(new Move(
                        partition.id,
                        partition.topic,
                        partition.replicas,
                        List.copyOf(partition.targetReplicas),
                        partition.directoryIds,
                        partition.reason));
            }
        }
        moves.sort(Comparator.comparing(Move::reason));
        return new Plan(
                List.copyOf(moves.subList(0, Math.min(moves.size(), input.maxMoveCount()))), obstacle, imbalance);
    }
}
