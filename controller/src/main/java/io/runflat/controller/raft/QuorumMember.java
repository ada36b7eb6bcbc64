package io.runflat.controller.raft;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.file.FileSystem;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.controller.raft.MemberStatus.StorageState;
import io.runflat.controller.raft.PeerProtocol.Method;
import io.runflat.controller.raft.PeerProtocol.Request;
import io.runflat.controller.raft.StartupGate.Bounds;
import io.runflat.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lifecycle of one member, run by its supervisor thread: recover the storage, wait for the {@link StartupGate},
 * start Ratis, catch up, and monitor it until the stop signal.
 */
final class QuorumMember {
    private static final Logger LOG = LoggerFactory.getLogger(QuorumMember.class);
    private static final long POLL_INTERVAL_MS = 25;
    private static final long SHUTDOWN_STEP_TIMEOUT_MS = 500;

    private final QuorumConfig config;

    private final FileSystem fileSystem;
    private final Clock clock;
    private final StartupGate gate;
    private final MemberHistory history;
    private final ListenerDispatcher dispatcher;
    private final FailureReporter failures;
    private final MemberDirectory directory;
    private final PeerClient client;
    private final PeerServer peerServer;
    private final PeerStatusPoller poller;
    private final VoteFilter voteFilter = new VoteFilter();
    private final MetadataStateMachine stateMachine;
    private final QuorumConfirmation quorumConfirmation;
    private final RedundantIndex redundantIndex;
    private final TransportServerRpc rpc;
    private final RatisThreads ratisThreads;

    private volatile StorageState storageState = StorageState.UNINITIALIZED;
    private volatile @Nullable CheckedSupplier<MemberStatus, IOException> statusSupplier;
    private volatile @Nullable PeerRequestHandler raftHandler;
    private volatile @Nullable EntryWriter writer;
    private volatile @Nullable RaftLogView logView;
    private volatile Map<Integer, Long> matchIndexes = Map.of();
    private volatile RaftServer.@Nullable Division runningDivision;

    /** The term in which the controller has asked for the removal of this member. */
    private volatile long transferTerm = -1;

    private boolean caughtUp;

    QuorumMember(
            QuorumConfig config,
            Transport transport,
            FileSystem fileSystem,
            EventLoop networkLoop,
            StartupGate gate,
            MemberHistory history,
            ListenerDispatcher dispatcher,
            FailureReporter failures) {
        this.config = config;

        this.fileSystem = fileSystem;
        this.clock = networkLoop.getClock();
        this.gate = gate;
        this.history = history;
        this.dispatcher = dispatcher;
        this.failures = failures;
        directory = new MemberDirectory(config, fileSystem);
        client = new PeerClient(config, transport, networkLoop, () -> readSummary(logView));
        peerServer = new PeerServer(config, networkLoop, this::handleRequest);
        poller = new PeerStatusPoller(config, client, gate, clock);
        stateMachine = new MetadataStateMachine(directory, dispatcher, failures);
        quorumConfirmation = new QuorumConfirmation(clock, config.nodeId(), this::getConfiguration);
        redundantIndex = new RedundantIndex(config.nodeId(), this::getConfiguration, dispatcher::publishRedundancy);
        rpc = new TransportServerRpc(client, directory, voteFilter, failures, quorumConfirmation, redundantIndex);
        ratisThreads = new RatisThreads(config.nodeId(), failures);
    }

    /** Thread-safe. Before Ratis runs, this member leads no term, so the entry is dropped. */
    void appendRaftEntries(long term, Iterable<byte[]> raftEntries) {
        EntryWriter currentWriter = writer;
        if (currentWriter != null) {
            currentWriter.appendRaftEntries(term, raftEntries);
        }
    }

    /** As of the last poll, because Ratis's log has a lock that a stalled disk can hold. Thread-safe. */
    Map<Integer, Long> getMatchIndexes() {
        return matchIndexes;
    }

    int getSupportedClusterVersion() {
        return client.getSupportedClusterVersion();
    }

    QuorumConfirmation getQuorumConfirmation() {
        return quorumConfirmation;
    }

    long getRedundantIndex(long term) {
        return redundantIndex.getIndex(term);
    }

    List<Integer> getNextVoterIds(int nodeId) {
        return client.getNextVoterIds(nodeId);
    }

    List<Integer> listFollowersAt(long term, long index) {
        return redundantIndex.listFollowersAt(term, index);
    }

    @Nullable
    Set<Integer> findStableVoterIds() {
        EntryWriter currentWriter = writer;
        return currentWriter == null || raftHandler == null ? null : currentWriter.findStableVoterIds();
    }

    /** Ratis closes a leader that commits its own removal, so a successor makes that change. Thread-safe. */
    void changeVoters(long term, Set<Integer> currentIds, Set<Integer> targetIds) {
        EntryWriter currentWriter = writer;
        if (!targetIds.contains(config.nodeId())) {
            transferTerm = term;
        } else if (currentWriter != null) {
            currentWriter.changeVoters(term, currentIds, targetIds);
        }
    }

