package io.runflat.kafka.network;

import io.runflat.controller.client.ArrivalInterval;
import java.util.ArrayDeque;

/** When each request of one connection reached its socket. Owned by the connection's loop. */
final class InputArrivals {
    /** The positions count the bytes of the connection's input. */
    private record DelayedRange(
            long startPosition, long endPosition, ArrivalInterval arrival, ArrivalInterval lastByteArrival) {}

    /** The input that may have waited in the socket, from the last consumed byte on. */
    private final ArrayDeque<DelayedRange> delayedRanges = new ArrayDeque<>(0);

    private long readByteCount;
    private long consumedByteCount;

    boolean hasInput() {
        return readByteCount > 0;
    }

    void recordRead(int byteCount) {
        readByteCount += byteCount;
    }

    /** The reads after one delay share a range, so a client cannot multiply the ranges with small writes. */
    void recordDelayedRead(int byteCount, ArrivalInterval arrival, ArrivalInterval lastByteArrival) {
        DelayedRange last = delayedRanges.peekLast();
        long startPosition = last != null && last.arrival().earliestNanos() == arrival.earliestNanos()
                ? delayedRanges.removeLast().startPosition()
                : readByteCount;
        recordRead(byteCount);
        delayedRanges.add(new DelayedRange(startPosition, readByteCount, arrival, lastByteArrival));
    }

    /** Records that all input except the last {@code queuedByteCount} bytes has become frames or a partial frame. */
    void recordConsumption(long queuedByteCount) {
        consumedByteCount = readByteCount - queuedByteCount;
        while (!delayedRanges.isEmpty() && delayedRanges.element().endPosition() < consumedByteCount) {
            delayedRanges.remove();
        }
    }

    /** Returns the arrival of the last consumed byte. Input without a delay counts as arrived at {@code lastReadNanos}. */
    ArrivalInterval getArrival(long lastReadNanos) {
        DelayedRange first = delayedRanges.peek();
        if (first == null || first.startPosition() >= consumedByteCount) {
            return ArrivalInterval.createExact(lastReadNanos);
        }
        return first.endPosition() == consumedByteCount ? first.lastByteArrival() : first.arrival();
    }
}
