package io.runflat.storage.remote;

import io.runflat.common.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;

/**
 * Counts the bytes or slots that a broker's shards have reserved. Reservations are granted in call order. Thread-safe.
 */
final class ResourcePool {
    private record Waiter(long unitCount, EventLoop loop, Runnable onReserved) {}

    /** Reserved units that their holder releases when {@code onReclaimed} runs. */
    record Offer(long unitCount, EventLoop loop, Runnable onReclaimed) {}

    private final long capacity;
    private final SequencedSet<Offer> offers = new LinkedHashSet<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long usedCount;

    ResourcePool(long capacity) {
        this.capacity = capacity;
    }

    /** A reservation above the capacity is granted when it is the only one. {@code onReserved} never runs inline. */
    synchronized void reserveUnits(long unitCount, EventLoop loop, Runnable onReserved) {
        waiters.add(new Waiter(unitCount, loop, onReserved));
        grantReservations();
    }

    /** For optional work, which leaves a quarter of the capacity to the rest. */
    synchronized boolean tryReserveUnits(long unitCount) {
        boolean fits = waiters.isEmpty() && usedCount + unitCount <= getOptionalCapacity();
        reclaimUnits(usedCount + unitCount - getOptionalCapacity());
        usedCount += fits ? unitCount : 0;
        return fits;
    }

    /** The oldest offers are reclaimed when a reservation does not fit. */
    synchronized void addOffer(Offer offer) {
        offers.add(offer);
        grantReservations();
    }

    synchronized void removeOffer(Offer offer) {
        offers.remove(offer);
    }

    private void reclaimUnits(long unitCount) {
        for (long missingCount = unitCount; missingCount > 0 && !offers.isEmpty(); ) {
            Offer offer = offers.removeFirst();
            missingCount -= offer.unitCount();
            offer.loop().execute(offer.onReclaimed());
        }
    }

    synchronized void releaseUnits(long unitCount) {
        usedCount -= unitCount;
        grantReservations();
    }

    private void grantReservations() {
        while (!waiters.isEmpty()
                && (usedCount == 0 || usedCount + waiters.element().unitCount() <= capacity)) {
            Waiter waiter = waiters.remove();
            usedCount += waiter.unitCount();
            waiter.loop().execute(waiter.onReserved());
        }
        if (!waiters.isEmpty()) {
            reclaimUnits(usedCount + waiters.element().unitCount() - capacity);
        }
    }

    long getOptionalCapacity() {
        return capacity - capacity / 4;
    }

    synchronized boolean isMostlyFree() {
        return usedCount <= capacity / 4;
    }

    synchronized boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    synchronized long getUsedCount() {
        return usedCount;
    }
}
