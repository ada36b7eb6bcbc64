package io.runflat.groups.model;

import java.util.List;

/** The groups that one broker coordinates. */
public record GroupListing(GroupError error, List<Entry> groups) {
    public record Entry(String groupId, String protocolType, GroupState state) {}
}
