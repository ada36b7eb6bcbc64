package io.runflat.cli.operator;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.control.protocol.AlterBrokerConfigsRequest;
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
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
        name = "rebalance",
        description =
                "Even out the replicas and preferred leaders over the brokers and racks, including explicit assignments. Safe to interrupt and repeat.")
final class RebalanceCommand extends MoveCommand {
    @Option(names = "--cancel", description = "End a running rebalance. The moves that have started complete.")
    boolean isCancellation;

    @Override
    int runCommand() throws IOException, InterruptedException {
        if (!isCancellation) {
            return super.runCommand();
        }
        if (isDryRun) {
            throw new ParameterException(spec.commandLine(), "--cancel and --dry-run exclude each other");
        }
        try (ClusterConnection cluster = connection.openConnection()) {
            cluster.alterBrokerSettings(
                    BrokerOverrides.CLUSTER_DEFAULT,
                    ClusterConnection.createChange(BrokerSetting.REBALANCE_ENABLE, null));
        }
        printResult(Map.of("cancelled", true), output -> output.println("No rebalance is requested"));
        return ExitCode.OK;
    }

    @Override
    List<Move> planMoves(ClusterState state, Set<Integer> expectedBrokerIds) {
        return ReassignmentPlanner.planRebalance(state.image(), state.quorum().placementWidth(), expectedBrokerIds);
    }

    @Override
    AlterBrokerConfigsRequest.Broker createRequest() {
        return new AlterBrokerConfigsRequest.Broker(
                BrokerOverrides.CLUSTER_DEFAULT,
                List.of(ClusterConnection.createChange(BrokerSetting.REBALANCE_ENABLE, "true")),
                false);
    }

    @Override
    boolean isRequested(BrokerOverrides overrides) {
        return overrides.isRebalancing();
    }

    @Override
    long countRackConflicts(ClusterImage image) {
        return NamedPartition.listPartitions(image).stream()
                .filter(partition -> ReassignmentPlanner.hasAvoidableRackConflict(image, partition.info()))
                .count();
    }

    @Override
    boolean isUnfinished(NamedPartition partition) {
        return partition.isReassigning();
    }
}
