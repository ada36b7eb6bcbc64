package io.runflat.groups.model;

/**
 * @param memberIdRequired whether a new dynamic member must first obtain its ID and then join with it
 * @param retriesPromptly whether the client repeats a join soon after a retriable error, and does not report it
 * @param skipAssignmentSupported whether the client understands {@link JoinResult#skipAssignment}
 */
public record JoinRequest(
        String groupId,
        MemberIdentity member,
        String protocolType,
        MemberProfile profile,
        boolean memberIdRequired,
        boolean retriesPromptly,
        boolean skipAssignmentSupported) {}
