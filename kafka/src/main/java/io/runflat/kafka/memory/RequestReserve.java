package io.runflat.kafka.memory;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Admits whole requests, in the order of their arrival, while {@link ClientMemory.Pool#REQUESTS} is exhausted. An
 * admitted request needs no further memory to complete, so incomplete requests cannot deadlock. Thread-safe.
 */
final class RequestReserve {
    /** One request's position in the queue, and then its charge. */
    final class Reservation {
        private final int sizeBytes;
        private final Runnable grantListener;
        private volatile boolean isGranted;

        private Reservation(int sizeBytes, Runnable grantListener) {
            this.sizeBytes = sizeBytes;
            this.grantListener = grantListener;
        }

        boolean isGranted() {
            return isGranted;
        }

        /** Grows with each request of this reserve that has arrived completely. */
        long getCompletedCount() {
            synchronized (RequestReserve.this) {
                return completedCount;
            }
        }

        void recordCompletion() {
            synchronized (RequestReserve.this) {
                completedCount += isGranted ? 1 : 0;
            }
        }

        boolean hasWaitingRequests() {
            synchronized (RequestReserve.this) {
                return !waiting.isEmpty();
            }
        }

        /**
         * Called once. If {@code isStalled}, the bytes go to the newest requests: connections stall together, so the
         * oldest ones have probably stalled too.
         */
        void releaseBytes(boolean isStalled) {
            synchronized (RequestReserve.this) {
                if (!waiting.remove(this)) {
                    budget.releaseBytes(sizeBytes);
                    grantReservations(isStalled ? waiting.reversed() : waiting);
                }
            }
        }
    }

    private final ClientMemoryBudget budget;
    private final SequencedSet<Reservation> waiting = new LinkedHashSet<>();
    private long completedCount;

    RequestReserve(ClientMemoryBudget budget) {
        this.budget = budget;
    }

    /** {@code grantListener} runs on any thread and under this object's lock, possibly before the return. */
    synchronized Reservation addReservation(int sizeBytes, Runnable grantListener) {
        Reservation reservation = new Reservation(sizeBytes, grantListener);
        waiting.add(reservation);
        grantReservations(waiting);
        return reservation;
    }

    private void grantReservations(SequencedSet<Reservation> queue) {
        while (!queue.isEmpty() && budget.tryAddBytes(queue.getFirst().sizeBytes)) {
            Reservation reservation = queue.removeFirst();
            reservation.isGranted = true;
            reservation.grantListener.run();
        }
    }
}
