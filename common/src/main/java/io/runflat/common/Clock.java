package io.runflat.common;

/** The only source of time for state machines. Thread-safe. */
public interface Clock {
    Clock SYSTEM = new Clock() {
        @Override
        public long getMonotonicNanos() {
            return System.nanoTime();
        }

        @Override
        public long getWallClockMs() {
            return System.currentTimeMillis();
        }
    };

    /** Never decreases, has an arbitrary origin, and is the basis of every timeout. */
    long getMonotonicNanos();

    /** Milliseconds since the Unix epoch. May jump in both directions. */
    long getWallClockMs();

    default long getMonotonicMs() {
        return Math.floorDiv(getMonotonicNanos(), 1_000_000);
    }
}
