package io.runflat.controller.raft;

import static io.runflat.controller.raft.TestQuorum.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class QuorumDamageTest {
    @TempDir
    Path directory;

    @Test
    void tornTailIsTruncatedAndReplicatedAgain() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            List<String> entries = commitAndKillAll(quorum);
            Path segment = findSegment(quorum, 1, entries.getLast());
            byte[] bytes = Files.readAllBytes(segment);
            Arrays.fill(bytes, findOffset(segment, entries.getLast()), bytes.length, (byte) 0);
            Files.write(segment, bytes);

            quorum.startAllMembers();
            quorum.assertConvergence();
            assertThat(quorum.getDirectory(1).resolve("raft-damaged-1")).doesNotExist();
        }
    }

    @Test
    void corruptEntryRebuildsMemberAndRetainsItsFiles() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            String entry = commitAndKillAll(quorum).getFirst();
            Path segment = findSegment(quorum, 1, entry);
            flipByte(segment, findOffset(segment, entry));
            byte[] corruptBytes = Files.readAllBytes(segment);

            quorum.startAllMembers();
            quorum.assertConvergence();
            quorum.waitUntilIntact();
            Path relativePath = quorum.getDirectory(1).resolve("raft").relativize(segment);
            assertThat(quorum.getDirectory(1).resolve("raft-damaged-1").resolve(relativePath))
                    .hasBinaryContent(corruptBytes);
        }
    }

    @Test
    void corruptSnapshotRebuildsMember() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            int nodeId = quorum.commitEntry((int) MetadataStateMachine.SNAPSHOT_INTERVAL_BYTES)
                    .getNodeId();
            quorum.waitForSnapshot(nodeId);
            quorum.killMembers(nodeId);
            // A newer snapshot can replace the first one until the member has stopped.
            for (Path snapshot : quorum.findFiles(nodeId, "snapshot[.0-9_]+")) {
                flipByte(snapshot, (int) Files.size(snapshot) - 1);
            }

            quorum.startMember(nodeId);
            quorum.commitEntries(1);
            quorum.assertConvergence();
            assertThat(quorum.getDirectory(nodeId).resolve("raft-damaged-1")).isNotEmptyDirectory();
        }
    }

    @Test
    void onlyMemberRejectsToStartOnCorruptLog() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            String entry = commitAndKillAll(quorum).getFirst();
            Path segment = findSegment(quorum, 1, entry);
            flipByte(segment, findOffset(segment, entry));
            byte[] corruptBytes = Files.readAllBytes(segment);

            assertThat(waitForFatalError(quorum.startMember(1)))
                    .hasMessageContainingAll(segment + " is corrupt", "no other controller has a copy");
            assertThat(segment).hasBinaryContent(corruptBytes);
        }
    }

    /** A single member has no peer from which a restart could rebuild it. */
    @Test
    void runningMemberRepairsEachOfItsFiles() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            quorum.startAllMembers();
            quorum.commitEntry((int) MetadataStateMachine.SNAPSHOT_INTERVAL_BYTES);
            Path snapshot = quorum.waitForSnapshot(1);
            List<String> entries = quorum.commitEntries(3).getEntries();
            Path segment = findSegment(quorum, 1, entries.get(1));
            Path identity = quorum.getDirectory(1).resolve("raft/identity");
            Path termFile = quorum.findFiles(1, "raft-meta").getFirst();
            byte[] segmentBytes = Files.readAllBytes(segment);

            overwriteByte(snapshot, 100);
            overwriteByte(segment, findOffset(segment, entries.get(1)));
            Files.delete(identity);
            Files.writeString(termFile, "damaged");

            waitUntil("the segment", () -> Arrays.equals(readBytes(segment), segmentBytes));
            waitUntil("the identity", () -> Files.exists(identity));
            waitUntil(
                    "the term file",
                    () -> new String(readBytes(termFile), StandardCharsets.US_ASCII).contains("term="));
            waitUntil("a new snapshot", () -> quorum.commitEntries(1) != null && !Files.exists(snapshot));
            quorum.killAllMembers();
            quorum.startAllMembers();
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @Test
    void runningMemberReplacesAMissingSegmentWithASnapshot() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            quorum.startAllMembers();
            quorum.commitEntries(3);
            quorum.commitEntry(5 << 20);
            TestMember member = quorum.commitEntries(1);

            Files.delete(quorum.findFiles(1, "log_0-.*").getFirst());

            waitUntil("a snapshot", () -> {
                member.appendEntry(member.getLeadership().term(), "filler-" + System.nanoTime(), 100);
                return !quorum.findFiles(1, "snapshot[.0-9_]+").isEmpty();
            });
            quorum.killAllMembers();
            quorum.startAllMembers();
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @Test
    void entriesAfterTheReplacementOfAMissingOpenSegmentAreDurable() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            quorum.startAllMembers();
            TestMember member = quorum.commitEntries(3);
            long term = member.getLeadership().term();

            Files.delete(quorum.findFiles(1, "log_inprogress_.*").getFirst());

            waitUntil("a new open segment", () -> {
                member.appendEntry(term, "filler-" + System.nanoTime(), 100);
                return !quorum.findFiles(1, "log_inprogress_.*").isEmpty();
            });
            quorum.commitEntries(3);
            quorum.killAllMembers();
            quorum.startAllMembers();
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @Test
    void rejectsDirectoryOfAnotherQuorumOrProcess() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            quorum.startAllMembers();
            quorum.commitEntries(1);
            Endpoint unused = new Endpoint("127.0.0.1", 0);
            assertThat(waitForFatalError(
                            quorum.startMember(new QuorumConfig("test", 2, Map.of(2, unused), quorum.getDirectory(1)))))
                    .hasMessageContaining("Another process has locked the directory");
            quorum.killAllMembers();

            assertThat(waitForFatalError(quorum.startMember(
                            new QuorumConfig("other", 1, Map.of(1, unused), quorum.getDirectory(1)))))
                    .hasMessageContainingAll("belongs to cluster.id=test", "configuration has cluster.id=other");
        }
    }

    private static List<String> commitAndKillAll(TestQuorum quorum) {
        quorum.startAllMembers();
        quorum.waitUntilIntact();
        TestMember leader = quorum.commitEntries(5);
        quorum.assertConvergence();
        quorum.killAllMembers();
        return leader.getEntries();
    }

    private static Throwable waitForFatalError(TestMember member) {
        waitUntil("the fatal error", () -> !member.getFatalErrors().isEmpty());
        return member.getFatalErrors().getFirst();
    }

    private static Path findSegment(TestQuorum quorum, int nodeId, String entry) throws IOException {
        for (Path segment : quorum.findFiles(nodeId, "log_.*")) {
            if (findOffset(segment, entry) >= 0) {
                return segment;
            }
        }
        throw new AssertionError("No segment contains " + entry);
    }

    private static int findOffset(Path file, String entry) throws IOException {
        return Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(entry + '\0');
    }

    private static byte[] readBytes(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Leaves the rest of the file in place, because its member is running. */
    private static void overwriteByte(Path file, int offset) throws IOException {
        try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
            output.seek(offset);
            output.write(0x7F);
        }
    }

    private static void flipByte(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes);
    }
}
