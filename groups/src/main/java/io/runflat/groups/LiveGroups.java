package io.runflat.groups;

import io.runflat.common.ClusterClock;
import io.runflat.common.EventLoop;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.coordinator.LogReplayer;
import io.runflat.coordinator.LogWriter;
import io.runflat.groups.log.GroupStore;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.GroupDeletion;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.membership.Group;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupDescription;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.SyncRequest;
import io.runflat.groups.model.SyncResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The membership of a coordinator's groups during one leader epoch. Owned by the shard's event loop.
 *
 * <p>A group that is empty in the log and has no joining member exists only in the {@link GroupStore}.
 */
final class LiveGroups {
    private final SortedMap<String, Group> groups = new TreeMap<>();
    private final LogReplayer<GroupChange, GroupStore> replayer;
    private final GroupContext context;

    /** Requires a replayer that is caught up, as do all requests. */
    LiveGroups(
            GroupConfig config,
            GroupMemory memory,
            EventLoop loop,
            ClusterClock clock,
            RandomGenerator random,
            LogReplayer<GroupChange, GroupStore> replayer,
            LogWriter<GroupChange> writer) {
        this.replayer = replayer;
        this.context = new GroupContext(config, memory, loop, clock, random, writer);
        for (StoredGroup stored : replayer.getStore().getGroups()) {
            if (!stored.getMembership().members().isEmpty()) {
                groups.put(stored.getId(), new Group(stored.getMembership(), context, this::removeGroup));
            }
        }
    }

    @Nullable
    Group findGroup(String groupId) {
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
        Group group = groups.get(request.groupId());
        if (group == null) {
            callback.accept(SyncResult.createFailure(CoordinatorError.UNKNOWN_MEMBER_ID));
        } else {
            group.processSync(request, callback);
        }
    }

    CoordinatorError processHeartbeat(String groupId, MemberIdentity member, int generation) {
        Group group = groups.get(groupId);
        return group == null ? CoordinatorError.UNKNOWN_MEMBER_ID : group.processHeartbeat(member, generation);
    }

    ItemErrors<MemberIdentity> leaveGroup(String groupId, List<MemberIdentity> members) {
        Group group = groups.get(groupId);
        if (group != null) {
            return group.processLeave(members);
        }
        Map<MemberIdentity, CoordinatorError> rejected = new HashMap<>();
        members.forEach(member -> rejected.put(member, CoordinatorError.UNKNOWN_MEMBER_ID));
        return new ItemErrors<>(CoordinatorError.NONE, rejected);
    }

    GroupDescription describeGroup(String groupId) {
        Group group = groups.get(groupId);
        if (group != null) {
            return group.createDescription();
        }
        StoredGroup stored = replayer.getStore().findGroup(groupId);
        return stored == null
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
        for (Group group : groups.values()) {
            entries.add(new GroupListing.Entry(group.getId(), group.getProtocolType(), group.getState()));
        }
        for (StoredGroup stored : replayer.getStore().getGroups()) {
            if (!groups.containsKey(stored.getId())) {
                entries.add(new GroupListing.Entry(
                        stored.getId(), stored.getMembership().protocolType(), GroupState.EMPTY));
            }
        }
        return entries;
    }

    void deleteGroup(String groupId, Consumer<CoordinatorError> callback) {
        Group group = groups.get(groupId);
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
        groups.values().forEach(Group::close);
        groups.clear();
    }

    private Group createGroup(String groupId) {
        StoredGroup stored = replayer.getStore().findGroup(groupId);
        return new Group(
                stored == null ? StoredGroup.createInitialMembership(groupId) : stored.getMembership(),
                context,
                this::removeGroup);
    }

    private void removeGroup(Group group) {
        groups.remove(group.getId());
        group.close();
    }
}
