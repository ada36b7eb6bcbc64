package io.runflat.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A substitute that has moved its slot into the leader's rack hides a slow replica, but must not restore writes that
 * only this rack would store. It counts for {@code min.insync.replicas} only while a replica of another rack is up.
 */
public final class RackRule {
    private RackRule() {}

    /** Returns whether the rule rejects writes. A replica is up if it is unfenced and {@code isReachable}. */
    public static boolean rejectsWrites(
            PartitionInfo partition, IntFunction<@Nullable BrokerInfo> findBroker, IntPredicate isReachable) {
        if (partition.substitutes().isEmpty() || partition.minInsyncReplicas() == 1) {
            return false;
        }
        String rack = findRack(partition.leader(), findBroker);
        if (rack == null || partition.isr().stream().noneMatch(id -> hasMovedSlot(partition, id, rack, findBroker))) {
            return false;
        }
        List<Integer> memberIds = new ArrayList<>();
        for (int brokerId : partition.replicas()) {
            BrokerInfo broker = findBroker.apply(brokerId);
            if (broker == null || broker.fenced() || !isReachable.test(brokerId)) {
                continue;
            }
            if (!rack.equals(broker.rack())) {
                return false;
            }
            if (partition.isr().contains(brokerId) && !hasMovedSlot(partition, brokerId, rack, findBroker)) {
                memberIds.add(brokerId);
            }
        }
        return partition.countSlots(memberIds, _ -> true) < partition.minInsyncReplicas();
    }

    /** Returns whether {@code brokerId} is in {@code rack}, and covers a slot whose owner is not. */
    private static boolean hasMovedSlot(
            PartitionInfo partition, int brokerId, String rack, IntFunction<@Nullable BrokerInfo> findBroker) {
        int ownerId = partition.getSlotOwner(partition.getSlot(brokerId));
        return partition.findSubstitute(brokerId) != null
                && rack.equals(findRack(brokerId, findBroker))
                && !rack.equals(findRack(ownerId, findBroker));
    }

    private static @Nullable String findRack(int brokerId, IntFunction<@Nullable BrokerInfo> findBroker) {
        BrokerInfo broker = findBroker.apply(brokerId);
        return broker == null ? null : broker.rack();
    }
}
