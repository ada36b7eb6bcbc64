package io.runflat.controller.raft;

import java.util.List;

/** The settings that must be equal on all members and in their directories. */
record QuorumIdentity(String clusterId, List<Integer> voterIds) {
    @Override
    public String toString() {
        return "cluster.id=" + clusterId + " with voter IDs " + voterIds;
    }
}
