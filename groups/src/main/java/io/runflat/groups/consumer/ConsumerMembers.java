package io.runflat.groups.consumer;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.ConsumerUpdateBuilder;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.log.LogEntry.ConsumerUpdate;
import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.StoredConsumers;
import io.runflat.groups.log.SubscriptionPool;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.Subscription;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The members of one group, and their path to the log. A partition is free only once the log shows that its owner has
 * given it up. So whichever of the later changes are committed, no partition has two owners. Owned by the shard's event
 * loop.
 */
final class ConsumerMembers implements UpdateWriter.Source {
    private static final int REMOVAL_BYTES = 128;

    private final GroupContext context;
    private final Runnable onCommitted;
    private final UpdateWriter writer;
    private final GroupMemory.Reservation memory;
    private final SortedMap<String, MemberSession> sessions = new TreeMap<>();
    private final Map<String, MemberSession> sessionsByInstance = new HashMap<>();
    private final SubscriptionPool subscriptions = new SubscriptionPool();
    private final OwnedPartitions ownedPartitions = new OwnedPartitions();
    private final String groupId;
    private int epoch;
    private long retentionStartMs;
    private long memberBytes;
    private long partitionCount;
    private long assignorInputVersion;
    private long targetPartitionCount;
    private long targetBytes;

    /** The size of the store's copy when it last had every change. */
    private long storedBytes;

    /** Of the writer's entries for removed members, since its last commit. */
    private long removalBytes;

    private boolean isClosed;

    /** {@code onCommitted} runs when the log has every change. */
    ConsumerMembers(
            Membership stored, Collection<StoredConsumers.Entry> entries, GroupContext context, Runnable onCommitted) {
        this.context = context;
        this.onCommitted = onCommitted;
        this.groupId = stored.groupId();
        this.epoch = stored.generation();
        this.retentionStartMs = stored.timestampMs();
        this.writer = new UpdateWriter(context, this);
        this.memory = context.memory().reserveBytes(0);
        entries.forEach(entry -> insertSession(entry.member(), entry.subscription()));
        storedBytes = stored.members().isEmpty() ? getLiveBytes() : 0;
        updateMemory();
    }

    Collection<MemberSession> getSessions() {
        return Collections.unmodifiableCollection(sessions.values());
    }

    @Nullable
    MemberSession findSession(String memberId) {
        return sessions.get(memberId);
    }

    @Nullable
    MemberSession findStaticSession(@Nullable String instanceId) {
        return sessionsByInstance.get(instanceId);
    }

    boolean hasSubscription(Subscription subscription) {
        return subscriptions.getSubscriptions().contains(subscription);
    }

    boolean isFree(PartitionId partitionId) {
        return !ownedPartitions.hasPartition(partitionId);
    }

    long getPartitionCount() {
        return partitionCount;
    }

    /** Reserves both copies of the target's partitions, also while they have no owner. */
    void chargeTarget(long targetPartitionCount, long targetBytes) {
        this.targetPartitionCount = targetPartitionCount;
        this.targetBytes = targetBytes;
        updateMemory();
    }

    /** Changes with the set of members, their subscriptions and their preferred assignors. */
    long getAssignorInputVersion() {
        return assignorInputVersion;
    }

    int getEpoch() {
        return epoch;
    }

    int raiseEpoch() {
        return ++epoch;
    }

    long getRetentionStartMs() {
        return retentionStartMs;
    }

    void restartRetention(long timeMs) {
        retentionStartMs = Membership.restartTimestamp(retentionStartMs, timeMs);
    }

    MemberSession addMember(ConsumerMember member, Subscription subscription) {
        writer.recordChange(member.identity().memberId(), List.of());
        return insertSession(member, subscription);
    }

    /** The partitions stay owned. The log has the removal first, or applies both changes at once by the instance ID. */
    MemberSession replaceStaticMember(MemberSession previous, ConsumerMember successor) {
        deleteSession(previous);
        writer.recordChange(previous.getId(), List.of());
        MemberSession session = addMember(successor, previous.subscription);
        releaseSubscription(previous.subscription);
        return session;
    }

