package io.runflat.metadata;

import java.util.Set;

/**
 * The brokers that a broker without a lease still reaches, if they are at most half of those that it probes. The other
 * brokers may have continued with a controller, or they may all be down. Safety does not depend on this view.
 *
 * @param brokerIds includes the broker itself
 */
public record NetworkMinority(Set<Integer> brokerIds) {
    public NetworkMinority {
        brokerIds = Set.copyOf(brokerIds);
    }

    /**
     * Returns whether these brokers cannot serve {@code partition}, while others may have elected a leader. That is
     * impossible with a single replica.
     */
    public boolean isCutOffFrom(PartitionInfo partition) {
        if (partition.replicas().size() == 1) {
            return false;
        }
        boolean hasEnoughMembers = partition.commitsOnQuorum()
                ? partition.countSlots(partition.isr(), brokerIds::contains) >= partition.getRequiredCopyCount()
                : brokerIds.containsAll(partition.isr());
        return !brokerIds.contains(partition.leader()) || !hasEnoughMembers;
    }
}
