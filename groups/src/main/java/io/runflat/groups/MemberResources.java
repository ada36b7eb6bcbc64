package io.runflat.groups;

import io.runflat.control.ordering.ResourceAccess;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.MemberIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Names the resources of membership requests. A member ID and an instance ID are one resource each. A classic
 * Heartbeat, SyncGroup or leave with a member ID needs none: its generation or that ID fences a delayed one.
 */
final class MemberResources {
    private MemberResources() {}

    /** A join with a member ID cannot replace the holder of an instance ID. */
    static ResourceAccess createJoin(JoinRequest request) {
        return createAccess(
                request.groupId(), request.member(), request.member().memberId().isEmpty());
    }

    /** A member keeps its ID after a leave, and its epoch while its subscription and its report change. */
    static ResourceAccess createHeartbeat(ConsumerHeartbeat request) {
        return createAccess(request.groupId(), request.member(), request.epoch() == ConsumerHeartbeat.JOIN_EPOCH);
    }

    static ResourceAccess createLeave(String groupId, List<MemberIdentity> members) {
        List<Long> instanceIds = members.stream()
                .filter(member -> member.memberId().isEmpty())
                .map(MemberIdentity::instanceId)
                .filter(Objects::nonNull)
                .map(instanceId -> computeInstanceResourceId(groupId, instanceId))
                .toList();
        return new ResourceAccess(instanceIds, List.of());
    }

    private static ResourceAccess createAccess(String groupId, MemberIdentity member, boolean claimsInstance) {
        List<Long> resourceIds = new ArrayList<>(2);
        if (!member.memberId().isEmpty()) {
            resourceIds.add(ResourceAccess.computeResourceId("member/" + member.memberId() + "/" + groupId));
        }
        if (claimsInstance && member.instanceId() != null) {
            resourceIds.add(computeInstanceResourceId(groupId, member.instanceId()));
        }
        return new ResourceAccess(resourceIds, resourceIds);
    }

    private static long computeInstanceResourceId(String groupId, String instanceId) {
        return ResourceAccess.computeResourceId("instance/" + instanceId + "/" + groupId);
    }
}
