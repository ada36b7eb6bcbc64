package io.runflat.groups.membership;

import io.runflat.common.CodeProbes;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.log.LogEntry.StaticMemberBinding;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.MemberProfile;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates the join requests of one group, issues member IDs, and decides whether a join needs a rebalance. */
final class JoinProcessor {
    /** Keeps a member ID, which starts with text from the client, within the protocol's string limit. */
    private static final int MAX_ID_PREFIX_LENGTH = 255;

    private final GroupContext context;
    private final Rebalancer rebalancer;
    private final Members members;

    JoinProcessor(GroupContext context, Rebalancer rebalancer) {
        this.context = context;
        this.rebalancer = rebalancer;
        this.members = rebalancer.getMembers();
    }

    void processJoin(JoinRequest request, Consumer<JoinResult> callback) {
        MemberIdentity identity = request.member();
        String memberId = identity.memberId();
        String instanceId = identity.instanceId();
        Member known = memberId.isEmpty() ? members.findByInstanceId(instanceId) : members.findByIdentity(identity);
        if (!hasCapacity(known) || !admitGrowth(request, known)) {
            rebalancer.getPendingIds().removeId(memberId);
            callback.accept(JoinResult.createFailure(CoordinatorError.GROUP_MAX_SIZE_REACHED, ""));
        } else if (!isCompatible(request)) {
            callback.accept(JoinResult.createFailure(CoordinatorError.INCONSISTENT_GROUP_PROTOCOL, memberId));
        } else if (memberId.isEmpty() && instanceId != null) {
            joinStaticMember(request, instanceId, known, callback);
        } else if (memberId.isEmpty()) {
            joinWithoutId(request, callback);
        } else if (known != null) {
            rejoinMember(known, request.profile(), callback);
        } else if (instanceId == null && rebalancer.getPendingIds().removeId(memberId)) {
            addDynamicMember(request, memberId, callback);
        } else {
            callback.accept(JoinResult.createFailure(members.getIdentityError(identity), memberId));
        }
        rebalancer.advanceState();
    }

    /** During a rebalance only the members that have joined count, so that a group can shrink to a lowered limit. */
    private boolean hasCapacity(@Nullable Member known) {
        int maxGroupSize = context.config().maxGroupSize();
        if (members.getAll().size() < maxGroupSize) {
            return true;
        }
        if (rebalancer.getState() != GroupState.PREPARING_REBALANCE) {
            return known != null;
        }
        return (known != null && known.isAwaitingJoin())
                || members.findMatching(Member::isAwaitingJoin).size() < maxGroupSize;
    }

    private boolean admitGrowth(JoinRequest request, @Nullable Member known) {
        String instanceId = request.member().instanceId();
        long knownBytes = known == null ? 0 : HeapEstimates.estimateMember(instanceId, known.getProfile());
        return context.memory()
                .admitGrowth(HeapEstimates.estimateMember(instanceId, request.profile()) - knownBytes, false);
    }

    private boolean isCompatible(JoinRequest request) {
        boolean typeMatches = members.isEmpty()
                ? !request.protocolType().isEmpty()
                : request.protocolType().equals(rebalancer.getProtocolType());
        return typeMatches && members.sharesProtocol(request.profile().protocols());
    }

    private void joinWithoutId(JoinRequest request, Consumer<JoinResult> callback) {
        String memberId = generateMemberId(request.profile().clientId());
        if (request.memberIdRequired()) {
            rebalancer.getPendingIds().addId(memberId, request.profile().sessionTimeoutMs());
            callback.accept(JoinResult.createFailure(CoordinatorError.MEMBER_ID_REQUIRED, memberId));
        } else {
            addDynamicMember(request, memberId, callback);
        }
    }

    private void addDynamicMember(JoinRequest request, String memberId, Consumer<JoinResult> callback) {
        Member member =
                rebalancer.addNewMember(new MemberIdentity(memberId, null), request.profile(), request.protocolType());
        member.beginFirstJoin();
        member.awaitJoin(callback);
    }

