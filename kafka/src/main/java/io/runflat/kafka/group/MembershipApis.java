package io.runflat.kafka.group;

import static io.runflat.kafka.group.GroupErrors.toErrorCode;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.GroupProtocol;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.MemberProfile;
import io.runflat.groups.model.SyncRequest;
import io.runflat.groups.model.SyncResult;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.metadata.security.AclOperation;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** JoinGroup, SyncGroup, Heartbeat and LeaveGroup. */
final class MembershipApis implements ApiFamily {
    private static final int FIRST_JOIN_VERSION_WITH_REQUIRED_ID = 4;
    private static final int FIRST_JOIN_VERSION_WITH_NULL_PROTOCOL = 7;
    private static final int FIRST_JOIN_VERSION_WITH_SKIP_ASSIGNMENT = 9;
    private static final int FIRST_BATCHED_LEAVE_VERSION = 3;

    /** A coordinator compares the protocols of all members in each rebalance. Stock clients send a few. */
    private static final int MAX_PROTOCOL_COUNT = 64;

    private final GroupCoordinators coordinators;

    MembershipApis(GroupCoordinators coordinators) {
        this.coordinators = coordinators;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.JOIN_GROUP,
                0,
                9,
                JoinGroupRequestData.class,
                AccessRule.requireGroupOperation(AclOperation.READ, JoinGroupRequestData::groupId),
                this::joinGroup);
        registry.registerApi(
                ApiKeys.SYNC_GROUP,
                0,
                5,
                SyncGroupRequestData.class,
                AccessRule.requireGroupOperation(AclOperation.READ, SyncGroupRequestData::groupId),
                this::syncGroup);
        registry.registerApi(
                ApiKeys.HEARTBEAT,
                0,
                4,
                HeartbeatRequestData.class,
                AccessRule.requireGroupOperation(AclOperation.READ, HeartbeatRequestData::groupId),
                this::sendHeartbeat);
        registry.registerApi(
                ApiKeys.LEAVE_GROUP,
                0,
                5,
                LeaveGroupRequestData.class,
                AccessRule.requireGroupOperation(AclOperation.READ, LeaveGroupRequestData::groupId),
                this::leaveGroup);
    }

    private void joinGroup(JoinGroupRequestData request, RequestContext context) {
        short version = context.getVersion();
        if (request.protocols().size() > MAX_PROTOCOL_COUNT) {
            context.sendResponse(createJoinResponse(
                    JoinResult.createFailure(CoordinatorError.INCONSISTENT_GROUP_PROTOCOL, request.memberId()),
                    version));
            return;
        }
        MemberProfile profile = new MemberProfile(
                context.getClientId(),
                formatHost(context.getRemoteAddress()),
                request.sessionTimeoutMs(),
                request.rebalanceTimeoutMs() < 0 ? request.sessionTimeoutMs() : request.rebalanceTimeoutMs(),
                request.protocols().stream()
                        .map(protocol -> new GroupProtocol(protocol.name(), protocol.metadata()))
                        .toList());
        JoinRequest join = new JoinRequest(
                request.groupId(),
                new MemberIdentity(request.memberId(), request.groupInstanceId()),
                request.protocolType(),
                profile,
                version >= FIRST_JOIN_VERSION_WITH_REQUIRED_ID,
                version >= FIRST_JOIN_VERSION_WITH_SKIP_ASSIGNMENT);
        HeldRequest held = HeldRequest.holdRequest(context);
        // What the group keeps of the request counts toward group.memory.bytes.
        coordinators.joinGroup(
                join,
                context.getOrigin(),
                context::releaseRequestHeap,
                result -> held.completeRequest(pending ->
                        pending.buildResponse(result.members().size(), () -> createJoinResponse(result, version))));
    }

    private static JoinGroupResponseData createJoinResponse(JoinResult result, short version) {
        boolean omitsProtocol =
                result.error() != CoordinatorError.NONE && version >= FIRST_JOIN_VERSION_WITH_NULL_PROTOCOL;
        return new JoinGroupResponseData()
                .setErrorCode(toErrorCode(result.error()))
                .setMemberId(result.memberId())
                .setGenerationId(result.generation())
                .setProtocolType(omitsProtocol ? null : result.protocolType())
                .setProtocolName(omitsProtocol ? null : result.protocolName())
                .setLeader(result.leaderId())
                .setSkipAssignment(result.skipAssignment())
                .setMembers(result.members().stream()
                        .map(member -> new JoinGroupResponseMember()
                                .setMemberId(member.identity().memberId())
                                .setGroupInstanceId(member.identity().instanceId())
                                .setMetadata(member.metadata()))
                        .toList());
    }

    private void syncGroup(SyncGroupRequestData request, RequestContext context) {
        Map<String, byte[]> assignments = new HashMap<>();
        request.assignments().forEach(assignment -> assignments.put(assignment.memberId(), assignment.assignment()));
        SyncRequest sync = new SyncRequest(
                request.groupId(),
                new MemberIdentity(request.memberId(), request.groupInstanceId()),
                request.generationId(),
                request.protocolType(),
                request.protocolName(),
                assignments);
        HeldRequest held = HeldRequest.holdRequest(context);
        coordinators.syncGroup(
                sync,
                context::releaseRequestHeap,
                result -> held.completeRequest(pending -> pending.sendResponse(createSyncResponse(result))));
    }

    private static SyncGroupResponseData createSyncResponse(SyncResult result) {
        SyncGroupResponseData response = new SyncGroupResponseData().setAssignment(result.assignment());
        return switch (result.error()) {
            case NONE -> response.setProtocolType(result.protocolType()).setProtocolName(result.protocolName());
            // Clients do not expect that code here. After this one they join again, which they do retry.
            case COORDINATOR_LOAD_IN_PROGRESS -> response.setErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
            default -> response.setErrorCode(toErrorCode(result.error()));
        };
    }

    private void sendHeartbeat(HeartbeatRequestData request, RequestContext context) {
        MemberIdentity member = new MemberIdentity(request.memberId(), request.groupInstanceId());
        coordinators.sendHeartbeat(request.groupId(), member, request.generationId(), error -> {
            // Clients do not expect that code here. Success would confirm a member that may have been removed.
            CoordinatorError reported = error == CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS
                    ? CoordinatorError.COORDINATOR_NOT_AVAILABLE
                    : error;
            context.sendResponse(new HeartbeatResponseData().setErrorCode(toErrorCode(reported)));
        });
    }

    private void leaveGroup(LeaveGroupRequestData request, RequestContext context) {
        boolean batched = context.getVersion() >= FIRST_BATCHED_LEAVE_VERSION;
        List<MemberIdentity> members = batched
                ? request.members().stream()
                        .map(member -> new MemberIdentity(member.memberId(), member.groupInstanceId()))
                        .toList()
                : List.of(new MemberIdentity(request.memberId(), null));
        coordinators.leaveGroup(
                request.groupId(),
                members,
                context.getOrigin(),
                errors -> context.buildResponse(
                        members.size(),
                        () -> batched
                                ? createBatchedLeaveResponse(members, errors)
                                : new LeaveGroupResponseData()
                                        .setErrorCode(toErrorCode(errors.getError(members.getFirst())))));
    }

    private static LeaveGroupResponseData createBatchedLeaveResponse(
            List<MemberIdentity> members, ItemErrors<MemberIdentity> errors) {
        LeaveGroupResponseData response = new LeaveGroupResponseData().setErrorCode(toErrorCode(errors.error()));
        if (errors.error() == CoordinatorError.NONE) {
            response.setMembers(members.stream()
                    .map(member -> new MemberResponse()
                            .setMemberId(member.memberId())
                            .setGroupInstanceId(member.instanceId())
                            .setErrorCode(toErrorCode(errors.getError(member))))
                    .toList());
        }
        return response;
    }

    /** Kafka's tools show the host with a leading slash. */
    static String formatHost(SocketAddress address) {
        return address instanceof InetSocketAddress internet ? "/" + internet.getHostString() : address.toString();
    }
}
