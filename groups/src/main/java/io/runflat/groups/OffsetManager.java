package io.runflat.groups;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.ClusterClock;
import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.coordinator.LogReplayer;
import io.runflat.coordinator.LogWriter;
import io.runflat.groups.log.GroupStore;
import io.runflat.groups.log.LogEntry.Expiration;
import io.runflat.groups.log.LogEntry.ExpiredOffset;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.LogEntry.OffsetCommit;
import io.runflat.groups.log.LogEntry.OffsetDeletion;
import io.runflat.groups.log.LogEntry.PendingOffsets;
import io.runflat.groups.log.LogEntry.RetentionRestart;
import io.runflat.groups.log.LogEntry.StoredOffset;
import io.runflat.groups.log.PendingOffsetStore;
import io.runflat.groups.log.PendingOffsetStore.Transaction;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.membership.LiveGroup;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Commits, deletes and expires the offsets of a coordinator's groups. Owned by the shard's event loop. Every method
 * requires a replayer that is caught up.
 */
final class OffsetManager {
    /** Keeps an expiration entry small. The next check continues with the rest. */
    private static final int MAX_EXPIRED_OFFSETS_PER_GROUP = 50_000;

    private final GroupConfig config;
    private final GroupMemory memory;
    private final Shard shard;
    private final ClusterClock clock;
    private final LogReplayer<GroupChange, GroupStore> replayer;
    private final LogWriter<GroupChange> writer;
    private final LiveGroups liveGroups;

    OffsetManager(
            GroupConfig config,
            GroupMemory memory,
            Shard shard,
            ClusterClock clock,
            LogReplayer<GroupChange, GroupStore> replayer,
            LogWriter<GroupChange> writer,
            LiveGroups liveGroups) {
        this.config = config;
        this.memory = memory;
        this.shard = shard;
        this.clock = clock;
        this.replayer = replayer;
        this.writer = writer;
        this.liveGroups = liveGroups;
    }

    void commitOffsets(CommitRequest request, Consumer<ItemErrors<PartitionId>> callback) {
        commitOffsets(request, admitCommit(request), null, callback);
    }

    /**
     * Unlike a plain commit, this needs no member, since the producer's epoch fences it. It is also accepted while a
     * rebalance completes, because the next owner waits for pending offsets.
     */
    void commitPendingOffsets(
            CommitRequest request, Transaction transaction, Consumer<ItemErrors<PartitionId>> callback) {
        CoordinatorError admission =
                request.generation() < 0 && request.member().equals(MemberIdentity.NONE)
                        ? CoordinatorError.NONE
                        : admitCommit(request);
        if (replayer.getStore()
                .getPendingOffsets()
                .isDecided(transaction.producer().producerId(), transaction.number())) {
            // The number may be from a replaced coordinator. A retry gets the current one, or an error.
            admission = CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS;
        }
        commitOffsets(
                request,
                admission == CoordinatorError.REBALANCE_IN_PROGRESS ? CoordinatorError.NONE : admission,
                transaction,
                callback);
    }

    private void commitOffsets(
            CommitRequest request,
            CoordinatorError admission,
            @Nullable Transaction transaction,
            Consumer<ItemErrors<PartitionId>> callback) {
        if (admission != CoordinatorError.NONE) {
            callback.accept(ItemErrors.createUniform(admission));
            return;
        }
        long nowMs = clock.estimateWriteTimeMs();
        Map<PartitionId, CoordinatorError> rejected = new HashMap<>();
        List<StoredOffset> accepted = new ArrayList<>();
        request.offsets().forEach((partitionId, offset) -> {
            if (ByteBufUtil.utf8Bytes(offset.metadata()) > config.maxOffsetMetadataBytes()) {
                rejected.put(partitionId, CoordinatorError.OFFSET_METADATA_TOO_LARGE);
            } else {
                accepted.add(new StoredOffset(partitionId, offset, nowMs, request.retentionMs()));
            }
        });
        if (accepted.isEmpty()) {
            callback.accept(new ItemErrors<>(CoordinatorError.NONE, rejected));
            return;
        }
        rejectNewOffsetsAtLimit(request.groupId(), accepted, rejected);
        if (accepted.isEmpty()) {
            callback.accept(new ItemErrors<>(CoordinatorError.MESSAGE_TOO_LARGE, rejected));
        } else {
            writeCommit(
                    new OffsetCommit(request.groupId(), accepted),
                    transaction,
                    error -> callback.accept(new ItemErrors<>(error, rejected)));
        }
    }

    /** Moves the group's new partitions from {@code offsets} to {@code rejected} unless the whole commit fits. */
    private void rejectNewOffsetsAtLimit(
            String groupId, List<StoredOffset> offsets, Map<PartitionId, CoordinatorError> rejected) {
        StoredGroup stored = replayer.getStore().findGroup(groupId);
        long growthBytes = StoredGroup.estimateGrowth(stored, new OffsetCommit(groupId, offsets));
        if (!memory.admitGrowth(growthBytes, !liveGroups.hasGroup(groupId))) {
            offsets.removeIf(offset -> {
                boolean isNew = stored == null || !stored.hasOffset(offset.partitionId());
                if (isNew) {
                    rejected.put(offset.partitionId(), CoordinatorError.MESSAGE_TOO_LARGE);
                }
                return isNew;
            });
        }
    }

