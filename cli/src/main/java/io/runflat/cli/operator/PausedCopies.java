package io.runflat.cli.operator;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.common.PartitionId;
import io.runflat.controller.placement.ReassignmentPlanner;
import io.runflat.controller.placement.ReassignmentPlanner.Move;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.status.BrokerStatus;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds and redirects the moves whose backfill is paused for lack of space. The metadata shows their directories as writable. */
final class PausedCopies {
    private record Copy(PartitionId partitionId, int brokerId) {}

    private final Function<Collection<BrokerInfo>, Map<Integer, BrokerStatus>> statusReader;

    /** A copy is redirected at most once, so a plan that assigns it again causes no livelock. */
    private final Set<Copy> redirectedCopies = new HashSet<>();

    private Map<Integer, BrokerStatus> statuses = Map.of();

    PausedCopies(Function<Collection<BrokerInfo>, Map<Integer, BrokerStatus>> statusReader) {
        this.statusReader = statusReader;
    }

    /** Queries the brokers only if one of {@code partitions} has an incomplete replica. */
    void refreshStatuses(ClusterImage image, List<NamedPartition> partitions) {
        statuses = partitions.stream()
                        .allMatch(partition ->
                                partition.info().incompleteReplicas().isEmpty())
                ? Map.of()
                : statusReader.apply(image.brokers().values().stream()
                        .filter(broker -> !broker.fenced())
                        .toList());
    }

    /** Returns the final replicas of {@code partition} whose backfill was paused at the last refresh. */
    List<Integer> listPausedReplicas(PartitionInfo partition) {
        return ReassignmentPlanner.getFinalReplicas(partition).stream()
                .filter(id -> findDirectory(partition, id).isPresent() && !canCompleteCopy(partition, id))
                .toList();
    }

    /**
     * Returns the redirection of one paused move among {@code partitions}. A broker keeps its moves while a running reassignment is
     * about to delete one of its replicas. That includes a redirected partial copy, whose space may suffice for the others.
     */
    Optional<Move> planRedirection(ClusterState state, List<NamedPartition> partitions) {
        Set<Integer> releasingBrokerIds = partitions.stream()
                .map(NamedPartition::info)
                .filter(info -> listPausedReplicas(info).isEmpty())
                .flatMap(info -> info.getRemovingReplicas().stream())
                .collect(Collectors.toSet());
        for (NamedPartition partition : partitions) {
            for (int brokerId : listPausedReplicas(partition.info())) {
                Copy copy = new Copy(partition.id(), brokerId);
                if (!partition.info().addingReplicas().contains(brokerId)
                        || releasingBrokerIds.contains(brokerId)
                        || redirectedCopies.contains(copy)) {
                    continue;
                }
                Optional<Move> move = ReassignmentPlanner.planRedirection(
                        state.image(),
                        state.quorum().placementWidth(),
                        partition.id(),
                        brokerId,
                        candidateId -> canCompleteCopy(partition.info(), candidateId));
                if (move.isPresent()) {
                    redirectedCopies.add(copy);
                    return move;
                }
            }
        }
        return Optional.empty();
    }

    /** True for a broker that did not answer, or whose release does not report its spare space. */
    private boolean canCompleteCopy(PartitionInfo partition, int brokerId) {
        BrokerStatus status = statuses.get(brokerId);
        return status == null
                || findDirectory(partition, brokerId)
                        .map(directory -> partition.isComplete(brokerId) || allowsBackfill(directory))
                        .orElseGet(() -> status.directories().stream().anyMatch(PausedCopies::allowsBackfill));
    }

    private Optional<BrokerStatus.Directory> findDirectory(PartitionInfo partition, int brokerId) {
        return Optional.ofNullable(statuses.get(brokerId)).stream()
                .flatMap(status -> status.directories().stream())
                .filter(directory -> directory.id().equals(partition.getDirectoryId(brokerId)))
                .findFirst();
    }

    private static boolean allowsBackfill(BrokerStatus.Directory directory) {
        return !Boolean.FALSE.equals(directory.hasSpareSpace());
    }
}
