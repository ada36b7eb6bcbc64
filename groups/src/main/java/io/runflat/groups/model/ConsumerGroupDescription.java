package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import java.util.List;
import java.util.Set;

/** A group of the consumer group protocol. {@code epoch} is the highest epoch that a member has had. */
public record ConsumerGroupDescription(
        CoordinatorError error, GroupState state, int epoch, String assignorName, List<Entry> members) {
    public record Entry(ConsumerMember member, Subscription subscription, Set<PartitionId> target) {}

    public static ConsumerGroupDescription createFailure(CoordinatorError error) {
        return new ConsumerGroupDescription(error, GroupState.DEAD, 0, "", List.of());
    }
}
