package io.runflat.groups;

import io.runflat.common.CodeProbes;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.coordinator.LogReplayer;
import io.runflat.groups.assignment.Assignor;
import io.runflat.groups.consumer.ConsumerGroup;
import io.runflat.groups.consumer.GroupConversions;
import io.runflat.groups.log.GroupStore;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.log.LogEntry;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.GroupDeletion;
import io.runflat.groups.log.StoredConsumers;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.membership.Group;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.membership.LiveGroup;
import io.runflat.groups.model.ConsumerGroupDescription;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.GroupDescription;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.GroupType;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.Subscription;
import io.runflat.groups.model.SyncRequest;
import io.runflat.groups.model.SyncResult;
import io.runflat.metadata.ClusterVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The membership of a coordinator's groups during one leader epoch. Owned by the shard's event loop.
 *
 * <p>A group that is empty in the log and has no joining member exists only in the {@link GroupStore}.
 */
final class LiveGroups implements ConsumerGroup.Listener {
    private final SortedMap<String, LiveGroup> groups = new TreeMap<>();
    private final LogReplayer<GroupChange, GroupStore> replayer;
    private final GroupContext context;
    private final SilenceTracker silenceTracker;

    /** Requires a replayer that is caught up, as do all requests. */
    LiveGroups(GroupContext context, LogReplayer<GroupChange, GroupStore> replayer, long previousLeadershipMs) {
        this.replayer = replayer;
        this.context = context;
        this.silenceTracker = new SilenceTracker(context, previousLeadershipMs);
        for (StoredGroup stored : replayer.getStore().getGroups()) {
            if (stored.hasMembers()) {
                LiveGroup group = stored.getConsumers() == null
                        ? createGroup(stored.getId())
                        : createConsumerGroup(stored.getId());
                groups.put(stored.getId(), group);
                silenceTracker.addGroup(stored, group.resumeSessions(stored::getSilenceMs));
            }
        }
    }

    SilenceTracker getSilenceTracker() {
        return silenceTracker;
    }

    @Nullable
    LiveGroup findGroup(String groupId) {
        return groups.get(groupId);
    }

    boolean hasGroup(String groupId) {
        return groups.containsKey(groupId) || replayer.getStore().findGroup(groupId) != null;
    }

    void joinGroup(JoinRequest request, Consumer<JoinResult> callback) {
        int sessionTimeoutMs = request.profile().sessionTimeoutMs();
        if (sessionTimeoutMs < context.config().minSessionTimeoutMs()
                || sessionTimeoutMs > context.config().maxSessionTimeoutMs()) {
            callback.accept(JoinResult.createFailure(
                    CoordinatorError.INVALID_SESSION_TIMEOUT, request.member().memberId()));
        } else if (!hasGroup(request.groupId())
                && !context.memory()
                        .admitGrowth(
                                HeapEstimates.estimateMember(request.member().instanceId(), request.profile()), true)) {
            callback.accept(JoinResult.createFailure(CoordinatorError.GROUP_MAX_SIZE_REACHED, ""));
        } else {
            groups.computeIfAbsent(request.groupId(), this::createGroup).processJoin(request, callback);
        }
    }

    void syncGroup(SyncRequest request, Consumer<SyncResult> callback) {
        LiveGroup group = groups.get(request.groupId());
        if (group == null) {
            callback.accept(SyncResult.createFailure(CoordinatorError.UNKNOWN_MEMBER_ID));
        } else {
            group.processSync(request, callback);
        }
    }

    CoordinatorError processHeartbeat(String groupId, MemberIdentity member, int generation) {
        LiveGroup group = groups.get(groupId);
        return group == null ? CoordinatorError.UNKNOWN_MEMBER_ID : group.processHeartbeat(member, generation);
    }

    void processConsumerHeartbeat(ConsumerHeartbeat request, Consumer<ConsumerHeartbeat.Result> callback) {
        CoordinatorError error = CoordinatorError.UNKNOWN_MEMBER_ID;
        boolean isJoin = request.epoch() == ConsumerHeartbeat.JOIN_EPOCH;
        if (context.shard().getImage().clusterVersion() < ClusterVersion.CONSUMER_PROTOCOL) {
            error = CoordinatorError.UNSUPPORTED_VERSION;
        } else if (isJoin && !hasGroup(request.groupId()) && !admitNewGroup(request)) {
            error = CoordinatorError.GROUP_MAX_SIZE_REACHED;
        } else if (isJoin
                && groups.computeIfAbsent(request.groupId(), this::createConsumerGroup) instanceof Group classic) {
            error = upgradeGroup(classic, request);
        }
        if (groups.get(request.groupId()) instanceof ConsumerGroup group) {
            group.processHeartbeat(request, callback);
        } else {
            callback.accept(ConsumerHeartbeat.Result.createFailure(error));
        }
    }

    private boolean admitNewGroup(ConsumerHeartbeat join) {
        long copyBytes = HeapEstimates.estimateText(join.groupId())
                + HeapEstimates.estimateConsumer(ConsumerMember.createUnassigned(join.member(), join.profile()))
                + HeapEstimates.estimateSubscription(join.mergeSubscription(Subscription.NONE));
        return context.memory().admitGrowth(2 * copyBytes, /* createsGroup= */ true);
    }

