package io.runflat.common;

public enum DirectoryHealth {
    @WireTag(0)
    HEALTHY,
    /** Stalled or too slow. Still accepts appends while memory lasts; returns to healthy after a healthy period. */
    @WireTag(1)
    DEGRADED,
    /** Rejects appends; reads and retention continue. Clears by itself. */
    @WireTag(2)
    FULL,
    /** An I/O error occurred. Permanent until the process restarts. */
    @WireTag(3)
    FAILED
}
