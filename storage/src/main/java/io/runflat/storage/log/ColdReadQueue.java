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

    enum Priority {
        /** For the broker's own readers, and for a client's repeated read. */
        URGENT,
        NORMAL,
        /** No client waits for it yet. */
        PREFETCH
    }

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

    /**
     * Urgent and other queries take turns, so that neither the broker's readers nor clients starve. Prefetches follow
     * both.
     */
    private final class Lane {
        final SequencedSet<Query> urgentQueries = new LinkedHashSet<>();
        final SequencedSet<Query> otherQueries = new LinkedHashSet<>();
        final SequencedSet<Query> prefetches = new LinkedHashSet<>();
        int activeCount;
        boolean prefersUrgent;

        void startQueries() {
            while (activeCount < SLOT_COUNT
                    && (tryStartFirst(prefersUrgent ? urgentQueries : otherQueries)
                            || tryStartFirst(prefersUrgent ? otherQueries : urgentQueries)
                            || tryStartFirst(prefetches))) {
                prefersUrgent = !prefersUrgent;
            }
        }

        void addQuery(Query query, Priority priority) {
            switch (priority) {
                case URGENT -> urgentQueries.add(query);
                case NORMAL -> otherQueries.add(query);
                case PREFETCH -> {
                    prefetches.add(query);
                    prefetchBytes += query.getReservedBytes();
                }
            }
        }

        /** Returns whether {@code query} was queued. */
        boolean removeQuery(Query query) {
            if (prefetches.remove(query)) {
                prefetchBytes -= query.getReservedBytes();
                return true;
            }
            return otherQueries.remove(query) || urgentQueries.remove(query);
        }

        int getQueuedCount() {
            return urgentQueries.size() + otherQueries.size() + prefetches.size();
        }

        private boolean tryStartFirst(SequencedSet<Query> queries) {
            if (queries.isEmpty()) {
                return false;
            }
            Query query = queries.getFirst();
            if (query.tryCancel()) {
                removeQuery(query);
                return true;
            }
            long queryBytes = query.getReservedBytes();
            if (queryBytes > 0 && reservedBytes >= freeBytes.getAsLong()) {
                return false;
            }
            removeQuery(query);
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
    private long prefetchBytes;

    /** A query with a reservation starts only while the reservations are below {@code freeBytes}. */
    ColdReadQueue(BackgroundBudget budget, EventLoop loop, LongSupplier freeBytes) {
        this.budget = budget;
        this.loop = loop;
        this.freeBytes = freeBytes;
    }

    int getQueuedCount() {
        return pacedLane.getQueuedCount() + freeLane.getQueuedCount();
    }

    /** The cache space that the running queries and the queued prefetches need. */
    long getExpectedBytes() {
        return reservedBytes + prefetchBytes;
    }

    int getActiveCount() {
        return pacedLane.activeCount + freeLane.activeCount;
    }

    void addQuery(Query query, Priority priority) {
        getLane(query).addQuery(query, priority);
        startQueries();
    }

    /** Has no effect on a query that has started, or that has at least {@code priority}. */
    void raisePriority(Query query, Priority priority) {
        Lane lane = getLane(query);
        if (lane.prefetches.contains(query) || (priority == Priority.URGENT && lane.otherQueries.contains(query))) {
            lane.removeQuery(query);
            lane.addQuery(query, priority);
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
