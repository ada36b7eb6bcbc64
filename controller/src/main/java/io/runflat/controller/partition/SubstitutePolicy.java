package io.runflat.controller.partition;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.controller.partition.ReplicaOutages.Outage;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.Substitute.Role;
import io.runflat.placement.SubstitutePlacer;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assigns and retires substitutes during one pass over the partitions.
 *
 * <p>A slot's <em>owner</em> is its permanent substitute, or else its assigned replica. A temporary substitute covers
 * the owner's outage, and a permanent one succeeds an owner that is past the grace period. No decision here affects
 * safety: only the leader changes the ISR or releases a replica that was ever admitted.
 *
 * <p>The ISR members of a slot count as one copy. Otherwise a record could be durable only on a replica and its
 * substitute, and the other replicas could elect a leader without it. For the same reason, a broker is in only one slot
 * of a partition. A full directory gets no substitute.
 */
final class SubstitutePolicy {
    private static final Logger LOG = LoggerFactory.getLogger(SubstitutePolicy.class);

    /** Many outages at once suggest overload, which the substitutes' writes would amplify. */
    private static final int BROKERS_PER_SUBSTITUTION = 20;

    private static final int MIN_SUBSTITUTION_LIMIT = 2;

    /** A pass returns this many slots to a broker that has kept running, or this share of the affected partitions. */
    private static final int MIN_RETURNS_PER_PASS = 8;

    private static final int PARTITIONS_PER_RETURN = 32;

    private final SubstituteConfig config;
    private final MetadataState state;
    private final ReplicaOutages outages;
    private final LeadershipPolicy leadership;
    private final SubstitutePlacer placer;
    private final RackOutages rackOutages;
    private final RackSubstitutes rackSubstitutes;
    private final int brokerLimit;
    private final Map<ReplicaCondition, Long> affectedBrokerCounts = new EnumMap<>(ReplicaCondition.class);

    /** The owners that have a temporary substitute, and the assigned replicas that have a permanent one. */
    private final Set<Integer> coveredBrokerIds = new HashSet<>();

    private final Set<Integer> replacedBrokerIds = new HashSet<>();

    /**
     * The replaced brokers that count toward the limit. A finished copy may wait for the replacement of another slot.
     */
    private final Set<Integer> copiedBrokerIds = new HashSet<>();

    private int remainingReturnCount;

    /** {@code partitions} includes every partition that has a substitute or may need one. */
    SubstitutePolicy(
            SubstituteConfig config,
            MetadataState state,
            ReplicaOutages outages,
            RackOutages rackOutages,
            LeadershipPolicy leadership,
            Collection<PartitionInfo> partitions,
            IntPredicate hasSpareCapacity,
            long elapsedMs) {
        this.config = config;
        this.state = state;
        this.outages = outages;
        this.leadership = leadership;
        this.placer = new SubstitutePlacer(state, partitions);
        this.rackOutages = rackOutages;
        this.rackSubstitutes =
                new RackSubstitutes(config, state, rackOutages, placer, hasSpareCapacity, partitions.size(), elapsedMs);
        this.brokerLimit = Math.max(MIN_SUBSTITUTION_LIMIT, state.getBrokers().size() / BROKERS_PER_SUBSTITUTION);
        this.remainingReturnCount = Math.max(MIN_RETURNS_PER_PASS, partitions.size() / PARTITIONS_PER_RETURN);
        for (PartitionInfo partition : partitions) {
            partition.getAssignedReplicas().forEach(slot -> recordSlot(partition, slot));
        }
    }

    private void recordSlot(PartitionInfo partition, int slot) {
        int ownerId = partition.getSlotOwner(slot);
        trackOutage(partition, slot);
        if (ownerId != slot) {
            trackOutage(partition, ownerId);
            replacedBrokerIds.add(slot);
            if (!partition.recovering() && !partition.getCompleteIsr().contains(ownerId)) {
                copiedBrokerIds.add(slot);
            }
        }
        if (partition.findSlotSubstitute(slot, Role.TEMPORARY) != null) {
            coveredBrokerIds.add(ownerId);
        }
    }

