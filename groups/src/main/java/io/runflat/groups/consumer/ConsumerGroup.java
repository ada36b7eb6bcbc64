package io.runflat.groups.consumer;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.StoredConsumers;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.membership.LiveGroup;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.ConsumerGroupDescription;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.GroupType;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.MemberIdentity;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One group of the consumer group protocol on its coordinator. Owned by the shard's event loop. */
public final class ConsumerGroup implements LiveGroup {
    private final String id;
    private final ConsumerMembers members;
    private final TargetAssignment target;
    private final HeartbeatProcessor heartbeats;

    /** {@code onUnused} receives the group once it holds no state beyond what is committed, and closes it. */
    public ConsumerGroup(
            Membership stored,
            Collection<StoredConsumers.Entry> entries,
            GroupContext context,
            Consumer<LiveGroup> onUnused) {
        this.id = stored.groupId();
        this.members = new ConsumerMembers(stored, entries, context, () -> onUnused.accept(this));
        this.target = new TargetAssignment(context, members);
        this.heartbeats = new HeartbeatProcessor(id, context, members, target);
    }

    public void processHeartbeat(ConsumerHeartbeat request, Consumer<ConsumerHeartbeat.Result> callback) {
        heartbeats.processHeartbeat(request, callback);
        members.onIdle();
    }

    @Override
    public ItemErrors<MemberIdentity> processLeave(List<MemberIdentity> identities) {
        Map<MemberIdentity, CoordinatorError> rejected = new HashMap<>();
        for (MemberIdentity identity : new LinkedHashSet<>(identities)) {
            MemberSession session = identity.instanceId() == null
                    ? members.findSession(identity.memberId())
                    : members.findStaticSession(identity.instanceId());
            if (session == null) {
                rejected.put(identity, CoordinatorError.UNKNOWN_MEMBER_ID);
            } else if (!identity.memberId().isEmpty() && !identity.memberId().equals(session.getId())) {
                rejected.put(identity, CoordinatorError.FENCED_INSTANCE_ID);
            } else {
                heartbeats.removeMember(session, "a LeaveGroup request names it");
            }
        }
        return new ItemErrors<>(CoordinatorError.NONE, rejected);
    }

    public ConsumerGroupDescription createDescription() {
        target.refreshTarget();
        List<ConsumerGroupDescription.Entry> entries = members.getSessions().stream()
                .map(session -> new ConsumerGroupDescription.Entry(
                        session.member,
                        session.subscription,
                        Objects.requireNonNullElse(target.findPartitions(session.getId()), Set.of())))
                .toList();
        return new ConsumerGroupDescription(
                CoordinatorError.NONE,
                getState(),
                members.getEpoch(),
                target.getAssignor().getName(),
                entries);
    }

    @Override
    public String getId() {
        return id;
    }

    @Override
    public GroupState getState() {
        if (members.getSessions().isEmpty()) {
            return GroupState.EMPTY;
        }
        if (!target.isCurrent()) {
            return GroupState.ASSIGNING;
        }
        boolean isStable = members.getSessions().stream()
                .allMatch(session -> session.member.revoking().isEmpty()
                        && session.member.assigned().keySet().equals(target.findPartitions(session.getId())));
        return isStable ? GroupState.STABLE : GroupState.RECONCILING;
    }

    @Override
    public GroupListing.Entry createListingEntry() {
        return new GroupListing.Entry(id, StoredGroup.CONSUMER_PROTOCOL_TYPE, getState(), GroupType.CONSUMER);
    }

    /**
     * An older epoch suffices for the partitions that the member has owned since, so a rebalance fails no other commit.
     */
    @Override
    public CoordinatorError admitCommit(CommitRequest request) {
        if (request.generation() < 0 && members.getSessions().isEmpty()) {
            return CoordinatorError.NONE;
        }
        MemberSession session = members.findSession(request.member().memberId());
        if (session == null) {
            return CoordinatorError.UNKNOWN_MEMBER_ID;
        }
        ConsumerMember member = session.member;
        int epoch = request.generation();
        boolean isOwner = epoch == member.epoch()
                || (epoch < member.epoch()
                        && request.offsets().keySet().stream().allMatch(id -> member.hasOwnedSince(id, epoch)));
        return isOwner && !member.hasLeft() ? CoordinatorError.NONE : CoordinatorError.STALE_MEMBER_EPOCH;
    }

    @Override
    public boolean hasKnownSubscriptions() {
        return true;
    }

    @Override
    public Predicate<String> getSubscriptionFilter() {
        target.refreshTarget();
        return target::isSubscribed;
    }

    @Override
    public long getRetentionStartMs() {
        return members.getRetentionStartMs();
    }

    @Override
    public void restartRetention(long timeMs) {
        members.restartRetention(timeMs);
    }

    @Override
    public void close() {
        members.close();
    }
}