    /** The growth is reserved until the store has it, so that concurrent commits cannot pass the limit together. */
    private void writeCommit(
            OffsetCommit commit, @Nullable Transaction transaction, Consumer<CoordinatorError> callback) {
        long growthBytes = StoredGroup.estimateGrowth(replayer.getStore().findGroup(commit.groupId()), commit)
                + (transaction == null ? 0 : PendingOffsetStore.estimateOffsets(commit.groupId(), commit.offsets()));
        if (!memory.admitUpdate(growthBytes)) {
            callback.accept(CoordinatorError.MESSAGE_TOO_LARGE);
            return;
        }
        GroupMemory.Reservation growth = memory.reserveBytes(Math.max(growthBytes, 0));
        GroupChange change =
                transaction == null ? commit : new PendingOffsets(commit.groupId(), transaction, commit.offsets());
        writer.writeChange(change, error -> {
            growth.releaseBytes();
            callback.accept(error);
        });
    }

    void deleteOffsets(String groupId, List<PartitionId> partitions, Consumer<ItemErrors<PartitionId>> callback) {
        LiveGroup group = liveGroups.findGroup(groupId);
        if (!liveGroups.hasGroup(groupId)) {
            callback.accept(ItemErrors.createUniform(CoordinatorError.GROUP_ID_NOT_FOUND));
            return;
        }
        if (group != null && group.isResolvingSubscriptions()) {
            callback.accept(ItemErrors.createUniform(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS));
            return;
        }
        if (group != null && !group.hasKnownSubscriptions()) {
            callback.accept(ItemErrors.createUniform(CoordinatorError.NON_EMPTY_GROUP));
            return;
        }
        Predicate<String> subscribed = group == null ? _ -> false : group.getSubscriptionFilter();
        Map<PartitionId, CoordinatorError> rejected = new HashMap<>();
        List<PartitionId> accepted = new ArrayList<>();
        for (PartitionId partitionId : partitions) {
            TopicInfo topic = shard.getImage().topics().get(partitionId.topicId());
            if (topic != null && subscribed.test(topic.name())) {
                rejected.put(partitionId, CoordinatorError.GROUP_SUBSCRIBED_TO_TOPIC);
            } else {
                accepted.add(partitionId);
            }
        }
        writer.writeChange(
                new OffsetDeletion(groupId, accepted), error -> callback.accept(new ItemErrors<>(error, rejected)));
    }

    /** Removes expired offsets, the offsets of deleted topics, and groups that have nothing left. */
    void expireOffsets() {
        ClusterTime time = clock.getTime();
        for (StoredGroup stored : replayer.getStore().getGroups()) {
            LiveGroup group = liveGroups.findGroup(stored.getId());
            if (group != null && group.getState() != GroupState.STABLE) {
                continue;
            }
            Predicate<String> subscribed = group == null ? _ -> false : group.getSubscriptionFilter();
            long retentionStartMs = group == null ? stored.getMembership().timestampMs() : group.getRetentionStartMs();
            List<ExpiredOffset> expired = stored.getOffsets().stream()
                    .filter(offset -> isExpired(offset, subscribed, retentionStartMs, time))
                    .limit(MAX_EXPIRED_OFFSETS_PER_GROUP)
                    .map(offset -> new ExpiredOffset(offset.partitionId(), offset.commitTimestampMs()))
                    .toList();
            // After a failed write, the next check finds the same offsets.
            if (!expired.isEmpty() || stored.isUnused()) {
                CodeProbes.recordHit("groups.offsets_expired");
                writer.writeChange(new Expiration(stored.getId(), expired), _ -> {});
            } else if (time != null && hasTimeOfOtherTimeline(stored, retentionStartMs, time)) {
                restartRetention(stored.getId(), group);
            }
        }
    }

    private boolean isExpired(
            StoredOffset offset, Predicate<String> subscribed, long retentionStartMs, @Nullable ClusterTime time) {
        TopicInfo topic = shard.getImage().topics().get(offset.partitionId().topicId());
        if (topic == null) {
            return true;
        }
        long retentionMs = offset.retentionMs() < 0 ? config.offsetsRetentionMs() : offset.retentionMs();
        return time != null
                && time.getMinAgeMs(offset.commitTimestampMs()) >= retentionMs
                && (retentionStartMs == Membership.NO_TIMESTAMP || time.getMinAgeMs(retentionStartMs) >= retentionMs)
                && !subscribed.test(topic.name());
    }

    private static boolean hasTimeOfOtherTimeline(StoredGroup stored, long retentionStartMs, ClusterTime time) {
        return (retentionStartMs != Membership.NO_TIMESTAMP && !time.isOnTimeline(retentionStartMs))
                || stored.getOffsets().stream().anyMatch(offset -> !time.isOnTimeline(offset.commitTimestampMs()));
    }

    private void restartRetention(String groupId, @Nullable LiveGroup group) {
        CodeProbes.recordHit("groups.retention_restarted");
        long nowMs = clock.estimateWriteTimeMs();
        writer.writeChange(new RetentionRestart(groupId, nowMs), _ -> {});
        if (group != null) {
            group.restartRetention(nowMs);
        }
    }

    private CoordinatorError admitCommit(CommitRequest request) {
        LiveGroup group = liveGroups.findGroup(request.groupId());
        if (group != null) {
            return group.admitCommit(request);
        }
        if (request.generation() < 0) {
            return CoordinatorError.NONE;
        }
        return liveGroups.hasGroup(request.groupId())
                ? CoordinatorError.UNKNOWN_MEMBER_ID
                : CoordinatorError.ILLEGAL_GENERATION;
    }
}
