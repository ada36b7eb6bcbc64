package io.runflat.controller.partition;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.Substitute;
import io.runflat.placement.SubstitutePlacer;
import java.util.function.IntPredicate;

/**
 * Chooses, during one pass over the partitions, the temporary substitutes for the replicas of a failed rack. Without a
 * spare rack, such a substitute shares the rack of another replica. It then only hides slow replicas: it never restores
 * writes, and never becomes permanent.
 */
final class RackSubstitutes {
    /** All affected partitions get their substitutes within this time. */
    private static final long PACING_PERIOD_MS = 3_000;

    private final SubstituteConfig config;
    private final MetadataState state;
    private final RackOutages outages;
    private final SubstitutePlacer placer;
    private final IntPredicate hasSpareCapacity;
    private long remainingCount;

    RackSubstitutes(
            SubstituteConfig config,
            MetadataState state,
            RackOutages outages,
            SubstitutePlacer placer,
            IntPredicate hasSpareCapacity,
            int partitionCount,
            long elapsedMs) {
        this.config = config;
        this.state = state;
        this.outages = outages;
        this.placer = placer;
        this.hasSpareCapacity = hasSpareCapacity;
        this.remainingCount = Math.ceilDiv(partitionCount * elapsedMs, PACING_PERIOD_MS);
    }

    /** Returns the broker for a substitute in {@code slot}, or {@code NO_BROKER} unless its owner's rack has failed. */
    int selectBroker(PartitionInfo partition, int slot) {
        // Only the leaders of that version reject the writes that a single rack would commit.
        boolean hasRackRule = state.getClusterVersion() >= ClusterVersion.QUORUM_COMMIT;
        return outages.isSubstitutionDue(partition.getSlotOwner(slot))
                ? selectBroker(partition, slot, /* mayShareRack= */ hasRackRule && hasRequiredCopies(partition))
                : NO_BROKER;
    }

    /**
     * Returns the broker that should take over from {@code substitute}, or {@code NO_BROKER}. One that shares a rack
     * moves after each grace period, so that its log is deleted, and moves to its owner's rack once that has returned.
     */
    int selectSuccessor(PartitionId partitionId, PartitionInfo partition, Substitute substitute) {
        if (!placer.sharesRack(partition, substitute)) {
            return NO_BROKER;
        }
        int slot = substitute.originalId();
        int ownerId = partition.getSlotOwner(slot);
        boolean isExpired = outages.trackSubstituteAgeMs(partitionId, substitute) >= config.gracePeriodMs();
        if (outages.isSubstitutionDue(ownerId)) {
            return isExpired ? selectBroker(partition, slot) : NO_BROKER;
        }
        return state.getBroker(ownerId).fenced() && !outages.isInSharedOutage(ownerId)
                ? selectBroker(partition, slot, /* mayShareRack= */ false)
                : NO_BROKER;
    }

    private int selectBroker(PartitionInfo partition, int slot, boolean mayShareRack) {
        if (remainingCount == 0) {
            return NO_BROKER;
        }
        int brokerId = placer.selectBrokerForFailedRack(
                partition,
                slot,
                mayShareRack,
                id -> !partition.replicas().contains(id) && isHealthy(partition, id) && hasSpareCapacity.test(id));
        remainingCount -= brokerId == NO_BROKER ? 0 : 1;
        return brokerId;
    }

    private boolean hasRequiredCopies(PartitionInfo partition) {
        return !partition.recovering()
                && partition.countSlots(
                                partition.getCompleteIsr(),
                                brokerId -> !state.getBroker(brokerId).fenced())
                        >= partition.minInsyncReplicas();
    }

    private boolean isHealthy(PartitionInfo partition, int brokerId) {
        return ReplicaCondition.evaluateCandidate(state.getBroker(brokerId), partition.getDirectoryId(brokerId))
                == ReplicaCondition.HEALTHY;
    }
}
