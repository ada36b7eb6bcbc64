package io.runflat.controller.raft;

import static io.runflat.controller.raft.TestQuorum.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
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
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches(member.getNodeId() + "@.*LeaderStateImpl"))
                .findFirst()
                .orElseThrow()
                .getThreadGroup();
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
