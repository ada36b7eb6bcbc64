package io.runflat.controller.balance;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.Impairment;
import io.runflat.placement.ReplicaPlacer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Follows the changes of the brokers that affect a plan, during one term. */
final class BrokerConditions {
    private record Condition(
            long epoch,
            boolean fenced,
            boolean shuttingDown,
            @Nullable Impairment impairment,
            List<DirectoryHealth> healths) {
        static Condition create(BrokerInfo broker) {
            return new Condition(
                    broker.epoch(),
                    broker.fenced(),
                    broker.shuttingDown(),
                    broker.impairment(),
                    broker.directories().stream()
                            .map(BrokerInfo.Directory::health)
                            .toList());
        }

        /** A directory that keeps becoming full must not postpone its own relief. */
        Condition ignoreSpace() {
            return new Condition(
                    epoch,
                    fenced,
                    shuttingDown,
                    impairment,
                    healths.stream()
                            .map(health -> health == DirectoryHealth.FULL ? DirectoryHealth.HEALTHY : health)
                            .toList());
        }
    }

    private final Map<Integer, Condition> conditions = new HashMap<>();
    private final Map<Integer, Long> outageStartTimesMs = new HashMap<>();
    private List<BrokerInfo> brokers = List.of();
    private long stableSinceMs;

    BrokerConditions(long nowMs) {
        this.stableSinceMs = nowMs;
    }

    /** Returns whether a condition has changed. */
    @SuppressWarnings("ReferenceEquality") // The state returns one list until a broker changes.
    boolean updateConditions(List<BrokerInfo> currentBrokers, long nowMs) {
        if (currentBrokers == brokers) {
            return false;
        }
        brokers = currentBrokers;
        Set<Integer> brokerIds = brokers.stream().map(BrokerInfo::id).collect(Collectors.toSet());
        boolean hasChanged = conditions.keySet().retainAll(brokerIds);
        outageStartTimesMs.keySet().retainAll(brokerIds);
        for (BrokerInfo broker : brokers) {
            Condition condition = Condition.create(broker);
            Condition previous = conditions.put(broker.id(), condition);
            hasChanged |= !condition.equals(previous);
            if (previous == null || !condition.ignoreSpace().equals(previous.ignoreSpace())) {
                stableSinceMs = nowMs;
            }
            if (ReplicaPlacer.isAvailable(broker)) {
                outageStartTimesMs.remove(broker.id());
            } else {
                outageStartTimesMs.putIfAbsent(broker.id(), nowMs);
            }
        }
        return hasChanged;
    }

    long getStableMs(long nowMs) {
        return nowMs - stableSinceMs;
    }

    long getOutageMs(int brokerId, long nowMs) {
        return nowMs - outageStartTimesMs.getOrDefault(brokerId, nowMs);
    }
}