    private void trackOutage(PartitionInfo partition, int brokerId) {
        if (isAffected(partition, brokerId)) {
            outages.trackOutage(brokerId, partition.getDirectoryId(brokerId));
        }
    }

    /** Returns whether the replica needs a substitute, or has not taken its slot back from one. */
    private boolean isAffected(PartitionInfo partition, int brokerId) {
        return getCondition(partition, brokerId).needsSubstitute()
                || (!partition.isr().contains(brokerId)
                        && partition.getSlotMembers(partition.getSlot(brokerId)).size() > 1);
    }

    /** Returns the brokers that have had a permanent substitute during this pass. */
    Set<Integer> getReplacedBrokerIds() {
        return replacedBrokerIds;
    }

    /** The replicas on {@code laggingBrokerIds} look healthy, but have been outside the ISR beyond the grace period. */
    void applyPolicy(PartitionId partitionId, PartitionChange change, Set<Integer> laggingBrokerIds) {
        for (int slot : change.getPrevious().getAssignedReplicas()) {
            updatePermanentSubstitute(change, slot, laggingBrokerIds.contains(slot));
            updateTemporarySubstitute(partitionId, change, slot);
        }
        for (int slot : change.getPrevious().getAssignedReplicas()) {
            if (reassignLostSlot(change, slot)) {
                return;
            }
        }
    }

    /**
     * Without a spare broker, reassigns a slot that has no available member to a surplus replica of the same partition:
     * a substitute whose release needs this slot or, after the grace period, a replica that a reassignment drops.
     * Neither can become the slot's substitute, since two copies of a record would then be in one slot.
     */
    private boolean reassignLostSlot(PartitionChange change, int slot) {
        PartitionInfo partition = change.getCurrent();
        if (isSlotAvailable(partition, slot) || !canAddSubstitute(change, slot)) {
            return false;
        }
        boolean isPastGracePeriod = isPastGracePeriod(partition, partition.getSlotOwner(slot));
        boolean blocksWrites = partition.getAssignedReplicas().stream()
                        .filter(other -> isSlotAvailable(partition, other))
                        .count()
                < partition.minInsyncReplicas();
        if (isPastGracePeriod
                ? !isWithinReplacementLimit(slot)
                : !blocksWrites || !isWithinLimit(partition, partition.getSlotOwner(slot))) {
            return false;
        }
        for (int brokerId : partition.replicas()) {
            if (((blocksWrites && isSurplusSubstitute(partition, brokerId))
                            || (isPastGracePeriod
                                    && partition.getRemovingReplicas().contains(partition.getSlot(brokerId))))
                    && getCondition(partition, brokerId) == ReplicaCondition.HEALTHY
                    && !isCordoned(brokerId)
                    && placer.keepsRackSpread(partition, slot, state.getBroker(brokerId))) {
                List<Integer> slots = partition.targetReplicas().isEmpty()
                        ? partition.getAssignedReplicas()
                        : partition.targetReplicas();
                CodeProbes.recordHit("controller.lost_slot_reassigned");
                LOG.info(
                        "Reassigning a replica from unavailable broker {} to broker {}, because no other broker can be its substitute",
                        slot,
                        brokerId);
                Reassignments.applyTargets(
                        change,
                        slots.stream().map(id -> id == slot ? brokerId : id).toList());
                return true;
            }
        }
        return false;
    }

    private boolean isSurplusSubstitute(PartitionInfo partition, int brokerId) {
        int slot = partition.getSlot(brokerId);
        return slot != brokerId
                && partition.getSlotMembers(slot).stream().anyMatch(id -> id != brokerId && isAvailable(partition, id));
    }

    private boolean isSlotAvailable(PartitionInfo partition, int slot) {
        return partition.getSlotMembers(slot).stream().anyMatch(id -> isAvailable(partition, id));
    }

    private boolean isAvailable(PartitionInfo partition, int brokerId) {
        return getCondition(partition, brokerId) != ReplicaCondition.UNAVAILABLE;
    }

