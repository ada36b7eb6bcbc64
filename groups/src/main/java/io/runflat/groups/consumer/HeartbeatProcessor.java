package io.runflat.groups.consumer;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.ConsumerHeartbeat.Result;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.MemberProfile;
import io.runflat.groups.model.Subscription;
import io.runflat.metadata.GroupSetting;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Validates the heartbeats of one group and runs its members' timers. A response waits until the member's state is
 * committed, so a new coordinator contradicts none. Owned by the shard's event loop.
 */
final class HeartbeatProcessor {
    private static final Logger LOG = LoggerFactory.getLogger(HeartbeatProcessor.class);

    private static final int MIN_LONG_INTERVAL_MS = 3_000;

    private final String groupId;
    private final GroupContext context;
    private final ConsumerMembers members;
    private final TargetAssignment target;

    /** Gives each member a whole session timeout and rebalance timeout. */
    HeartbeatProcessor(String groupId, GroupContext context, ConsumerMembers members, TargetAssignment target) {
        this.groupId = groupId;
        this.context = context;
        this.members = members;
        this.target = target;
        for (MemberSession session : members.getSessions()) {
            renewSession(session);
            restartRevocationTimeout(session);
        }
    }

    void processHeartbeat(ConsumerHeartbeat request, Consumer<Result> callback) {
        MemberSession session = members.findSession(request.member().memberId());
        if (request.epoch() == ConsumerHeartbeat.JOIN_EPOCH) {
            joinMember(request, session, callback);
            return;
        }
        CoordinatorError error = checkMember(request, session);
        if (session == null || error != CoordinatorError.NONE) {
            callback.accept(Result.createFailure(error));
        } else if (request.epoch() < 0) {
            leaveGroup(session, request.epoch() == ConsumerHeartbeat.STATIC_LEAVE_EPOCH);
            sendResult(new Result(CoordinatorError.NONE, session.getId(), request.epoch(), 0, 0, null), callback);
        } else if (!admitGrowth(request, session)) {
            callback.accept(Result.createFailure(CoordinatorError.GROUP_MAX_SIZE_REACHED));
        } else {
            sendResult(advanceMember(session, request), callback);
        }
    }

    /** Returns the error that {@link #processHeartbeat} would give the join, and changes nothing. */
    CoordinatorError checkJoin(ConsumerHeartbeat request) {
        return checkJoin(
                request,
                members.findSession(request.member().memberId()),
                members.findStaticSession(request.member().instanceId()));
    }

    /** {@code session} is that of the identity's member ID. */
    CoordinatorError checkIdentity(MemberIdentity identity, @Nullable MemberSession session) {
        MemberSession instance = members.findStaticSession(identity.instanceId());
        boolean isInstanceTaken = instance != null && !instance.equals(session);
        return session == null || isInstanceTaken ? identity.getMismatchError(isInstanceTaken) : CoordinatorError.NONE;
    }

    /** For the heartbeat of a classic member, which reports no partitions and can be given none. */
    void startRevocation(MemberSession session) {
        target.refreshTarget();
        ConsumerMember member = session.member;
        members.updateMember(
                session,
                new Reconciler(_ -> false, _ -> true, members::raiseEpoch)
                        .reconcileMember(member, member.epoch(), null, target.findPartitions(session)));
        renewSession(session);
        if (!session.member.equals(member)) {
            restartRevocationTimeout(session);
        }
    }

    String generateMemberId() {
        return new UUID(context.random().nextLong(), context.random().nextLong()).toString();
    }

    private CoordinatorError checkMember(ConsumerHeartbeat request, @Nullable MemberSession session) {
        CoordinatorError error = checkIdentity(request.member(), session);
        if (session == null || error != CoordinatorError.NONE) {
            return error;
        }
        ConsumerMember member = session.member;
        boolean hasMissedResponse = request.epoch() == member.previousEpoch()
                && session.reportedEpoch != member.epoch()
                && request.ownedPartitions() != null
                && request.ownedPartitions().stream().allMatch(member::ownsPartition);
        return request.epoch() < 0 || (!member.hasLeft() && (request.epoch() == member.epoch() || hasMissedResponse))
                ? CoordinatorError.NONE
                : CoordinatorError.FENCED_MEMBER_EPOCH;
    }

    private void joinMember(ConsumerHeartbeat request, @Nullable MemberSession known, Consumer<Result> callback) {
        MemberSession instance = members.findStaticSession(request.member().instanceId());
        CoordinatorError error = checkJoin(request, known, instance);
        if (error != CoordinatorError.NONE) {
            callback.accept(Result.createFailure(error));
            return;
        }
        MemberSession session = known != null ? known : createSession(request, instance);
        sendResult(advanceMember(session, request), result -> {
            if (result.error() != CoordinatorError.NONE
                    && request.member().memberId().isEmpty()
                    && session.equals(members.findSession(session.getId()))) {
                // The client never learns this ID, and joins again without one.
                leaveGroup(session, true);
            }
            callback.accept(result);
        });
    }

