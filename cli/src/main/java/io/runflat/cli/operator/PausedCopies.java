package io.runflat.cli.operator;

import io.runflat.cli.operator.ClusterConnection.ClusterState;
import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.placement.ReassignmentPlanner;
import io.runflat.placement.ReassignmentPlanner.Move;
import io.runflat.replication.status.BrokerStatus;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds and redirects the moves whose backfill is paused for lack of space. The metadata shows their directories as
 * writable.
 */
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
     * Returns the redirection of one paused move among {@code partitions}. A broker keeps its moves while a running
     * reassignment is about to delete one of its replicas. That includes a redirected partial copy, whose space may
     * suffice for the others. A broker with an unfinished copy gets no further one, because that copy may need all of
     * its spare space.
     */
    Optional<Move> planRedirection(ClusterState state, List<NamedPartition> partitions) {
        Set<Integer> releasingBrokerIds = partitions.stream()
                .map(NamedPartition::info)
                .filter(info -> listPausedReplicas(info).isEmpty())
                .flatMap(info -> info.getRemovingReplicas().stream())
                .collect(Collectors.toSet());
        Set<Integer> receivingBrokerIds = NamedPartition.listPartitions(state.image()).stream()
                .flatMap(partition -> listUnfinishedCopies(state.image(), partition.info()).stream())
                .collect(Collectors.toSet());
        for (NamedPartition partition : partitions) {
            for (int brokerId : listBlockedReplicas(state.image(), partition.info())) {
                Copy copy = new Copy(partition.id(), brokerId);
                if (!isDestination(partition.info(), brokerId)
                        || releasingBrokerIds.contains(brokerId)
                        || redirectedCopies.contains(copy)) {
                    continue;
                }
                Optional<Move> move = ReassignmentPlanner.planRedirection(
                        state.image(),
                        state.quorum().placementWidth(),
                        partition.id(),
                        brokerId,
                        candidateId -> candidateId != partition.info().getSlot(brokerId)
                                && canCompleteCopy(partition.info(), candidateId)
                                && (!receivingBrokerIds.contains(candidateId)
                                        || hasCopy(partition.info(), candidateId)));
                if (move.isPresent()) {
                    redirectedCopies.add(copy);
                    return move;
                }
            }
        }
        return Optional.empty();
    }

    /**
     * Returns whether {@code move} assigns a redirected copy again, or another one to its broker while that is full,
     * although every replica that it removes could stay. One that shares a rack cannot.
     */
    boolean reversesRedirection(ClusterImage image, Move move) {
        PartitionInfo partition = Objects.requireNonNull(image.findPartition(move.partitionId()));
        return move.getAddedReplicas().stream()
                        .anyMatch(id -> redirectedCopies.contains(new Copy(move.partitionId(), id))
                                || isFullAfterRedirection(image, partition, id))
                && ReassignmentPlanner.countSharedRacks(image, move.targetReplicas())
                        >= ReassignmentPlanner.countSharedRacks(image, move.replicas())
                && move.replicas().stream()
                        .filter(id -> !move.targetReplicas().contains(id))
                        .noneMatch(id -> image.overrides().isCordoned(id)
                                || ReassignmentPlanner.isUnwritable(image, partition, id));
    }

    /**
     * True for an adding replica or a permanent substitute. A former destination counts, because its backfill
     * continues.
     */
    private static boolean isDestination(PartitionInfo partition, int brokerId) {
        return partition.addingReplicas().contains(brokerId)
                || (ReassignmentPlanner.getFinalReplicas(partition).contains(brokerId)
                        && !partition.getAssignedReplicas().contains(brokerId));
    }

    /**
     * Includes a replica outside the ISR in a full directory, which may be neither incomplete nor assigned a directory
     * yet.
     */
    private List<Integer> listBlockedReplicas(ClusterImage image, PartitionInfo partition) {
        List<Integer> pausedIds = listPausedReplicas(partition);
        return ReassignmentPlanner.getFinalReplicas(partition).stream()
                .filter(id -> pausedIds.contains(id)
                        || (!partition.isr().contains(id) && isFullAfterRedirection(image, partition, id)))
                .toList();
    }

    private boolean isFullAfterRedirection(ClusterImage image, PartitionInfo partition, int brokerId) {
        return ReassignmentPlanner.evaluateTarget(image, partition, brokerId) == ReplicaCondition.FULL
                && redirectedCopies.stream().anyMatch(copy -> copy.brokerId() == brokerId);
    }

    private static boolean hasCopy(PartitionInfo partition, int brokerId) {
        return isDestination(partition, brokerId) || partition.getCompleteIsr().contains(brokerId);
    }

    private static List<Integer> listUnfinishedCopies(ClusterImage image, PartitionInfo partition) {
        return partition.replicas().stream()
                .filter(id -> isDestination(partition, id)
                        && !partition.getCompleteIsr().contains(id)
                        && !ReassignmentPlanner.isUnwritable(image, partition, id))
                .toList();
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
