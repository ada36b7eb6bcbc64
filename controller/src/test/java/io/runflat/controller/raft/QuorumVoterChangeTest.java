package io.runflat.controller.raft;

import static io.runflat.controller.raft.TestQuorum.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.metadata.MetadataRecord.VoterSet;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class QuorumVoterChangeTest {
    private static final Set<Integer> ALL_IDS = Set.of(1, 2, 3, 4);

    /** Several election timeouts. */
    private static final long BLOCKED_ELECTION_TIMEOUT_SECONDS = 4;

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

    @Test
    void memberExitsAfterItsAppliedRemovalAlthoughTheLeaderStillReplicatesToIt() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, ALL_IDS.size())) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember leader = quorum.commitEntries(1);
            quorum.assertConvergence();
            int removedId = quorum.getOtherIds(leader.getNodeId()).getFirst();
            Map<Integer, Endpoint> stayingVoters = new TreeMap<>();
            quorum.getOtherIds(removedId).forEach(id -> stayingVoters.put(id, new Endpoint("localhost", id)));

            quorum.getRunningMembers()
                    .forEach(member -> member.publishVoterSet(new VoterSet(stayingVoters, null, List.of(removedId))));

            waitUntil(
                    "the exit",
                    () -> !quorum.getMember(removedId).getFatalErrors().isEmpty());
            assertThat(quorum.getMember(removedId).getFatalErrors().getFirst())
                    .hasStackTraceContaining("was removed from the voters");
        }
    }

    @Test
    void electsALeaderAfterACrashDuringARemoval() throws Exception {
        assertElectionAfterCrashDuringRemoval(/* missesAddition= */ false);
    }

    @Test
    @ExpectedToFail(
            value = "Ratis votes only for a member of the voter's own configuration",
            withExceptions = AssertionError.class)
    void electsALeaderAlthoughTheLeavingVoterHasMissedAnAddition() throws Exception {
        assertElectionAfterCrashDuringRemoval(/* missesAddition= */ true);
    }

    /** At the leader's crash, only the voter that was added last has the removal's joint entry. */
    private void assertElectionAfterCrashDuringRemoval(boolean missesAddition) throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, ALL_IDS.size())) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember leaving = quorum.commitEntries(1);
            quorum.assertConvergence();
            TestMember added =
                    quorum.getMember(quorum.getOtherIds(leaving.getNodeId()).getFirst());
            Set<Integer> firstIds = Set.copyOf(quorum.getOtherIds(added.getNodeId()));
            List<TestMember> stayingMembers = quorum.getRunningMembers().stream()
                    .filter(member -> member != leaving && member != added)
                    .toList();
            added.setIsolated(true);
            leaving.changeVoters(ALL_IDS, firstIds);
            waitForVoters(firstIds, leaving, stayingMembers.getFirst(), stayingMembers.getLast());

            // ReplicationOrder withholds entries from a removed voter until the term ends.
            leaving.setIsolated(true);
            waitUntil("a successor", () -> stayingMembers.stream().anyMatch(TestMember::isLeader));
            TestMember leader = quorum.commitEntries(1);
            TestMember staying = stayingMembers.get(1 - stayingMembers.indexOf(leader));
            leaving.setIsolated(missesAddition);
            leader.changeVoters(firstIds, ALL_IDS);
            added.setIsolated(false);
            waitUntil("the addition", () -> {
                // Ratis gives up the staging of a voter that responds late.
                if (firstIds.equals(leader.findStableVoterIds())) {
                    leader.changeVoters(firstIds, ALL_IDS);
                }
                return ALL_IDS.equals(leader.findStableVoterIds());
            });
            waitForVoters(ALL_IDS, staying, added);
            waitForVoters(missesAddition ? firstIds : ALL_IDS, leaving);
            leaving.setIsolated(true);
            leader.dropAppendsTo(staying.getNodeId());
            leader.changeVoters(ALL_IDS, Set.copyOf(quorum.getOtherIds(leaving.getNodeId())));
            waitUntil("the joint entry", () -> added.findStableVoterIds() == null);
            quorum.killMembers(leader.getNodeId());
            leaving.setIsolated(false);

            waitUntil(
                    "a leader",
                    missesAddition ? BLOCKED_ELECTION_TIMEOUT_SECONDS : TestQuorum.TIMEOUT_SECONDS,
                    () -> quorum.getRunningMembers().stream().anyMatch(TestMember::isLeader));
        }
    }

    private static void waitForVoters(Set<Integer> voterIds, TestMember... members) {
        waitUntil(
                "the voters " + voterIds,
                () -> Stream.of(members).allMatch(member -> voterIds.equals(member.findStableVoterIds())));
    }
}
