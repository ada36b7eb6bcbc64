package io.runflat.controller.raft;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileSystem;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.metadata.MetadataRecord.VoterSet;
import io.runflat.storage.file.LocalFileSystem;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.NettyTransport;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** One run of a member, from start to stop. Its replicated state is the list of committed entry names. */
final class TestMember implements MetadataLog.Listener {
    enum DiskState {
        HEALTHY,
        STALLED,
        FULL,
        FAILED
    }

    record Leadership(long term, int leaderId) {}

    /** Padded, so that a transfer takes several chunks. */
    private static final int SNAPSHOT_SIZE = 5 << 19;

    private final int nodeId;
    private final NettyEventLoop controllerLoop;
    private final NettyEventLoop networkLoop;
    private final NettyTransport nettyTransport;
    private final IsolatableTransport transport;
    private final RatisMetadataLog log;
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final List<Leadership> leaderships = new CopyOnWriteArrayList<>(List.of(new Leadership(0, -1)));
    private final List<Integer> snapshotEntryCounts = new CopyOnWriteArrayList<>();
    private volatile List<String> entries = new CopyOnWriteArrayList<>();
    private volatile Position position = Position.NONE;
    private volatile boolean snapshotLoaded;
    private volatile DiskState diskState = DiskState.HEALTHY;

    TestMember(QuorumConfig config) {
        nodeId = config.nodeId();
        controllerLoop = NettyEventLoop.start("controller-" + nodeId, (_, error) -> fatalErrors.add(error));
        networkLoop = NettyEventLoop.start("network-" + nodeId, (_, error) -> fatalErrors.add(error));
        nettyTransport = new NettyTransport(config.clusterId(), ByteBufAllocator.DEFAULT);
        transport = new IsolatableTransport(nettyTransport);
        log = new RatisMetadataLog(
                config, transport, createFileSystem(), controllerLoop, networkLoop, fatalErrors::add);
        controllerLoop.execute(() -> log.start(this));
    }

    int getNodeId() {
        return nodeId;
    }

    List<String> getEntries() {
        return List.copyOf(entries);
    }

    Position getPosition() {
        return position;
    }

    Leadership getLeadership() {
        return leaderships.getLast();
    }

    List<Leadership> getLeadershipHistory() {
        return leaderships;
    }

    boolean isLeader() {
        return getLeadership().leaderId() == nodeId;
    }

    long getQuorumAgeNanos(long term) {
        return log.getQuorumAgeNanos(term);
    }

    /** Returns the number of entries in each snapshot that this member has created. */
    List<Integer> getSnapshotEntryCounts() {
        return snapshotEntryCounts;
    }

    long getRedundantIndex() {
        return log.getRedundantIndex(getLeadership().term());
    }

    Set<Integer> findStableVoterIds() {
        return log.findStableVoterIds();
    }

    void changeVoters(Set<Integer> currentIds, Set<Integer> targetIds) {
        log.changeVoters(getLeadership().term(), currentIds, targetIds);
    }

    boolean isSnapshotLoaded() {
        return snapshotLoaded;
    }

    List<Throwable> getFatalErrors() {
        return fatalErrors;
    }

    void setDiskState(DiskState diskState) {
        this.diskState = diskState;
    }

    void setIsolated(boolean isolated) {
        transport.setIsolated(isolated);
    }

    /** With {@code dropsAppends}, this member can win an election but commit nothing. */
    void setDropsAppends(boolean dropsAppends) {
        transport.setDropsAppendsTo(_ -> dropsAppends);
    }

    void dropAppendsTo(int peerId) {
        transport.setDropsAppendsTo(targetId -> targetId == peerId);
    }

    void acceptChannel(Channel channel) {
        nettyTransport.acceptChannel(channel);
    }

    /** The entry is {@code name}, padded with zeros to {@code size} bytes. */
    void appendEntry(long term, String name, int size) {
        appendEntry(term, createEntry(name, size));
    }

    void appendEntry(long term, byte[] entry) {
        controllerLoop.execute(() -> log.append(term, entry));
    }

    /** Delivers no event until {@code release} completes. */
    void blockLoop(CompletableFuture<Void> release) {
        controllerLoop.execute(release::join);
    }

    /** Works while the loop is blocked. */
    void appendEntryDirectly(long term, String name) {
        log.append(term, createEntry(name, 100));
    }

    private static byte[] createEntry(String name, int size) {
        return Arrays.copyOf(name.getBytes(StandardCharsets.US_ASCII), Math.max(size, name.length()));
    }

    void addBrokerPosition(Position brokerPosition) {
        controllerLoop.execute(
                () -> log.addBrokerReport(new MetadataLog.BrokerReport(1, 0, 0, brokerPosition, List.of())));
    }

    void requestStop() {
        diskState = DiskState.HEALTHY;
        controllerLoop.execute(log::close);
    }

    void waitForStop() {
        log.getTerminationFuture().orTimeout(60, TimeUnit.SECONDS).join();
        networkLoop.close();
        controllerLoop.close();
    }

    @Override
    public void onCommit(Position committed, byte[] entry) {
        if (committed.index() <= position.index() || committed.term() < position.term()) {
            throw new AssertionError(committed + " was delivered after " + position);
        }
        position = committed;
        entries.add(new String(entry, StandardCharsets.US_ASCII).trim());
        publishSummary();
    }

    @Override
    public void onSnapshot(Position included, byte[] snapshot) {
        position = included;
        snapshotLoaded = true;
        entries = new CopyOnWriteArrayList<>(
                new String(snapshot, StandardCharsets.US_ASCII).trim().lines().toList());
        publishSummary();
    }

    /** Acts as if the controller had applied a record with {@code voters}. */
    void publishVoterSet(VoterSet voters) {
        LogSummary empty = new CommittedMetadata().createSummary(position, 0, 0);
        log.publishSummary(new LogSummary(
                empty.formationId(),
                position,
                empty.version(),
                empty.history(),
                0,
                0,
                List.of(),
                List.of(),
                empty.formerBrokerIds(),
                voters));
    }

    private void publishSummary() {
        log.publishSummary(new CommittedMetadata().createSummary(position, 0, 0));
    }

    @Override
    public byte[] createSnapshot() {
        snapshotEntryCounts.add(entries.size());
        return Arrays.copyOf(String.join("\n", entries).getBytes(StandardCharsets.US_ASCII), SNAPSHOT_SIZE);
    }

    @Override
    public void onLeaderChange(long term, int leaderNodeId) {
        leaderships.add(new Leadership(term, leaderNodeId));
    }

    private FileSystem createFileSystem() {
        FileSystem delegate = new LocalFileSystem();
        return (FileSystem) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {FileSystem.class}, (_, method, arguments) -> {
                    while (diskState == DiskState.STALLED) {
                        Thread.sleep(10);
                    }
                    if (diskState == DiskState.FAILED) {
                        throw new IOException("Input/output error");
                    }
                    if (diskState == DiskState.FULL && !method.getName().equals("exists")) {
                        if (method.getName().equals("getUsableBytes")) {
                            return 0L;
                        }
                        throw new DiskFullException("No space left on device");
                    }
                    try {
                        return method.invoke(delegate, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
