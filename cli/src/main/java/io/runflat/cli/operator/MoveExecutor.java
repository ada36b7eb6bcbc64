package io.runflat.cli.operator;

import io.runflat.controller.placement.ReassignmentPlanner;
import io.runflat.controller.placement.ReassignmentPlanner.Move;
import io.runflat.controller.protocol.AlterReassignmentsRequest;
import io.runflat.controller.protocol.AlterReassignmentsRequest.Reassignment;
import io.runflat.controller.protocol.ControllerError;
import io.runflat.controller.protocol.Outcome;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Starts the moves of a plan a few at a time. Only the metadata decides whether a move has started or ended. */
final class MoveExecutor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_MOVES_PER_REQUEST = 500;

    /** The next iteration repeats the move or drops it. */
    private static final Set<ControllerError> TRANSIENT_ERRORS = EnumSet.of(
            ControllerError.TIMED_OUT, ControllerError.THROTTLING_QUOTA_EXCEEDED, ControllerError.UNKNOWN_TOPIC_ID);

    private final ClusterConnection cluster;
    private final List<Move> pendingMoves;
    private final int maxMovesPerBroker;
    private final Predicate<NamedPartition> isUnfinished;
    private final Consumer<String> progress;

    MoveExecutor(
            ClusterConnection cluster,
            List<Move> moves,
            int maxMovesPerBroker,
            Predicate<NamedPartition> isUnfinished,
            Consumer<String> progress) {
        this.cluster = cluster;
        this.pendingMoves = new ArrayList<>(moves);
        this.maxMovesPerBroker = maxMovesPerBroker;
        this.isUnfinished = isUnfinished;
        this.progress = progress;
    }

    /** Returns false if moves remain after {@code timeoutNanos}. */
    boolean executeMoves(long timeoutNanos) throws InterruptedException {
        long startNanos = System.nanoTime();
        long nextProgressNanos = 0;
        while (true) {
            ClusterImage image = cluster.readState().image();
            pendingMoves.removeIf(move -> !isApplicable(image, move));
            List<NamedPartition> reassigning = NamedPartition.listPartitions(image).stream()
                    .filter(NamedPartition::isReassigning)
                    .toList();
            List<NamedPartition> awaited =
                    reassigning.stream().filter(isUnfinished).toList();
            long elapsedNanos = System.nanoTime() - startNanos;
            if (pendingMoves.isEmpty() && awaited.isEmpty()) {
                return true;
            } else if (elapsedNanos >= timeoutNanos) {
                return false;
            } else if (elapsedNanos >= nextProgressNanos) {
                nextProgressNanos = elapsedNanos + PROGRESS_INTERVAL.toNanos();
                progress.accept("%d s: %d partitions moving, %d waiting%s"
                        .formatted(
                                Duration.ofNanos(elapsedNanos).toSeconds(),
                                awaited.size(),
                                pendingMoves.size(),
                                describeObstacle(image, reassigning)));
            }
            startMoves(selectMoves(image, reassigning));
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** False once the move has started, or its partition was deleted or reassigned by someone else. */
    private static boolean isApplicable(ClusterImage image, Move move) {
        PartitionInfo partition = image.findPartition(move.partitionId());
        return partition != null
                && ReassignmentPlanner.getFinalReplicas(partition).equals(move.replicas());
    }

    private List<Move> selectMoves(ClusterImage image, List<NamedPartition> reassigning) {
        Map<Integer, Integer> moveCounts = new HashMap<>();
        for (NamedPartition partition : reassigning) {
            listParticipants(partition.info(), partition.info().addingReplicas())
                    .forEach(brokerId -> moveCounts.merge(brokerId, 1, Integer::sum));
        }
        List<Move> selected = new ArrayList<>();
        for (int index = 0; index < pendingMoves.size() && selected.size() < MAX_MOVES_PER_REQUEST; index++) {
            Move move = pendingMoves.get(index);
            PartitionInfo partition = Objects.requireNonNull(image.findPartition(move.partitionId()));
            List<Integer> participants = listParticipants(partition, move.getAddedReplicas());
            // A move that replaces a reassignment must not wait for it: its destination may be the drained broker.
            if (!partition.targetReplicas().isEmpty()
                    || participants.stream()
                            .allMatch(brokerId -> moveCounts.getOrDefault(brokerId, 0) < maxMovesPerBroker)) {
                participants.forEach(brokerId -> moveCounts.merge(brokerId, 1, Integer::sum));
                selected.add(move);
            }
        }
        return selected;
    }

    /** Returns the brokers that send or receive data. */
    private static List<Integer> listParticipants(PartitionInfo partition, List<Integer> addedReplicas) {
        List<Integer> participants = new ArrayList<>(addedReplicas);
        if (!addedReplicas.isEmpty()) {
            participants.add(partition.leader());
        }
        return participants;
    }

    private void startMoves(List<Move> moves) {
        if (moves.isEmpty()) {
            return;
        }
        List<Reassignment> reassignments = moves.stream()
                .map(move -> new Reassignment(move.partitionId(), move.targetReplicas()))
                .toList();
        List<Outcome> outcomes = cluster.sendRequest(new AlterReassignmentsRequest(reassignments, true))
                .outcomes();
        for (int index = 0; index < moves.size(); index++) {
            if (!TRANSIENT_ERRORS.contains(outcomes.get(index).error())) {
                Move move = moves.get(index);
                ClusterConnection.requireSuccess(
                        "move " + move.topic() + "-" + move.partitionId().index(), outcomes.get(index));
            }
        }
    }

    private static String describeObstacle(ClusterImage image, List<NamedPartition> reassigning) {
        for (NamedPartition partition : reassigning) {
            String name = partition.topic() + "-" + partition.id().index();
            if (partition.isOffline()) {
                return "; " + name + " is offline";
            }
            for (int brokerId : partition.info().targetReplicas()) {
                if (ClusterConnection.requireBroker(image, brokerId).fenced()) {
                    return "; " + name + " waits for broker " + brokerId + ", which is fenced";
                }
                if (partition.getDamagedReplicas(image).contains(brokerId)) {
                    return "; " + name + " waits for the repair of its replica on broker " + brokerId;
                }
            }
        }
        return "";
    }
}