    private void updatePermanentSubstitute(PartitionChange change, int slot, boolean isLagging) {
        PartitionInfo partition = change.getCurrent();
        Substitute permanent = partition.findSlotSubstitute(slot, Role.PERMANENT);
        if (permanent != null && shouldAbandonReplacement(partition, permanent, isLagging)) {
            retireSubstitute(change, permanent);
            partition = change.getCurrent();
        } else if (permanent != null) {
            return;
        }
        // With a successor, a working leader would hand over instead of backfilling.
        if ((isLagging || isPastGracePeriod(partition, slot))
                && (partition.leader() != slot || partition.findLeaderSlotFollower() != NO_BROKER)
                && canAddSubstitute(change, slot)
                && isWithinReplacementLimit(slot)
                && addSubstitute(change, slot, Role.PERMANENT)) {
            copiedBrokerIds.add(slot);
            replacedBrokerIds.add(slot);
        }
    }

    private boolean isWithinReplacementLimit(int slot) {
        return copiedBrokerIds.contains(slot) || copiedBrokerIds.size() < brokerLimit;
    }

    /**
     * Continues if the original returns empty, because copying to many substitutes is faster than copying to one
     * broker.
     */
    private boolean shouldAbandonReplacement(PartitionInfo partition, Substitute permanent, boolean isLagging) {
        int slot = permanent.originalId();
        ReplicaCondition condition = getCondition(partition, permanent.brokerId());
        boolean hasOriginalData = partition.isComplete(slot)
                && ReplicaCondition.hasDirectory(state.getBroker(slot), partition.getDirectoryId(slot));
        boolean hasLedThroughOutage = partition.leader() == slot && partition.findLeaderSlotFollower() != NO_BROKER;
        return ((hasOriginalData || hasLedThroughOutage)
                        && !isLagging
                        && hasRecovered(partition, slot)
                        && !isCordoned(slot))
                || partition.getRemovingReplicas().contains(slot)
                || isPastGracePeriod(partition, permanent.brokerId())
                || condition == ReplicaCondition.FULL
                || (condition.needsSubstitute() && !wasAdmitted(partition, permanent.brokerId()))
                || isCordoned(permanent.brokerId());
    }

    private void updateTemporarySubstitute(PartitionId partitionId, PartitionChange change, int slot) {
        PartitionInfo partition = change.getCurrent();
        int ownerId = partition.getSlotOwner(slot);
        Substitute temporary = partition.findSlotSubstitute(slot, Role.TEMPORARY);
        if (temporary != null) {
            boolean isUsable = getCondition(partition, temporary.brokerId()) == ReplicaCondition.HEALTHY
                    && !isCordoned(temporary.brokerId());
            if (isUsable && !(isReturnDue(partition, ownerId) && tryStartReturn(partition, ownerId))) {
                moveSubstitute(partitionId, change, temporary);
                return;
            }
            retireSubstitute(change, temporary);
        }
        if (getCondition(partition, ownerId).needsSubstitute()
                && canAddSubstitute(change, slot)
                && ((isWithinLimit(partition, ownerId) && addSubstitute(change, slot, Role.TEMPORARY))
                        || addRackSubstitute(change, slot, rackSubstitutes.selectBroker(change.getCurrent(), slot)))
                && coveredBrokerIds.add(ownerId)) {
            LOG.info("Assigning substitutes to replicas of broker {}: {}", ownerId, getCondition(partition, ownerId));
        }
    }

    private void moveSubstitute(PartitionId partitionId, PartitionChange change, Substitute temporary) {
        int slot = temporary.originalId();
        if (canAddSubstitute(change, slot)
                && addRackSubstitute(
                        change, slot, rackSubstitutes.selectSuccessor(partitionId, change.getCurrent(), temporary))) {
            retireSubstitute(change, temporary);
        }
    }

    /** Returns false if {@code brokerId} is {@code NO_BROKER}. */
    private static boolean addRackSubstitute(PartitionChange change, int slot, int brokerId) {
        if (brokerId != NO_BROKER) {
            CodeProbes.recordHit("controller.rack_substitute");
            change.putSubstitute(new Substitute(brokerId, slot, Role.TEMPORARY));
        }
        return brokerId != NO_BROKER;
    }

