package io.runflat.kafka.memory;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Admits whole requests, in the order of their arrival, while {@link ClientMemory.Pool#REQUESTS} is exhausted. An
 * admitted request needs no further memory to complete, so incomplete requests cannot deadlock. Thread-safe.
 *
 * <p>A quarter is for <em>buffered</em> requests, whose remaining bytes are all in their socket. Those wait in both
 * queues, so no slow or stalled client delays them.
 */
final class RequestReserve {
    private static final int BYTES_PER_BUFFERED_BYTE = 4;

    /** A part of the reserve, with the requests that wait for it. */
    private static final class GrantQueue {
        final SequencedSet<Reservation> waiting = new LinkedHashSet<>();
        final ClientMemoryBudget share;

        GrantQueue(long limitBytes) {
            share = new ClientMemoryBudget(limitBytes);
        }
    }

    /** One request's position in the queues, and then its charge. */
    final class Reservation {
        private final int sizeBytes;
        private final Runnable grantListener;
        private volatile @Nullable GrantQueue grantor;

        private Reservation(int sizeBytes, Runnable grantListener) {
            this.sizeBytes = sizeBytes;
            this.grantListener = grantListener;
        }

        boolean isGranted() {
            return grantor != null;
        }

        /** May grant this reservation before the return. */
        void markBuffered() {
            synchronized (RequestReserve.this) {
                if (!isGranted()) {
                    bufferedQueue.waiting.add(this);
                    grantReservations(bufferedQueue, false);
                }
            }
        }

        /** Grows with each request of this reserve that has arrived completely. */
        long getCompletedCount() {
            synchronized (RequestReserve.this) {
                return completedCount;
            }
        }

        void recordCompletion() {
            synchronized (RequestReserve.this) {
                completedCount += isGranted() ? 1 : 0;
            }
        }

        boolean hasWaitingRequests() {
            synchronized (RequestReserve.this) {
                return !generalQueue.waiting.isEmpty();
            }
        }

        /**
         * Called once. If {@code isStalled}, the bytes go to the newest requests: connections stall together, so the
         * oldest ones have probably stalled too.
         */
        void releaseBytes(boolean isStalled) {
            synchronized (RequestReserve.this) {
                leaveQueues();
                GrantQueue queue = grantor;
                if (queue != null) {
                    budget.releaseBytes(sizeBytes);
                    queue.share.releaseBytes(sizeBytes);
                    grantReservations(queue, isStalled);
                }
            }
        }

        private void leaveQueues() {
            generalQueue.waiting.remove(this);
            bufferedQueue.waiting.remove(this);
        }
    }

    private final ClientMemoryBudget budget;
    private final GrantQueue generalQueue;
    private final GrantQueue bufferedQueue;
    private long completedCount;

    RequestReserve(ClientMemoryBudget budget) {
        long bufferedBytes = budget.getLimitBytes() / BYTES_PER_BUFFERED_BYTE;
        this.budget = budget;
        this.generalQueue = new GrantQueue(budget.getLimitBytes() - bufferedBytes);
        this.bufferedQueue = new GrantQueue(bufferedBytes);
    }

    /** {@code grantListener} runs on any thread and under this object's lock, possibly before the return. */
    synchronized Reservation addReservation(int sizeBytes, Runnable grantListener) {
        Reservation reservation = new Reservation(sizeBytes, grantListener);
        generalQueue.waiting.add(reservation);
        grantReservations(generalQueue, false);
        return reservation;
    }

    long getBufferedLimitBytes() {
        return bufferedQueue.share.getLimitBytes();
    }

    private void grantReservations(GrantQueue queue, boolean prefersNewest) {
        SequencedSet<Reservation> candidates = prefersNewest ? queue.waiting.reversed() : queue.waiting;
        while (!candidates.isEmpty() && queue.share.tryAddBytes(candidates.getFirst().sizeBytes)) {
            Reservation reservation = candidates.getFirst();
            reservation.leaveQueues();
            budget.addBytes(reservation.sizeBytes);
            reservation.grantor = queue;
            reservation.grantListener.run();
        }
    }
}
