package io.runflat.storage.remote;

import io.runflat.common.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/** Counts the bytes that a broker's shards have reserved. Reservations are granted in call order. Thread-safe. */
final class MemoryPool {
    private record Waiter(long sizeBytes, EventLoop loop, Runnable onReserved) {}

    private final long capacityBytes;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private long usedBytes;

    MemoryPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** A reservation above the capacity is granted when it is the only one. {@code onReserved} never runs inline. */
    synchronized void reserveBytes(long sizeBytes, EventLoop loop, Runnable onReserved) {
        waiters.add(new Waiter(sizeBytes, loop, onReserved));
        grantReservations();
    }

    /** For optional work, which leaves a quarter of the capacity to the rest. */
    synchronized boolean tryReserveBytes(long sizeBytes) {
        boolean fits = waiters.isEmpty() && usedBytes + sizeBytes <= getOptionalCapacityBytes();
        usedBytes += fits ? sizeBytes : 0;
        return fits;
    }

    synchronized void releaseBytes(long sizeBytes) {
        usedBytes -= sizeBytes;
        grantReservations();
    }

    private void grantReservations() {
        while (!waiters.isEmpty()
                && (usedBytes == 0 || usedBytes + waiters.element().sizeBytes() <= capacityBytes)) {
            Waiter waiter = waiters.remove();
            usedBytes += waiter.sizeBytes();
            waiter.loop().execute(waiter.onReserved());
        }
    }

    long getOptionalCapacityBytes() {
        return capacityBytes - capacityBytes / 4;
    }

    synchronized boolean isMostlyFree() {
        return usedBytes <= capacityBytes / 4;
    }

    synchronized boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }
}
