package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.Endpoint;
import io.runflat.control.log.MetadataLog;
import io.runflat.controller.raft.TestMember.Leadership;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.SocketListener;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Members on real Ratis, disks and sockets in one process. Closing it checks that no term had two leaders. */
final class TestQuorum implements AutoCloseable {
    static final long TIMEOUT_SECONDS = 60;

    /** So short that the scrub overlaps the elections, truncations and purges of every test. */
    private static final long SCRUB_INTERVAL_MS = 300;

    private final Path rootDirectory;
    private final NettyEventLoop acceptorLoop = NettyEventLoop.start("acceptor");
    private final List<SocketListener> listeners = new ArrayList<>();
    private final Map<Integer, Endpoint> voters = new TreeMap<>();
    private final Map<Integer, TestMember> runningMembers = new ConcurrentSkipListMap<>();
    private final List<TestMember> startedMembers = new ArrayList<>();
    private final List<String> committedEntries = new ArrayList<>();
    private int nextEntryNumber;
    private boolean dropsAppends;

    /** The ports stay bound for the whole test; the port of a stopped member closes each connection. */
    TestQuorum(Path rootDirectory, int memberCount) throws IOException {
        this.rootDirectory = rootDirectory;
        for (int id = 1; id <= memberCount; id++) {
            int nodeId = id;
            SocketListener listener = SocketListener.bind(
                    new Endpoint("127.0.0.1", 0),
                    acceptorLoop,
                    List.of(acceptorLoop),
                    ByteBufAllocator.DEFAULT,
                    channel -> {
                        TestMember member = runningMembers.get(nodeId);
                        if (member == null) {
                            var _ = channel.close();
                        } else {
                            member.acceptChannel(channel);
                        }
                    });
            listeners.add(listener);
            voters.put(nodeId, new Endpoint("127.0.0.1", listener.getPort()));
        }
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        waitUntil(description, TIMEOUT_SECONDS, condition);
    }

