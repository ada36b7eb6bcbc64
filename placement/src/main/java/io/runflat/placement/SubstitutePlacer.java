package io.runflat.placement;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.Substitute.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Chooses the brokers of substitutes. A substitute never shares a rack with more of the other slots than its original
 * does, so commits span as many racks as before. The exception is a temporary one for a rack that has failed.
 */
public final class SubstitutePlacer {
    /** Few brokers mean few new replication peers. Four share a broker's writes at 25% more each. */
    private static final int TEMPORARY_SPREAD = 4;

    /** A broker that already hosts the slot's recent records is kept unless it has this many more substitutes. */
    private static final int MEMBER_ADVANTAGE = 2;

    private record Assignment(int brokerId, Role role) {}

    private final MetadataState state;
    private final Map<Assignment, Integer> substituteCounts = new HashMap<>();
    private final Map<Integer, List<BrokerInfo>> neighborsByBroker = new HashMap<>();

    /** {@code partitions} includes every partition that has a substitute. */
    public SubstitutePlacer(MetadataState state, Collection<PartitionInfo> partitions) {
        this.state = state;
        for (PartitionInfo partition : partitions) {
            partition.substitutes().forEach(substitute -> countSubstitute(substitute.brokerId(), substitute.role()));
        }
    }

    /**
     * Temporary substitutes go to the original's nearest neighbors in the {@link BrokerRing}. Permanent ones are spread
     * over all brokers, because each must copy a whole log. Returns {@code NO_BROKER} if no broker qualifies.
     */
    public int selectBroker(PartitionInfo partition, int slot, Role role, IntPredicate isHealthy) {
        return selectBroker(partition, slot, role, isHealthy, broker -> keepsRackSpread(partition, slot, broker));
    }

    /**
     * Selects the broker of a temporary substitute, in a spare rack if there is one. Otherwise it avoids the leader's
     * rack, so that each commit that includes the leader's disk spans two racks.
     */
    public int selectBrokerForFailedRack(
            PartitionInfo partition, int slot, boolean mayShareRack, IntPredicate isHealthy) {
        int brokerId = selectBroker(partition, slot, Role.TEMPORARY, isHealthy);
        if (brokerId != NO_BROKER || !mayShareRack) {
            return brokerId;
        }
        String leaderRack = state.getBroker(partition.leader()).rack();
        brokerId = selectBroker(
                partition, slot, Role.TEMPORARY, isHealthy, broker -> !Objects.equals(broker.rack(), leaderRack));
        return brokerId != NO_BROKER ? brokerId : selectBroker(partition, slot, Role.TEMPORARY, isHealthy, _ -> true);
    }

    /** Returns whether {@code substitute} is in the rack of an assigned replica, but not in that of its original. */
    public boolean sharesRack(PartitionInfo partition, Substitute substitute) {
        String rack = state.getBroker(substitute.brokerId()).rack();
        return rack != null
                && substitute.role() != Role.PERMANENT
                && !rack.equals(state.getBroker(substitute.originalId()).rack())
                && partition.getAssignedReplicas().stream()
                        .anyMatch(id -> rack.equals(state.getBroker(id).rack()));
    }

    private int selectBroker(
            PartitionInfo partition, int slot, Role role, IntPredicate isHealthy, Predicate<BrokerInfo> isRackAllowed) {
        int selectedId = neighborsByBroker.computeIfAbsent(slot, this::listNeighbors).stream()
                .filter(broker -> canHostSlot(partition, slot, broker.id())
                        && isRackAllowed.test(broker)
                        && isHealthy.test(broker.id())
                        && (partition.replicas().contains(broker.id()) || hasReplicaCapacity(broker.id())))
                .limit(role == Role.TEMPORARY ? TEMPORARY_SPREAD : Long.MAX_VALUE)
                .map(BrokerInfo::id)
                .min(Comparator.comparingInt(id -> substituteCounts.getOrDefault(new Assignment(id, role), 0)
                        - (partition.replicas().contains(id) ? MEMBER_ADVANTAGE : 0)))
                .orElse(NO_BROKER);
        if (selectedId != NO_BROKER) {
            countSubstitute(selectedId, role);
        }
        return selectedId;
    }

    private boolean hasReplicaCapacity(int brokerId) {
        return state.getPartitionIndex().getReplicaCount(brokerId) < BrokerHeap.getMaxReplicaCount(state, brokerId);
    }

    private void countSubstitute(int brokerId, Role role) {
        substituteCounts.merge(new Assignment(brokerId, role), 1, Integer::sum);
    }

    private static boolean canHostSlot(PartitionInfo partition, int slot, int brokerId) {
        Substitute substitute = partition.findSubstitute(brokerId);
        return substitute == null
                ? !partition.replicas().contains(brokerId)
                : substitute.originalId() == slot && substitute.role() != Role.PERMANENT;
    }

    /** The replicas before and after a reassignment count separately, since a move within a rack has it twice. */
    public boolean keepsRackSpread(PartitionInfo partition, int slot, BrokerInfo broker) {
        return keepsRackSpread(partition, id -> !partition.addingReplicas().contains(id), slot, broker)
                && keepsRackSpread(partition, partition.targetReplicas()::contains, slot, broker);
    }

    private boolean keepsRackSpread(PartitionInfo partition, IntPredicate slots, int slot, BrokerInfo broker) {
        BrokerInfo original = state.getBroker(slot);
        return !slots.test(slot)
                || Objects.equals(broker.rack(), original.rack())
                || countRackConflicts(partition, slots, slot, broker.id(), broker)
                        <= countRackConflicts(partition, slots, slot, broker.id(), original);
    }

    /** Counts the other {@code slots} that have a member, except {@code candidateId}, in the rack of {@code broker}. */
    private long countRackConflicts(
            PartitionInfo partition, IntPredicate slots, int slot, int candidateId, BrokerInfo broker) {
        String rack = broker.rack();
        List<Integer> conflictingSlots = new ArrayList<>();
        for (int brokerId : partition.replicas()) {
            int otherSlot = partition.getSlot(brokerId);
            if (rack != null
                    && brokerId != candidateId
                    && otherSlot != slot
                    && rack.equals(state.getBroker(brokerId).rack())
                    && slots.test(otherSlot)
                    && !isInSharedRack(partition, brokerId)
                    && !conflictingSlots.contains(otherSlot)) {
                conflictingSlots.add(otherSlot);
            }
        }
        return conflictingSlots.size();
    }

    /** Such a substitute must not justify a second replica in its rack. */
    private boolean isInSharedRack(PartitionInfo partition, int brokerId) {
        Substitute substitute = partition.findSubstitute(brokerId);
        return substitute != null && sharesRack(partition, substitute);
    }

    /** Returns the uncordoned brokers that can take a replica, in ascending distance from {@code brokerId}. */
    private List<BrokerInfo> listNeighbors(int brokerId) {
        List<BrokerInfo> ring = new BrokerRing(state.getBrokers()).getBrokers();
        int origin = ring.indexOf(state.getBroker(brokerId));
        return IntStream.range(1, ring.size())
                .map(rank -> rank % 2 == 1 ? (rank + 1) / 2 : -rank / 2)
                .mapToObj(distance -> ring.get(Math.floorMod(origin + distance, ring.size())))
                .filter(broker -> ReplicaPlacer.isAvailable(broker)
                        && !state.getBrokerOverrides().isCordoned(broker.id()))
                .toList();
    }
}
