package io.runflat.cli.operator;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.common.DirectoryId;
import io.runflat.control.protocol.BalancerStatus;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.server.status.NamedPartition;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Describes the controller's moves. */
final class MoveProgress {
    private MoveProgress() {}

    static String describeBalancer(BalancerStatus status) {
        StringBuilder text = new StringBuilder("Balancer mode: " + status.mode());
        if (status.busiestShardPercent() != null) {
            text.append("; busiest broker at %d%% and busiest shard at %d%% of the mean"
                    .formatted(status.busiestBrokerPercent(), status.busiestShardPercent()));
        }
        if (status.dominantPartition() != null) {
            text.append("; ").append(status.dominantPartition()).append(" alone exceeds a shard's share");
        }
        if (!status.pendingMoveCounts().isEmpty()) {
            text.append("; waiting moves: ").append(status.pendingMoveCounts());
        }
        return status.obstacle() == null ? text.toString() : text + ". " + status.obstacle();
    }

    /** The progress line of a drain or rebalance. */
    static String describeProgress(ClusterState state, Predicate<NamedPartition> isUnfinished) {
        ClusterImage image = state.image();
        List<NamedPartition> partitions = NamedPartition.listPartitions(image).stream()
                .filter(partition -> partition.isReassigning() || isUnfinished.test(partition))
                .toList();
        BalancerStatus status = state.quorum().balancer();
        int pendingCount = status == null
                ? 0
                : status.pendingMoveCounts().values().stream()
                        .mapToInt(count -> count)
                        .sum();
        Optional<String> obstacle = Optional.ofNullable(status == null ? null : status.obstacle())
                .or(() -> partitions.stream()
                        .flatMap(partition -> describeObstacle(image, partition).stream())
                        .findFirst())
                .or(() -> pendingCount == 0 ? Optional.empty() : describeUnhealthyDestination(image));
        return "%d partitions moving, %d waiting%s"
                .formatted(
                        partitions.stream()
                                .filter(NamedPartition::isReassigning)
                                .count(),
                        pendingCount,
                        obstacle.map(description -> "; " + description).orElse(""));
    }

    private static Optional<String> describeObstacle(ClusterImage image, NamedPartition partition) {
        String name = partition.topic() + "-" + partition.id().index();
        if (partition.isOffline()) {
            return Optional.of(name + " is offline");
        }
        List<Integer> targets = ReassignmentPlanner.getFinalReplicas(partition.info()).stream()
                .filter(brokerId -> !image.overrides().isCordoned(brokerId))
                .toList();
        return targets.stream()
                .flatMap(
                        brokerId -> describeCondition(
                                image, brokerId, ReassignmentPlanner.evaluateTarget(image, partition.info(), brokerId))
                                .stream())
                .findFirst()
                .or(() -> targets.stream()
                        .filter(partition.getDamagedReplicas(image)::contains)
                        .findFirst()
                        .map(brokerId -> "the repair of its replica on broker " + brokerId))
                .map(description -> name + " waits for " + description);
    }

    private static Optional<String> describeUnhealthyDestination(ClusterImage image) {
        return image.brokers().values().stream()
                .filter(broker -> !image.overrides().isCordoned(broker.id())
                        && !image.overrides().getLostBrokerIds().contains(broker.id()))
                .flatMap(broker ->
                        describeCondition(
                                image, broker.id(), ReplicaCondition.evaluateCandidate(broker, DirectoryId.NONE))
                                .stream())
                .findFirst()
                .map(description ->
                        "moves wait for destination " + description + ": restore it, or drain it if it is lost");
    }

    private static Optional<String> describeCondition(ClusterImage image, int brokerId, ReplicaCondition condition) {
        BrokerInfo broker = image.brokers().get(brokerId);
        String reason = switch (condition) {
            case HEALTHY -> null;
            case UNREACHABLE -> "which is demoted";
            case DEGRADED -> "whose directory is degraded";
            case FULL -> "whose directory is full";
            case SHUTTING_DOWN -> "which is shutting down";
            case UNAVAILABLE -> broker == null || broker.fenced() ? "which is fenced" : "whose directory has failed";
        };
        return Optional.ofNullable(reason).map(_ -> "broker " + brokerId + ", " + reason);
    }
}
