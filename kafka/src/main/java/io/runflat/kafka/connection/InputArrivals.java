package io.runflat.kafka.connection;

import io.runflat.common.SocketPollTracker;
import io.runflat.control.protocol.ArrivalInterval;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** When each request of one connection started to reach its socket. Owned by the connection's loop. */
final class InputArrivals {
    /**
     * Beyond this count, each range needs {@link #BYTES_PER_RANGE} of unconsumed input. Further reads extend the last
     * range and its interval, so a client cannot multiply the ranges with small writes.
     */
    static final int FREE_RANGE_COUNT = 16;

    /** Below the size of a request that changes anything. */
    static final int BYTES_PER_RANGE = 40;

    /** {@code endPosition} counts the bytes of the connection's input. A range starts at the end of its predecessor. */
    private record InputRange(long endPosition, ArrivalInterval arrival, ArrivalInterval lastByteArrival) {}

    /** The input from the last consumed byte on. */
    private final ArrayDeque<InputRange> ranges = new ArrayDeque<>(0);

    private long readByteCount;
    private long consumedByteCount;
    private @Nullable ArrivalInterval partialFrameArrival;
    private @Nullable ArrivalInterval lastFrameArrival;

    boolean hasInput() {
        return readByteCount > 0;
    }

    /** The reads after one delay share a range. */
    void recordRead(int byteCount, ArrivalInterval arrival, ArrivalInterval lastByteArrival) {
        InputRange last = ranges.peekLast();
        long maxRangeCount = FREE_RANGE_COUNT + (readByteCount - consumedByteCount) / BYTES_PER_RANGE;
        boolean extendsLast = last != null
                && (ranges.size() >= maxRangeCount || last.arrival().earliestNanos() == arrival.earliestNanos());
        ArrivalInterval rangeArrival = extendsLast
                ? new ArrivalInterval(ranges.removeLast().arrival().earliestNanos(), arrival.latestNanos())
                : arrival;
        readByteCount += byteCount;
        ranges.add(new InputRange(readByteCount, rangeArrival, lastByteArrival));
    }

    /** Records that all input except the last {@code queuedByteCount} bytes has become frames or a partial frame. */
    void recordConsumption(long queuedByteCount, boolean completesFrame) {
        long endPosition = readByteCount - queuedByteCount;
        if (endPosition == consumedByteCount) {
            return;
        }
        ArrivalInterval firstByteArrival = partialFrameArrival != null
                ? partialFrameArrival
                : seekRange(consumedByteCount + 1).arrival();
        InputRange last = seekRange(endPosition);
        consumedByteCount = endPosition;
        partialFrameArrival = completesFrame ? null : firstByteArrival;
        if (completesFrame && firstByteArrival.earliestNanos() != last.arrival().earliestNanos()) {
            lastFrameArrival = firstByteArrival;
        } else if (completesFrame) {
            lastFrameArrival = last.endPosition() == endPosition ? last.lastByteArrival() : last.arrival();
        }
    }

    /** Returns the arrival of the last complete frame. */
    ArrivalInterval getArrival() {
        return Objects.requireNonNull(lastFrameArrival, "No frame is complete");
    }

    /** Returns a monotonic time after which the last complete frame was certainly sent. */
    long getMinSendTimeMs() {
        return lastFrameArrival == null
                ? Long.MIN_VALUE
                : Math.floorDiv(lastFrameArrival.earliestNanos() - SocketPollTracker.RESOLUTION_NANOS, 1_000_000);
    }

    /** Discards the ranges that end before {@code position}, and returns the next one. */
    private InputRange seekRange(long position) {
        while (ranges.element().endPosition() < position) {
            ranges.remove();
        }
        return ranges.element();
    }
}
