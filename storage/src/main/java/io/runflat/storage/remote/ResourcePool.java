package io.runflat.storage.remote;

import io.runflat.common.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Counts the bytes or slots that a broker's shards have reserved. Reservations are granted in call order. Thread-safe.
 */
final class ResourcePool {
    private record Waiter(long unitCount, EventLoop loop, Runnable onReserved) {}

    private final long capacity;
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
        usedCount += fits ? unitCount : 0;
        return fits;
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
