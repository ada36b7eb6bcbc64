package io.runflat.groups.consumer;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.ConsumerProtocol;
import io.runflat.groups.model.ConsumerProtocol.ClassicSubscription;
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.MemberProfile;
import io.runflat.groups.model.PartitionSet;
import io.runflat.groups.model.SyncRequest;
import io.runflat.groups.model.SyncResult;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Serves the classic members of a group of the consumer protocol. JoinGroup reports a member's partitions and advances
 * it, SyncGroup returns its assignment, and Heartbeat requests a join. None is the leader, and a member's generation is
 * its epoch. Owned by the shard's event loop.
 */
final class ClassicAdapter {
    private final String groupId;
    private final GroupContext context;
    private final ConsumerMembers members;
    private final TargetAssignment target;
    private final HeartbeatProcessor heartbeats;

    ClassicAdapter(
            String groupId,
            GroupContext context,
            ConsumerMembers members,
            TargetAssignment target,
            HeartbeatProcessor heartbeats) {
        this.groupId = groupId;
        this.context = context;
        this.members = members;
        this.target = target;
        this.heartbeats = heartbeats;
    }

    void processJoin(JoinRequest request, Consumer<JoinResult> callback) {
        MemberProfile profile = request.profile();
        MemberIdentity identity = request.member();
        ClassicSubscription subscription = isCompatible(request)
                ? ConsumerProtocol.parseSubscription(
                        profile.protocols().getFirst().metadata(),
                        context.shard().getImage())
                : null;
        if (subscription == null) {
            callback.accept(
                    JoinResult.createFailure(CoordinatorError.INCONSISTENT_GROUP_PROTOCOL, identity.memberId()));
            return;
        }
        if (identity.memberId().isEmpty() && identity.instanceId() == null && request.memberIdRequired()) {
            callback.accept(
                    JoinResult.createFailure(CoordinatorError.MEMBER_ID_REQUIRED, heartbeats.generateMemberId()));
            return;
        }
        MemberSession session = members.findSession(identity.memberId());
        // A dynamic member without partitions may bring the ID from MEMBER_ID_REQUIRED, which is not remembered.
        boolean mayBeNew = identity.memberId().isEmpty()
                || (identity.instanceId() == null
                        && subscription.ownedPartitions().isEmpty());
        if (session == null && !mayBeNew) {
            callback.accept(JoinResult.createFailure(heartbeats.checkIdentity(identity, null), identity.memberId()));
            return;
        }
        ConsumerHeartbeat heartbeat = new ConsumerHeartbeat(
                groupId,
                identity,
                session == null ? ConsumerHeartbeat.JOIN_EPOCH : session.member.epoch(),
                ConsumerMember.Profile.createClassic(profile),
                subscription.topicNames(),
                "",
                null,
                subscription.ownedPartitions());
        heartbeats.processHeartbeat(
                heartbeat,
                result -> callback.accept(
                        result.error() == CoordinatorError.NONE
                                ? new JoinResult(
                                        CoordinatorError.NONE,
                                        result.memberId(),
                                        result.epoch(),
                                        StoredGroup.CONSUMER_PROTOCOL_TYPE,
                                        profile.protocols().getFirst().name(),
                                        "",
                                        List.of(),
                                        false)
                                : JoinResult.createFailure(result.error(), identity.memberId())));
    }

    void processSync(SyncRequest request, Consumer<SyncResult> callback) {
        MemberSession session = members.findSession(request.member().memberId());
        CoordinatorError error = checkGeneration(request.member(), request.generation());
        MemberProfile profile =
                session == null ? null : session.member.profile().classic();
        if (session == null || profile == null || error != CoordinatorError.NONE) {
            callback.accept(SyncResult.createFailure(error));
            return;
        }
        heartbeats.renewSession(session);
        SyncResult result = new SyncResult(
                CoordinatorError.NONE,
                StoredGroup.CONSUMER_PROTOCOL_TYPE,
                // The join may precede the upgrade, and have selected another protocol.
                Objects.requireNonNullElse(
                        request.protocolName(), profile.protocols().getFirst().name()),
                ConsumerProtocol.encodeAssignment(
                        session.member.assigned().keySet(), context.shard().getImage()));
        members.awaitCommit(
                session.getId(),
                writeError -> callback.accept(
                        writeError == CoordinatorError.NONE ? result : SyncResult.createFailure(writeError)));
    }

    CoordinatorError processHeartbeat(MemberIdentity identity, int generation) {
        MemberSession session = members.findSession(identity.memberId());
        CoordinatorError error = checkGeneration(identity, generation);
        if (session == null || error != CoordinatorError.NONE) {
            return error;
        }
        heartbeats.startRevocation(session);
        ConsumerMember member = session.member;
        boolean needsJoin = !member.revoking().isEmpty()
                || Objects.requireNonNullElse(target.findPartitions(session), PartitionSet.EMPTY).stream()
                        .anyMatch(members::isFree)
                || (members.hasOnlyClassicMembers() && member.epoch() != members.getEpoch());
        return needsJoin ? CoordinatorError.REBALANCE_IN_PROGRESS : CoordinatorError.NONE;
    }

    private CoordinatorError checkGeneration(MemberIdentity identity, int generation) {
        MemberSession session = members.findSession(identity.memberId());
        CoordinatorError error = heartbeats.checkIdentity(identity, session);
        if (session == null || error != CoordinatorError.NONE) {
            return error;
        }
        if (!session.member.isClassic()) {
            return CoordinatorError.UNKNOWN_MEMBER_ID;
        }
        return generation == session.member.epoch() ? CoordinatorError.NONE : CoordinatorError.ILLEGAL_GENERATION;
    }

    /** The classic members must keep a common assignor, which they use again after a downgrade. */
    private boolean isCompatible(JoinRequest request) {
        return request.protocolType().equals(StoredGroup.CONSUMER_PROTOCOL_TYPE)
                && GroupConversions.findCommonProtocol(request.profile(), members.getSessions()) != null;
    }
}