    private CoordinatorError checkJoin(
            ConsumerHeartbeat request, @Nullable MemberSession known, @Nullable MemberSession instance) {
        if (known != null && !known.member.identity().equals(request.member())) {
            return CoordinatorError.FENCED_INSTANCE_ID;
        }
        // A static member of the classic protocol sends no leave, and fences its predecessor.
        if (known == null
                && instance != null
                && !instance.member.hasLeft()
                && !instance.member.isClassic()
                && request.profile().classic() == null) {
            return CoordinatorError.UNRELEASED_INSTANCE_ID;
        }
        MemberSession previous = known != null ? known : instance;
        boolean isFull = previous == null
                && members.getSessions().size() >= context.config().maxGroupSize();
        return isFull || !admitGrowth(request, previous)
                ? CoordinatorError.GROUP_MAX_SIZE_REACHED
                : CoordinatorError.NONE;
    }

    private boolean admitGrowth(ConsumerHeartbeat request, @Nullable MemberSession session) {
        Subscription subscription =
                request.mergeSubscription(session == null ? Subscription.NONE : session.subscription);
        long growthBytes = session == null
                ? HeapEstimates.estimateConsumer(ConsumerMember.createUnassigned(request.member(), request.profile()))
                : HeapEstimates.estimateConsumer(session.member.withProfile(request.profile()))
                        - HeapEstimates.estimateConsumer(session.member);
        if ((session == null || !subscription.equals(session.subscription)) && !members.hasSubscription(subscription)) {
            growthBytes += HeapEstimates.estimateSubscription(subscription);
        }
        return context.memory().admitGrowth(2 * growthBytes, /* createsGroup= */ false);
    }

    private MemberSession createSession(ConsumerHeartbeat request, @Nullable MemberSession predecessor) {
        String memberId = request.member().memberId().isEmpty()
                ? generateMemberId()
                : request.member().memberId();
        MemberIdentity identity = new MemberIdentity(memberId, request.member().instanceId());
        LOG.info("Member {} joins group {}", memberId, groupId);
        if (predecessor == null) {
            return members.addMember(
                    ConsumerMember.createUnassigned(identity, request.profile()),
                    request.mergeSubscription(Subscription.NONE));
        }
        CodeProbes.recordHit("groups.static_consumer_replaced");
        ConsumerMember previous = predecessor.member;
        return members.replaceStaticMember(
                predecessor,
                new ConsumerMember(
                        identity, request.profile(), 0, 0, false, previous.assigned(), previous.revoking(), List.of()));
    }

    private Result advanceMember(MemberSession session, ConsumerHeartbeat request) {
        ConsumerMember previous = session.member;
        members.updateSubscription(session, request.mergeSubscription(session.subscription));
        members.updateMember(session, previous.withProfile(request.mergeProfile(previous.profile())));
        target.refreshTarget();
        if (target.isRejected()) {
            removeMember(session, "group.memory.bytes admits none of the group's partitions");
            return Result.createFailure(CoordinatorError.GROUP_MAX_SIZE_REACHED);
        }
        Set<PartitionId> partitions = target.findPartitions(session);
        Set<PartitionId> expected = partitions != null ? partitions : findInterimPartitions(session, request);
        reconcileMember(session, request, expected);
        if (session.member.isClassic() && members.hasOnlyClassicMembers()) {
            // A downgrade needs one epoch for all members.
            members.updateMember(session, session.member.withEpoch(members.getEpoch()));
        }

        ConsumerMember member = session.member;
        session.reportedEpoch = request.epoch();
        renewSession(session);
        if (!member.revoking().equals(previous.revoking())
                || mustGiveUpPartitions(session) != session.isRevocationTimed) {
            restartRevocationTimeout(session);
        }
        Set<PartitionId> assigned = member.assigned().keySet();
        session.hasConfirmedAssignment = request.epoch() == member.epoch()
                && member.assigned().equals(previous.assigned())
                && (request.ownedPartitions() == null
                        ? session.hasConfirmedAssignment
                        : request.ownedPartitions().equals(assigned));
        int defaultIntervalMs = context.config().consumerHeartbeatIntervalMs();
        boolean isWaiting = !target.isCurrent()
                || partitions == null
                || !(assigned.equals(partitions) || assigned.containsAll(partitions));
        return new Result(
                CoordinatorError.NONE,
                session.getId(),
                member.epoch(),
                session.computeIntervalMs(isWaiting, getHeartbeatIntervalMs(defaultIntervalMs)),
                getHeartbeatIntervalMs(Math.max(defaultIntervalMs, MIN_LONG_INTERVAL_MS)),
                expected == null || (session.hasConfirmedAssignment && request.topicNames() == null) ? null : assigned);
    }