    private void rejoinMember(Member member, MemberProfile profile, Consumer<JoinResult> callback) {
        GroupState state = rebalancer.getState();
        // The leader of a stable group joins again to request a new assignment, for example for new partitions.
        boolean requestedByLeader = state == GroupState.STABLE && member.getId().equals(rebalancer.getLeaderId());
        if (state == GroupState.PREPARING_REBALANCE
                || requestedByLeader
                || !member.hasSameProtocols(profile.protocols())) {
            members.updateProfile(member, profile);
            member.awaitJoin(callback);
            rebalancer.prepareRebalance("member " + member.getId() + " joined again");
        } else {
            member.renewSession();
            callback.accept(rebalancer.createJoinResult(member, rebalancer.getLeaderId(), false));
        }
    }

    /**
     * The client learns its member ID only after the log has bound the ID to {@code instanceId}. Otherwise the next
     * coordinator could restore the previous ID and fence the client, which is fatal to it.
     */
    private void joinStaticMember(
            JoinRequest request, String instanceId, @Nullable Member previous, Consumer<JoinResult> callback) {
        MemberIdentity identity = new MemberIdentity(generateMemberId(instanceId), instanceId);
        if (previous == null) {
            rebalancer.addNewMember(identity, request.profile(), request.protocolType());
        } else {
            CodeProbes.recordHit("groups.static_member_replaced");
            rebalancer.replaceMember(previous, identity, request.profile());
            String protocolName = rebalancer.getProtocolName();
            boolean hasOtherTopics = request.protocolType().equals(StoredGroup.CONSUMER_PROTOCOL_TYPE)
                    && !Subscriptions.haveSameTopics(previous.getProfile(), request.profile(), protocolName);
            if (rebalancer.getState() != GroupState.STABLE
                    || hasOtherTopics
                    || !members.selectProtocol(protocolName).equals(protocolName)) {
                rebalancer.prepareRebalance("static member " + instanceId + " restarted");
            }
        }
        int generation = rebalancer.getGeneration();
        Consumer<CoordinatorError> onWritten = error -> {
            Member member = members.findByIdentity(identity);
            if (error != CoordinatorError.NONE) {
                callback.accept(JoinResult.createFailure(error, ""));
            } else if (rebalancer.getState() == GroupState.DEAD) {
                callback.accept(JoinResult.createFailure(CoordinatorError.NOT_COORDINATOR, ""));
            } else if (member == null) {
                callback.accept(JoinResult.createFailure(members.getIdentityError(identity), ""));
            } else if (previous != null && rebalancer.isCurrent(GroupState.STABLE, generation)) {
                member.renewSession();
                callback.accept(createResumeResult(member, previous, request.skipAssignmentSupported()));
            } else {
                rejoinMember(member, request.profile(), callback);
                rebalancer.advanceState();
            }
        };
        if (rebalancer.getState() == GroupState.STABLE) {
            rebalancer.writeMembership(onWritten);
        } else {
            context.writer()
                    .writeChange(
                            new StaticMemberBinding(request.groupId(), instanceId, identity.memberId()), onWritten);
        }
    }

    /** A restarted leader must not compute an assignment. An older client is told that its predecessor still leads. */
    private JoinResult createResumeResult(Member member, Member previous, boolean skipAssignmentSupported) {
        if (!member.getId().equals(rebalancer.getLeaderId())) {
            return rebalancer.createJoinResult(member, rebalancer.getLeaderId(), false);
        }
        return skipAssignmentSupported
                ? rebalancer.createJoinResult(member, member.getId(), true)
                : rebalancer.createJoinResult(member, previous.getId(), false);
    }

    private String generateMemberId(String prefix) {
        StringBuilder memberId = new StringBuilder();
        prefix.codePoints().limit(MAX_ID_PREFIX_LENGTH).forEach(memberId::appendCodePoint);
        UUID suffix = new UUID(context.random().nextLong(), context.random().nextLong());
        return memberId.append('-').append(suffix).toString();
    }
}
