package io.runflat.groups.model;

import java.util.List;

/** Unless the group is stable, {@code protocolName} and the members' metadata and assignments are empty. */
public record GroupDescription(
        GroupError error, GroupState state, String protocolType, String protocolName, List<MemberDescription> members) {
    public static GroupDescription createFailure(GroupError error) {
        return new GroupDescription(error, GroupState.DEAD, "", "", List.of());
    }
}
