package io.runflat.cli.operator;

import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.ElectLeadersRequest.ReplicaPosition;
import io.runflat.local.CommandException;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.PartitionInfo;
import io.runflat.server.status.NamedPartition;
import io.runflat.storage.OffsetRange;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "force-election",
        description = "Show what offline partitions would lose with the best replica that is running, and after"
                + " confirmation elect that replica.",
        exitCodeListHeading = OperatorCommand.EXIT_CODE_HEADING,
        exitCodeList = {
            "0:Elected, no partition is offline, or a dry run",
            OperatorCommand.FAILURE_DESCRIPTION,
            OperatorCommand.USAGE_DESCRIPTION,
            "3:Not confirmed; nothing changed",
            "4:A selected partition is still offline"
        })
final class ForceElectionCommand extends OperatorCommand {
    private static final Duration LISTING_POLL_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_LISTING_POLL_COUNT = 40;

    @Mixin
    ConnectionOptions connection;

    @ArgGroup(multiplicity = "1")
    Selection selection = new Selection();

    @Option(
            names = "--broker",
            paramLabel = "ID",
            description = "Elect this broker's replica instead of the best one. Required if a log search has found"
                    + " divergent logs.")
    Optional<Integer> brokerId = Optional.empty();

    @Option(names = "--dry-run", description = "Show what may be lost and change nothing.")
    boolean isDryRun;

    @Option(names = "--yes", description = "Accept the loss without a prompt.")
    boolean isConfirmed;

    static final class Selection {
        @Option(names = "--all", required = true, description = "Every offline partition.")
        boolean isAll;

        @ArgGroup(exclusive = false)
        TopicSelection topic = new TopicSelection();
    }

    static final class TopicSelection {
        @Option(
                names = "--topic",
                required = true,
                paramLabel = "NAME",
                description = "The offline partitions of this topic.")
        String name = "";

        @Option(names = "--partition", paramLabel = "INDEX", description = "Only this partition.")
        Optional<Integer> index = Optional.empty();
    }

    /** {@code leader} is -1 if the partition stays offline. */
    record Election(
            String topic,
            int partition,
            int leader,
            boolean mayLoseRecords,
            String message,
            List<ReplicaPosition> replicas) {
        List<String> describeLines() {
            List<String> lines = new ArrayList<>(List.of(topic + "-" + partition + ": " + message));
            for (ReplicaPosition replica : replicas) {
                String copy = replica.intact()
                        ? ", intact"
                        : ", but its disk lost data or was replaced, or it has not rejoined since a forced election";
                List<OffsetRange> missingRanges = replica.missingRanges();
                String gaps = missingRanges == null || missingRanges.isEmpty()
                        ? ""
                        : "; lacks "
                                + missingRanges.stream()
                                        .map(OffsetRange::toString)
                                        .collect(Collectors.joining(", "));
                lines.add("  broker " + replica.brokerId() + ": "
                        + (replica.position() == null
                                ? "not available; if it returns, it moves what the new leader lacks to its quarantine"
                                : "ends at " + replica.position() + copy + gaps));
            }
            return lines;
        }
    }

    record Result(boolean applied, List<Election> elections) {}

    @Override
    int runCommand() throws IOException, InterruptedException {
        try (ClusterConnection cluster = connection.openConnection()) {
            ClusterImage image = cluster.readState().image();
            if (brokerId.isPresent()) {
                ClusterConnection.requireBroker(image, brokerId.get());
                if (image.clusterVersion() < ClusterVersion.OPERATOR_CHOICES) {
                    throw new CommandException("--broker needs cluster version " + ClusterVersion.OPERATOR_CHOICES
                            + ", but the cluster has version " + image.clusterVersion());
                }
            }
            List<NamedPartition> partitions = selectOfflinePartitions(image);
            waitForListings(cluster, partitions);
            List<Election> preview = sendElections(cluster, partitions, true);
            warnOfDiscardedUploads(image, partitions);
            if (isDryRun || preview.stream().noneMatch(ForceElectionCommand::hasLeader)) {
                printElections(new Result(false, preview));
                return isDryRun || preview.isEmpty() ? ExitCode.OK : INCOMPLETE_EXIT_CODE;
            }
            preview.forEach(election -> election.describeLines().forEach(this::printProgress));
            if (!isConfirmed && !readConfirmation(preview)) {
                printResult(new Result(false, preview), output -> output.println("Not confirmed; nothing changed."));
                return NEGATIVE_EXIT_CODE;
            }
            if (!sendElections(cluster, partitions, true).equals(preview)) {
                throw new CommandException(
                        "The replicas have changed since the preview, so nothing was elected; run the command again");
            }
            // A partition without a candidate in the preview is left alone, since no loss was shown for it.
            List<NamedPartition> confirmed = IntStream.range(0, preview.size())
                    .filter(index -> hasLeader(preview.get(index)))
                    .mapToObj(partitions::get)
                    .toList();
            List<Election> elections = new ArrayList<>(sendElections(cluster, confirmed, false));
            preview.stream().filter(election -> !hasLeader(election)).forEach(elections::add);
            printElections(new Result(true, elections));
            return elections.stream().allMatch(ForceElectionCommand::hasLeader) ? ExitCode.OK : INCOMPLETE_EXIT_CODE;
        }
    }

