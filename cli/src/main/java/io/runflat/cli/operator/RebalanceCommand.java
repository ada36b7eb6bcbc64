package io.runflat.cli.operator;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.metadata.ClusterImage;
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
