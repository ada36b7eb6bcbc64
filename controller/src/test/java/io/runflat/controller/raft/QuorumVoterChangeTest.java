package io.runflat.controller.raft;

import static io.runflat.controller.raft.TestQuorum.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuorumVoterChangeTest {
    private static final Set<Integer> ALL_IDS = Set.of(1, 2, 3, 4);

    @TempDir
    Path directory;

    @Test
    void snapshotCarriesTheConfiguration() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, ALL_IDS.size())) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember leader = quorum.commitEntries(1);
            quorum.assertConvergence();
            int laggingId = quorum.getOtherIds(leader.getNodeId()).getFirst();
            int removedId = quorum.getOtherIds(leader.getNodeId()).getLast();
            Set<Integer> targetIds = Set.copyOf(quorum.getOtherIds(removedId));
            quorum.stopMember(laggingId);

            leader.changeVoters(ALL_IDS, targetIds);
            waitUntil("the final configuration", () -> targetIds.equals(leader.findStableVoterIds()));
            for (int count = 0; count < 5; count++) {
                quorum.commitEntry((int) MetadataStateMachine.SNAPSHOT_INTERVAL_BYTES / 4);
            }
            quorum.waitUntilPurged(leader.getNodeId());
            TestMember lagging = quorum.startMember(laggingId);
            waitUntil("the snapshot", () -> lagging.getEntries().equals(leader.getEntries()));

            assertThat(lagging.isSnapshotLoaded()).isTrue();
            assertThat(lagging.findStableVoterIds()).isEqualTo(targetIds);

            quorum.stopMember(laggingId);
            TestMember restarted = quorum.startMember(laggingId);
            waitUntil("the restart", () -> restarted.findStableVoterIds() != null);

            assertThat(restarted.findStableVoterIds()).isEqualTo(targetIds);
            assertThat(quorum.getMember(removedId).getFatalErrors()).isEmpty();
        }
    }
}
