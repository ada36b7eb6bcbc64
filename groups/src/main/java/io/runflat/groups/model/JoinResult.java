package io.runflat.groups.model;

import io.runflat.coordinator.CoordinatorError;
import java.util.List;

/**
 * @param members empty except for the leader
 * @param skipAssignment whether the leader must keep the current assignment instead of computing one
 */
public record JoinResult(
        CoordinatorError error,
        String memberId,
        int generation,
        String protocolType,
        String protocolName,
        String leaderId,
        List<MemberDescription> members,
        boolean skipAssignment) {
    public static JoinResult createFailure(CoordinatorError error, String memberId) {
        return new JoinResult(error, memberId, -1, "", "", "", List.of(), false);
    }
}
