package io.runflat.groups.transaction;

import io.runflat.coordinator.Entry.Change;
import io.runflat.coordinator.LogReplayer;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.TransactionUpdate;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.model.ProducerEpoch;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The monotonic time at which this replica, as leader or follower, applied the start of each ongoing transaction. A
 * failover therefore keeps the deadlines. Owned by the shard's event loop.
 */
public final class TransactionStarts implements LogReplayer.Listener<GroupChange> {
    private record Start(ProducerEpoch producer, long number, long timeNanos) {}

    private final TransactionContext context;
    private final Map<String, Start> starts = new HashMap<>();
    private Consumer<String> updateListener = _ -> {};

    public TransactionStarts(TransactionContext context) {
        this.context = context;
    }

    @Override
    public void onChangeApplied(Change<GroupChange> change) {
        if (change.change() instanceof TransactionUpdate update) {
            StoredProducer stored = context.getStore().getTransactions().findProducer(update.transactionalId());
            if (stored != null && stored.isOngoing()) {
                var _ = getStartNanos(stored);
            } else {
                starts.remove(update.transactionalId());
            }
            updateListener.accept(update.transactionalId());
        }
    }

    @Override
    public void onSnapshotLoaded() {
        starts.clear();
        context.getStore().getTransactions().getProducers().stream()
                .filter(StoredProducer::isOngoing)
                .forEach(this::getStartNanos);
    }

    /** {@code listener} gets the transactional ID of each applied update, during the replay. */
    void setUpdateListener(Consumer<String> listener) {
        updateListener = listener;
    }

    /** Requires an ongoing transaction. */
    long getStartNanos(StoredProducer stored) {
        Start start = starts.get(stored.getTransactionalId());
        if (start == null
                || start.number() != stored.getNumber()
                || !start.producer().equals(stored.getCurrentEpoch())) {
            start = new Start(stored.getCurrentEpoch(), stored.getNumber(), context.getNowNanos());
            starts.put(stored.getTransactionalId(), start);
        }
        return start.timeNanos();
    }
}
