package io.runflat.server.status;

public enum ClusterHealth {
    HEALTHY,
    /** Redundancy is reduced: a node, a directory or a replica is not working. */
    DEGRADED,
    /** A partition rejects writes, or no broker is serving. */
    UNAVAILABLE
}
