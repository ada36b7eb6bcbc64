package io.runflat.controller.partition;

import io.runflat.common.DirectoryId;
import io.runflat.metadata.BrokerInfo;
import java.util.Comparator;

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

    /** Evaluates a replica outside the ISR. If its recorded directory is gone, it is rebuilt in another one. */
    static ReplicaCondition evaluateCandidate(BrokerInfo broker, DirectoryId recordedId) {
        return hasDirectory(broker, recordedId)
                ? evaluateReplica(broker, recordedId)
                : broker.directories().stream()
                        .map(directory -> evaluateReplica(broker, directory.id()))
                        .min(Comparator.naturalOrder())
                        .orElse(UNAVAILABLE);
    }

    static boolean hasDirectory(BrokerInfo broker, DirectoryId directoryId) {
        return broker.directories().stream()
                .anyMatch(directory -> directory.id().equals(directoryId));
    }

    /** A full disk gets none, since the substitutes would fill the other disks too. */
    boolean needsSubstitute() {
        return this != HEALTHY && this != FULL;
    }

    /** Returns whether the replica works well enough to stay in the ISR until its substitute replaces it. */
    boolean staysUntilSwap() {
        return this == SHUTTING_DOWN;
    }

    boolean isBetterThan(ReplicaCondition other) {
        return compareTo(other) < 0;
    }
}
