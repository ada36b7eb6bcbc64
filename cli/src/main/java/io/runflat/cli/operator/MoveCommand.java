package io.runflat.cli.operator;

import static io.runflat.cli.operator.ClusterConnection.createChange;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.local.CommandException;
import io.runflat.local.Units;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.placement.Move;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.server.status.NamedPartition;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/**
 * Base of the commands that ask the controller to move replicas, and wait for it. The request is a dynamic setting, so
 * it outlives the command.
 */
@Command(
        exitCodeListHeading = OperatorCommand.EXIT_CODE_HEADING,
        exitCodeList = {
            "0:Complete, or a dry run",
            OperatorCommand.FAILURE_DESCRIPTION,
            OperatorCommand.USAGE_DESCRIPTION,
            "4:Unfinished"
        })
abstract class MoveCommand extends OperatorCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    @Mixin
    ConnectionOptions connection;

    @Option(names = "--dry-run", description = "Print the plan and change nothing.")
    boolean isDryRun;

    @Option(
            names = "--throttle",
            paramLabel = "SIZE",
            defaultValue = "50MiB",
            converter = Units.SizeConverter.class,
            description =
                    "Bytes per second that a broker sends, and receives, for moves; 0 for no limit (default: ${DEFAULT-VALUE}).")
    long bytesPerSecond;

    @Option(
            names = "--max-moves-per-broker",
            paramLabel = "N",
            defaultValue = "" + BrokerOverrides.DEFAULT_MAX_MOVES_PER_BROKER,
            description = "Concurrent moves that a broker sends or receives (default: ${DEFAULT-VALUE}).")
    int maxMovesPerBroker;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = Units.DurationConverter.class,
            description = "Exit after this time, such as 2h, while the controller continues (default: no limit).")
    Optional<Duration> timeout = Optional.empty();

    record PlannedMove(String topic, int partition, List<Integer> replicas, List<Integer> targetReplicas) {
        @Override
        public String toString() {
            return topic + "-" + partition + ": " + replicas + " -> " + targetReplicas;
        }
    }

    /**
     * {@code replicaCountChanges} is by broker ID. {@code complete} is false in a dry run that has work left.
     * {@code rackConflictCount} is that of {@link #countRackConflicts}.
     */
    record Result(
            boolean dryRun,
            boolean complete,
            long rackConflictCount,
            long copiedReplicaCount,
            SortedMap<Integer, Integer> replicaCountChanges,
            List<PlannedMove> moves) {}

    /** @throws IllegalArgumentException with a message for the user if no plan exists */
    abstract List<Move> planMoves(ClusterState state, Set<Integer> expectedBrokerIds);

    /** Returns the settings that make the controller start. */
    abstract AlterBrokerConfigsRequest.Broker createRequest();

    /** Returns whether the controller still has that request. */
    abstract boolean isRequested(BrokerOverrides overrides);

    /** Returns whether the command is incomplete while {@code partition} stays as it is. */
    abstract boolean isUnfinished(NamedPartition partition);

    /** Returns the number of partitions whose replicas this command should have spread over more racks. */
    long countRackConflicts(ClusterImage image) {
        return 0;
    }

    @Override
    int runCommand() throws IOException, InterruptedException {
        if (maxMovesPerBroker < 1) {
            throw new ParameterException(
                    spec.commandLine(), "--max-moves-per-broker is " + maxMovesPerBroker + "; expected at least 1");
        }
        try (ClusterConnection cluster = connection.openConnection()) {
            ClusterState initial = cluster.readState();
            Set<Integer> expectedBrokerIds = ReassignmentPlanner.findExpectedBrokerIds(initial.image());
            List<Move> plan = previewMoves(initial, expectedBrokerIds);
            ClusterState state = initial;
            boolean isComplete = plan.isEmpty();
            if (!isDryRun) {
                requestMoves(cluster, initial, expectedBrokerIds);
                state = awaitMoves(cluster);
                isComplete = !isRequested(state.image().overrides());
                plan = isComplete ? List.of() : previewRemainingMoves(state, expectedBrokerIds);
            }
            ClusterImage image = state.image();
            List<PlannedMove> moves = listChanges(initial.image(), image, plan);
            long rackConflictCount = countRackConflicts(image);
            isComplete &= rackConflictCount == 0
                    && NamedPartition.listPartitions(image).stream().noneMatch(this::isUnfinished);
            Result result = createResult(moves, isComplete, rackConflictCount);
            printResult(result, output -> printText(result, output));
            return isComplete || isDryRun ? ExitCode.OK : INCOMPLETE_EXIT_CODE;
        }
    }

    private List<Move> previewMoves(ClusterState state, Set<Integer> expectedBrokerIds) {
        try {
            return planMoves(state, expectedBrokerIds);
        } catch (IllegalArgumentException e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        }
    }

    private List<Move> previewRemainingMoves(ClusterState state, Set<Integer> expectedBrokerIds) {
        try {
            return planMoves(state, expectedBrokerIds);
        } catch (IllegalArgumentException e) {
            printProgress(String.valueOf(e.getMessage()));
            return List.of();
        }
    }

    private void requestMoves(ClusterConnection cluster, ClusterState state, Set<Integer> expectedBrokerIds) {
        if (state.quorum().balancer() == null) {
            throw new CommandException(
                    "The active controller runs release 0.3.0. Upgrade the controllers, or use that release's command");
        }
        String lostBrokerIds = state.image().brokers().keySet().stream()
                .filter(brokerId -> !expectedBrokerIds.contains(brokerId))
                .map(String::valueOf)
                .collect(Collectors.joining(","));
        List<Change> options = List.of(
                createChange(
                        BrokerSetting.REASSIGNMENT_THROTTLED_RATE,
                        bytesPerSecond == 0 ? null : Long.toString(bytesPerSecond)),
                createChange(BrokerSetting.REASSIGNMENT_MAX_MOVES, Integer.toString(maxMovesPerBroker)),
                createChange(BrokerSetting.REASSIGNMENT_LOST_BROKERS, lostBrokerIds.isEmpty() ? null : lostBrokerIds));
        cluster.alterBrokerSettings(List.of(
                new AlterBrokerConfigsRequest.Broker(BrokerOverrides.CLUSTER_DEFAULT, options, false),
                createRequest()));
    }

    /** Returns the state in which the request has ended, or the timeout has passed. */
    private ClusterState awaitMoves(ClusterConnection cluster) throws InterruptedException {
        long startNanos = System.nanoTime();
        Duration nextProgressTime = Duration.ZERO;
        while (true) {
            ClusterState state = cluster.readState();
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            if (!isRequested(state.image().overrides())
                    || timeout.filter(limit -> elapsed.compareTo(limit) >= 0).isPresent()) {
                return state;
            }
            if (elapsed.compareTo(nextProgressTime) >= 0) {
                nextProgressTime = elapsed.plus(PROGRESS_INTERVAL);
                printProgress(elapsed.toSeconds() + " s: " + MoveProgress.describeProgress(state, this::isUnfinished));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the net change of each partition since {@code initial}: completed, started, or in {@code plan}. */
    private static List<PlannedMove> listChanges(ClusterImage initial, ClusterImage current, List<Move> plan) {
        Map<PartitionId, List<Integer>> plannedTargets =
                plan.stream().collect(Collectors.toMap(Move::partitionId, Move::targetReplicas));
        List<PlannedMove> moves = new ArrayList<>();
        for (NamedPartition partition : NamedPartition.listPartitions(current)) {
            PartitionInfo previous = initial.findPartition(partition.id());
            List<Integer> targets =
                    plannedTargets.getOrDefault(partition.id(), ReassignmentPlanner.getFinalReplicas(partition.info()));
            List<Integer> replicas = previous == null ? targets : ReassignmentPlanner.getFinalReplicas(previous);
            if (!targets.equals(replicas)) {
                moves.add(new PlannedMove(partition.topic(), partition.id().index(), replicas, targets));
            }
        }
        moves.sort(Comparator.comparing(PlannedMove::topic).thenComparingInt(PlannedMove::partition));
        return moves;
    }

    private Result createResult(List<PlannedMove> moves, boolean isComplete, long rackConflictCount) {
        SortedMap<Integer, Integer> changes = new TreeMap<>();
        long copyCount = 0;
        for (PlannedMove move : moves) {
            move.replicas().forEach(brokerId -> changes.merge(brokerId, -1, Integer::sum));
            move.targetReplicas().forEach(brokerId -> changes.merge(brokerId, 1, Integer::sum));
            copyCount += move.targetReplicas().stream()
                    .filter(brokerId -> !move.replicas().contains(brokerId))
                    .count();
        }
        changes.values().removeIf(change -> change == 0);
        return new Result(isDryRun, isComplete, rackConflictCount, copyCount, changes, moves);
    }

    private static void printText(Result result, PrintWriter output) {
        output.printf(
                "Plan: %d partitions change and %d replicas are copied.%n",
                result.moves().size(), result.copiedReplicaCount());
        result.replicaCountChanges()
                .forEach((brokerId, change) -> output.printf("  broker %d: %+d replicas%n", brokerId, change));
        if (result.dryRun()) {
            printItems(output, result.moves());
            output.println("This was a dry run; nothing changed.");
        } else {
            if (result.rackConflictCount() > 0) {
                output.printf(
                        "%d partitions still have two replicas in one rack. Their repair needs a running broker with free space in each rack.%n",
                        result.rackConflictCount());
            }
            output.println(
                    result.complete()
                            ? "Complete."
                            : "Unfinished. The controller continues unless the request was cancelled; run the command again to wait for it.");
        }
    }
}