    static void waitUntil(String description, long timeoutSeconds, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("Timeout: %s", description)
                    .isPositive();
            LockSupport.parkNanos(1_000_000);
        }
    }

    TestMember startMember(int nodeId) {
        return startMember(new QuorumConfig(
                "test", nodeId, voters, getDirectory(nodeId), /* acceptsLoss= */ false, SCRUB_INTERVAL_MS, List::of));
    }

    TestMember startMember(QuorumConfig config) {
        TestMember member = new TestMember(config);
        member.setDropsAppends(dropsAppends);
        startedMembers.add(member);
        runningMembers.put(config.nodeId(), member);
        return member;
    }

    /** Applies to the running members and to those that start later. */
    void setDropsAppends(boolean dropsAppends) {
        this.dropsAppends = dropsAppends;
        runningMembers.values().forEach(member -> member.setDropsAppends(dropsAppends));
    }

    void startAllMembers() {
        voters.keySet().stream().filter(id -> !runningMembers.containsKey(id)).forEach(this::startMember);
    }

    TestMember getMember(int nodeId) {
        return runningMembers.get(nodeId);
    }

    Collection<TestMember> getRunningMembers() {
        return runningMembers.values();
    }

    List<Integer> getOtherIds(int nodeId) {
        return voters.keySet().stream().filter(id -> id != nodeId).toList();
    }

    void stopMember(int nodeId) {
        TestMember member = runningMembers.remove(nodeId);
        member.requestStop();
        member.waitForStop();
    }

    /** The peers hear nothing more from these members, as after a crash. */
    void killMembers(Integer... nodeIds) {
        List<TestMember> members =
                Stream.of(nodeIds).map(runningMembers::remove).toList();
        members.forEach(member -> member.setIsolated(true));
        members.forEach(TestMember::requestStop);
        members.forEach(TestMember::waitForStop);
    }

    void killAllMembers() {
        killMembers(runningMembers.keySet().toArray(Integer[]::new));
    }

    /** Returns the leader of the highest term that any running member knows. */
    TestMember waitForLeader() {
        TestMember[] leader = new TestMember[1];
        waitUntil("a leader", () -> {
            leader[0] = runningMembers.values().stream()
                    .max(Comparator.comparingLong((TestMember member) ->
                                    member.getLeadership().term())
                            .thenComparing(TestMember::isLeader))
                    .orElseThrow();
            return leader[0].isLeader();
        });
        return leader[0];
    }

    void assertNoLeaderFor(long durationMs) throws InterruptedException {
        Map<TestMember, Integer> historySizes = new HashMap<>();
        runningMembers
                .values()
                .forEach(member ->
                        historySizes.put(member, member.getLeadershipHistory().size()));
        Thread.sleep(durationMs);
        historySizes.forEach((member, size) -> assertThat(
                        member.getLeadershipHistory().stream().skip(size - 1))
                .noneMatch(leadership -> leadership.leaderId() == member.getNodeId()));
    }

    /** Commits one entry, retrying under a new name after a change of leader. Returns the leader that committed it. */
    TestMember commitEntry(int size) {
        for (int attempt = 0; attempt < 20; attempt++) {
            TestMember leader = waitForLeader();
            Leadership leadership = leader.getLeadership();
            if (leadership.leaderId() != leader.getNodeId()) {
                continue;
            }
            String name = "entry-" + nextEntryNumber++;
            leader.appendEntry(leadership.term(), name, size);
            waitUntil(
                    name,
                    () -> leader.getEntries().contains(name) || hasTermAbove(leadership.term()) || !leader.isLeader());
            if (leader.getEntries().contains(name)) {
                committedEntries.add(name);
                return leader;
            }
        }
        throw new AssertionError("No entry committed under 20 leaders");
    }

    TestMember commitEntries(int entryCount) {
        for (int i = 1; i < entryCount; i++) {
            commitEntry(100);
        }
        return commitEntry(100);
    }

    /** Waits until all running members have the same state, and checks that it includes every committed entry. */
    void assertConvergence() {
        waitUntil("convergence", () -> {
            List<List<String>> states = runningMembers.values().stream()
                    .map(TestMember::getEntries)
                    .distinct()
                    .toList();
            return states.size() == 1 && states.getFirst().contains(committedEntries.getLast());
        });
        for (TestMember member : runningMembers.values()) {
            assertThat(member.getEntries())
                    .containsSubsequence(committedEntries)
                    .doesNotHaveDuplicates();
            assertThat(member.getFatalErrors()).isEmpty();
        }
    }

    /** Waits until every running member has caught up according to its disk. */
    void waitUntilIntact() {
        waitUntil("identity files", () -> runningMembers.keySet().stream().allMatch(this::isIntact));
    }

    boolean isIntact(int nodeId) {
        return Files.exists(getDirectory(nodeId).resolve("raft/identity"));
    }

    Path getDirectory(int nodeId) {
        return rootDirectory.resolve("node-" + nodeId);
    }

    /** Returns the segment and snapshot files whose names match {@code pattern}. The member may be running. */
    List<Path> findFiles(int nodeId, String pattern) {
        Path groupDirectory = getDirectory(nodeId)
                .resolve("raft")
                .resolve(RatisIds.GROUP_ID.getUuid().toString());
        return Stream.of("current", "sm")
                .flatMap(name ->
                        Stream.ofNullable(groupDirectory.resolve(name).toFile().listFiles()))
                .flatMap(Stream::of)
                .filter(file -> file.getName().matches(pattern))
                .map(File::toPath)
                .toList();
    }

    Path waitForSnapshot(int nodeId) {
        waitUntil("a snapshot", () -> !findFiles(nodeId, "snapshot[.0-9_]+").isEmpty());
        return findFiles(nodeId, "snapshot[.0-9_]+").getFirst();
    }

    void waitUntilPurged(int nodeId) {
        waitUntil(
                "the purge of index 0",
                () -> findFiles(nodeId, "log_(0-.*|inprogress_0)").isEmpty());
    }

    void wipeDisk(int nodeId) throws IOException {
        FileUtils.deleteFully(getDirectory(nodeId));
    }

    void saveDisk(int nodeId) throws IOException {
        copyDirectory(getDirectory(nodeId), rootDirectory.resolve("backup-" + nodeId));
    }

    void restoreDisk(int nodeId) throws IOException {
        wipeDisk(nodeId);
        copyDirectory(rootDirectory.resolve("backup-" + nodeId), getDirectory(nodeId));
    }

    void copyDisk(int sourceId, int targetId) throws IOException {
        wipeDisk(targetId);
        copyDirectory(getDirectory(sourceId), getDirectory(targetId));
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(source.relativize(file)));
            }
        }
    }

    @Override
    public void close() {
        killAllMembers();
        listeners.forEach(SocketListener::close);
        acceptorLoop.close();
        assertThat(startedMembers.stream()
                        .flatMap(member -> member.getLeadershipHistory().stream())
                        .filter(leadership -> leadership.leaderId() != MetadataLog.NO_LEADER)
                        .distinct()
                        .map(Leadership::term))
                .doesNotHaveDuplicates();
    }

    private boolean hasTermAbove(long term) {
        return runningMembers.values().stream()
                .anyMatch(member -> member.getLeadership().term() > term);
    }
}
