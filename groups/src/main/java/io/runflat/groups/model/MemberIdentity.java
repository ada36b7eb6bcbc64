package io.runflat.groups.model;

import org.jspecify.annotations.Nullable;

/**
 * The sender or subject of a request.
 *
 * @param memberId empty if the coordinator has not assigned one
 * @param instanceId the {@code group.instance.id} of a static member
 */
public record MemberIdentity(String memberId, @Nullable String instanceId) {
    public static final MemberIdentity NONE = new MemberIdentity("", null);
}
