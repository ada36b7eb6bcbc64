package io.runflat.kafka.connection;

import io.runflat.control.protocol.ArrivalInterval;
import java.util.ArrayDeque;

/** When each request of one connection reached its socket. Owned by the connection's loop. */
final class InputArrivals {
    /**
     * Further reads extend the last range and its interval, so a client cannot multiply the ranges with small writes.
     */
    static final int MAX_RANGE_COUNT = 16;

    /** {@code endPosition} counts the bytes of the connection's input. A range starts at the end of its predecessor. */
    private record InputRange(long endPosition, ArrivalInterval arrival, ArrivalInterval lastByteArrival) {}

    /** The input from the last consumed byte on. */
    private final ArrayDeque<InputRange> ranges = new ArrayDeque<>(0);

    private long readByteCount;
    private long consumedByteCount;

    boolean hasInput() {
        return readByteCount > 0;
    }

    /** The reads after one delay share a range. */
    void recordRead(int byteCount, ArrivalInterval arrival, ArrivalInterval lastByteArrival) {
        InputRange last = ranges.peekLast();
        boolean extendsLast = last != null
                && (ranges.size() == MAX_RANGE_COUNT || last.arrival().earliestNanos() == arrival.earliestNanos());
        ArrivalInterval rangeArrival = extendsLast
                ? new ArrivalInterval(ranges.removeLast().arrival().earliestNanos(), arrival.latestNanos())
                : arrival;
        readByteCount += byteCount;
        ranges.add(new InputRange(readByteCount, rangeArrival, lastByteArrival));
    }

    /** Records that all input except the last {@code queuedByteCount} bytes has become frames or a partial frame. */
    void recordConsumption(long queuedByteCount) {
        consumedByteCount = readByteCount - queuedByteCount;
        while (!ranges.isEmpty() && ranges.element().endPosition() < consumedByteCount) {
            ranges.remove();
        }
    }

    /** Returns the arrival of the last consumed byte. */
    ArrivalInterval getArrival() {
        InputRange first = ranges.element();
        return first.endPosition() == consumedByteCount ? first.lastByteArrival() : first.arrival();
    }
}
