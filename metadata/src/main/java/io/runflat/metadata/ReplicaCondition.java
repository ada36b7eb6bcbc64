package io.runflat.metadata;

import io.runflat.common.DirectoryId;
import java.util.Comparator;

/** How well a replica can serve, from best to worst. */
public enum ReplicaCondition {
    /** Includes a slow broker, which delays no quorum as a follower. */
    HEALTHY,
    DEGRADED,
    UNREACHABLE,
    FULL,
    SHUTTING_DOWN,
    /** The broker is fenced or the directory has failed. Such a replica never leads. */
    UNAVAILABLE;

    public static ReplicaCondition evaluateReplica(BrokerInfo broker, DirectoryId directoryId) {
        ReplicaCondition directoryCondition = switch (broker.getDirectoryHealth(directoryId)) {
            case HEALTHY -> HEALTHY;
            case DEGRADED -> DEGRADED;
            case FULL -> FULL;
            case FAILED -> UNAVAILABLE;
        };
        if (broker.fenced() || directoryCondition == UNAVAILABLE) {
            return UNAVAILABLE;
        }
        ReplicaCondition brokerCondition = broker.impairment() == Impairment.UNREACHABLE_PEERS ? UNREACHABLE : HEALTHY;
        if (broker.shuttingDown()) {
            return SHUTTING_DOWN;
        }
        return directoryCondition.isBetterThan(brokerCondition) ? brokerCondition : directoryCondition;
    }

    /** Evaluates a replica outside the ISR. If its recorded directory is gone, it is rebuilt in another one. */
    public static ReplicaCondition evaluateCandidate(BrokerInfo broker, DirectoryId recordedId) {
        return hasDirectory(broker, recordedId)
                ? evaluateReplica(broker, recordedId)
                : broker.directories().stream()
                        .map(directory -> evaluateReplica(broker, directory.id()))
                        .min(Comparator.naturalOrder())
                        .orElse(UNAVAILABLE);
    }

    public static boolean hasDirectory(BrokerInfo broker, DirectoryId directoryId) {
        return broker.findDirectory(directoryId) != null;
    }

    /** A full disk gets none, since the substitutes would fill the other disks too. */
    public boolean needsSubstitute() {
        return this != HEALTHY && this != FULL;
    }

    /** Returns whether the replica works well enough to stay in the ISR until its substitute replaces it. */
    public boolean staysUntilSwap() {
        return this == SHUTTING_DOWN;
    }

    /** Returns whether another replica may move meanwhile. A full directory still serves and keeps its data. */
    public boolean servesCopies() {
        return this == HEALTHY || this == FULL;
    }

    public boolean isUnwritable() {
        return this == FULL || this == UNAVAILABLE;
    }

    public boolean isBetterThan(ReplicaCondition other) {
        return compareTo(other) < 0;
    }
}
