package io.runflat.groups.model;

import io.runflat.coordinator.CoordinatorError;
import java.util.List;

/** The groups of some offsets partitions. Brokers exchange this type. */
public record GroupListing(CoordinatorError error, List<Entry> groups) {
    public record Entry(String groupId, String protocolType, GroupState state) {}

    public static GroupListing createFailure(CoordinatorError error) {
        return new GroupListing(error, List.of());
    }
}
