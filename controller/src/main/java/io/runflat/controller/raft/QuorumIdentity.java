package io.runflat.controller.raft;

import io.runflat.control.log.LogSummary;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings that must be equal on all members and in their directories. The voter IDs may differ once a log has a
 * voter set.
 */
record QuorumIdentity(String clusterId, List<Integer> voterIds) {
    /** {@code summaries} describe the logs of both sides. */
    boolean isCompatible(QuorumIdentity other, @Nullable LogSummary... summaries) {
        return clusterId.equals(other.clusterId)
                && (voterIds.equals(other.voterIds)
                        || Stream.of(summaries).anyMatch(summary -> summary != null && summary.voterSet() != null));
    }

    @Override
    public String toString() {
        return "cluster.id=" + clusterId + " with voter IDs " + voterIds;
    }
}
