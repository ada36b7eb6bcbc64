package io.runflat.cli.operator;

import io.runflat.cli.operator.LocalClusterCommands.NodeState;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.server.status.ClusterHealth;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "status",
        description =
                "Show the controllers, the brokers with their directories, and the partitions that need attention.",
        exitCodeListHeading = OperatorCommand.EXIT_CODE_HEADING,
        exitCodeList = {
            "0:Healthy",
            "1:No controller is active, or a node of a local cluster is not serving",
            OperatorCommand.USAGE_DESCRIPTION,
            "3:Degraded: a node, a directory or a replica is not working",
            "4:Unavailable: a partition is offline, is below min.insync.replicas or cannot commit, or no broker is serving"
        })
final class StatusCommand extends OperatorCommand {
    @Mixin
    ConnectionOptions connection;

    @Mixin
    WaitOption waitOption;

    /** {@code cluster} is null if too few controllers run. */
    private record LocalReport(
            List<NodeState> nodes,
            String bootstrapServers,
            @Nullable ClusterReport cluster) {}

    @Override
    int runCommand() throws IOException, InterruptedException {
        if (connection.isLocal()) {
            return reportLocalCluster();
        }
        ClusterReport report = readReport();
        printResult(report, report::printText);
        return getExitCode(report);
    }

    private int reportLocalCluster() throws IOException, InterruptedException {
        LocalCluster cluster = connection.localDirectory.openExistingCluster();
        List<Integer> controllerIds = cluster.getControllerIds();
        long liveCount = controllerIds.stream()
                .filter(id -> cluster.isServing(id) && !cluster.isPaused(id))
                .count();
        ClusterReport report = 2 * liveCount > controllerIds.size() ? readReport() : null;
        List<NodeState> nodes = LocalClusterCommands.describeNodes(cluster);
        printResult(new LocalReport(nodes, cluster.getBootstrapServers(), report), output -> {
            if (report != null) {
                report.printText(output);
                output.println();
            }
            output.println("Processes:");
            nodes.forEach(output::println);
            output.println(cluster.getBootstrapServers());
        });
        return report != null && nodes.stream().allMatch(NodeState::isServing)
                ? getExitCode(report)
                : ExitCode.SOFTWARE;
    }

    private ClusterReport readReport() throws IOException, InterruptedException {
        try (ClusterConnection cluster = connection.openConnection()) {
            return waitOption.waitForResult(
                    () -> {
                        ClusterConnection.ClusterState state = cluster.readConfirmedState();
                        return ClusterReport.createReport(
                                cluster.getClusterId(),
                                state,
                                cluster.readControllers(state),
                                cluster.readBrokerStatuses(
                                        state.image().brokers().values()),
                                connection.formatArguments());
                    },
                    report -> report.health() == ClusterHealth.HEALTHY,
                    ClusterReport::describeHealth,
                    this::printProgress);
        }
    }

    private static int getExitCode(ClusterReport report) {
        return switch (report.health()) {
            case HEALTHY -> ExitCode.OK;
            case DEGRADED -> NEGATIVE_EXIT_CODE;
            case UNAVAILABLE -> INCOMPLETE_EXIT_CODE;
        };
    }
}
