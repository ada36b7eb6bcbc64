package io.runflat.control.protocol;

/**
 * The monotonic times between which a request reached the broker's socket. They are equal if the broker read it at
 * once.
 */
public record ArrivalInterval(long earliestNanos, long latestNanos) {
    public static ArrivalInterval createExact(long timeNanos) {
        return new ArrivalInterval(timeNanos, timeNanos);
    }
}
