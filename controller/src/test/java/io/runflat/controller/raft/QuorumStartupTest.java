package io.runflat.controller.raft;

import static io.runflat.controller.raft.TestQuorum.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Execution(ExecutionMode.CONCURRENT)
class QuorumStartupTest {
    /** Long enough for the gate's fallback and an election. */
    private static final long FALLBACK_ELECTION_MS = StartupGate.FALLBACK_DELAY_MS + 1_500;

    enum DiskLoss {
        WIPED,
        OLD_COPY
    }

    @TempDir
    Path directory;

    @Test
    void acceptedLossPreventsAnElectionInAnEmptyQuorum() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            TestMember member = quorum.startMember(new QuorumConfig(
                    "test",
                    1,
                    Map.of(1, new Endpoint("127.0.0.1", 0)),
                    quorum.getDirectory(1),
                    /* acceptsLoss= */ true,
                    List::of));

            TestQuorum.waitUntil("the refusal", () -> !member.getFatalErrors().isEmpty() || member.isLeader());

            assertThat(member.getFatalErrors()).singleElement().asString().contains("accepted.metadata.loss.version");
            assertThat(quorum.findFiles(1, "log_.*")).isEmpty();
        }
    }

    @Test
    void formsOnlyWithAllMembersAndSurvivesCrashDuringFormation() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startMember(1).addBrokerPosition(Position.NONE);
            quorum.startMember(2).addBrokerPosition(Position.NONE);
            quorum.assertNoLeaderFor(FALLBACK_ELECTION_MS);

            quorum.startMember(3);
            waitUntil(
                    "the first member to pass the gate",
                    () -> List.of(1, 2, 3).stream().anyMatch(quorum::isIntact));
            quorum.killAllMembers();

            quorum.startAllMembers();
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @ParameterizedTest
    @EnumSource
    void followerCatchesUpUnderIdleLeaderAndThenCountsTowardMajority(DiskLoss loss) throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            int followerId = quorum.getOtherIds(formQuorumAndSaveDisks(quorum)).getFirst();
            quorum.commitEntries(20);
            quorum.assertConvergence();
            quorum.killMembers(followerId);
            loseDisk(quorum, followerId, loss);

            quorum.startMember(followerId);
            quorum.assertConvergence();

            quorum.waitUntilIntact();
            quorum.killMembers(quorum.getOtherIds(followerId).getFirst());
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @ParameterizedTest
    @EnumSource
    void laggingMemberAndLostDiskElectNobodyWhileLeaderIsDown(DiskLoss loss) throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            int laggingId = quorum.getOtherIds(formQuorumAndSaveDisks(quorum)).getFirst();
            quorum.killMembers(laggingId);
            TestMember leader = quorum.commitEntries(5);
            int lostId = 1 + 2 + 3 - laggingId - leader.getNodeId();
            quorum.killAllMembers();
            loseDisk(quorum, lostId, loss);

            // The lagging member gets no useful broker position, so only the other member's gate prevents its election.
            quorum.startMember(laggingId).addBrokerPosition(Position.NONE);
            quorum.startMember(lostId).addBrokerPosition(loss == DiskLoss.WIPED ? Position.NONE : leader.getPosition());
            quorum.assertNoLeaderFor(FALLBACK_ELECTION_MS);

            quorum.startMember(leader.getNodeId());
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @Test
    void restartSucceedsWithOneMemberPermanentlyDown() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            quorum.killMembers(quorum.commitEntries(3).getNodeId());
            TestMember leader = quorum.commitEntries(3);
            quorum.killMembers(leader.getNodeId());

            quorum.startMember(leader.getNodeId()).addBrokerPosition(leader.getPosition());
            TestMember newLeader = quorum.commitEntries(3);
            quorum.assertConvergence();
            assertThat(newLeader.getPosition().term())
                    .isGreaterThan(leader.getPosition().term() + StartupGate.TERM_MARGIN);
        }
    }

    @ParameterizedTest
    @EnumSource
    void fiveMembersRebuildTwoDisksAndThenCommitWithoutTwoOthers(DiskLoss loss) throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 5)) {
            quorum.startAllMembers();
            quorum.commitEntries(3);
            quorum.waitUntilIntact();
            quorum.killAllMembers();
            quorum.saveDisk(1);
            quorum.saveDisk(2);
            quorum.startAllMembers();
            quorum.commitEntries(5);
            quorum.killAllMembers();
            loseDisk(quorum, 1, loss);
            loseDisk(quorum, 2, loss);

            quorum.startAllMembers();
            quorum.commitEntries(1);
            quorum.assertConvergence();
            quorum.waitUntilIntact();
            quorum.killMembers(4, 5);

            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @Test
    void oneSurvivorRebuildsTwoWipedMembers() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember survivor = quorum.commitEntry((int) MetadataStateMachine.SNAPSHOT_INTERVAL_BYTES);
            quorum.waitForSnapshot(survivor.getNodeId());
            quorum.killAllMembers();
            for (int nodeId : quorum.getOtherIds(survivor.getNodeId())) {
                quorum.wipeDisk(nodeId);
            }

            quorum.startAllMembers();
            quorum.getRunningMembers().forEach(member -> member.addBrokerPosition(survivor.getPosition()));
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @Test
    void startsFromCopiesOfSurvivorDirectory() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            int survivorId = quorum.commitEntries(3).getNodeId();
            quorum.killAllMembers();
            for (int nodeId : quorum.getOtherIds(survivorId)) {
                quorum.copyDisk(survivorId, nodeId);
            }

            quorum.startAllMembers();
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @Test
    void uncommittedEntryOfALaterTermDoesNotOverwriteRestoredLogs() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember original = commitMetadataEntries(quorum, 2);
            long restoredTerm = original.getLeadership().term();
            List<String> expectedEntries = original.getEntries();
            quorum.killAllMembers();
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                quorum.saveDisk(nodeId);
                quorum.wipeDisk(nodeId);
            }

            // Each elected leader appends Raft's own entry to its log alone, and steps down.
            quorum.setDropsAppends(true);
            quorum.startAllMembers();
            AtomicInteger foundId = new AtomicInteger();
            waitUntil(
                    "an entry above term " + restoredTerm,
                    () -> foundId.updateAndGet(_ -> findMemberAboveTerm(quorum, restoredTerm)) > 0);
            int emptyId = foundId.get();
            List<Integer> restoredIds = quorum.getOtherIds(emptyId);
            quorum.killMembers(restoredIds.toArray(Integer[]::new));
            quorum.setDropsAppends(false);
            for (int nodeId : restoredIds) {
                quorum.restoreDisk(nodeId);
                quorum.startMember(nodeId).addBrokerPosition(Position.NONE);
            }

            assertThat(quorum.commitEntries(1).getEntries()).containsSubsequence(expectedEntries);
            quorum.assertConvergence();
        }
    }

    /**
     * Returns a member that has applied {@code entryCount} entries, once all have. The second proves the first
     * committed.
     */
    private static TestMember commitMetadataEntries(TestQuorum quorum, int entryCount) {
        Set<Long> usedTerms = new HashSet<>();
        waitUntil(entryCount + " metadata entries", () -> {
            TestMember leader = quorum.waitForLeader();
            long term = leader.getLeadership().term();
            if (usedTerms.add(term)) {
                for (int version = 1; version <= entryCount; version++) {
                    // The text makes the entries distinct for TestMember, which reads them as names.
                    List<MetadataRecord> records =
                            List.of(new MetadataRecord.Formation(7, "term-" + term + "-" + version));
                    leader.appendEntry(
                            term, CommittedMetadata.encodeEntry(ClusterVersion.LATEST, term, version, records));
                }
            }
            return quorum.getRunningMembers().stream()
                    .allMatch(member -> member.getEntries().size() >= entryCount);
        });
        return quorum.waitForLeader();
    }

    /** Returns the ID of a member whose segment files have an entry above {@code term}, or 0. */
    private static int findMemberAboveTerm(TestQuorum quorum, long term) {
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            for (Path file : quorum.findFiles(nodeId, "log_.*")) {
                try {
                    if (Files.size(file) > 0
                            && RaftSegmentScanner.readEntries(file).stream()
                                    .anyMatch(entry -> entry.getTerm() > term)) {
                        return nodeId;
                    }
                } catch (NoSuchFileException _) {
                    // Ratis has renamed the open segment; the next call lists it.
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
        return 0;
    }

    /** An election while the disks are full leaves these files empty. */
    @Test
    void retainsLogsWhenAllTermFilesAreEmpty() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            long previousTerm = quorum.commitEntries(3).getPosition().term();
            quorum.killAllMembers();
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                Files.write(quorum.findFiles(nodeId, "raft-meta").getFirst(), new byte[0]);
            }

            quorum.startAllMembers();
            assertThat(quorum.commitEntries(1).getPosition().term()).isGreaterThan(previousTerm);
            quorum.assertConvergence();
        }
    }

    /** Returns the ID of the leader after the restart. */
    private static int formQuorumAndSaveDisks(TestQuorum quorum) throws Exception {
        quorum.startAllMembers();
        quorum.waitUntilIntact();
        quorum.commitEntries(3);
        quorum.killAllMembers();
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            quorum.saveDisk(nodeId);
        }
        quorum.startAllMembers();
        int leaderId = quorum.commitEntries(1).getNodeId();
        quorum.assertConvergence();
        return leaderId;
    }

    private static void loseDisk(TestQuorum quorum, int nodeId, DiskLoss loss) throws Exception {
        switch (loss) {
            case WIPED -> quorum.wipeDisk(nodeId);
            case OLD_COPY -> quorum.restoreDisk(nodeId);
        }
    }
}