    private VoterConfiguration getConfiguration() {
        RaftServer.Division division = runningDivision;
        return division == null
                ? new VoterConfiguration(
                        List.copyOf(gate.getVoterSet().current().keySet()), List.of())
                : VoterConfiguration.fromRatis(division.getRaftConf());
    }

    PeerServer getPeerServer() {
        return peerServer;
    }

    void runUntilStopped() throws IOException, InterruptedException {
        try (directory) {
            MemberStatus recovered = directory.recoverStorage();
            storageState = recovered.storageState();
            history.updateSummary(recovered.summary());
            statusSupplier = () -> new MemberStatus(
                    storageState,
                    recovered.term(),
                    recovered.lastPosition(),
                    recovered.appliedPosition(),
                    recovered.summary());
            if (waitForGate(recovered)) {
                try (RaftServer server = buildServer()) {
                    superviseServer(server.getDivision(RatisIds.GROUP_ID), recovered);
                }
            }
        } finally {
            client.close();
            peerServer.close(SHUTDOWN_STEP_TIMEOUT_MS);
        }
    }

    /** The group applies only until the snapshot or the log has a configuration. */
    private RaftServer buildServer() throws IOException {
        Set<Integer> voterIds = gate.getVoterSet().current().keySet();
        // Ratis requires an empty group for a server that has yet to be added.
        List<RaftPeer> peers = voterIds.contains(config.nodeId()) ? VoterConfiguration.toPeers(voterIds) : List.of();
        return RaftServer.newBuilder()
                .setServerId(RatisIds.toPeerId(config.nodeId()))
                .setGroup(RaftGroup.valueOf(RatisIds.GROUP_ID, peers))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.createProperties(directory.getStorageDirectory()))
                .setParameters(TransportRpcType.createParameters(rpc))
                .setStateMachine(stateMachine)
                .setThreadGroup(ratisThreads)
                .build();
    }

    /** Returns false if the member stops first. */
    private boolean waitForGate(MemberStatus recovered) throws IOException, InterruptedException {
        do {
            poller.pollPeers(recovered);
            Bounds bounds = gate.computeBounds(recovered, clock.getMonotonicMs());
            if (gate.isRemoved()) {
                throw new IOException(
                        "controller " + config.nodeId() + " was removed from the voters. Its directory can be deleted");
            }
            if (bounds != null) {
                // An election would leave entries of later terms, which could overwrite the log that is restored next.
                if (config.acceptsLoss() && bounds.position().equals(Position.NONE)) {
                    throw new IOException(
                            "accepted.metadata.loss.version is set, but every controller's log is empty. Copy"
                                    + " the raft directory of the controller with the newest log to all controllers, or remove"
                                    + " the setting to form a new cluster");
                }
                LOG.info("Joining the quorum with {} and {}", recovered, bounds);
                directory.writeTerm(bounds.term());
                client.updateEndpoints(gate.getVoterSet());
                applyBounds(bounds, recovered.lastPosition());
                return true;
            }
        } while (!failures.waitForStop(POLL_INTERVAL_MS));
        return false;
    }

    /** A member that holds the bound is marked intact before it votes, so a crash during formation cannot block it. */
    private void applyBounds(Bounds bounds, Position durablePosition) throws IOException {
        caughtUp = Positions.isAtLeast(durablePosition, bounds.position());
        if (caughtUp && storageState != StorageState.INTACT) {
            directory.markIntact();
            storageState = StorageState.INTACT;
        }
        voteFilter.setMinimumPosition(caughtUp ? Position.NONE : bounds.position());
    }

    private void superviseServer(RaftServer.Division division, MemberStatus recovered)
            throws IOException, InterruptedException {
        EntryWriter entryWriter = new EntryWriter(division, voteFilter, failures);
        LeaderWatchdog watchdog = new LeaderWatchdog(division, rpc, client);
        LeaderLossDetector lossDetector = new LeaderLossDetector(config, division, client);
        runningDivision = division;
        // A single voter can lead before start returns.
        writer = entryWriter;
        // Ratis opens its log before it sends a request, which it can also do before start returns.
        RaftLogView view = RaftLogView.createView(division, directory.getSnapshots());
        logView = view;
        Thread scrubThread = Thread.ofPlatform()
                .daemon()
                .name("raft-" + config.nodeId() + "-scrub")
                .unstarted(() -> scrubUntilStopped(new FileScrubber(division, directory, fileSystem, stateMachine)));
        try {
            division.getRaftServer().start();
            raftHandler = new PeerRequestHandler(division, directory, voteFilter, failures);
            statusSupplier = () -> readStatus(division, view);
            scrubThread.start();
            while (!failures.waitForStop(POLL_INTERVAL_MS)) {
                if (!division.getInfo().isAlive()) {
                    directory.probeDisk();
                    if (rpc.isShutdownRequested()
                            || !getConfiguration().newIds().contains(config.nodeId())) {
                        failures.reportExclusion();
                        break;
                    }
                    throw new IOException("Ratis has shut down after an error; see the preceding log messages");
                }
                // A leader that has started from the joint configuration keeps replicating to a removed voter.
                if (history.hasAppliedRemoval(config.nodeId())) {
                    failures.reportExclusion();
                    break;
                }
                long nowMs = clock.getMonotonicMs();
                dispatcher.publishLeader(division.getInfo());
                watchdog.checkDiskProgress(nowMs);
                if (transferTerm == division.getInfo().getCurrentTerm()) {
                    transferTerm = -1;
                    watchdog.requestTransfer(nowMs);
                }
                LogSummary summary = history.getSummary();
                if (summary != null && summary.voterSet() != null) {
                    client.updateEndpoints(summary.voterSet());
                }
                lossDetector.checkStatuses();
                if (peerServer.pollClosedConnection() && caughtUp) {
                    lossDetector.requestStatuses();
                }
                matchIndexes = readMatchIndexes(division);
                if (!caughtUp) {
                    checkCatchUp(recovered, nowMs);
                }
                if (ratisThreads.hasElectionFailed(division)) {
                    failures.reportTermFileFailure(
                            new IOException("An election has failed; see the preceding log messages"));
                }
            }
            entryWriter.close();
            watchdog.handOverLeadership(clock, SHUTDOWN_STEP_TIMEOUT_MS);
        } finally {
            entryWriter.close();
            // Ratis logs an error for each request that arrives while it closes.
            peerServer.close(SHUTDOWN_STEP_TIMEOUT_MS);
            client.close();
            closeServer(division);
            // A repair must not overlap the recovery of the next member.
            scrubThread.interrupt();
            scrubThread.join();
        }
    }

    private void scrubUntilStopped(FileScrubber scrubber) {
        try {
            while (!failures.waitForStop(config.scrubIntervalMs())) {
                scrubber.scrubFiles(storageState == StorageState.INTACT);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException e) {
            if (!Thread.currentThread().isInterrupted()) {
                failures.reportFailure(e);
            }
        }
    }

    private void closeServer(RaftServer.Division division) throws InterruptedException {
        try {
            RatisShutdown.closeServer(division);
        } catch (IOException e) {
            failures.reportShutdownFailure(e);
        }
    }

    private Map<Integer, Long> readMatchIndexes(RaftServer.Division division) {
        Map<Integer, Long> indexes = new TreeMap<>();
        rpc.getFollowers(division)
                .forEach(follower -> indexes.put(RatisIds.toNodeId(follower.getId()), follower.getMatchIndex()));
        indexes.put(config.nodeId(), division.getRaftLog().getNextIndex() - 1);
        return indexes;
    }

    private void checkCatchUp(MemberStatus recovered, long nowMs) throws IOException {
        poller.pollPeers(recovered);
        Bounds bounds = gate.computeBounds(recovered, nowMs);
        if (bounds != null) {
            applyBounds(bounds, Positions.fromTermIndex(stateMachine.getLastAppliedTermIndex()));
        }
    }

    private MemberStatus readStatus(RaftServer.Division division, RaftLogView view) throws IOException {
        // Read before the position, which the intact state vouches for.
        StorageState state = storageState;
        Position endPosition = view.getEndPosition();
        return new MemberStatus(
                state,
                division.getInfo().getCurrentTerm(),
                endPosition,
                Positions.fromTermIndex(stateMachine.getLastAppliedTermIndex()),
                history.summarizeForGate(view, endPosition));
    }

    /** {@code view} is null before Ratis runs, when the recovered summary describes the whole log. */
    private @Nullable LogSummary readSummary(@Nullable RaftLogView view) {
        return view == null ? history.getSummary() : history.summarizeToEnd(view);
    }

    /** Once the status supplier is present, {@link #history} has the recovered log. */
    private byte[] handleRequest(Request request) throws IOException {
        CheckedSupplier<MemberStatus, IOException> currentSupplier = statusSupplier;
        if (currentSupplier == null) {
            throw new IOException("The member is recovering its storage");
        }
        // The peer adopts the positions of a status as bounds for its votes, so the check must see at least that log.
        MemberStatus status = request.method() == Method.GET_STATUS ? currentSupplier.get() : null;
        PeerRequestHandler currentHandler = raftHandler;
        LogSummary summary = readSummary(currentHandler == null ? null : logView);
        if (!config.getIdentity().isCompatible(request.identity(), summary, request.summary())) {
            throw new IOException(
                    "this endpoint has " + config.getIdentity() + ", but the request is for " + request.identity());
        }
        MemberHistory.checkPeer(summary, request.summary());
        if (status != null) {
            return PeerProtocol.STATUS_CODEC.encode(status);
        }
        if (currentHandler == null) {
            throw new IOException("The member is waiting for the status of its peers");
        }
        return currentHandler.handleRequest(request.method(), request.payload());
    }
}