    /**
     * Returns the partitions that a member keeps until its target is known. Only the assignor's thread runs a pattern,
     * so a member with one gets no assignment meanwhile, for which this returns null. A joining member needs one, and
     * owns nothing.
     */
    private @Nullable Set<PartitionId> findInterimPartitions(MemberSession session, ConsumerHeartbeat request) {
        return session.subscription.pattern().isEmpty() || request.epoch() == ConsumerHeartbeat.JOIN_EPOCH
                ? session.member
                        .getAssignedPartitions()
                        .filterTopics(topicId -> target.isNamed(session.subscription, topicId))
                : null;
    }

    private void reconcileMember(
            MemberSession session, ConsumerHeartbeat request, @Nullable Set<PartitionId> expected) {
        // librdkafka ignores a topic ID that it cannot resolve, and so would never report the revocation.
        ConsumerMember member = session.member.removeUnreported(
                id -> !context.shard().getImage().topics().containsKey(id.topicId()));
        Predicate<TopicId> isSubscribed = target.createTopicFilter(session.subscription);
        members.updateMember(
                session,
                new Reconciler(members::isFree, id -> isSubscribed.test(id.topicId()), members::raiseEpoch)
                        .reconcileMember(member, request.epoch(), request.ownedPartitions(), expected));
    }

    private void leaveGroup(MemberSession session, boolean expectsSuccessor) {
        ConsumerMember member = session.member;
        if (!expectsSuccessor || member.identity().instanceId() == null) {
            removeMember(session, "it has left");
            return;
        }
        members.updateMember(
                session,
                new ConsumerMember(
                        member.identity(),
                        member.profile(),
                        member.epoch(),
                        member.previousEpoch(),
                        true,
                        member.assigned(),
                        Collections.emptySortedMap(),
                        List.of()));
        renewSession(session);
        restartRevocationTimeout(session);
    }

    private void sendResult(Result result, Consumer<Result> callback) {
        members.awaitCommit(
                result.memberId(),
                error -> callback.accept(error == CoordinatorError.NONE ? result : Result.createFailure(error)));
    }

    void renewSession(MemberSession session) {
        resumeSession(session, /* silenceMs= */ 0);
    }

    /** Continues a session of which {@code silenceMs} has passed. Returns the member's session timeout in ms. */
    int resumeSession(MemberSession session, int silenceMs) {
        MemberProfile classic = session.member.profile().classic();
        int timeoutMs = classic == null ? getSessionTimeoutMs() : classic.sessionTimeoutMs();
        session.sessionTimeout.scheduleTask(
                Math.max(timeoutMs - silenceMs, 0), () -> removeMember(session, "its session has timed out"));
        return timeoutMs;
    }

    private int getSessionTimeoutMs() {
        return context.shard()
                .getImage()
                .overrides()
                .getGroupValue(
                        groupId,
                        GroupSetting.SESSION_TIMEOUT_MS,
                        context.config().consumerSessionTimeoutMs());
    }

    /** A group can override one of the two settings alone, so their order is enforced here. */
    private int getHeartbeatIntervalMs(int defaultIntervalMs) {
        int intervalMs = context.shard()
                .getImage()
                .overrides()
                .getGroupValue(groupId, GroupSetting.HEARTBEAT_INTERVAL_MS, defaultIntervalMs);
        return Math.min(intervalMs, getSessionTimeoutMs() / 2);
    }

    /** Includes a partition whose revocation waits for the member's report. */
    private boolean mustGiveUpPartitions(MemberSession session) {
        Set<PartitionId> partitions = target.findPartitions(session);
        return !session.member.revoking().isEmpty()
                || (partitions != null && !partitions.containsAll(session.member.unreported()));
    }

    private void restartRevocationTimeout(MemberSession session) {
        session.revocationTimeout.cancelTask();
        session.isRevocationTimed = mustGiveUpPartitions(session);
        if (session.isRevocationTimed) {
            session.revocationTimeout.scheduleTask(
                    session.member.profile().rebalanceTimeoutMs(),
                    () -> removeMember(session, "it has not revoked its partitions within its rebalance timeout"));
        }
    }

    void removeMember(MemberSession session, String reason) {
        LOG.info("Group {} removes member {}, because {}", groupId, session.getId(), reason);
        members.removeMember(session);
    }
}
