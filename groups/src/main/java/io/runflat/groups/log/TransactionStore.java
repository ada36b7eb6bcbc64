package io.runflat.groups.log;

import io.runflat.common.CodeProbes;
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
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The transactional IDs of one offsets topic partition.
 *
 * <p>A write can time out and still commit, and two writes can be based on the same state. So an update takes effect
 * only on the state that it names, and the first decision in the log is final.
 */
public final class TransactionStore {
    private final SortedMap<String, StoredProducer> producers = new TreeMap<>();
    private final Map<Long, StoredProducer> producersById = new HashMap<>();
    private long heapBytes;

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

    void applyUpdate(TransactionUpdate update) {
        StoredProducer producer = producers.get(update.transactionalId());
        if (!isApplicable(update, producer)) {
            CodeProbes.recordHit("groups.transaction_outdated_update_ignored");
            return;
        }
        if (producer != null) {
            heapBytes -= producer.getHeapBytes();
            producer.getProducerIds().forEach(producersById::remove);
        }
        StoredProducer result = producer == null ? createProducer(update) : changeProducer(producer, update);
        if (result == null) {
            producers.remove(update.transactionalId());
        } else {
            producers.put(update.transactionalId(), result);
            heapBytes += result.getHeapBytes();
            result.getProducerIds().forEach(producerId -> producersById.put(producerId, result));
        }
    }

    List<TransactionUpdate> exportUpdates() {
        return producers.values().stream().map(StoredProducer::exportUpdate).toList();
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
