package io.runflat.cli.operator;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.local.CommandException;
import io.runflat.local.Units;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterImage;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.placement.ReassignmentPlanner.Move;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** Base of the commands that plan and run reassignments. They keep no state, so running one again resumes it. */
@Command(
        exitCodeListHeading = OperatorCommand.EXIT_CODE_HEADING,
        exitCodeList = {
            "0:Complete, or a dry run",
            OperatorCommand.FAILURE_DESCRIPTION,
            OperatorCommand.USAGE_DESCRIPTION,
            "4:Unfinished; run the command again to continue"
        })
abstract class MoveCommand extends OperatorCommand {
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
            defaultValue = "4",
            description = "Concurrent moves that a broker sends or receives (default: ${DEFAULT-VALUE}).")
    int maxMovesPerBroker;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            converter = Units.DurationConverter.class,
            description = "Start no more moves and exit after this time, such as 2h (default: no limit).")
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

    /** Runs once a plan is known to exist, except in a dry run. */
    abstract void prepareCluster(ClusterConnection cluster);

    /** Returns whether the command is incomplete while {@code partition} stays as it is. */
    abstract boolean isUnfinished(NamedPartition partition);

    /** Returns the number of partitions whose replicas this command should have spread over more racks. */
    long countRackConflicts(ClusterImage image) {
        return 0;
    }

    @Override
    final int runCommand() throws IOException, InterruptedException {
        if (maxMovesPerBroker < 1) {
            throw new ParameterException(
                    spec.commandLine(), "--max-moves-per-broker is " + maxMovesPerBroker + "; expected at least 1");
        }
        try (ClusterConnection cluster = connection.openConnection()) {
            Set<Integer> expectedBrokerIds = ReassignmentPlanner.findExpectedBrokerIds(
                    cluster.readState().image());
            Function<ClusterState, List<Move>> planner = state -> planMoves(state, expectedBrokerIds);
            List<Move> moves = readPlan(cluster, planner);
            boolean isComplete = moves.isEmpty();
            if (!isDryRun) {
                prepareCluster(cluster);
                MoveExecutor executor = new MoveExecutor(
                        cluster::readState,
                        cluster::sendRequest,
                        new PausedCopies(cluster::readBrokerStatuses),
                        readPlan(cluster, planner),
                        planner,
                        maxMovesPerBroker,
                        this::isUnfinished,
                        this::printProgress);
                isComplete = executeMoves(cluster, executor);
                moves = executor.listEffectiveMoves(cluster.readState().image());
            }
            ClusterImage image = cluster.readState().image();
            long rackConflictCount = countRackConflicts(image);
            isComplete &= rackConflictCount == 0
                    && NamedPartition.listPartitions(image).stream().noneMatch(this::isUnfinished);
            Result result = createResult(moves, isComplete, rackConflictCount);
            printResult(result, output -> printText(result, output));
            return isComplete || isDryRun ? ExitCode.OK : INCOMPLETE_EXIT_CODE;
        }
    }

    private static List<Move> readPlan(ClusterConnection cluster, Function<ClusterState, List<Move>> planner) {
        try {
            return planner.apply(cluster.readState());
        } catch (IllegalArgumentException e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        }
    }

    /** The rate stays set after an interruption, because the moves that have started continue. */
    private boolean executeMoves(ClusterConnection cluster, MoveExecutor executor) throws InterruptedException {
        BrokerSetting rate = BrokerSetting.REASSIGNMENT_THROTTLED_RATE;
        cluster.alterBrokerSetting(
                BrokerOverrides.CLUSTER_DEFAULT, rate, bytesPerSecond == 0 ? null : Long.toString(bytesPerSecond));
        boolean isComplete =
                executor.executeMoves(timeout.map(Duration::toNanos).orElse(Long.MAX_VALUE));
        if (NamedPartition.listPartitions(cluster.readState().image()).stream()
                .noneMatch(NamedPartition::isReassigning)) {
            cluster.alterBrokerSetting(BrokerOverrides.CLUSTER_DEFAULT, rate, null);
        }
        return isComplete;
    }

    private Result createResult(List<Move> moves, boolean isComplete, long rackConflictCount) {
        SortedMap<Integer, Integer> changes = new TreeMap<>();
        for (Move move : moves) {
            move.replicas().forEach(brokerId -> changes.merge(brokerId, -1, Integer::sum));
            move.targetReplicas().forEach(brokerId -> changes.merge(brokerId, 1, Integer::sum));
        }
        changes.values().removeIf(change -> change == 0);
        return new Result(
                isDryRun,
                isComplete,
                rackConflictCount,
                moves.stream().mapToLong(move -> move.getAddedReplicas().size()).sum(),
                changes,
                moves.stream()
                        .map(move -> new PlannedMove(
                                move.topic(), move.partitionId().index(), move.replicas(), move.targetReplicas()))
                        .sorted(Comparator.comparing(PlannedMove::topic).thenComparingInt(PlannedMove::partition))
                        .toList());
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
                            : "Unfinished. Moves that have started continue; run the command again for the rest.");
        }
    }
}
