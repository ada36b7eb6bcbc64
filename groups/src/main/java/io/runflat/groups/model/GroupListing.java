package io.runflat.groups.model;

import java.util.List;

/** The groups of some offsets partitions. Brokers exchange this type. */
public record GroupListing(GroupError error, List<Entry> groups) {
    public record Entry(String groupId, String protocolType, GroupState state) {}

    public static GroupListing createFailure(GroupError error) {
        return new GroupListing(error, List.of());
    }
}
