package io.runflat.cli.operator;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.placement.ReassignmentPlanner.Move;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;

@Command(
        name = "rebalance",
        description =
                "Even out the replicas and preferred leaders over the brokers and racks. Safe to interrupt and repeat.")
final class RebalanceCommand extends MoveCommand {
    @Override
    List<Move> planMoves(ClusterState state, Set<Integer> expectedBrokerIds) {
        return ReassignmentPlanner.planRebalance(state.image(), state.quorum().placementWidth(), expectedBrokerIds);
    }

    @Override
    void prepareCluster(ClusterConnection cluster) {}

    @Override
    boolean isUnfinished(NamedPartition partition) {
        return partition.isReassigning();
    }
}
