package io.runflat.placement;

import io.runflat.common.DirectoryId;
import io.runflat.metadata.BalancerMode;
import io.runflat.metadata.ReplicaCondition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Evens out the brokers' replica counts, and then their preferred leaders. */
final class CountPlanner {
    /**
     * A count within this fraction of the mean is balanced. journal/decisions/rebalancing.md has the effect on
     * movement.
     */
    private static final double TOLERANCE = 0.05;
    /** Without a request, only a broker below this fraction of the mean starts moves. */
    static final double UNDERFILLED_RATIO = 0.8;

    private final ClusterModel model;
    /** The brokers that may receive replicas, and the full ones, which are only sources. */
    private final List<PlannedBroker> brokers;

    private final double meanCount;
    /** The racks that no replica of a source can enter without a conflict. */
    private final Map<PlannedBroker, BitSet> closedRacks = new HashMap<>();

    private int changedPartitionCount;

    CountPlanner(ClusterModel model) {
        this.model = model;
        this.brokers = model.brokers.stream()
                .filter(broker -> broker.destination
                        || (broker.ringIndex != PlannedBroker.NO_INDEX
                                && ReplicaCondition.evaluateCandidate(broker.info, DirectoryId.NONE)
                                        == ReplicaCondition.FULL))
                .toList();
        this.meanCount = brokers.stream()
                .mapToInt(broker -> broker.replicaCount)
                .average()
                .orElse(0);
    }

    /** Returns whether a broker is far below the mean, and can get a replica from one that has at least two more. */
    boolean canFillBroker() {
        for (PlannedBroker destination : model.destinations) {
            if (destination.replicaCount < UNDERFILLED_RATIO * meanCount
                    && brokers.stream()
                            .filter(source -> isImbalanced(source.replicaCount, destination.replicaCount, meanCount))
                            .anyMatch(source -> source.partitions.stream()
                                    .anyMatch(partition -> canMoveReplica(partition, source, destination)))) {
                return true;
            }
        }
        return false;
    }

    void planMoves() {
        // Every topic then contributes to the moves, and each broker gives up different partitions.
        Random random = new Random(model.input.image().formationId());
        for (PlannedBroker broker : brokers) {
            List<PlannedPartition> partitions = new ArrayList<>(broker.partitions);
            Collections.shuffle(partitions, random);
            broker.partitions.clear();
            broker.partitions.addAll(partitions);
        }
        balanceReplicas(/* keepsPeers= */ true);
        balanceReplicas(/* keepsPeers= */ false);
        if (changedPartitionCount < model.input.maxMoveCount()) {
            balanceLeaders();
        }
    }

    /** Each move lowers the sum of the squared counts, so the loop ends. */
    private void balanceReplicas(boolean keepsPeers) {
        int ringSize = model.brokers.size();
        BitSet exhaustedPairs = new BitSet();
        List<PlannedBroker> ascending = new ArrayList<>(brokers);
        boolean hasMoved = true;
        closedRacks.clear();
        while (hasMoved && changedPartitionCount < model.input.maxMoveCount()) {
            hasMoved = false;
            ascending.sort(Comparator.comparingInt(broker -> broker.replicaCount));
            for (int low = 0; low < ascending.size() && !hasMoved; low++) {
                PlannedBroker destination = ascending.get(low);
                for (int high = ascending.size() - 1; high > low && !hasMoved && destination.destination; high--) {
                    PlannedBroker source = ascending.get(high);
                    if (!isImbalanced(source.replicaCount, destination.replicaCount, meanCount)) {
                        break;
                    }
                    int pairIndex = source.ringIndex * ringSize + destination.ringIndex;
                    if (!exhaustedPairs.get(pairIndex)) {
                        hasMoved = moveAnyReplica(source, destination, keepsPeers);
                        exhaustedPairs.set(pairIndex, !hasMoved);
                    }
                }
            }
        }
    }

    /** Rotates the source's partitions, so that the next search continues after those that were rejected. */
    private boolean moveAnyReplica(PlannedBroker source, PlannedBroker destination, boolean keepsPeers) {
        BitSet closed = closedRacks.computeIfAbsent(source, _ -> new BitSet());
        if (closed.get(destination.rackIndex + 1) || (keepsPeers && !model.haveCommonPeer(source, destination))) {
            return false;
        }
        boolean isRackClosed = true;
        for (int remaining = source.partitions.size(); remaining > 0; remaining--) {
            PlannedPartition partition = source.partitions.remove();
            boolean keepsRacks = !model.addsRackConflict(partition, source.id, destination);
            boolean leavesPeers =
                    keepsRacks && model.countNonPeers(partition, partition.targetReplicas, source.id, destination) > 0;
            isRackClosed &= !keepsRacks;
            if (keepsRacks && !(keepsPeers && leavesPeers) && canMoveReplica(partition, source, destination)) {
                changedPartitionCount += partition.reason == null ? 1 : 0;
                model.moveReplica(partition, source.id, destination, Move.Reason.REPLICA_COUNT);
                if (leavesPeers) {
                    moveOtherReplicas(partition, destination);
                }
                return true;
            }
            source.partitions.add(partition);
        }
        closed.set(destination.rackIndex + 1, isRackClosed);
        return false;
    }

