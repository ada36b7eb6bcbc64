package io.runflat.controller.raft;

import io.runflat.common.Endpoint;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The settings of the member {@code nodeId}.
 *
 * @param voters the endpoints by node ID, which are the voters until the log has a voter set; a live view, in which
 *     only the endpoints may change. A member that is absent never forms a cluster, and waits to be added
 * @param directory holds this member's log and snapshots
 * @param acceptsLoss whether the operator has accepted a loss of metadata, so that an empty quorum must not form
 * @param scrubIntervalMs the time between two checks of the member's files
 * @param nextVoterIds returns the IDs that {@code voters} will have at the next start. Thread-safe
 */
public record QuorumConfig(
        String clusterId,
        int nodeId,
        Map<Integer, Endpoint> voters,
        Path directory,
        boolean acceptsLoss,
        long scrubIntervalMs,
        Supplier<List<Integer>> nextVoterIds) {
    private static final long DEFAULT_SCRUB_INTERVAL_MS = 60_000;

    public QuorumConfig(
            String clusterId,
            int nodeId,
            Map<Integer, Endpoint> voters,
            Path directory,
            boolean acceptsLoss,
            Supplier<List<Integer>> nextVoterIds) {
        this(clusterId, nodeId, voters, directory, acceptsLoss, DEFAULT_SCRUB_INTERVAL_MS, nextVoterIds);
    }

    public QuorumConfig(String clusterId, int nodeId, Map<Integer, Endpoint> voters, Path directory) {
        this(clusterId, nodeId, voters, directory, /* acceptsLoss= */ false, () -> List.copyOf(voters.keySet()));
    }

    public QuorumConfig {
        voters = Collections.unmodifiableMap(voters);
        directory = directory.toAbsolutePath().normalize();
    }

    List<Integer> getPeerIds() {
        return voters.keySet().stream().filter(id -> id != nodeId).sorted().toList();
    }

    QuorumIdentity getIdentity() {
        return new QuorumIdentity(clusterId, voters.keySet().stream().sorted().toList());
    }
}
