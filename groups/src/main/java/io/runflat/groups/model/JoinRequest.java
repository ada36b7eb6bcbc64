package io.runflat.groups.model;

/**
 * @param memberIdRequired whether a new dynamic member must first obtain its ID and then join with it
 * @param skipAssignmentSupported whether the client understands {@link JoinResult#skipAssignment}
 */
public record JoinRequest(
        String groupId,
        MemberIdentity member,
        String protocolType,
        MemberProfile profile,
        boolean memberIdRequired,
        boolean skipAssignmentSupported) {}