    private boolean canMoveReplica(PlannedPartition partition, PlannedBroker source, PlannedBroker destination) {
        return partition.targetReplicas.contains(source.id)
                && model.canReceiveReplica(partition, destination)
                && !model.addsRackConflict(partition, source.id, destination)
                && model.canMoveReplica(partition, source.id)
                && canReleaseSource(partition, source)
                && model.hasSpace(partition, destination, /* isOptional= */ !model.input.rebalancing())
                && !conflictsWithSpaceRelief(partition, destination);
    }

    /** Also applies to an existing replica, which needs no space to stay, but which a relief may just have removed. */
    private boolean conflictsWithSpaceRelief(PlannedPartition partition, PlannedBroker destination) {
        if (model.input.mode() != BalancerMode.ALL) {
            return false;
        }
        double maxUse = model.input.rebalancing() ? DirectorySpace.HIGH_USE : DirectorySpace.TARGET_USE;
        DirectorySpace current =
                partition.info.replicas().contains(destination.id) ? model.findDirectory(partition, destination) : null;
        return (current == null ? destination.directories : List.of(current))
                .stream().allMatch(directory -> directory.exceedsUse(maxUse, partition.load.storedBytes()));
    }

    /** A writable source stays in the ISR, so its move does not complete, while fewer than k targets are writable. */
    private boolean canReleaseSource(PlannedPartition partition, PlannedBroker source) {
        int writableCount = 0;
        for (int brokerId : partition.targetReplicas) {
            writableCount += model.getBroker(brokerId).destination ? 1 : 0;
        }
        return !source.destination
                || writableCount == partition.targetReplicas.size()
                || writableCount >= partition.info.minInsyncReplicas();
    }

    /** Follows a replica that has left its peers with the other replicas, as far as that also improves the balance. */
    private void moveOtherReplicas(PlannedPartition partition, PlannedBroker first) {
        List<Integer> movedIds = new ArrayList<>(List.of(first.id));
        for (int sourceId : partition.targetReplicas) {
            PlannedBroker source = model.getBroker(sourceId);
            if (movedIds.contains(sourceId) || !brokers.contains(source)) {
                continue;
            }
            model.destinations.stream()
                    .filter(broker -> broker.replicaCount + 2 <= source.replicaCount
                            && model.countNonPeers(partition, movedIds, sourceId, broker) == 0
                            && canMoveReplica(partition, source, broker))
                    .min(Comparator.comparingInt(broker -> broker.replicaCount))
                    .ifPresent(destination -> {
                        model.moveReplica(partition, sourceId, destination, Move.Reason.REPLICA_COUNT);
                        movedIds.add(destination.id);
                    });
        }
    }

    /** Only reorders replicas. Without a request, it leaves the other partitions' leaders to the load. */
    private void balanceLeaders() {
        Map<Integer, Integer> leaderCounts = new HashMap<>();
        brokers.forEach(broker -> leaderCounts.put(broker.id, 0));
        List<PlannedPartition> movable = new ArrayList<>();
        for (PlannedPartition partition : model.partitions) {
            if (leaderCounts.computeIfPresent(partition.targetReplicas.getFirst(), (_, count) -> count + 1) != null
                    && (model.input.rebalancing() || partition.reason != null)
                    && model.canMoveReplica(partition, partition.info.leader())) {
                movable.add(partition);
            }
        }
        double meanLeaderCount = leaderCounts.values().stream()
                .mapToInt(count -> count)
                .average()
                .orElse(0);
        boolean hasChanged = true;
        while (hasChanged) {
            hasChanged = false;
            for (PlannedPartition partition : movable) {
                int leaderId = partition.targetReplicas.getFirst();
                int successorId = leaderId;
                for (int brokerId : partition.targetReplicas) {
                    if (leaderCounts.getOrDefault(brokerId, Integer.MAX_VALUE)
                            < leaderCounts.getOrDefault(successorId, 0)) {
                        successorId = brokerId;
                    }
                }
                if (isImbalanced(
                        leaderCounts.getOrDefault(leaderId, 0),
                        leaderCounts.getOrDefault(successorId, 0),
                        meanLeaderCount)) {
                    partition.setLeader(successorId, Move.Reason.REPLICA_COUNT);
                    leaderCounts.merge(leaderId, -1, Integer::sum);
                    leaderCounts.merge(successorId, 1, Integer::sum);
                    hasChanged = true;
                }
            }
        }
    }

    static boolean isImbalanced(int sourceCount, int destinationCount, double meanCount) {
        return sourceCount - destinationCount >= 2
                && (sourceCount > meanCount * (1 + TOLERANCE) || destinationCount < meanCount * (1 - TOLERANCE));
    }
}
