package io.runflat.controller.raft;

import io.runflat.common.Checks;
import io.runflat.common.EventLoop;
import io.runflat.common.file.FileSystem;
import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataLog;
import io.runflat.metadata.ClusterVersion;
import io.runflat.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metadata log on Apache Ratis. No method waits for the disk or for Ratis. */
public final class RatisMetadataLog implements MetadataLog {
    private static final Logger LOG = LoggerFactory.getLogger(RatisMetadataLog.class);
    private static final long FREE_SPACE_CHECK_INTERVAL_MS = 1_000;
    private static final long MIN_FREE_BYTES = 16 << 20;

    private final QuorumConfig config;
    private final Transport transport;
    private final FileSystem fileSystem;
    private final EventLoop controllerLoop;
    private final EventLoop networkLoop;
    private final Consumer<Throwable> fatalErrorHandler;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final MemberHistory history = new MemberHistory();
    private boolean started;
    private volatile StartupGate gate;
    private volatile @Nullable FailureReporter failures;

    private volatile @Nullable QuorumMember member;

    /**
     * @param fileSystem must be backed by the local file system, which Ratis also accesses directly
     * @param networkLoop carries the Raft messages; a separate loop keeps a busy controller from delaying heartbeats
     * @param fatalErrorHandler is invoked at most once, on any thread, and should end the process
     */
    public RatisMetadataLog(
            QuorumConfig config,
            Transport transport,
            FileSystem fileSystem,
            EventLoop controllerLoop,
            EventLoop networkLoop,
            Consumer<Throwable> fatalErrorHandler) {
        this.config = config;
        this.transport = transport;
        this.fileSystem = fileSystem;
        this.controllerLoop = controllerLoop;
        this.networkLoop = networkLoop;
        gate = new StartupGate(config.nodeId(), config.voters());
        this.fatalErrorHandler = fatalErrorHandler;
    }

    @Override
    public void start(Listener listener) {
        Checks.checkState(!started, "The metadata log was already started");
        started = true;
        Thread.ofPlatform()
                .daemon()
                .name("raft-" + config.nodeId() + "-supervisor")
                .start(() -> superviseMembers(new DeduplicatingListener(listener)));
    }

    /** An entry above 32 MiB, or too many uncommitted entries, end the leadership of {@code term}. */
    @Override
    public void append(long term, byte[] entry) {
        QuorumMember currentMember = member;
        if (currentMember != null) {
            currentMember.appendRaftEntries(term, EntryFragments.splitEntry(entry));
        }
    }

    @Override
    public void addBrokerReport(BrokerReport report) {
        gate.addBrokerReport(report);
    }

    @Override
    public void publishSummary(LogSummary summary) {
        history.updateAppliedSummary(summary);
    }

    @Override
    public int getSupportedClusterVersion() {
        QuorumMember currentMember = member;
        return currentMember == null ? ClusterVersion.OLDEST_SUPPORTED : currentMember.getSupportedClusterVersion();
    }

    @Override
    public long getRedundantIndex(long term) {
        QuorumMember currentMember = member;
        return currentMember == null ? Position.NONE.index() : currentMember.getRedundantIndex(term);
    }

    @Override
    public long getQuorumAgeNanos(long term) {
        QuorumMember currentMember = member;
        return currentMember == null
                ? Long.MAX_VALUE
                : currentMember.getQuorumConfirmation().getAgeNanos(term);
    }

    @Override
    public Map<Integer, Long> getMatchIndexes() {
        QuorumMember currentMember = member;
        return currentMember == null ? Map.of() : currentMember.getMatchIndexes();
    }

    @Override
    public List<Integer> getConfiguredVoterIds(int nodeId) {
        QuorumMember currentMember = member;
        return currentMember == null ? List.of() : currentMember.getNextVoterIds(nodeId);
    }

    @Override
    public List<Integer> listFollowersAt(long term, long index) {
        QuorumMember currentMember = member;
        return currentMember == null ? List.of() : currentMember.listFollowersAt(term, index);
    }

    @Override
    public @Nullable Set<Integer> findStableVoterIds() {
        QuorumMember currentMember = member;
        return currentMember == null ? null : currentMember.findStableVoterIds();
    }

    @Override
    public void changeVoters(long term, Set<Integer> currentIds, Set<Integer> targetIds) {
        QuorumMember currentMember = member;
        if (currentMember != null) {
            currentMember.changeVoters(term, currentIds, targetIds);
        }
    }

    /** Starts the shutdown, in which a leader transfers its leadership. The listener gets no further callback. */
    @Override
    public void close() {
        stopSignal.countDown();
        FailureReporter currentFailures = failures;
        if (currentFailures != null) {
            currentFailures.requestStop();
        }
        if (!started) {
            termination.complete(null);
        }
    }

    /** Completes when the directory is released and the loops and transport are no longer used. Thread-safe. */
    public CompletableFuture<Void> getTerminationFuture() {
        return termination.copy();
    }

    /** Ratis cannot continue after a failed write. If the failure is recoverable, a new member recovers the files. */
    private void superviseMembers(DeduplicatingListener listener) {
        try {
            while (runMember(listener) && waitForFreeSpace()) {
                gate = new StartupGate(config.nodeId(), config.voters());
            }
        } catch (Throwable failure) {
            fatalErrorHandler.accept(failure);
        } finally {
            termination.complete(null);
        }
    }

    /** Returns whether the member ended with a recoverable failure. */
    private boolean runMember(DeduplicatingListener listener) {
        FailureReporter memberFailures = new FailureReporter(
                config.directory(), (failure, isRecoverable) -> handleFailure(failure, isRecoverable, listener));
        failures = memberFailures;
        if (stopSignal.getCount() == 0) {
            return false;
        }
        try {
            ListenerDispatcher dispatcher =
                    new ListenerDispatcher(config.nodeId(), controllerLoop, listener, memberFailures);
            QuorumMember newMember = new QuorumMember(
                    config, transport, fileSystem, networkLoop, gate, history, dispatcher, memberFailures);
            boolean isFirstMember = member == null;
            member = newMember;
            if (isFirstMember) {
                PeerServer.registerService(
                        transport,
                        networkLoop,
                        () -> Objects.requireNonNull(member).getPeerServer());
            }
            newMember.runUntilStopped();
        } catch (Throwable failure) {
            memberFailures.reportFailure(failure);
        }
        return memberFailures.hasRecoverableFailure();
    }

    private void handleFailure(Throwable failure, boolean isRecoverable, DeduplicatingListener listener) {
        if (isRecoverable) {
            // Ratis takes seconds to close, and a peer may lead sooner.
            controllerLoop.execute(() -> {
                if (stopSignal.getCount() > 0) {
                    listener.clearLeader();
                }
            });
            if (failure instanceof FailureReporter.ExclusionException) {
                LOG.info("{}, so it asks its peers for the voter set", failure.getMessage());
                return;
            }
            LOG.error(
                    "{}. This controller rejoins the quorum once that volume has {} MiB free",
                    failure.getMessage(),
                    MIN_FREE_BYTES >> 20);
        } else {
            fatalErrorHandler.accept(failure);
        }
    }

    /** Returns false if the log is closed first. */
    private boolean waitForFreeSpace() throws IOException, InterruptedException {
        while (!stopSignal.await(FREE_SPACE_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
            if (!fileSystem.exists(config.directory())
                    || fileSystem.getUsableBytes(config.directory()) >= MIN_FREE_BYTES) {
                return true;
            }
        }
        return false;
    }
}
