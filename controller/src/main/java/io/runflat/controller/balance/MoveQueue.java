package io.runflat.controller.balance;

import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionIndex;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.placement.Move;
import io.runflat.placement.ReassignmentPlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Starts the moves of one plan a few at a time. Only the metadata decides whether a move is running. */
final class MoveQueue {
    private static final int MAX_STARTS_PER_STEP = 500;

    private final MetadataState state;
    /** Returns false if the move is refused. */
    private final Predicate<Move> startMove;

    private List<Move> moves = List.of();
    private final StartPacer pacer;

    MoveQueue(MetadataState state, Predicate<Move> startMove, long stepMs) {
        this.state = state;
        this.startMove = startMove;
        this.pacer = new StartPacer(stepMs);
    }

    void setMoves(List<Move> newMoves) {
        moves = newMoves;
    }

    List<Move> getMoves() {
        return moves;
    }

    void startMoves(long nowMs) {
        if (moves.isEmpty()) {
            return;
        }
        pacer.startStep(nowMs, state);
        Map<Integer, Integer> copyCounts = countRunningCopies();
        int maxCopyCount = state.getBrokerOverrides().getMaxMovesPerBroker();
        List<Move> remaining = new ArrayList<>(moves.size());
        int startCount = 0;
        for (Move move : moves) {
            PartitionInfo partition = state.findPartition(move.partitionId());
            if (partition == null
                    || !ReassignmentPlanner.getFinalReplicas(partition).equals(move.replicas())) {
                continue;
            }
            if (startCount < MAX_STARTS_PER_STEP && tryReserveStart(move, partition, copyCounts, maxCopyCount)) {
                startCount += startMove.test(move) ? 1 : 0;
            } else {
                remaining.add(move);
            }
        }
        moves = remaining;
    }

    private boolean tryReserveStart(
            Move move, PartitionInfo partition, Map<Integer, Integer> copyCounts, int maxCopyCount) {
        if (move.reason() == Move.Reason.REDIRECTION) {
            return true;
        }
        List<Integer> receiverIds = new ArrayList<>(move.directoryIds().keySet());
        for (int brokerId : move.targetReplicas()) {
            if (!move.replicas().contains(brokerId) && !receiverIds.contains(brokerId)) {
                receiverIds.add(brokerId);
            }
        }
        if (receiverIds.isEmpty()) {
            return tryPaceStart(
                    List.of(move.replicas().getFirst(), move.targetReplicas().getFirst()));
        }
        for (int brokerId : receiverIds) {
            if (!move.replicas().contains(brokerId)
                    && evaluateReplica(partition, brokerId) != ReplicaCondition.HEALTHY) {
                return false;
            }
        }
        if (!receiverIds.contains(partition.leader())) {
            receiverIds.add(partition.leader());
        }
        for (int brokerId : receiverIds) {
            // A move that replaces a reassignment must not wait for it: its destination may be the drained broker.
            if (copyCounts.getOrDefault(brokerId, 0) >= maxCopyCount
                    && partition.targetReplicas().isEmpty()) {
                return false;
            }
        }
        if (!tryPaceStart(receiverIds)) {
            return false;
        }
        receiverIds.forEach(brokerId -> copyCounts.merge(brokerId, 1, Integer::sum));
        return true;
    }

    private boolean tryPaceStart(List<Integer> brokerIds) {
        for (int brokerId : brokerIds) {
            if (!pacer.canStart(brokerId)) {
                return false;
            }
        }
        brokerIds.stream().distinct().forEach(pacer::recordStart);
        return true;
    }

    /** Counts each copy at its receiver and at its leader. */
    private Map<Integer, Integer> countRunningCopies() {
        Map<Integer, Integer> counts = new HashMap<>();
        BiConsumer<PartitionInfo, List<Integer>> addCopies = (partition, receiverIds) -> {
            if (!receiverIds.isEmpty()) {
                Stream.concat(receiverIds.stream(), Stream.of(partition.leader()))
                        .distinct()
                        .forEach(brokerId -> counts.merge(brokerId, 1, Integer::sum));
            }
        };
        state.getPartitionIndex()
                .createSelection()
                .addMatches(PartitionIndex.Condition.REASSIGNING)
                .forEach((_, partition) -> addCopies.accept(partition, listReceivers(partition)));
        state.getPlacements()
                .streamDirectoryTargets()
                .filter(target -> target.relocation() != null)
                .forEach(target -> addCopies.accept(
                        Objects.requireNonNull(state.findPartition(target.partitionId())), List.of(target.brokerId())));
        return counts;
    }

    /** A move that copies no data while it waits for an unwritable replica must not delay other moves. */
    private List<Integer> listReceivers(PartitionInfo partition) {
        return partition.targetReplicas().stream().anyMatch(id -> isUnwritable(partition, id))
                ? partition.addingReplicas().stream()
                        .filter(id -> partition.targetReplicas().contains(id)
                                && !partition.getCompleteIsr().contains(id)
                                && !isUnwritable(partition, id))
                        .toList()
                : partition.addingReplicas();
    }

    private boolean isUnwritable(PartitionInfo partition, int brokerId) {
        return evaluateReplica(partition, brokerId).isUnwritable();
    }

    private ReplicaCondition evaluateReplica(PartitionInfo partition, int brokerId) {
        return ReplicaCondition.evaluateCandidate(state.getBroker(brokerId), partition.getDirectoryId(brokerId));
    }
}
