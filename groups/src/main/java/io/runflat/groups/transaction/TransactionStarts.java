package io.runflat.groups.transaction;

import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.Entry.Change;
import io.runflat.coordinator.LogReplayer;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.TransactionUpdate;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.model.ProducerEpoch;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The monotonic time at which this replica, as leader or follower, applied the start of each ongoing transaction. A
 * failover therefore keeps the deadlines. It also has the last connection that added a participant at this replica, in
 * whichever leader epoch. Owned by the shard's event loop.
 */
public final class TransactionStarts implements LogReplayer.Listener<GroupChange> {
    private record Registration(long connectionId, long timeNanos) {}

    private record Start(
            ProducerEpoch producer,
            long number,
            long timeNanos,
            @Nullable Registration registration) {}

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
        return getStart(stored).timeNanos();
    }

    /** Records that the connection's client waits for the addition of a participant to the ongoing transaction. */
    void recordRegistration(StoredProducer stored, RequestOrigin origin) {
        Start start = getStart(stored);
        Registration registration =
                new Registration(origin.connectionId(), origin.arrival().latestNanos());
        starts.put(
                stored.getTransactionalId(),
                new Start(start.producer(), start.number(), start.timeNanos(), registration));
    }

    /**
     * Returns whether a request cannot have been sent for an earlier transaction: its connection has added a
     * participant to the ongoing one, or is newer than its start. A client that has added one on another connection
     * since the request may have been sent has abandoned it, even if this connection is still open.
     */
    boolean followsStart(StoredProducer stored, RequestOrigin origin) {
        Start start = getStart(stored);
        Registration registration = start.registration();
        if (registration != null && registration.connectionId() == origin.connectionId()) {
            return true;
        }
        boolean isOvertaken = registration != null && registration.timeNanos() - origin.getIdleStartNanos() > 0;
        return !isOvertaken && origin.minSendTimeNanos() - start.timeNanos() > 0;
    }

    private Start getStart(StoredProducer stored) {
        Start start = starts.get(stored.getTransactionalId());
        if (start == null
                || start.number() != stored.getNumber()
                || !start.producer().equals(stored.getCurrentEpoch())) {
            start = new Start(stored.getCurrentEpoch(), stored.getNumber(), context.getNowNanos(), null);
            starts.put(stored.getTransactionalId(), start);
        }
        return start;
    }
}
