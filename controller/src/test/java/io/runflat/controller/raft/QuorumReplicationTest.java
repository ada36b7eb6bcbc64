package io.runflat.controller.raft;

import static io.runflat.controller.raft.TestQuorum.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.controller.raft.TestMember.DiskState;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class QuorumReplicationTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void retainsEntriesAcrossRestartOfAllMembers(int memberCount) throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, memberCount)) {
            quorum.startAllMembers();
            quorum.commitEntries(5);
            quorum.waitUntilIntact();
            quorum.killAllMembers();

            quorum.startAllMembers();
            assertThat(quorum.waitForLeader().getEntries()).hasSizeGreaterThanOrEqualTo(5);
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void entryIsRedundantOnceOneMemberMoreThanAMajorityHasIt(int memberCount) throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, memberCount)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            List<Integer> stoppedIds =
                    quorum.getOtherIds(quorum.commitEntries(1).getNodeId()).subList(0, memberCount / 2);
            quorum.killMembers(stoppedIds.toArray(Integer[]::new));

            TestMember leader = quorum.commitEntries(1);
            long index = leader.getPosition().index();
            assertThat(leader.getRedundantIndex()).isLessThan(index);

            quorum.startMember(stoppedIds.getFirst());
            waitUntil("the redundant index", () -> quorum.waitForLeader().getRedundantIndex() >= index);
        }
    }

    @Test
    void quorumConfirmationOfAnIsolatedLeaderPrecedesItsSuccessor() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            TestMember leader = quorum.commitEntries(1);
            long term = leader.getLeadership().term();
            waitUntil(
                    "a confirmation",
                    () -> quorum.getRunningMembers().stream()
                            .anyMatch(member -> member.getQuorumAgeNanos(
                                            member.getLeadership().term())
                                    < 1_000_000_000L));
            assertThat(leader.getQuorumAgeNanos(term + 100)).isEqualTo(Long.MAX_VALUE);

            leader.setIsolated(true);
            waitUntil(
                    "a successor",
                    () -> quorum.getRunningMembers().stream()
                            .anyMatch(member ->
                                    member.isLeader() && member.getLeadership().term() > term));
            long electionNanos = System.nanoTime();
            Thread.sleep(300);

            long elapsedNanos = System.nanoTime() - electionNanos;
            assertThat(leader.getQuorumAgeNanos(term)).isGreaterThan(elapsedNanos);
        }
    }

    @Test
    void commitsPipelinedEntriesInCallOrderAndDropsThoseOfAnotherTerm() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            quorum.startAllMembers();
            long staleTerm = quorum.waitForLeader().getLeadership().term();
            quorum.killAllMembers();
            quorum.startAllMembers();
            TestMember leader = quorum.waitForLeader();

            long term = leader.getLeadership().term();
            List<String> names =
                    IntStream.range(0, 100).mapToObj(i -> "pipelined-" + i).toList();
            leader.appendEntry(staleTerm, "stale", 100);
            names.forEach(name -> leader.appendEntry(term, name, 100));
            waitUntil("the last entry", () -> leader.getEntries().contains(names.getLast()));
            assertThat(leader.getEntries()).isEqualTo(names);
        }
    }

    @Test
    void commitsAnEntryAboveTheLimitsOfRatis() throws Exception {
        // One member, because an election would rightly drop the entry.
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            quorum.startAllMembers();
            TestMember leader = quorum.waitForLeader();
            leader.appendEntry(leader.getLeadership().term(), "oversized", 100 << 20);
            waitUntil("the oversized entry", () -> leader.getEntries().contains("oversized"));

            quorum.killAllMembers();
            quorum.startAllMembers();
            quorum.commitEntries(1);
            quorum.assertConvergence();
            assertThat(quorum.getRunningMembers())
                    .allSatisfy(member -> assertThat(member.getEntries()).containsOnlyOnce("oversized"));
        }
    }

    @Test
    void replacesKilledLeaderAndStoppedLeader() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            quorum.killMembers(quorum.commitEntries(3).getNodeId());
            quorum.commitEntries(3);
            quorum.startAllMembers();
            quorum.assertConvergence();

            quorum.stopMember(quorum.waitForLeader().getNodeId());
            quorum.commitEntries(3);
            quorum.assertConvergence();
        }
    }

    @Test
    void isolatedLeaderStepsDownAndLosesItsUncommittedEntry() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember oldLeader = quorum.commitEntries(3);
            oldLeader.setIsolated(true);
            oldLeader.appendEntry(oldLeader.getLeadership().term(), "uncommitted", 100);
            waitUntil("the step-down", () -> !oldLeader.isLeader());
            quorum.commitEntries(3);

            oldLeader.setIsolated(false);
            quorum.assertConvergence();
            assertThat(oldLeader.getEntries()).doesNotContain("uncommitted");
        }
    }

    @Test
    void leaderWithStalledDiskLosesLeadership() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember stalled = quorum.commitEntries(3);
            stalled.setDiskState(DiskState.STALLED);

            assertThat(quorum.commitEntries(3)).isNotSameAs(stalled);
            waitUntil("the step-down", () -> !stalled.isLeader());

            stalled.setDiskState(DiskState.HEALTHY);
            quorum.assertConvergence();
        }
    }

    @Test
    void commitsNothingWhileBothFollowerDisksAreStalled() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember leader = quorum.commitEntries(3);
            List<TestMember> followers = quorum.getOtherIds(leader.getNodeId()).stream()
                    .map(quorum::getMember)
                    .toList();
            followers.forEach(follower -> follower.setDiskState(DiskState.STALLED));
            leader.appendEntry(leader.getLeadership().term(), "unsynced", 100);

            // Longer than the request timeout, so the leader also sends the entry again.
            Thread.sleep(2_500);
            assertThat(leader.getEntries()).doesNotContain("unsynced");

            followers.forEach(follower -> follower.setDiskState(DiskState.HEALTHY));
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @Test
    void installsSnapshotOnLaggingAndWipedMembersAfterPurge() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            int leaderId = quorum.commitEntries(3).getNodeId();
            List<Integer> followerIds = quorum.getOtherIds(leaderId);
            quorum.killMembers(followerIds.getFirst());
            // Each large entry closes a segment and triggers a snapshot, which purges the closed segments.
            quorum.commitEntry(20 << 20);
            quorum.commitEntry(16 << 20);
            quorum.commitEntries(3);
            for (TestMember member : quorum.getRunningMembers()) {
                quorum.waitUntilPurged(member.getNodeId());
            }

            TestMember lagging = quorum.startMember(followerIds.getFirst());
            quorum.assertConvergence();
            assertThat(lagging.isSnapshotLoaded()).isTrue();

            quorum.killAllMembers();
            quorum.wipeDisk(leaderId);
            quorum.startAllMembers();
            quorum.commitEntries(1);
            quorum.assertConvergence();
            assertThat(quorum.getRunningMembers()).allMatch(TestMember::isSnapshotLoaded);
        }
    }

    /** Ratis keeps the log on the heap, so the size of the segments is that of its cache. */
    @Test
    void followerWithABlockedLoopStopsAcceptingEntriesAndCatchesUpLater() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            int followerId =
                    quorum.getOtherIds(quorum.commitEntries(1).getNodeId()).getFirst();
            quorum.assertConvergence();
            CompletableFuture<Void> release = new CompletableFuture<>();
            quorum.getMember(followerId).blockLoop(release);
            try {
                for (int count = 0; count < 60; count++) {
                    quorum.commitEntry(1 << 20);
                }
                assertThat(sumSegmentBytes(quorum, followerId)).isLessThan(20 << 20);
            } finally {
                release.complete(null);
            }
            quorum.assertConvergence();
        }
    }

    @Test
    void logIsPurgedBetweenEntriesThatCommittedTogether() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            quorum.startAllMembers();
            TestMember leader = quorum.waitForLeader();
            for (int count = 0; count < 12; count++) {
                leader.appendEntry(leader.getLeadership().term(), "large-" + count, 9 << 20);
            }
            waitUntil("the last entry", () -> leader.getEntries().contains("large-11"));

            assertThat(leader.getSnapshotEntryCounts()).startsWith(2, 4, 6, 8, 10);
            waitUntil("the purge", () -> sumSegmentBytes(quorum, 1) < 5 << 20);
        }
    }

    @Test
    void leaderWithFullDiskResignsAndRejoinsWithoutRepeatingEntries() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember full = quorum.commitEntries(3);
            full.setDiskState(DiskState.FULL);
            full.appendEntry(full.getLeadership().term(), "unsynced", 100);
            waitUntil("the resignation", () -> !full.isLeader());
            quorum.commitEntries(1);

            full.setDiskState(DiskState.HEALTHY);
            quorum.assertConvergence();
            assertThat(full.getFatalErrors()).isEmpty();
        }
    }

    @Test
    void failedDiskIsFatalForThatMemberOnly() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember failed = quorum.commitEntries(3);
            failed.setDiskState(DiskState.FAILED);
            failed.appendEntry(failed.getLeadership().term(), "unsynced", 100);

            waitUntil("the fatal error", () -> !failed.getFatalErrors().isEmpty());
            quorum.killMembers(failed.getNodeId());
            assertThat(failed.getFatalErrors()).hasSize(1);
            assertThat(failed.getFatalErrors().getFirst())
                    .hasMessageContainingAll(
                            quorum.getDirectory(failed.getNodeId()).toString(), "Input/output error");
            quorum.commitEntries(1);
            quorum.startAllMembers();
            quorum.assertConvergence();
        }
    }

    private static long sumSegmentBytes(TestQuorum quorum, int nodeId) {
        return quorum.findFiles(nodeId, "log_.*").stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }
}
