package io.runflat.controller.raft;

import static io.runflat.controller.raft.TestQuorum.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("Replaces the default handler of uncaught exceptions, and finds threads by name")
class QuorumWriteFailureTest {
    @TempDir
    Path directory;

    @Test
    void onlyElectableMemberLeadsAfterOneFailedWriteOfItsTermFile() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 3)) {
            quorum.startAllMembers();
            quorum.waitUntilIntact();
            TestMember lagging = quorum.getMember(
                    quorum.getOtherIds(quorum.commitEntries(1).getNodeId()).getFirst());
            quorum.assertConvergence();
            lagging.setIsolated(true);
            TestMember leader = quorum.commitEntries(3);
            TestMember candidate = quorum.getMember(1 + 2 + 3 - lagging.getNodeId() - leader.getNodeId());
            Path temporaryFile = quorum.findFiles(candidate.getNodeId(), "raft-meta")
                    .getFirst()
                    .resolveSibling("raft-meta.tmp");
            Files.createDirectory(temporaryFile);

            quorum.killMembers(leader.getNodeId());
            lagging.setIsolated(false);
            waitUntil("the failed election", () -> {
                candidate.addBrokerPosition(leader.getPosition());
                return candidate.getLeadership().term() > leader.getLeadership().term();
            });
            if (Files.isDirectory(temporaryFile)) {
                Files.deleteIfExists(temporaryFile);
            }

            waitUntil("a leader", () -> {
                candidate.addBrokerPosition(leader.getPosition());
                return candidate.isLeader();
            });
            quorum.commitEntries(1);
            quorum.assertConvergence();
        }
    }

    @Test
    void exceptionOnRatisThreadEndsNoProcessWhileMemberLeavesWithFullDisk() throws Exception {
        List<Throwable> uncaughtErrors = new CopyOnWriteArrayList<>();
        Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> uncaughtErrors.add(error));
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            TestMember member = startSingleVoter(quorum, 71);
            ThreadGroup ratisThreads = findLeaderThreadGroup(member);

            member.setDiskState(TestMember.DiskState.FULL);
            member.appendEntry(member.getLeadership().term(), "unwritten", 100);
            waitUntil("the end of the leadership", () -> !member.isLeader());
            throwOnThreadOf(ratisThreads);
            member.setDiskState(TestMember.DiskState.HEALTHY);

            quorum.commitEntries(1);
            quorum.assertConvergence();
            assertThat(uncaughtErrors).isEmpty();
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(previousHandler);
        }
    }

    /** A cold JVM closes Ratis too slowly for the race with its updater thread. */
    @RepeatedTest(4)
    void rejoinsAfterDiskFilledWhileCommittedEntriesWereNotApplied() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            TestMember member = startSingleVoter(quorum, 73);
            long term = member.getLeadership().term();
            Path segment = quorum.findFiles(73, "log_inprogress_.*").getFirst();
            CompletableFuture<Void> release = new CompletableFuture<>();
            member.blockLoop(release);
            for (int number = 1; number <= 100; number++) {
                member.appendEntryDirectly(term, "queued-" + number);
            }
            waitUntil("the last entry", () -> readText(segment).contains("queued-100"));

            member.setDiskState(TestMember.DiskState.FULL);
            member.appendEntryDirectly(term, "unwritten");
            waitUntil(
                    "the end of the log's thread",
                    () -> findThreads(member, "SegmentedRaftLogWorker.*").isEmpty());
            release.complete(null);
            member.setDiskState(TestMember.DiskState.HEALTHY);

            waitUntil("a new term", () -> member.getLeadership().term() > term);
            quorum.commitEntries(1);
            quorum.assertConvergence();
            assertThat(member.getEntries()).contains("queued-100");
        }
    }

    @Test
    void exceptionOnRatisThreadOfRunningMemberIsFatal() throws Exception {
        try (TestQuorum quorum = new TestQuorum(directory, 1)) {
            TestMember member = startSingleVoter(quorum, 72);

            throwOnThreadOf(findLeaderThreadGroup(member));

            assertThat(member.getFatalErrors()).singleElement().asString().contains("it is CLOSED");
        }
    }

    private static TestMember startSingleVoter(TestQuorum quorum, int nodeId) {
        quorum.startMember(new QuorumConfig(
                "test", nodeId, Map.of(nodeId, new Endpoint("127.0.0.1", 0)), quorum.getDirectory(nodeId)));
        return quorum.commitEntries(1);
    }

    private static ThreadGroup findLeaderThreadGroup(TestMember member) {
        return findThreads(member, "LeaderStateImpl").getFirst().getThreadGroup();
    }

    private static List<Thread> findThreads(TestMember member, String suffixPattern) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches(member.getNodeId() + "@.*" + suffixPattern))
                .toList();
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void throwOnThreadOf(ThreadGroup group) throws InterruptedException {
        Thread.ofPlatform()
                .group(group)
                .start(() -> {
                    throw new IllegalStateException("The log is expected to be opened but it is CLOSED");
                })
                .join();
    }
}