    void updateMember(MemberSession session, ConsumerMember member) {
        ConsumerMember previous = session.member;
        if (!member.equals(previous)) {
            List<PartitionId> released = previous.streamOwnedPartitions()
                    .filter(id -> !member.ownsPartition(id))
                    .toList();
            member.streamOwnedPartitions().forEach(ownedPartitions::addPartition);
            if (!Objects.equals(
                    member.profile().assignorName(), previous.profile().assignorName())) {
                assignorInputVersion++;
            }
            session.member = member;
            countMember(previous, -1);
            countMember(member, 1);
            updateMemory();
            writer.recordChange(session.getId(), released);
        }
    }

    void updateSubscription(MemberSession session, Subscription subscription) {
        Subscription previous = session.subscription;
        if (!subscription.equals(previous)) {
            session.subscription = subscriptions.addReference(subscription);
            releaseSubscription(previous);
            writer.recordChange(session.getId(), List.of());
        }
    }

    void removeMember(MemberSession session) {
        deleteSession(session);
        releaseSubscription(session.subscription);
        writer.recordChange(
                session.getId(), session.member.streamOwnedPartitions().toList());
    }

    /** See {@link UpdateWriter#awaitCommit}. */
    void awaitCommit(String memberId, Consumer<CoordinatorError> callback) {
        writer.awaitCommit(memberId, callback);
    }

    /** Replaces a classic membership. A partial replacement would free the other members' partitions. */
    void writeAllMembers() {
        writer.requireAtomicUpdate();
        sessions.keySet().forEach(memberId -> writer.recordChange(memberId, List.of()));
    }

    boolean hasOnlyClassicMembers() {
        return !sessions.isEmpty() && sessions.values().stream().allMatch(session -> session.member.isClassic());
    }

    boolean isCommitted() {
        return writer.isIdle();
    }

    void close() {
        isClosed = true;
        sessions.values().forEach(MemberSession::cancelTimeouts);
        sessions.clear();
        writer.close();
        memory.releaseBytes();
    }

    @Override
    public StoredConsumers.@Nullable Entry findEntry(String memberId) {
        MemberSession session = sessions.get(memberId);
        return session == null ? null : new StoredConsumers.Entry(session.member, session.subscription);
    }

    @Override
    public ConsumerUpdate buildUpdate(ConsumerUpdateBuilder builder) {
        return builder.buildUpdate(groupId, epoch, retentionStartMs);
    }

    @Override
    public void onReleased(List<PartitionId> partitionIds) {
        partitionIds.forEach(ownedPartitions::removePartition);
        removalBytes = 0;
    }

    @Override
    public void onIdle() {
        storedBytes = getLiveBytes();
        updateMemory();
        onCommitted.run();
    }

    private MemberSession insertSession(ConsumerMember member, Subscription subscription) {
        MemberSession session = new MemberSession(member, subscriptions.addReference(subscription), context.loop());
        sessions.put(session.getId(), session);
        if (member.identity().instanceId() != null) {
            sessionsByInstance.put(member.identity().instanceId(), session);
        }
        member.streamOwnedPartitions().forEach(ownedPartitions::addPartition);
        assignorInputVersion++;
        countMember(member, 1);
        updateMemory();
        return session;
    }

    private void deleteSession(MemberSession session) {
        session.cancelTimeouts();
        sessions.remove(session.getId());
        sessionsByInstance.remove(session.member.identity().instanceId());
        countMember(session.member, -1);
        removalBytes += REMOVAL_BYTES + HeapEstimates.estimateText(session.getId());
    }

    /** With its last subscriber, the group may give up a topic. */
    private void releaseSubscription(Subscription subscription) {
        if (subscriptions.removeReference(subscription)) {
            retentionStartMs = context.clock().estimateWriteTimeMs();
        }
        assignorInputVersion++;
        updateMemory();
    }

    private void countMember(ConsumerMember member, int sign) {
        memberBytes += sign * HeapEstimates.estimateConsumer(member);
        partitionCount += (long) sign * member.getOwnedCount();
    }

    private long getLiveBytes() {
        return memberBytes + subscriptions.getHeapBytes();
    }

    /**
     * Also reserves what the store's copy has yet to gain, so that concurrent groups cannot pass the limit together.
     */
    private void updateMemory() {
        if (!isClosed) {
            long copyBytes =
                    getLiveBytes() + HeapEstimates.PARTITION_BYTES * Math.max(targetPartitionCount - partitionCount, 0);
            memory.setBytes(copyBytes + Math.max(copyBytes - storedBytes, 0) + targetBytes + removalBytes);
        }
    }
}
