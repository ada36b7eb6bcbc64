package io.runflat.groups.log;

import io.runflat.common.CodeProbes;
import io.runflat.groups.log.LogEntry.BaseState;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.ProducersInvalidated;
import io.runflat.groups.log.LogEntry.TransactionUpdate;
import io.runflat.groups.log.TransactionChange.AllocatedId;
import io.runflat.groups.log.TransactionChange.DecisionsDelivered;
import io.runflat.groups.log.TransactionChange.ExpirationRestarted;
import io.runflat.groups.log.TransactionChange.ParticipantsAdded;
import io.runflat.groups.log.TransactionChange.ProducerExpired;
import io.runflat.groups.log.TransactionChange.ProducerInitialized;
import io.runflat.groups.log.TransactionChange.ProducerRetired;
import io.runflat.groups.log.TransactionChange.ProducerSnapshot;
import io.runflat.groups.log.TransactionChange.TransactionDecided;
import io.runflat.groups.model.ProducerEpoch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The transactional IDs of one offsets topic partition.
 *
 * <p>A write can time out and still commit, and two writes can be based on the same state. So an update takes effect
 * only on the state that it names, and the first decision in the log is final.
 *
 * <p>If the ID has not changed since the writer read it, and the states still differ, one of the two replicas has
 * skipped a lost range. The store then adopts the writer's state, on which the clients and participants have acted.
 */
public final class TransactionStore {
    private static final int NO_LEADER_EPOCH = -1;

    private final SortedMap<String, StoredProducer> producers = new TreeMap<>();
    private final Map<Long, StoredProducer> producersById = new HashMap<>();
    private long heapBytes;
    private int invalidationEpoch = NO_LEADER_EPOCH;
    private long appliedOffset = -1;

    /** No ID was removed above this offset. */
    private long removalOffset = -1;

    /** The store does not know when an ID changed up to this offset. */
    private long snapshotOffset = -1;

    public @Nullable StoredProducer findProducer(String transactionalId) {
        return producers.get(transactionalId);
    }

    /** Also finds a replaced producer ID that has undelivered decisions. */
    public @Nullable StoredProducer findProducer(long producerId) {
        return producersById.get(producerId);
    }