    /** The replicas of a tiered partition list its uploaded records once its election has lasted a second. */
    private static void waitForListings(ClusterConnection cluster, List<NamedPartition> partitions)
            throws InterruptedException {
        for (int pollCount = 0; pollCount < MAX_LISTING_POLL_COUNT; pollCount++) {
            if (requestElections(cluster, partitions, null, true).stream()
                    .noneMatch(result -> result.outcome().error() == ControllerError.BROKER_NOT_AVAILABLE)) {
                return;
            }
            Thread.sleep(LISTING_POLL_INTERVAL);
        }
    }

    private void warnOfDiscardedUploads(ClusterImage image, List<NamedPartition> partitions) {
        partitions.stream()
                .filter(partition -> image.clusterVersion() < ClusterVersion.UPLOAD_IMPORT
                        || partition.info().isSearchingLogs())
                .map(NamedPartition::topic)
                .distinct()
                .filter(name -> Objects.requireNonNull(image.topicsByName().get(name))
                        .config()
                        .isTiered())
                .forEach(name ->
                        printProgress("Topic " + name + " is tiered. An election also discards the uploaded records"
                                + " beyond the elected log. To keep them, first run: runflat remote restore --topic "
                                + name));
    }

    private static List<ElectLeadersRequest.Result> requestElections(
            ClusterConnection cluster, List<NamedPartition> partitions, @Nullable Integer winnerId, boolean dryRun) {
        List<ElectLeadersRequest.Target> targets = partitions.stream()
                .map(partition -> new ElectLeadersRequest.Target(
                        partition.id(), partition.info().leaderEpoch(), winnerId))
                .toList();
        return cluster.sendRequest(new ElectLeadersRequest(ElectLeadersRequest.Type.FORCED, targets, dryRun))
                .results();
    }

    private static boolean hasLeader(Election election) {
        return election.leader() != PartitionInfo.NO_BROKER;
    }

    private List<NamedPartition> selectOfflinePartitions(ClusterImage image) {
        TopicSelection topic = selection.topic;
        List<NamedPartition> selected = NamedPartition.listPartitions(image).stream()
                .filter(partition -> selection.isAll || partition.topic().equals(topic.name))
                .filter(partition -> topic.index.isEmpty()
                        || topic.index.get() == partition.id().index())
                .toList();
        if (selected.isEmpty() && !selection.isAll) {
            throw new CommandException(
                    topic.index
                                    .map(index -> "Partition " + topic.name + "-" + index)
                                    .orElse("Topic " + topic.name) + " does not exist");
        }
        return selected.stream().filter(NamedPartition::isOffline).toList();
    }

    private List<Election> sendElections(ClusterConnection cluster, List<NamedPartition> partitions, boolean dryRun) {
        List<ElectLeadersRequest.Result> results = requestElections(cluster, partitions, brokerId.orElse(null), dryRun);
        List<Election> elections = new ArrayList<>();
        for (int index = 0; index < partitions.size(); index++) {
            ElectLeadersRequest.Result result = results.get(index);
            if (result.outcome().error() == ControllerError.TIMED_OUT) {
                ClusterConnection.requireSuccess(dryRun ? "preview the election" : "elect", result.outcome());
            }
            elections.add(new Election(
                    partitions.get(index).topic(),
                    partitions.get(index).id().index(),
                    result.leader(),
                    result.mayLoseRecords(),
                    ClusterConnection.describeOutcome(result.outcome()),
                    result.replicas()));
        }
        return elections;
    }

    private boolean readConfirmation(List<Election> preview) throws IOException {
        printProgress(preview.stream().filter(Election::mayLoseRecords).count() + " of " + preview.size()
                + " partitions may lose acknowledged records permanently. Starting the unavailable brokers avoids that."
                + " Type yes to elect:");
        String reply = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
        return reply != null && reply.strip().equals("yes");
    }

    private void printElections(Result result) {
        printResult(result, output -> {
            for (Election election : result.elections()) {
                if (result.applied() && hasLeader(election)) {
                    output.println(
                            election.topic() + "-" + election.partition() + ": broker " + election.leader() + " leads");
                } else {
                    election.describeLines().forEach(output::println);
                }
            }
            if (!result.applied()) {
                output.println(result.elections().isEmpty() ? "No selected partition is offline." : "Nothing changed.");
            }
        });
    }
}
