package io.runflat.groups.model;

import io.runflat.coordinator.CoordinatorError;
import org.jspecify.annotations.Nullable;

/**
 * The sender or subject of a request.
 *
 * @param memberId empty if the coordinator has not assigned one
 * @param instanceId the {@code group.instance.id} of a static member
 */
public record MemberIdentity(String memberId, @Nullable String instanceId) {
    public static final MemberIdentity NONE = new MemberIdentity("", null);

    /**
     * Returns the error for an identity that names no member. An empty member ID was never fenced: librdkafka clears
     * its ID at its session timeout and still commits with its instance ID, and must be able to rejoin.
     *
     * @param isInstanceTaken whether another member has the instance ID
     */
    public CoordinatorError getMismatchError(boolean isInstanceTaken) {
        return isInstanceTaken && !memberId.isEmpty()
                ? CoordinatorError.FENCED_INSTANCE_ID
                : CoordinatorError.UNKNOWN_MEMBER_ID;
    }
}
