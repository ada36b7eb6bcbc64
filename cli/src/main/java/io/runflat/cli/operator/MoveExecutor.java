package io.runflat.cli.operator;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterReassignmentsRequest;
import io.runflat.control.protocol.AlterReassignmentsRequest.Reassignment;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.placement.ReassignmentPlanner.Move;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts the moves of a plan a few at a time. Only the metadata decides whether a move has started or ended. */
final class MoveExecutor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
    private static final int MAX_MOVES_PER_REQUEST = 500;

    /** The next iteration repeats the move or drops it. */
    private static final Set<ControllerError> TRANSIENT_ERRORS = EnumSet.of(
            ControllerError.TIMED_OUT, ControllerError.THROTTLING_QUOTA_EXCEEDED, ControllerError.UNKNOWN_TOPIC_ID);

    private final Supplier<ClusterState> stateReader;
    private final Function<AlterReassignmentsRequest, Outcome.Response> requestSender;
    private final PausedCopies pausedCopies;
    private final List<Move> pendingMoves = new ArrayList<>();
    private final Map<PartitionId, Move> firstPlannedMoves = new HashMap<>();
    private final Function<ClusterState, List<Move>> planner;
    private final int maxMovesPerBroker;
    private final Predicate<NamedPartition> isUnfinished;
    private final Consumer<String> progress;
    private String planningError = "";
    private boolean hasRedirectedMove;

    MoveExecutor(
            Supplier<ClusterState> stateReader,
            Function<AlterReassignmentsRequest, Outcome.Response> requestSender,
            PausedCopies pausedCopies,
            List<Move> moves,
            Function<ClusterState, List<Move>> planner,
            int maxMovesPerBroker,
            Predicate<NamedPartition> isUnfinished,
            Consumer<String> progress) {
        this.stateReader = stateReader;
        this.requestSender = requestSender;
        this.pausedCopies = pausedCopies;
        this.planner = planner;
        this.maxMovesPerBroker = maxMovesPerBroker;
        this.isUnfinished = isUnfinished;
        this.progress = progress;
        setPendingMoves(moves);
    }

    /** Returns false if moves remain after {@code timeoutNanos}. */
    boolean executeMoves(long timeoutNanos) throws InterruptedException {
        long startNanos = System.nanoTime();
        long nextProgressNanos = 0;
        long plannedVersion = -1;
        boolean isSecondPass = false;
        while (true) {
            ClusterState state = stateReader.get();
            ClusterImage image = state.image();
            pendingMoves.removeIf(move -> !isApplicable(image, move));
            List<NamedPartition> partitions = NamedPartition.listPartitions(image);
            if (image.version() != plannedVersion && isPlanOutdated(image, partitions)) {
                plannedVersion = image.version();
                replacePlan(state);
            }
            List<NamedPartition> reassigning =
                    partitions.stream().filter(NamedPartition::isReassigning).toList();
            List<NamedPartition> awaited = listAwaitedPartitions(partitions);
            long elapsedNanos = System.nanoTime() - startNanos;
            if (pendingMoves.isEmpty() && awaited.isEmpty()) {
                if (!hasRedirectedMove || isSecondPass) {
                    return true;
                }
                // A former destination can receive its partition again only after the redirected move has completed.
                isSecondPass = true;
                replacePlan(state);
                continue;
            } else if (elapsedNanos >= timeoutNanos) {
                return false;
            } else if (elapsedNanos >= nextProgressNanos) {
                List<NamedPartition> unfinished =
                        Stream.concat(awaited.stream(), reassigning.stream()).toList();
                pausedCopies.refreshStatuses(image, unfinished);
                nextProgressNanos = System.nanoTime() - startNanos + PROGRESS_INTERVAL.toNanos();
                progress.accept("%d s: %d partitions moving, %d waiting%s"
                        .formatted(
                                Duration.ofNanos(elapsedNanos).toSeconds(),
                                awaited.size(),
                                pendingMoves.size(),
                                describeObstacle(image, unfinished) + planningError));
                pausedCopies.planRedirection(state, awaited).ifPresent(this::addRedirection);
            }
            startMoves(selectMoves(image, reassigning));
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the net change of each partition that any plan included, as completed, started or still pending. */
    List<Move> listEffectiveMoves(ClusterImage image) {
        Map<PartitionId, List<Integer>> pendingTargets =
                pendingMoves.stream().collect(Collectors.toMap(Move::partitionId, Move::targetReplicas));
        List<Move> moves = new ArrayList<>();
        firstPlannedMoves.forEach((partitionId, move) -> {
            PartitionInfo partition = image.findPartition(partitionId);
            if (partition != null) {
                List<Integer> targets =
                        pendingTargets.getOrDefault(partitionId, ReassignmentPlanner.getFinalReplicas(partition));
                if (!targets.equals(move.replicas())) {
                    moves.add(new Move(partitionId, move.topic(), move.replicas(), targets));
                }
            }
        });
        return moves;
    }

    /** Returns the unfinished partitions without a pending move. A reassignment or a substitute finishes them. */
    private List<NamedPartition> listAwaitedPartitions(List<NamedPartition> partitions) {
        Set<PartitionId> pendingIds =
                pendingMoves.stream().map(Move::partitionId).collect(Collectors.toSet());
        return partitions.stream()
                .filter(partition -> isUnfinished.test(partition) && !pendingIds.contains(partition.id()))
                .toList();
    }

    /** Returns whether a destination is unusable, or an unfinished partition may need a move that the plan lacks. */
    private boolean isPlanOutdated(ClusterImage image, List<NamedPartition> partitions) {
        return pendingMoves.stream()
                        .anyMatch(
                                move -> findUnavailableDestination(image, move).isPresent())
                || listAwaitedPartitions(partitions).stream()
                        .anyMatch(partition -> partition.isReassigning()
                                ? hasUnwritableReplica(image, partition.info(), listDestinations(partition.info()))
                                : pendingMoves.isEmpty());
    }

    private void replacePlan(ClusterState state) {
        try {
            setPendingMoves(planner.apply(state).stream()
                    .filter(move -> !pausedCopies.reversesRedirection(state.image(), move))
                    .toList());
            planningError = "";
        } catch (IllegalArgumentException e) {
            // The previous plan stays, since the missing destination may be restarting.
            planningError = ". " + e.getMessage();
        }
    }

    private void setPendingMoves(List<Move> moves) {
        pendingMoves.clear();
        moves.forEach(this::addPendingMove);
    }

    private void addPendingMove(Move move) {
        pendingMoves.add(move);
        firstPlannedMoves.putIfAbsent(move.partitionId(), move);
    }

    private void addRedirection(Move move) {
        progress.accept("Redirecting %s-%d from %s to %s, because a destination's directory is nearly full"
                .formatted(move.topic(), move.partitionId().index(), move.replicas(), move.targetReplicas()));
        addPendingMove(move);
    }

    private static List<Integer> listDestinations(PartitionInfo partition) {
        return ReassignmentPlanner.getFinalReplicas(partition).stream()
                .filter(partition.addingReplicas()::contains)
                .toList();
    }

    private static boolean hasUnwritableReplica(ClusterImage image, PartitionInfo partition, List<Integer> brokerIds) {
        return brokerIds.stream().anyMatch(id -> ReassignmentPlanner.isUnwritable(image, partition, id));
    }

    /** Returns a description of the first destination of {@code move} that is not healthy. */
    private static Optional<String> findUnavailableDestination(ClusterImage image, Move move) {
        return describeUnhealthyReplica(
                image, Objects.requireNonNull(image.findPartition(move.partitionId())), move.getAddedReplicas());
    }

    private static Optional<String> describeUnhealthyReplica(
            ClusterImage image, PartitionInfo partition, List<Integer> brokerIds) {
        for (int brokerId : brokerIds) {
            BrokerInfo broker = image.brokers().get(brokerId);
            String reason = switch (ReassignmentPlanner.evaluateTarget(image, partition, brokerId)) {
                case HEALTHY -> null;
                case UNREACHABLE -> "which is demoted";
                case DEGRADED -> "whose directory is degraded";
                case FULL -> "whose directory is full";
                case SHUTTING_DOWN -> "which is shutting down";
                case UNAVAILABLE ->
                    broker == null || broker.fenced() ? "which is fenced" : "whose directory has failed";
            };
            if (reason != null) {
                return Optional.of("broker " + brokerId + ", " + reason);
            }
        }
        return Optional.empty();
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
            listParticipants(partition.info(), listReceivers(image, partition.info()))
                    .forEach(brokerId -> moveCounts.merge(brokerId, 1, Integer::sum));
        }
        List<Move> selected = new ArrayList<>();
        for (int index = 0; index < pendingMoves.size() && selected.size() < MAX_MOVES_PER_REQUEST; index++) {
            Move move = pendingMoves.get(index);
            if (findUnavailableDestination(image, move).isPresent()) {
                continue;
            }
            PartitionInfo partition = Objects.requireNonNull(image.findPartition(move.partitionId()));
            List<Integer> participants = listParticipants(partition, move.getAddedReplicas());
            // A move that replaces a reassignment must not wait for it: its destination may be the drained broker.
            if (!partition.targetReplicas().isEmpty()
                    || participants.stream()
                            .allMatch(brokerId -> moveCounts.getOrDefault(brokerId, 0) < maxMovesPerBroker)) {
                participants.forEach(brokerId -> moveCounts.merge(brokerId, 1, Integer::sum));
                selected.add(move);
                hasRedirectedMove |= hasUnwritableReplica(image, partition, listDestinations(partition));
            }
        }
        return selected;
    }

    /** A move that copies no data while it waits for an unwritable replica must not delay other moves. */
    static List<Integer> listReceivers(ClusterImage image, PartitionInfo partition) {
        return hasUnwritableReplica(image, partition, partition.targetReplicas())
                ? partition.addingReplicas().stream()
                        .filter(id -> partition.targetReplicas().contains(id)
                                && !partition.getCompleteIsr().contains(id)
                                && !ReassignmentPlanner.isUnwritable(image, partition, id))
                        .toList()
                : partition.addingReplicas();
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
        List<Outcome> outcomes = requestSender
                .apply(new AlterReassignmentsRequest(reassignments, true))
                .outcomes();
        for (int index = 0; index < moves.size(); index++) {
            if (!TRANSIENT_ERRORS.contains(outcomes.get(index).error())) {
                Move move = moves.get(index);
                ClusterConnection.requireSuccess(
                        "move " + move.topic() + "-" + move.partitionId().index(), outcomes.get(index));
            }
        }
    }

    private String describeObstacle(ClusterImage image, List<NamedPartition> partitions) {
        for (NamedPartition partition : partitions) {
            String name = partition.topic() + "-" + partition.id().index();
            if (partition.isOffline()) {
                return "; " + name + " is offline";
            }
            List<Integer> targets = ReassignmentPlanner.getFinalReplicas(partition.info());
            Optional<String> unhealthy = describeUnhealthyReplica(image, partition.info(), targets);
            if (unhealthy.isPresent()) {
                return "; " + name + " waits for " + unhealthy.get();
            }
            List<Integer> pausedIds = pausedCopies.listPausedReplicas(partition.info());
            if (!pausedIds.isEmpty()) {
                return "; " + name + " waits for broker " + pausedIds.getFirst() + ", whose directory is nearly full";
            }
            for (int brokerId : targets) {
                if (partition.getDamagedReplicas(image).contains(brokerId)) {
                    return "; " + name + " waits for the repair of its replica on broker " + brokerId;
                }
            }
        }
        return pendingMoves.stream()
                .flatMap(move -> findUnavailableDestination(image, move).stream())
                .findFirst()
                .map(destination ->
                        "; moves wait for destination " + destination + ": restore it, or drain it if it is lost")
                .orElse("");
    }
}
