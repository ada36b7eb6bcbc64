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
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Starts the moves of one plan a few at a time. Only the metadata decides whether a move is running. */
final class MoveQueue {
    private static final int MAX_STARTS_PER_STEP = 500;
    /**
     * A handover delays its partition for tens of milliseconds. At this pace, less than 1% of a broker's records are
     * delayed. journal/decisions/balancing.md has the measurements.
     */
    private static final long HANDOVER_INTERVAL_MS = 250;
    /** A broker takes part in one handover per interval and this many replicas. */
    private static final int REPLICAS_PER_HANDOVER = 1_000;

    private final MetadataState state;
    /** Returns false if the move is refused. */
    private final Predicate<Move> startMove;

    private List<Move> moves = List.of();
    private final Map<Integer, Integer> handoverCounts = new HashMap<>();
    private long handoverIntervalStartMs;

    MoveQueue(MetadataState state, Predicate<Move> startMove, long nowMs) {
        this.state = state;
        this.startMove = startMove;
        this.handoverIntervalStartMs = nowMs;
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
        if (nowMs - handoverIntervalStartMs >= HANDOVER_INTERVAL_MS) {
            handoverIntervalStartMs = nowMs;
            handoverCounts.clear();
        }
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
            return tryReserve(
                    List.of(move.replicas().getFirst(), move.targetReplicas().getFirst()),
                    handoverCounts,
                    id -> Math.max(1, state.getPartitionIndex().getReplicaCount(id) / REPLICAS_PER_HANDOVER));
        }
        if (!receiverIds.stream()
                .allMatch(id -> evaluateReplica(partition, id) == ReplicaCondition.HEALTHY
                        || move.replicas().contains(id))) {
            return false;
        }
        receiverIds.add(partition.leader());
        // A move that replaces a reassignment must not wait for it: its destination may be the drained broker.
        int limit = partition.targetReplicas().isEmpty() ? maxCopyCount : Integer.MAX_VALUE;
        return tryReserve(receiverIds, copyCounts, _ -> limit);
    }

    private static boolean tryReserve(List<Integer> brokerIds, Map<Integer, Integer> counts, IntUnaryOperator limits) {
        for (int brokerId : brokerIds) {
            if (counts.getOrDefault(brokerId, 0) >= limits.applyAsInt(brokerId)) {
                return false;
            }
        }
        brokerIds.stream().distinct().forEach(brokerId -> counts.merge(brokerId, 1, Integer::sum));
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