    /**
     * Outages with a better condition do not count, so that degraded disks cannot leave a crash uncovered. Nor do those
     * of a failed rack, which gets only {@link RackSubstitutes}.
     */
    private boolean isWithinLimit(PartitionInfo partition, int ownerId) {
        if (rackOutages.isInSharedOutage(ownerId)) {
            return false;
        }
        return coveredBrokerIds.contains(ownerId)
                || affectedBrokerCounts.computeIfAbsent(
                                getCondition(partition, ownerId),
                                condition ->
                                        outages.countRecentlyAffectedBrokers(condition, rackOutages::isInSharedOutage))
                        <= brokerLimit;
    }

    /**
     * A substitute needs a leader in another slot. A slot that a reassignment drops needs none. Below cluster version
     * 3, a new reassignment drops a replica that was never admitted together with its substitutes.
     */
    private boolean canAddSubstitute(PartitionChange change, int slot) {
        PartitionInfo partition = change.getPrevious();
        return config.enabled()
                && partition.getAssignedReplicas().size() > 1
                && leadership.findBestIsrMember(change) != NO_BROKER
                && !partition.getRemovingReplicas().contains(slot);
    }

    /** Returns false if no broker qualifies. */
    private boolean addSubstitute(PartitionChange change, int slot, Role role) {
        PartitionInfo partition = change.getCurrent();
        int brokerId = placer.selectBroker(
                partition, slot, role, id -> getCondition(partition, id) == ReplicaCondition.HEALTHY);
        if (brokerId != NO_BROKER) {
            CodeProbes.recordHit(
                    role == Role.PERMANENT ? "controller.permanent_substitute" : "controller.temporary_substitute");
            change.putSubstitute(new Substitute(brokerId, slot, role));
        }
        return brokerId != NO_BROKER;
    }

    /** A substitute that was never admitted is no durable copy of any record. */
    private static void retireSubstitute(PartitionChange change, Substitute substitute) {
        if (!wasAdmitted(change.getPrevious(), substitute.brokerId())) {
            change.removeSubstitute(substitute.brokerId());
        } else {
            change.putSubstitute(new Substitute(substitute.brokerId(), substitute.originalId(), Role.RETIRING));
        }
    }

    private boolean isReturnDue(PartitionInfo partition, int brokerId) {
        Outage outage = findOutage(partition, brokerId);
        return getCondition(partition, brokerId) == ReplicaCondition.HEALTHY
                && (outage == null
                        || outage.isReturnDue()
                        || partition.isr().contains(brokerId)
                        || !wasAdmitted(partition, brokerId));
    }

    /** Each return is a swap, a release and a deletion, and hundreds at once would delay live traffic. */
    private boolean tryStartReturn(PartitionInfo partition, int ownerId) {
        Outage outage = findOutage(partition, ownerId);
        return outage == null
                || !outage.isWithoutDowntime()
                || ownerId == partition.leader()
                || remainingReturnCount-- > 0;
    }

    private boolean hasRecovered(PartitionInfo partition, int brokerId) {
        return isReturnDue(partition, brokerId) && !isPastGracePeriod(partition, brokerId);
    }

    /** The outage is shared by a directory's replicas, so it may be due to other partitions than this one. */
    private boolean isPastGracePeriod(PartitionInfo partition, int brokerId) {
        Outage outage = findOutage(partition, brokerId);
        return outage != null && outage.isPastGracePeriod() && isAffected(partition, brokerId);
    }

    private boolean isCordoned(int brokerId) {
        return state.getBrokerOverrides().isCordoned(brokerId);
    }

    private static boolean wasAdmitted(PartitionInfo partition, int brokerId) {
        return !partition.getDirectoryId(brokerId).equals(DirectoryId.NONE);
    }

    private @Nullable Outage findOutage(PartitionInfo partition, int brokerId) {
        return outages.findOutage(brokerId, partition.getDirectoryId(brokerId));
    }

    private ReplicaCondition getCondition(PartitionInfo partition, int brokerId) {
        return ReplicaCondition.evaluateCandidate(state.getBroker(brokerId), partition.getDirectoryId(brokerId));
    }
}
