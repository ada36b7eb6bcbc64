package io.runflat.groups.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.groups.log.LogEntry.DecidedNumbersAged;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.OffsetsDecided;
import io.runflat.groups.log.LogEntry.PendingOffsets;
import io.runflat.groups.log.LogEntry.StoredOffset;
import io.runflat.groups.model.ProducerEpoch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The offsets of undecided transactions in one offsets topic partition. Only log replay changes it.
 *
 * <p>The later write wins: an offset that takes effect, or a deletion, removes the partition's earlier pending offsets.
 */
public final class PendingOffsetStore {
    private static final int PENDING_OFFSET_BYTES = 256;
    private static final int NUMBER_BYTES = 96;

    /** {@code number} is that of {@link StoredProducer#getNumber}. */
    public record Transaction(ProducerEpoch producer, long number) implements Comparable<Transaction> {
        private static final Comparator<Transaction> ORDER = Comparator.<Transaction>comparingLong(
                        transaction -> transaction.producer().producerId())
                .thenComparingLong(Transaction::number);

        @Override
        public int compareTo(Transaction other) {
            return ORDER.compare(this, other);
        }
    }

    private record PendingOffset(Transaction transaction, StoredOffset offset) {}

    private record OffsetKey(String groupId, PartitionId partitionId) {}

    /** By group and partition, in write order. */
    private final SortedMap<String, SortedMap<PartitionId, List<PendingOffset>>> offsets = new TreeMap<>();

    private final NavigableMap<Transaction, Set<OffsetKey>> keysByTransaction = new TreeMap<>();

    /** By producer ID, the last decided number. Each entry lasts until the second {@link DecidedNumbersAged}. */
    private SortedMap<Long, Long> recentNumbers = new TreeMap<>();

    private SortedMap<Long, Long> agedNumbers = new TreeMap<>();
    private long offsetBytes;

    public static long estimateOffsets(String groupId, List<StoredOffset> pendingOffsets) {
        return pendingOffsets.stream()
                .mapToLong(offset -> estimateOffset(groupId, offset))
                .sum();
    }

    public boolean isDecided(long producerId, long number) {
        return number <= recentNumbers.getOrDefault(producerId, agedNumbers.getOrDefault(producerId, 0L));
    }

    public boolean hasDecidedNumbers() {
        return !recentNumbers.isEmpty() || !agedNumbers.isEmpty();
    }

    public Set<Transaction> getTransactions() {
        return Collections.unmodifiableSet(keysByTransaction.keySet());
    }

    /** Returns the transactions that have a pending offset for each of the group's partitions that has one. */
    public Map<PartitionId, List<Transaction>> findTransactions(String groupId) {
        Map<PartitionId, List<Transaction>> transactions = new HashMap<>();
        offsets.getOrDefault(groupId, Collections.emptySortedMap())
                .forEach((partitionId, pending) -> transactions.put(
                        partitionId,
                        pending.stream().map(PendingOffset::transaction).toList()));
        return transactions;
    }

    long getHeapBytes() {
        return offsetBytes + (long) NUMBER_BYTES * (recentNumbers.size() + agedNumbers.size());
    }

    void addOffsets(PendingOffsets change) {
        Transaction transaction = change.transaction();
        if (isDecided(transaction.producer().producerId(), transaction.number())) {
            CodeProbes.recordHit("groups.transaction_late_offsets_ignored");
            return;
        }
        for (StoredOffset offset : change.offsets()) {
            OffsetKey key = new OffsetKey(change.groupId(), offset.partitionId());
            removeOffsets(key, pending -> pending.transaction().compareTo(transaction) == 0);
            offsets.computeIfAbsent(key.groupId(), _ -> new TreeMap<>())
                    .computeIfAbsent(key.partitionId(), _ -> new ArrayList<>(1))
                    .add(new PendingOffset(transaction, offset));
            keysByTransaction.computeIfAbsent(transaction, _ -> new HashSet<>()).add(key);
            offsetBytes += estimateOffset(key.groupId(), offset);
        }
    }

