package io.runflat.common;

public enum DirectoryHealth {
    HEALTHY,
    /** Stalled or too slow. Still accepts appends while memory lasts; returns to healthy after a healthy period. */
    DEGRADED,
    /** Rejects appends; reads and retention continue. Clears by itself. */
    FULL,
    /** An I/O error occurred. Permanent until the process restarts. */
    FAILED
}