    public Collection<StoredProducer> getProducers() {
        return Collections.unmodifiableCollection(producers.values());
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    /** The producer IDs from before this leader epoch may have lost updates. */
    public int getInvalidationEpoch() {
        return invalidationEpoch;
    }

    /** Returns an update that takes effect only if the ID still has the producer ID and number of {@code stored}. */
    @SuppressWarnings("ReferenceEquality") // The replay may have replaced the caller's object.
    public TransactionUpdate createUpdate(
            String transactionalId, @Nullable StoredProducer stored, long timeMs, TransactionChange change) {
        BaseState base = stored == null
                ? new BaseState(appliedOffset, ProducerEpoch.NONE.epoch(), NO_LEADER_EPOCH, 0, false, 0, List.of())
                : stored.exportBase(appliedOffset, change.endsTransaction());
        return new TransactionUpdate(
                transactionalId,
                (stored == null ? ProducerEpoch.NONE : stored.getCurrentEpoch()).producerId(),
                stored == null ? TransactionUpdate.NO_NUMBER : stored.getNumber(),
                timeMs,
                change,
                stored == producers.get(transactionalId) ? base : null);
    }

    void setAppliedOffset(long offset) {
        appliedOffset = offset;
    }

    void completeSnapshot(long offset) {
        appliedOffset = offset;
        snapshotOffset = offset;
    }

    void invalidateProducers(int leaderEpoch) {
        invalidationEpoch = Math.max(invalidationEpoch, leaderEpoch);
    }

    void applyUpdate(TransactionUpdate update) {
        BaseState base = update.base();
        if (base != null && base.offset() >= getChangeOffset(update.transactionalId())) {
            replaceProducer(update.transactionalId(), producer -> StoredProducer.adoptBase(producer, update, base));
        }
        if (!isApplicable(update, producers.get(update.transactionalId()))) {
            CodeProbes.recordHit("groups.transaction_outdated_update_ignored");
            return;
        }
        replaceProducer(
                update.transactionalId(),
                producer -> producer == null ? createProducer(update) : changeProducer(producer, update));
    }

    List<GroupChange> exportChanges() {
        List<GroupChange> changes = new ArrayList<>();
        if (invalidationEpoch != NO_LEADER_EPOCH) {
            changes.add(new ProducersInvalidated(invalidationEpoch));
        }
        producers.values().forEach(producer -> changes.add(producer.exportUpdate()));
        return changes;
    }

    /** Returns an offset above which the store has applied no change to the ID's existence, producer ID or number. */
    private long getChangeOffset(String transactionalId) {
        StoredProducer producer = producers.get(transactionalId);
        return Math.max(snapshotOffset, producer == null ? removalOffset : producer.changeOffset);
    }

    @SuppressWarnings("ReferenceEquality")
    private void replaceProducer(String transactionalId, UnaryOperator<@Nullable StoredProducer> function) {
        StoredProducer producer = producers.get(transactionalId);
        long number = producer == null ? TransactionUpdate.NO_NUMBER : producer.getNumber();
        if (producer != null) {
            heapBytes -= producer.getHeapBytes();
            producer.getProducerIds().forEach(producersById::remove);
        }
        StoredProducer result = function.apply(producer);
        if (result == null) {
            removalOffset = producers.remove(transactionalId) == null ? removalOffset : appliedOffset;
            return;
        }
        if (result != producer || result.getNumber() != number) {
            result.changeOffset = appliedOffset;
        }
        producers.put(transactionalId, result);
        heapBytes += result.getHeapBytes();
        result.getProducerIds().forEach(producerId -> producersById.put(producerId, result));
    }

    private boolean isApplicable(TransactionUpdate update, @Nullable StoredProducer producer) {
        AllocatedId spareId = switch (update.change()) {
            case ProducerInitialized change -> change.spareId();
            case TransactionDecided change -> change.spareId();
            case ProducerRetired change -> change.spareId();
            default -> null;
        };
        if (spareId != null && producersById.containsKey(spareId.producerId())) {
            return false;
        }
        if (producer == null) {
            return update.number() == TransactionUpdate.NO_NUMBER || update.change() instanceof ProducerSnapshot;
        }
        return update.change() instanceof DecisionsDelivered
                || (update.producerId() == producer.getCurrentEpoch().producerId()
                        && update.number() == producer.getNumber());
    }

    private static @Nullable StoredProducer createProducer(TransactionUpdate update) {
        return switch (update.change()) {
            case ProducerInitialized change -> new StoredProducer(update, change);
            case ProducerSnapshot snapshot -> new StoredProducer(update, snapshot);
            default -> null;
        };
    }

    /** Returns null if the ID has expired. */
    private static @Nullable StoredProducer changeProducer(StoredProducer producer, TransactionUpdate update) {
        switch (update.change()) {
            case ProducerInitialized change -> producer.initializeProducer(change, update.timeMs());
            case ParticipantsAdded change -> producer.addParticipants(change, update.timeMs());
            case TransactionDecided change ->
                producer.decideTransaction(change.outcome(), change.spareId(), update.timeMs());
            case DecisionsDelivered change -> producer.removeDeliveries(change.numbers());
            case ProducerRetired change -> producer.retireProducerId(change.spareId(), update.timeMs());
            case ExpirationRestarted _ -> producer.restartExpiration(update.timeMs());
            case ProducerExpired _ -> {
                return producer.isIdle() ? null : producer;
            }
            case ProducerSnapshot snapshot -> {
                return new StoredProducer(update, snapshot);
            }
        }
        return producer;
    }
}
