package io.runflat.groups.log;

import io.runflat.common.ClusterTime;
import io.runflat.common.PartitionId;
import io.runflat.groups.log.LogEntry.ConsumerUpdate;
import io.runflat.groups.log.LogEntry.Expiration;
import io.runflat.groups.log.LogEntry.ExpiredOffset;
import io.runflat.groups.log.LogEntry.MemberSilence;
import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.LogEntry.OffsetCommit;
import io.runflat.groups.log.LogEntry.OffsetDeletion;
import io.runflat.groups.log.LogEntry.SilentMember;
import io.runflat.groups.log.LogEntry.StaticMemberBinding;
import io.runflat.groups.log.LogEntry.StoredMember;
import io.runflat.groups.log.LogEntry.StoredOffset;
import io.runflat.groups.model.MemberIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The committed state of one group. Only log replay changes it. */
public final class StoredGroup {
    public static final String CONSUMER_PROTOCOL_TYPE = "consumer";

    private final NavigableMap<PartitionId, StoredOffset> offsets = new TreeMap<>();
    private final Map<String, Integer> silenceMsByMember = new TreeMap<>();
    private Membership membership;
    private @Nullable StoredConsumers consumers;
    private long heapBytes;
    private @Nullable List<StoredOffset> offsetSnapshot;
    private @Nullable List<PartitionId> predecessorPartitions;

    StoredGroup(String groupId) {
        membership = createInitialMembership(groupId);
        heapBytes = HeapEstimates.estimateMembership(membership);
    }

    /** The membership of a group that no member has joined. */
    public static Membership createInitialMembership(String groupId) {
        return new Membership(groupId, 0, "", "", "", List.of(), Membership.NO_TIMESTAMP, null);
    }

    public String getId() {
        return membership.groupId();
    }

    public Membership getMembership() {
        return membership;
    }

    /** Returns null for a classic group. Otherwise {@link #getMembership} has no members. */
    public @Nullable StoredConsumers getConsumers() {
        return consumers;
    }

    public boolean hasMembers() {
        return !membership.members().isEmpty()
                || (consumers != null && !consumers.getEntries().isEmpty());
    }

    /** See {@link MemberSilence}. */
    public int getSilenceMs(String memberId) {
        return silenceMsByMember.getOrDefault(memberId, 0);
    }

    public Collection<StoredOffset> getOffsets() {
        return Collections.unmodifiableCollection(offsets.values());
    }

    /** Returns an immutable copy, which callers share until the offsets change. */
    public List<StoredOffset> getOffsetSnapshot() {
        if (offsetSnapshot == null) {
            offsetSnapshot = List.copyOf(offsets.values());
        }
        return offsetSnapshot;
    }

    /** Returns an immutable list of the partitions whose offset is a position in a deleted topic of the same name. */
    List<PartitionId> getPredecessorPartitions() {
        if (predecessorPartitions == null) {
            predecessorPartitions = offsets.values().stream()
                    .filter(offset -> Boolean.TRUE.equals(offset.value().isFromPredecessor()))
                    .map(StoredOffset::partitionId)
                    .collect(Collectors.toUnmodifiableList());
        }
        return predecessorPartitions;
    }

    public boolean hasOffset(PartitionId partitionId) {
        return offsets.containsKey(partitionId);
    }

    public boolean isUnused() {
        return offsets.isEmpty() && !hasMembers();
    }

    /** Returns by how much {@code commit} would raise the heap of {@code group}, which is null if it does not exist. */
    public static long estimateGrowth(@Nullable StoredGroup group, OffsetCommit commit) {
        long growthBytes =
                group == null ? HeapEstimates.estimateMembership(createInitialMembership(commit.groupId())) : 0;
        for (StoredOffset offset : commit.offsets()) {
            StoredOffset previous = group == null ? null : group.offsets.get(offset.partitionId());
            growthBytes += HeapEstimates.estimateOffset(offset) - HeapEstimates.estimateOffset(previous);
        }
        return growthBytes;
    }

    long getHeapBytes() {
        return heapBytes + (consumers == null ? 0 : consumers.getHeapBytes());
    }

