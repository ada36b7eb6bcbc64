package io.runflat.controller.partition;

import io.runflat.common.DirectoryId;
import io.runflat.metadata.BrokerInfo;

/** How well a replica can serve, from best to worst. */
enum ReplicaCondition {
    HEALTHY,
    DEGRADED,
    FULL,
    SHUTTING_DOWN,
    /** The broker is fenced or the directory has failed. Such a replica never leads. */
    UNAVAILABLE;

    static ReplicaCondition evaluateReplica(BrokerInfo broker, DirectoryId directoryId) {
        ReplicaCondition directoryCondition = switch (broker.getDirectoryHealth(directoryId)) {
            case HEALTHY -> HEALTHY;
            case DEGRADED -> DEGRADED;
            case FULL -> FULL;
            case FAILED -> UNAVAILABLE;
        };
        if (broker.fenced() || directoryCondition == UNAVAILABLE) {
            return UNAVAILABLE;
        }
        return broker.shuttingDown() ? SHUTTING_DOWN : directoryCondition;
    }

    boolean isBetterThan(ReplicaCondition other) {
        return compareTo(other) < 0;
    }
}
