package io.runflat.groups.model;

import io.runflat.coordinator.CoordinatorError;
import java.util.List;

/** Unless the group is stable, {@code protocolName} and the members' metadata and assignments are empty. */
public record GroupDescription(
        CoordinatorError error,
        GroupState state,
        String protocolType,
        String protocolName,
        List<MemberDescription> members) {
    public static GroupDescription createFailure(CoordinatorError error) {
        return new GroupDescription(error, GroupState.DEAD, "", "", List.of());
    }
}
