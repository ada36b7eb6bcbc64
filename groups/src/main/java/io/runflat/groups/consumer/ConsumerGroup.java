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
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.SyncRequest;
import io.runflat.groups.model.SyncResult;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** One group of the consumer group protocol on its coordinator. Owned by the shard's event loop. */
public final class ConsumerGroup implements LiveGroup {
    /** The owner closes the group in both methods. The log then has all of its state. */
    public interface Listener {
        void onUnused(LiveGroup group);

        /** Only classic members are left. The log keeps this group until they complete a generation. */
        void onDowngraded(LiveGroup group, Membership membership);
    }

    private final String id;
    private final GroupContext context;
    private final Listener listener;
    private final ConsumerMembers members;
    private final TargetAssignment target;
    private final HeartbeatProcessor heartbeats;
    private final ClassicAdapter classicAdapter;

    /**
     * @param stored gives the group's ID, epoch and timestamp. It has members only in an upgrade
     * @param isNew whether the log has nothing of the group
     */
    public ConsumerGroup(
            Membership stored,
            Collection<StoredConsumers.Entry> entries,
            boolean isNew,
            GroupContext context,
            Listener listener) {
        this.id = stored.groupId();
        this.context = context;
        this.listener = listener;
        this.members = new ConsumerMembers(stored, entries, context, this::checkMembers);
        this.target = new TargetAssignment(context, members, isNew);
        this.heartbeats = new HeartbeatProcessor(id, context, members, target);
        this.classicAdapter = new ClassicAdapter(id, context, members, target, heartbeats);
    }

    /** For a group whose members are those of {@link GroupConversions#convertToConsumers}. */
    public void writeUpgrade() {
        members.writeAllMembers();
    }

    /** Returns the error that {@link #processHeartbeat} would give the join, and changes nothing. */
    public CoordinatorError checkJoin(ConsumerHeartbeat request) {
        return heartbeats.checkJoin(request);
    }

    public void processHeartbeat(ConsumerHeartbeat request, Consumer<ConsumerHeartbeat.Result> callback) {
        heartbeats.processHeartbeat(request, callback);
        checkMembers();
    }

    @Override
    public void processJoin(JoinRequest request, Consumer<JoinResult> callback) {
        classicAdapter.processJoin(request, callback);
    }

    @Override
    public void processSync(SyncRequest request, Consumer<SyncResult> callback) {
        classicAdapter.processSync(request, callback);
    }

    @Override
    public CoordinatorError processHeartbeat(MemberIdentity identity, int generation) {
        CoordinatorError error = classicAdapter.processHeartbeat(identity, generation);
        checkMembers();
        return error;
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
                        Objects.requireNonNullElse(target.findPartitions(session), Set.of())))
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
        if (!target.isCurrent() || target.isIncomplete()) {
            return GroupState.ASSIGNING;
        }
        boolean isStable = members.getSessions().stream()
                .allMatch(session -> session.member.revoking().isEmpty()
                        && session.member.assigned().keySet().equals(target.findPartitions(session)));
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
        CoordinatorError error = heartbeats.checkIdentity(request.member(), session);
        if (session == null || error != CoordinatorError.NONE) {
            return error;
        }
        ConsumerMember member = session.member;
        int epoch = request.generation();
        boolean isOwner = epoch == member.epoch()
                || (epoch < member.epoch()
                        && request.offsets().keySet().stream().allMatch(id -> member.hasOwnedSince(id, epoch)));
        if (isOwner && !member.hasLeft()) {
            return CoordinatorError.NONE;
        }
        return member.isClassic() ? CoordinatorError.ILLEGAL_GENERATION : CoordinatorError.STALE_MEMBER_EPOCH;
    }

    @Override
    public Map<String, Integer> resumeSessions(ToIntFunction<String> getSilenceMs) {
        Map<String, Integer> timeoutsMs = new LinkedHashMap<>();
        for (MemberSession session : members.getSessions()) {
            timeoutsMs.put(
                    session.getId(), heartbeats.resumeSession(session, getSilenceMs.applyAsInt(session.getId())));
        }
        return timeoutsMs;
    }

    @Override
    public boolean hasKnownSubscriptions() {
        return true;
    }

    @Override
    public boolean isResolvingSubscriptions() {
        target.refreshTarget();
        return !target.isCurrent();
    }

    @Override
    public Predicate<String> getSubscriptionFilter() {
        target.refreshTarget();
        return target::hasSubscriber;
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
        target.close();
        members.close();
    }

    private void checkMembers() {
        if (!members.isCommitted()) {
            return;
        }
        Membership classic =
                GroupConversions.convertToClassic(id, members, context.shard().getImage());
        if (classic != null) {
            listener.onDowngraded(this, classic);
        } else if (members.getSessions().isEmpty()) {
            listener.onUnused(this);
        }
    }
}