    void setClassicMembership(Membership classic) {
        consumers = null;
        setMembership(classic);
        removeSilenceOfFormerMembers();
    }

    void applyConsumerUpdate(ConsumerUpdate update) {
        setMembership(new Membership(
                getId(), update.epoch(), CONSUMER_PROTOCOL_TYPE, "", "", List.of(), update.timestampMs(), null));
        if (consumers == null) {
            consumers = new StoredConsumers();
        }
        consumers.applyUpdate(update);
        removeSilenceOfFormerMembers();
    }

    void recordSilence(MemberSilence silence) {
        silence.members().forEach(member -> silenceMsByMember.put(member.memberId(), member.durationMs()));
        silenceMsByMember.values().removeIf(durationMs -> durationMs <= 0);
        removeSilenceOfFormerMembers();
    }

    Optional<MemberSilence> exportSilence() {
        List<SilentMember> members = silenceMsByMember.entrySet().stream()
                .map(entry -> new SilentMember(entry.getKey(), entry.getValue()))
                .toList();
        return members.isEmpty() ? Optional.empty() : Optional.of(new MemberSilence(getId(), members));
    }

    private void removeSilenceOfFormerMembers() {
        if (!silenceMsByMember.isEmpty()) {
            Set<String> classicIds = membership.members().stream()
                    .map(member -> member.identity().memberId())
                    .collect(Collectors.toSet());
            silenceMsByMember
                    .keySet()
                    .removeIf(id -> !classicIds.contains(id) && (consumers == null || !consumers.hasMember(id)));
        }
    }

    private void setMembership(Membership membership) {
        heapBytes += HeapEstimates.estimateMembership(membership) - HeapEstimates.estimateMembership(this.membership);
        this.membership = membership;
    }

    /** During a downgrade, the log has the consumers until the first classic generation is complete. */
    void bindStaticMember(StaticMemberBinding binding) {
        if (consumers != null) {
            consumers.bindStaticMember(new MemberIdentity(binding.memberId(), binding.instanceId()));
        }
        String leaderId = membership.leaderId();
        List<StoredMember> members = new ArrayList<>(membership.members());
        for (int index = 0; index < members.size(); index++) {
            StoredMember member = members.get(index);
            if (binding.instanceId().equals(member.identity().instanceId())) {
                MemberIdentity identity = new MemberIdentity(binding.memberId(), binding.instanceId());
                members.set(index, new StoredMember(identity, member.profile(), member.assignment()));
                if (leaderId.equals(member.identity().memberId())) {
                    leaderId = binding.memberId();
                }
            }
        }
        setMembership(new Membership(
                getId(),
                membership.generation(),
                membership.protocolType(),
                membership.protocolName(),
                leaderId,
                members,
                membership.timestampMs(),
                membership.generationStartMs()));
    }

    void commitOffsets(OffsetCommit commit) {
        offsetSnapshot = null;
        predecessorPartitions = null;
        for (StoredOffset offset : commit.offsets()) {
            StoredOffset previous = offsets.put(offset.partitionId(), offset);
            heapBytes += HeapEstimates.estimateOffset(offset) - HeapEstimates.estimateOffset(previous);
        }
    }

    void deleteOffsets(OffsetDeletion deletion) {
        deletion.partitions().forEach(this::removeOffset);
    }

    void expireOffsets(Expiration expiration) {
        for (ExpiredOffset expired : expiration.offsets()) {
            StoredOffset current = offsets.get(expired.partitionId());
            if (current != null && current.commitTimestampMs() == expired.commitTimestampMs()) {
                removeOffset(expired.partitionId());
            }
        }
    }

    void restartRetention(long timeMs) {
        membership = membership.restartRetention(timeMs);
        offsetSnapshot = null;
        offsets.replaceAll((partitionId, offset) -> ClusterTime.isSameTimeline(offset.commitTimestampMs(), timeMs)
                ? offset
                : new StoredOffset(partitionId, offset.value(), timeMs, offset.retentionMs()));
    }

    private void removeOffset(PartitionId partitionId) {
        offsetSnapshot = null;
        predecessorPartitions = null;
        heapBytes -= HeapEstimates.estimateOffset(offsets.remove(partitionId));
    }
}