    /** Changes nothing unless the converted group accepts {@code join}. */
    private CoordinatorError upgradeGroup(Group classic, ConsumerHeartbeat join) {
        if (classic.getState() != GroupState.STABLE) {
            return CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS;
        }
        LogEntry.Membership membership = classic.createMembership();
        GroupConversions.Conversion conversion =
                GroupConversions.convertToConsumers(membership, context.shard().getImage(), context.memory());
        if (conversion.error() != CoordinatorError.NONE) {
            return conversion.error();
        }
        ConsumerGroup group = new ConsumerGroup(membership, conversion.entries(), /* isNew= */ false, context, this);
        CoordinatorError error = group.checkJoin(join);
        if (error != CoordinatorError.NONE) {
            group.close();
            return error;
        }
        CodeProbes.recordHit("groups.upgraded");
        removeGroup(classic);
        groups.put(group.getId(), group);
        group.writeUpgrade();
        return CoordinatorError.NONE;
    }

    @Override
    public void onDowngraded(LiveGroup group, LogEntry.Membership membership) {
        CodeProbes.recordHit("groups.downgraded");
        removeGroup(group);
        Group classic = new Group(membership, context, this::removeGroup);
        groups.put(classic.getId(), classic);
        classic.prepareRebalance("its last member of the consumer protocol has left");
    }

    @Override
    public void onUnused(LiveGroup group) {
        removeGroup(group);
    }

    ItemErrors<MemberIdentity> leaveGroup(String groupId, List<MemberIdentity> members) {
        LiveGroup group = groups.get(groupId);
        if (group != null) {
            return group.processLeave(members);
        }
        Map<MemberIdentity, CoordinatorError> rejected = new HashMap<>();
        members.forEach(member -> rejected.put(member, CoordinatorError.UNKNOWN_MEMBER_ID));
        return new ItemErrors<>(CoordinatorError.NONE, rejected);
    }

    ConsumerGroupDescription describeConsumerGroup(String groupId) {
        LiveGroup live = groups.get(groupId);
        if (live instanceof ConsumerGroup group) {
            return group.createDescription();
        }
        StoredGroup stored = replayer.getStore().findGroup(groupId);
        return live != null || stored == null || stored.getConsumers() == null
                ? ConsumerGroupDescription.createFailure(CoordinatorError.GROUP_ID_NOT_FOUND)
                : new ConsumerGroupDescription(
                        CoordinatorError.NONE,
                        GroupState.EMPTY,
                        stored.getMembership().generation(),
                        Assignor.UNIFORM.getName(),
                        List.of());
    }

    /** Finds only classic groups. */
    GroupDescription describeGroup(String groupId) {
        LiveGroup live = groups.get(groupId);
        if (live instanceof Group group) {
            return group.createDescription();
        }
        StoredGroup stored = replayer.getStore().findGroup(groupId);
        return live != null || stored == null || stored.getConsumers() != null
                ? GroupDescription.createFailure(CoordinatorError.GROUP_ID_NOT_FOUND)
                : new GroupDescription(
                        CoordinatorError.NONE,
                        GroupState.EMPTY,
                        stored.getMembership().protocolType(),
                        "",
                        List.of());
    }

    List<GroupListing.Entry> listGroups() {
        List<GroupListing.Entry> entries = new ArrayList<>();
        for (LiveGroup group : groups.values()) {
            entries.add(group.createListingEntry());
        }
        for (StoredGroup stored : replayer.getStore().getGroups()) {
            if (!groups.containsKey(stored.getId())) {
                entries.add(new GroupListing.Entry(
                        stored.getId(),
                        stored.getMembership().protocolType(),
                        GroupState.EMPTY,
                        stored.getConsumers() == null ? GroupType.CLASSIC : GroupType.CONSUMER));
            }
        }
        return entries;
    }

    void deleteGroup(String groupId, Consumer<CoordinatorError> callback) {
        LiveGroup group = groups.get(groupId);
        if (!hasGroup(groupId)) {
            callback.accept(CoordinatorError.GROUP_ID_NOT_FOUND);
        } else if (group != null && group.getState() != GroupState.EMPTY) {
            callback.accept(CoordinatorError.NON_EMPTY_GROUP);
        } else {
            context.writer().writeChange(new GroupDeletion(groupId), error -> {
                if (error == CoordinatorError.NONE && group != null && group.getState() == GroupState.EMPTY) {
                    removeGroup(group);
                }
                callback.accept(error);
            });
        }
    }

    void close() {
        silenceTracker.close();
        groups.values().forEach(LiveGroup::close);
        groups.clear();
    }

    private LiveGroup createGroup(String groupId) {
        return new Group(getStoredMembership(groupId), context, this::removeGroup);
    }

    private LiveGroup createConsumerGroup(String groupId) {
        StoredGroup stored = replayer.getStore().findGroup(groupId);
        StoredConsumers consumers = stored == null ? null : stored.getConsumers();
        return new ConsumerGroup(
                getStoredMembership(groupId),
                consumers == null ? List.of() : consumers.getEntries(),
                /* isNew= */ stored == null,
                context,
                this);
    }

    private LogEntry.Membership getStoredMembership(String groupId) {
        StoredGroup stored = replayer.getStore().findGroup(groupId);
        return stored == null ? StoredGroup.createInitialMembership(groupId) : stored.getMembership();
    }

    private void removeGroup(LiveGroup group) {
        groups.remove(group.getId(), group);
        group.close();
    }
}
