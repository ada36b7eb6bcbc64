package io.runflat.cli.operator;

import static io.runflat.cli.operator.ClusterConnection.createChange;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.local.HelpOption;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterImage;
import io.runflat.placement.Move;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.server.status.NamedPartition;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code runflat broker}. */
@Command(
        name = "broker",
        description = "Prepare a broker for a restart, or remove it from the cluster.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            BrokerCommand.CheckRestart.class,
            BrokerCommand.Drain.class,
            BrokerCommand.Uncordon.class,
            BrokerCommand.Unregister.class
        })
public final class BrokerCommand {
    private static final String ID_DESCRIPTION = "The broker's node.id.";

    @Mixin
    HelpOption help;

    @Command(
            name = "check-restart",
            description =
                    "Check that every partition keeps min.insync.replicas healthy replicas while this broker is down.",
            exitCodeListHeading = OperatorCommand.EXIT_CODE_HEADING,
            exitCodeList = {
                "0:Safe",
                OperatorCommand.FAILURE_DESCRIPTION,
                OperatorCommand.USAGE_DESCRIPTION,
                "3:Not safe"
            })
    static final class CheckRestart extends OperatorCommand {
        @Mixin
        ConnectionOptions connection;

        @Mixin
        WaitOption waitOption;

        @Parameters(paramLabel = "ID", description = ID_DESCRIPTION)
        int brokerId;

        record Result(int brokerId, boolean safe, List<NamedPartition.Summary> blockingPartitions) {
            String describeSafety() {
                return safe
                        ? "Broker " + brokerId + " can restart"
                        : "Broker " + brokerId + " must not restart: " + blockingPartitions.size()
                                + " partitions depend on it";
            }
        }

        @Override
        int runCommand() throws IOException, InterruptedException {
            try (ClusterConnection cluster = connection.openConnection()) {
                Result result = waitOption.waitForResult(
                        () -> checkRestart(cluster.readConfirmedState()),
                        Result::safe,
                        Result::describeSafety,
                        this::printProgress);
                printResult(result, output -> {
                    output.println(result.describeSafety());
                    printItems(output, result.blockingPartitions());
                });
                return result.safe() ? ExitCode.OK : NEGATIVE_EXIT_CODE;
            }
        }

        private Result checkRestart(ClusterState state) {
            ClusterImage image = state.image();
            ClusterConnection.requireBroker(image, brokerId);
            List<NamedPartition.Summary> blocking =
                    NamedPartition.listPartitions(image, state.getStalledPartitions()).stream()
                            .filter(partition -> partition.dependsOnBroker(image, brokerId))
                            .map(partition -> partition.createSummary(image, state.getSearchAwaitedBrokers()))
                            .toList();
            return new Result(brokerId, blocking.isEmpty(), blocking);
        }
    }

    @Command(
            name = "drain",
            description =
                    "Cordon a broker, so that it gets no new replicas, and move its replicas to others. Safe to interrupt and repeat.")
    static final class Drain extends MoveCommand {
        @Parameters(paramLabel = "ID", description = ID_DESCRIPTION)
        int brokerId;

        @Override
        List<Move> planMoves(ClusterState state, Set<Integer> expectedBrokerIds) {
            ClusterConnection.requireBroker(state.image(), brokerId);
            return ReassignmentPlanner.planDrain(
                    state.image(), state.quorum().placementWidth(), brokerId, expectedBrokerIds);
        }

        @Override
        AlterBrokerConfigsRequest.Broker createRequest() {
            return new AlterBrokerConfigsRequest.Broker(
                    brokerId,
                    List.of(
                            createChange(BrokerSetting.CORDONED_LOG_DIRS, BrokerSetting.ALL_DIRECTORIES),
                            createChange(BrokerSetting.DRAIN_ENABLE, "true")),
                    false);
        }

        @Override
        boolean isRequested(BrokerOverrides overrides) {
            return overrides.isDraining(brokerId);
        }

        @Override
        boolean isUnfinished(NamedPartition partition) {
            return partition.info().replicas().contains(brokerId);
        }
    }

    @Command(name = "uncordon", description = "End a broker's drain, and let it get replicas again.")
    static final class Uncordon extends OperatorCommand {
        @Mixin
        ConnectionOptions connection;

        @Parameters(paramLabel = "ID", description = ID_DESCRIPTION)
        int brokerId;

        @Override
        int runCommand() throws IOException {
            try (ClusterConnection cluster = connection.openConnection()) {
                ClusterConnection.requireBroker(cluster.readState().image(), brokerId);
                cluster.alterBrokerSettings(
                        brokerId,
                        createChange(BrokerSetting.CORDONED_LOG_DIRS, null),
                        createChange(BrokerSetting.DRAIN_ENABLE, null));
            }
            printResult(
                    Map.of("uncordonedBrokerId", brokerId),
                    output -> output.println("Broker " + brokerId + " accepts new replicas"));
            return ExitCode.OK;
        }
    }

    @Command(name = "unregister", description = "Remove a drained and stopped broker from the metadata.")
    static final class Unregister extends OperatorCommand {
        @Mixin
        ConnectionOptions connection;

        @Parameters(paramLabel = "ID", description = ID_DESCRIPTION)
        int brokerId;

        @Override
        int runCommand() throws IOException {
            try (ClusterConnection cluster = connection.openConnection()) {
                BrokerInfo broker =
                        ClusterConnection.requireBroker(cluster.readState().image(), brokerId);
                ClusterConnection.requireSuccess(
                        "unregister", cluster.sendRequest(new UnregisterBrokerRequest(brokerId, broker.epoch())));
            }
            printResult(
                    Map.of("unregisteredBrokerId", brokerId),
                    output -> output.println("Broker " + brokerId + " is unregistered"));
            return ExitCode.OK;
        }
    }
}
