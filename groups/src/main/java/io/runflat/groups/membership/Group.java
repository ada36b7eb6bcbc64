package io.runflat.groups.membership;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.GroupDescription;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.GroupType;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberDescription;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.SyncRequest;
import io.runflat.groups.model.SyncResult;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The live membership of one classic group on its coordinator, which is ahead of the stored one during a rebalance.
 * Owned by the shard's event loop. Callbacks must not call this class.
 */
public final class Group implements LiveGroup {
    private final String id;
    private final Rebalancer rebalancer;
    private final Members members;
    private final JoinProcessor joinProcessor;

    /** {@code onUnused} receives the group once it holds no state beyond what is committed, and closes it. */
    public Group(Membership stored, GroupContext context, Consumer<LiveGroup> onUnused) {
        this.id = stored.groupId();
        this.rebalancer = new Rebalancer(stored, context, () -> onUnused.accept(this));
        this.members = rebalancer.getMembers();
        this.joinProcessor = new JoinProcessor(context, rebalancer);
    }

    @Override
    public String getId() {
        return id;
    }

    @Override
    public GroupState getState() {
        return rebalancer.getState();
    }

    @Override
    public GroupListing.Entry createListingEntry() {
        return new GroupListing.Entry(id, getProtocolType(), getState(), GroupType.CLASSIC);
    }

    private String getProtocolType() {
        return rebalancer.getProtocolType();
    }

    @Override
    public void processJoin(JoinRequest request, Consumer<JoinResult> callback) {
        joinProcessor.processJoin(request, callback);
    }

    @Override
    public void processSync(SyncRequest request, Consumer<SyncResult> callback) {
        Member member = members.findByIdentity(request.member());
        CoordinatorError error = checkSync(request);
        if (member == null || error != CoordinatorError.NONE) {
            callback.accept(SyncResult.createFailure(error));
            return;
        }
        member.setSyncExpected(false);
        member.awaitSync(callback);
        if (getState() == GroupState.STABLE) {
            member.completeSync(rebalancer.createSyncResult(member));
        } else if (member.getId().equals(rebalancer.getLeaderId())) {
            rebalancer.acceptAssignment(request.assignments());
        }
    }

    @Override
    public CoordinatorError processHeartbeat(MemberIdentity identity, int generation) {
        return renewSession(identity, generation, GroupState.PREPARING_REBALANCE);
    }

    /**
     * Checks the sender of an offset commit, and counts the commit as its heartbeat. Members may commit while the
     * others join, but not between the start of a generation and its assignment.
     */
    @Override
    public CoordinatorError admitCommit(CommitRequest request) {
        if (request.generation() < 0 && getState() == GroupState.EMPTY) {
            return CoordinatorError.NONE;
        }
        return renewSession(request.member(), request.generation(), GroupState.COMPLETING_REBALANCE);
    }

    @Override
    public ItemErrors<MemberIdentity> processLeave(List<MemberIdentity> identities) {
        Map<MemberIdentity, CoordinatorError> rejected = new HashMap<>();
        Set<Member> leaving = new LinkedHashSet<>();
        for (MemberIdentity identity : new LinkedHashSet<>(identities)) {
            Member member = identity.memberId().isEmpty()
                    ? members.findByInstanceId(identity.instanceId())
                    : members.findByIdentity(identity);
            if (member != null) {
                leaving.add(member);
            } else if (!rebalancer.getPendingIds().removeId(identity.memberId())) {
                rejected.put(identity, members.getIdentityError(identity));
            }
        }
        rebalancer.removeMembers(List.copyOf(leaving), "left");
        return new ItemErrors<>(CoordinatorError.NONE, rejected);
    }

    @Override
    public Map<String, Integer> resumeSessions(ToIntFunction<String> getSilenceMs) {
        Map<String, Integer> timeoutsMs = new LinkedHashMap<>();
        for (Member member : members.getAll()) {
            member.resumeSession(getSilenceMs.applyAsInt(member.getId()));
            timeoutsMs.put(member.getId(), member.getProfile().sessionTimeoutMs());
        }
        return timeoutsMs;
    }

    @Override
    public boolean hasKnownSubscriptions() {
        return members.isEmpty() || getProtocolType().equals(StoredGroup.CONSUMER_PROTOCOL_TYPE);
    }

    @Override
    public boolean isResolvingSubscriptions() {
        return false;
    }

    @Override
    public Predicate<String> getSubscriptionFilter() {
        return hasKnownSubscriptions()
                ? Subscriptions.parseTopicFilter(members.getAll(), rebalancer.getProtocolName())
                : _ -> true;
    }

    @Override
    public long getRetentionStartMs() {
        return rebalancer.getRetentionStartMs();
    }

    @Override
    public void restartRetention(long timeMs) {
        rebalancer.restartRetention(timeMs);
    }

    /** Requires a stable group. */
    public Membership createMembership() {
        return rebalancer.createMembership(getRetentionStartMs());
    }

    public void prepareRebalance(String reason) {
        rebalancer.prepareRebalance(reason);
    }

    public GroupDescription createDescription() {
        boolean stable = getState() == GroupState.STABLE;
        String protocolName = stable ? rebalancer.getProtocolName() : "";
        List<MemberDescription> described = members.getAll().stream()
                .map(member -> stable
                        ? member.createDescription(member.getMetadata(protocolName), member.getAssignment())
                        : member.createDescription(Member.NO_BYTES, Member.NO_BYTES))
                .toList();
        return new GroupDescription(CoordinatorError.NONE, getState(), getProtocolType(), protocolName, described);
    }

    @Override
    public void close() {
        rebalancer.close();
    }

    private CoordinatorError renewSession(MemberIdentity identity, int generation, GroupState rejectingState) {
        Member member = members.findByIdentity(identity);
        CoordinatorError error = checkGeneration(identity, generation);
        if (member == null || error != CoordinatorError.NONE) {
            return error;
        }
        member.renewSession();
        return getState() == rejectingState ? CoordinatorError.REBALANCE_IN_PROGRESS : CoordinatorError.NONE;
    }

    private CoordinatorError checkGeneration(MemberIdentity identity, int generation) {
        if (members.findByIdentity(identity) == null) {
            return members.getIdentityError(identity);
        }
        return generation == rebalancer.getGeneration() ? CoordinatorError.NONE : CoordinatorError.ILLEGAL_GENERATION;
    }

    private CoordinatorError checkSync(SyncRequest request) {
        CoordinatorError error = checkGeneration(request.member(), request.generation());
        if (error != CoordinatorError.NONE) {
            return error;
        }
        if (isMismatch(request.protocolType(), getProtocolType())
                || isMismatch(request.protocolName(), rebalancer.getProtocolName())) {
            return CoordinatorError.INCONSISTENT_GROUP_PROTOCOL;
        }
        return getState() == GroupState.PREPARING_REBALANCE
                ? CoordinatorError.REBALANCE_IN_PROGRESS
                : CoordinatorError.NONE;
    }

    private static boolean isMismatch(@Nullable String requested, String actual) {
        return requested != null && !requested.equals(actual);
    }
}
