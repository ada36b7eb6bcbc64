package io.runflat.groups.log;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.coordinator.StateMachine;
import io.runflat.groups.log.LogEntry.ConsumerUpdate;
import io.runflat.groups.log.LogEntry.DecidedNumbersAged;
import io.runflat.groups.log.LogEntry.Expiration;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.GroupDeletion;
import io.runflat.groups.log.LogEntry.GroupScoped;
import io.runflat.groups.log.LogEntry.MemberSilence;
import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.LogEntry.OffsetCommit;
import io.runflat.groups.log.LogEntry.OffsetDeletion;
import io.runflat.groups.log.LogEntry.OffsetsDecided;
import io.runflat.groups.log.LogEntry.OffsetsOrphaned;
import io.runflat.groups.log.LogEntry.PendingOffsets;
import io.runflat.groups.log.LogEntry.ProducersInvalidated;
import io.runflat.groups.log.LogEntry.RetentionRestart;
import io.runflat.groups.log.LogEntry.StaticMemberBinding;
import io.runflat.groups.log.LogEntry.StoredOffset;
import io.runflat.groups.log.LogEntry.TransactionUpdate;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.GroupOffsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The groups and transactional IDs of one offsets topic partition, as a pure function of a committed log prefix. */
public final class GroupStore implements StateMachine<GroupChange> {
    /** Keeps an exported change near 256 KiB at the default metadata limit. */
    private static final int OFFSETS_PER_EXPORTED_CHANGE = 64;

    private final SortedMap<String, StoredGroup> groups = new TreeMap<>();
    private final PendingOffsetStore pendingOffsets = new PendingOffsetStore();
    private final TransactionStore transactions = new TransactionStore();
    private long heapBytes;

    public PendingOffsetStore getPendingOffsets() {
        return pendingOffsets;
    }

    public TransactionStore getTransactions() {
        return transactions;
    }

    public @Nullable StoredGroup findGroup(String groupId) {
        return groups.get(groupId);
    }

    public Collection<StoredGroup> getGroups() {
        return Collections.unmodifiableCollection(groups.values());
    }

    public GroupOffsets getOffsets(String groupId) {
        StoredGroup stored = findGroup(groupId);
        List<StoredOffset> snapshot = stored == null ? List.of() : stored.getOffsetSnapshot();
        List<PartitionId> predecessorPartitions = stored == null ? List.of() : stored.getPredecessorPartitions();
        return new GroupOffsets(CoordinatorError.NONE, snapshot.size(), predecessorPartitions, Set.of(), () -> {
            SortedMap<PartitionId, CommittedOffset> offsets = new TreeMap<>();
            snapshot.forEach(offset -> offsets.put(offset.partitionId(), offset.value()));
            return offsets;
        });
    }

    /** Excludes the transactional IDs, which have a limit of their own. */
    @Override
    public long getHeapBytes() {
        return heapBytes + pendingOffsets.getHeapBytes();
    }

    @Override
    public void setAppliedOffset(long offset) {
        transactions.setAppliedOffset(offset);
    }

    @Override
    public void completeSnapshot(long offset) {
        transactions.completeSnapshot(offset);
    }

    @Override
    public void applyChange(GroupChange change) {
        switch (change) {
            case TransactionUpdate update -> transactions.applyUpdate(update);
            case ProducersInvalidated invalidated -> transactions.invalidateProducers(invalidated.leaderEpoch());
            case PendingOffsets pending -> pendingOffsets.addOffsets(pending);
            case OffsetsDecided decision ->
                pendingOffsets.applyDecision(
                        decision, (groupId, offset) -> applyToGroup(new OffsetCommit(groupId, List.of(offset))));
            case OffsetsOrphaned orphaned -> pendingOffsets.removeTransaction(orphaned.transaction());
            case DecidedNumbersAged _ -> pendingOffsets.ageNumbers();
            case GroupScoped scoped -> {
                removeOverwrittenOffsets(scoped);
                applyToGroup(scoped);
            }
        }
    }

    private void removeOverwrittenOffsets(GroupScoped change) {
        switch (change) {
            case OffsetCommit commit ->
                commit.offsets()
                        .forEach(offset -> pendingOffsets.removePartition(commit.groupId(), offset.partitionId()));
            case OffsetDeletion deletion ->
                deletion.partitions().forEach(id -> pendingOffsets.removePartition(deletion.groupId(), id));
            case GroupDeletion deletion -> pendingOffsets.removeGroup(deletion.groupId());
            default -> {}
        }
    }

    private void applyToGroup(GroupScoped change) {
        heapBytes -= getHeapBytes(change.groupId());
        changeGroup(change);
        heapBytes += getHeapBytes(change.groupId());
    }

    private long getHeapBytes(String groupId) {
        StoredGroup group = groups.get(groupId);
        return group == null ? 0 : group.getHeapBytes();
    }

    private void changeGroup(GroupScoped change) {
        String groupId = change.groupId();
        boolean createsGroup =
                change instanceof Membership || change instanceof ConsumerUpdate || change instanceof OffsetCommit;
        StoredGroup group = createsGroup ? groups.computeIfAbsent(groupId, StoredGroup::new) : groups.get(groupId);
        if (group == null) {
            return;
        }
        switch (change) {
            case Membership membership -> group.setClassicMembership(membership);
            case ConsumerUpdate update -> group.applyConsumerUpdate(update);
            case StaticMemberBinding binding -> group.bindStaticMember(binding);
            case OffsetCommit commit -> group.commitOffsets(commit);
            case OffsetDeletion deletion -> group.deleteOffsets(deletion);
            case Expiration expiration -> {
                group.expireOffsets(expiration);
                if (group.isUnused()) {
                    groups.remove(groupId);
                }
            }
            case RetentionRestart restart -> group.restartRetention(restart.timeMs());
            case MemberSilence silence -> group.recordSilence(silence);
            case GroupDeletion _ -> groups.remove(groupId);
        }
    }

    @Override
    public List<GroupChange> exportChanges() {
        List<GroupChange> changes = new ArrayList<>();
        for (StoredGroup group : groups.values()) {
            StoredConsumers consumers = group.getConsumers();
            changes.addAll(
                    consumers == null
                            ? List.of(group.getMembership())
                            : consumers.exportUpdates(group.getMembership()));
            group.exportSilence().ifPresent(changes::add);
            group.getOffsets().stream()
                    .gather(Gatherers.<StoredOffset>windowFixed(OFFSETS_PER_EXPORTED_CHANGE))
                    .forEach(offsets -> changes.add(new OffsetCommit(group.getId(), offsets)));
        }
        changes.addAll(pendingOffsets.exportChanges());
        changes.addAll(transactions.exportChanges());
        return changes;
    }
}