    /** Passes each offset that takes effect to {@code onCommitted}, with its group's ID. */
    void applyDecision(OffsetsDecided change, BiConsumer<String, StoredOffset> onCommitted) {
        Transaction transaction = change.transaction();
        long producerId = transaction.producer().producerId();
        if (isDecided(producerId, transaction.number())) {
            return;
        }
        agedNumbers.remove(producerId);
        recentNumbers.put(producerId, transaction.number());
        if (change.isCommit()) {
            for (OffsetKey key : List.copyOf(keysByTransaction.getOrDefault(transaction, Set.of()))) {
                List<PendingOffset> earlier = getOffsets(key).stream()
                        .takeWhile(pending -> pending.transaction().compareTo(transaction) != 0)
                        .toList();
                onCommitted.accept(
                        key.groupId(), getOffsets(key).get(earlier.size()).offset());
                removeOffsets(key, earlier::contains);
            }
        }
        // Decisions arrive in number order, so the coordinator has none for a lower number.
        List.copyOf(keysByTransaction
                        .subMap(new Transaction(transaction.producer(), Long.MIN_VALUE), true, transaction, true)
                        .keySet())
                .forEach(this::removeTransaction);
    }

    void removeTransaction(Transaction transaction) {
        for (OffsetKey key : List.copyOf(keysByTransaction.getOrDefault(transaction, Set.of()))) {
            removeOffsets(key, pending -> pending.transaction().compareTo(transaction) == 0);
        }
    }

    void removePartition(String groupId, PartitionId partitionId) {
        if (offsets.containsKey(groupId)) {
            removeOffsets(new OffsetKey(groupId, partitionId), _ -> true);
        }
    }

    void removeGroup(String groupId) {
        findTransactions(groupId).keySet().forEach(partitionId -> removePartition(groupId, partitionId));
    }

    void ageNumbers() {
        agedNumbers = recentNumbers;
        recentNumbers = new TreeMap<>();
    }

    List<GroupChange> exportChanges() {
        List<GroupChange> changes = new ArrayList<>();
        if (!agedNumbers.isEmpty()) {
            exportNumbers(agedNumbers, changes);
            changes.add(new DecidedNumbersAged());
        }
        exportNumbers(recentNumbers, changes);
        offsets.forEach((groupId, partitions) -> partitions.values().stream()
                .flatMap(List::stream)
                .forEach(pending ->
                        changes.add(new PendingOffsets(groupId, pending.transaction(), List.of(pending.offset())))));
        return changes;
    }

    private static void exportNumbers(SortedMap<Long, Long> numbers, List<GroupChange> changes) {
        numbers.forEach((producerId, number) -> changes.add(new OffsetsDecided(
                new Transaction(new ProducerEpoch(producerId, (short) 0), number), /* isCommit= */ false)));
    }

    private static long estimateOffset(String groupId, StoredOffset offset) {
        return PENDING_OFFSET_BYTES + HeapEstimates.estimateText(groupId) + HeapEstimates.estimateOffset(offset);
    }

    private List<PendingOffset> getOffsets(OffsetKey key) {
        return offsets.getOrDefault(key.groupId(), Collections.emptySortedMap())
                .getOrDefault(key.partitionId(), List.of());
    }

    private void removeOffsets(OffsetKey key, Predicate<PendingOffset> filter) {
        List<PendingOffset> pendingOffsets = getOffsets(key);
        if (pendingOffsets.isEmpty()) {
            return;
        }
        for (PendingOffset pending : pendingOffsets.stream().filter(filter).toList()) {
            pendingOffsets.remove(pending);
            offsetBytes -= estimateOffset(key.groupId(), pending.offset());
            keysByTransaction.computeIfPresent(pending.transaction(), (_, keys) -> {
                keys.remove(key);
                return keys.isEmpty() ? null : keys;
            });
        }
        if (pendingOffsets.isEmpty()) {
            offsets.computeIfPresent(key.groupId(), (_, partitions) -> {
                partitions.remove(key.partitionId());
                return partitions.isEmpty() ? null : partitions;
            });
        }
    }
}
