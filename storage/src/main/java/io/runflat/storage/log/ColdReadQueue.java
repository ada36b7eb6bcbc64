package io.runflat.storage.log;

import io.runflat.common.EventLoop;
import io.runflat.storage.WorkClass;
import io.runflat.storage.io.BackgroundBudget;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Paces one shard's segment queries in one directory. A query enters the background budget only with one of a few
 * slots, so the others can be canceled. Owned by the shard's event loop.
 */
final class ColdReadQueue {
    /** For the queries that the budget paces, and again for those that it does not. */
    private static final int SLOT_COUNT = 4;

    interface Query {
        /** The charge to the background budget. A query without a positive cost does not wait for those with one. */
        long getCostBytes();

        /** The cache space that its result needs until a client has read it. */
        default long getReservedBytes() {
            return 0;
        }

        /** Returns true, and will not start, if nobody waits for its result any longer. */
        default boolean tryCancel() {
            return false;
        }

        /** Calls {@code onEnd} on the shard's loop, in a later task. */
        void startQuery(Runnable onEnd);
    }

    /** Urgent and other queries take turns, so that neither the broker's readers nor clients starve. */
    private final class Lane {
        final SequencedSet<Query> urgentQueries = new LinkedHashSet<>();
        final SequencedSet<Query> otherQueries = new LinkedHashSet<>();
        int activeCount;
        boolean prefersUrgent;

        void startQueries() {
            while (activeCount < SLOT_COUNT
                    && (tryStartFirst(prefersUrgent ? urgentQueries : otherQueries)
                            || tryStartFirst(prefersUrgent ? otherQueries : urgentQueries))) {
                prefersUrgent = !prefersUrgent;
            }
        }

        private boolean tryStartFirst(SequencedSet<Query> queries) {
            if (queries.isEmpty()) {
                return false;
            }
            Query query = queries.getFirst();
            if (query.tryCancel()) {
                queries.removeFirst();
                return true;
            }
            long queryBytes = query.getReservedBytes();
            if (queryBytes > 0 && reservedBytes >= freeBytes.getAsLong()) {
                return false;
            }
            queries.removeFirst();
            activeCount++;
            reservedBytes += queryBytes;
            Runnable onEnd = () -> {
                activeCount--;
                reservedBytes -= queryBytes;
                ColdReadQueue.this.startQueries();
            };
            if (query.getCostBytes() > 0) {
                budget.requestBytes(
                        WorkClass.REPLAY, query.getCostBytes(), () -> loop.execute(() -> query.startQuery(onEnd)));
            } else {
                query.startQuery(onEnd);
            }
            return true;
        }
    }

    private final BackgroundBudget budget;
    private final EventLoop loop;
    private final LongSupplier freeBytes;
    private final Lane pacedLane = new Lane();
    private final Lane freeLane = new Lane();
    private long reservedBytes;

    /** A query with a reservation starts only while the reservations are below {@code freeBytes}. */
    ColdReadQueue(BackgroundBudget budget, EventLoop loop, LongSupplier freeBytes) {
        this.budget = budget;
        this.loop = loop;
        this.freeBytes = freeBytes;
    }

    int getQueuedCount() {
        return pacedLane.urgentQueries.size()
                + pacedLane.otherQueries.size()
                + freeLane.urgentQueries.size()
                + freeLane.otherQueries.size();
    }

    int getActiveCount() {
        return pacedLane.activeCount + freeLane.activeCount;
    }

    void addQuery(Query query, boolean isUrgent) {
        Lane lane = getLane(query);
        (isUrgent ? lane.urgentQueries : lane.otherQueries).add(query);
        startQueries();
    }

    /** Has no effect on a query that has started. */
    void markUrgent(Query query) {
        Lane lane = getLane(query);
        if (lane.otherQueries.remove(query)) {
            lane.urgentQueries.add(query);
        }
    }

    void startQueries() {
        freeLane.startQueries();
        pacedLane.startQueries();
    }

    void removeAbandonedQueries() {
        for (SequencedSet<Query> queries : List.of(
                pacedLane.urgentQueries, pacedLane.otherQueries, freeLane.urgentQueries, freeLane.otherQueries)) {
            queries.removeIf(Query::tryCancel);
        }
        startQueries();
    }

    private Lane getLane(Query query) {
        return query.getCostBytes() > 0 ? pacedLane : freeLane;
    }
}
