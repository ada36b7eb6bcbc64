package io.runflat.placement;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A partition in a {@link ClusterModel}. */
final class PlannedPartition {
    final PartitionId id;
    final String topic;
    final PartitionInfo info;
    final PartitionLoad load;
    final boolean pinned;
    /** The final replicas before the plan. */
    final List<Integer> replicas;

    private final boolean fullyReplicated;

    List<Integer> targetReplicas;
    /** By broker ID, the directories that the plan has selected. */
    Map<Integer, DirectoryId> directoryIds = Map.of();
    /** That of the plan's first change; null without one. */
    Move.@Nullable Reason reason;
    /** Whether a replica is on its way to another directory, so that {@link #replicas} is temporary. */
    boolean relocating;

    PlannedPartition(TopicInfo topic, int index, PartitionLoad load, boolean pinned) {
        this.id = new PartitionId(topic.id(), index);
        this.topic = topic.name();
        this.info = topic.partitions().get(index);
        this.load = load;
        this.pinned = pinned;
        this.replicas = ReassignmentPlanner.getFinalReplicas(info);
        this.targetReplicas = replicas;
        this.fullyReplicated = info.targetReplicas().isEmpty()
                && info.substitutes().isEmpty()
                && info.incompleteReplicas().isEmpty()
                && info.isr().size() == info.replicas().size()
                && !info.recovering();
    }

    boolean isReassigning() {
        return !info.targetReplicas().isEmpty();
    }

    /** Returns whether every replica is a complete ISR member, and nothing is changing that. */
    boolean isSettled() {
        return fullyReplicated && !relocating;
    }

    /** Returns whether a reassignment to the original replicas can complete, which deletes the added copies. */
    boolean canCancel() {
        if (!isReassigning()) {
            return false;
        }
        List<Integer> originalIds = info.getOriginalReplicas();
        return info.substitutes().isEmpty()
                && originalIds.stream()
                        .allMatch(id ->
                                info.isComplete(id) && !info.getDirectoryId(id).equals(DirectoryId.NONE))
                && originalIds.stream().filter(info.isr()::contains).count() >= info.minInsyncReplicas();
    }

    /** Another destination would keep the cancelled copy until its own is complete. */
    boolean isCancelling() {
        return canCancel() && targetReplicas.equals(info.getOriginalReplicas());
    }

    /** Returns whether a change of the leader could reorder a producer's batches. */
    boolean mustKeepLeader() {
        return load.hasUnsequencedProducer();
    }

    /** Returns whether a move that no operator has requested may remove the replica of {@code brokerId}. */
    boolean canMoveAutomatically(int brokerId) {
        return !pinned && isSettled() && !(brokerId == info.leader() && mustKeepLeader());
    }

    /** Returns whether the replica is new: added by the running reassignment, or a permanent substitute. */
    boolean isDestination(int brokerId) {
        return replicas.contains(brokerId)
                && (info.addingReplicas().contains(brokerId)
                        || !info.getAssignedReplicas().contains(brokerId));
    }

    void setTargetReplicas(List<Integer> brokerIds, Move.Reason changeReason) {
        targetReplicas = brokerIds;
        if (reason == null) {
            reason = changeReason;
        }
    }

    void setDirectoryId(int brokerId, @Nullable DirectoryId directoryId) {
        directoryIds = new TreeMap<>(directoryIds);
        directoryIds.compute(brokerId, (_, _) -> directoryId);
    }

    /** Makes {@code brokerId} the preferred leader. */
    void setLeader(int brokerId, Move.Reason changeReason) {
        List<Integer> brokerIds = new ArrayList<>(targetReplicas);
        Collections.swap(brokerIds, 0, brokerIds.indexOf(brokerId));
        setTargetReplicas(brokerIds, changeReason);
    }

    @Override
    public String toString() {
        return topic + "-" + id.index();
    }
}
