package io.runflat.controller.raft;

import io.runflat.common.Checks;
import io.runflat.common.MalformedDataException;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.controller.raft.SnapshotStore.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Translates Ratis's callbacks into listener events. Entries and snapshots are handled on Ratis's updater thread. */
final class MetadataStateMachine extends BaseStateMachine {
    static final long SNAPSHOT_INTERVAL_ENTRIES = 4_096;
    static final long SNAPSHOT_INTERVAL_BYTES = 16 << 20;

    private final MemberDirectory directory;
    private final SnapshotStore snapshots;
    private final ListenerDispatcher dispatcher;
    private final FailureReporter failures;
    private Position deliveredPosition = Position.NONE;
    private @Nullable VoterConfiguration appliedConfiguration;
    private long bytesSinceSnapshot;
    private volatile boolean snapshotRequested;
    private volatile boolean openSegmentMissing;
    private volatile boolean paused;

    MetadataStateMachine(MemberDirectory directory, ListenerDispatcher dispatcher, FailureReporter failures) {
        this.directory = directory;
        this.snapshots = directory.getSnapshots();
        this.dispatcher = dispatcher;
        this.failures = failures;
    }

    /** Causes a snapshot after the next entry. Thread-safe. */
    void requestSnapshot() {
        snapshotRequested = true;
    }

    /** Causes a snapshot after the next entry, and stops the member before it delivers another one. Thread-safe. */
    void replaceOpenSegment() {
        openSegmentMissing = true;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage storage) throws IOException {
        super.initialize(server, groupId, storage);
        loadSnapshot();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    /** Runs under the lock that guards the term, so an entry is appended in its own term or not at all. */
    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) throws StateMachineException {
        long term = getDivisionInfo().getCurrentTerm();
        if (!transaction.getClientRequest().getClientId().equals(RatisIds.toClientId(term))) {
            throw new StateMachineException("The entry was not proposed for the current term " + term, false);
        }
        return transaction;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        checkNextIndex(entry.getIndex());
        byte[] payload = entry.getStateMachineLogEntry().getLogData().toByteArray();
        deliveredPosition = new Position(entry.getTerm(), entry.getIndex());
        try {
            dispatcher.deliverCommit(deliveredPosition, payload);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        bytesSinceSnapshot += payload.length;
        if (snapshotRequested
                || openSegmentMissing
                || bytesSinceSnapshot >= SNAPSHOT_INTERVAL_BYTES
                || entry.getIndex() - snapshots.getCoveredPosition().index() >= SNAPSHOT_INTERVAL_ENTRIES) {
            replaceLogWithSnapshot();
        }
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Ratis calls this for its own entries. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        checkNextIndex(index);
        super.notifyTermIndexUpdated(term, index);
    }

    /** Ratis also calls this for an installed snapshot, on another thread. {@link #loadSnapshot} handles that case. */
    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        if (index > snapshots.getCoveredPosition().index()) {
            appliedConfiguration = VoterConfiguration.fromProto(configuration);
        }
    }

    /** Ratis pauses the state machine before it installs a snapshot, and then calls {@link #reinitialize}. */
    @Override
    public void pause() {
        paused = true;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public void reinitialize() throws IOException {
        try {
            loadSnapshot();
        } catch (IOException | MalformedDataException e) {
            failures.reportFailure(e);
            throw e;
        }
        paused = false;
    }

    /** Ratis calls this on its log thread before each sync, and waits for it. */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            failures.runDiskOperation(directory::syncLogDirectory);
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        failures.reportFailure(cause);
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId memberId, RaftPeerId leaderId) {
        dispatcher.publishLeader(getDivisionInfo());
    }

    @Override
    public void notifyLeaderReady() {
        dispatcher.publishLeader(getDivisionInfo());
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        dispatcher.publishLeader(getDivisionInfo());
    }

    private void checkNextIndex(long index) {
        long appliedIndex = getLastAppliedTermIndex().getIndex();
        Checks.checkState(
                index == appliedIndex + 1,
                "The index must follow the applied index: index=%s, appliedIndex=%s",
                index,
                appliedIndex);
    }

    private void loadSnapshot() throws IOException {
        Snapshot snapshot = snapshots.readSnapshot();
        if (snapshot != null) {
            Position covered = snapshots.getCoveredPosition();
            setLastAppliedTermIndex(TermIndex.valueOf(covered.term(), covered.index()));
            deliveredPosition = snapshot.position();
            appliedConfiguration = snapshot.configuration();
            bytesSinceSnapshot = 0;
            dispatcher.deliverSnapshot(snapshot);
        }
    }

    /**
     * Ratis keeps its whole log on the heap. It would serve a snapshot request only after all committed entries, and
     * possibly between two fragments, so that nothing would bound that log under load.
     */
    private void replaceLogWithSnapshot() {
        TermIndex covered = getLastAppliedTermIndex();
        try {
            byte[] state = dispatcher.captureState(deliveredPosition);
            if (state != null) {
                snapshotRequested = false;
                snapshots.writeSnapshot(covered, new Snapshot(deliveredPosition, state, appliedConfiguration));
                bytesSinceSnapshot = 0;
                if (openSegmentMissing) {
                    failures.reportMissingOpenSegment();
                } else {
                    var _ = getDivision().getRaftLog().purge(covered.getIndex());
                }
            }
        } catch (IOException e) {
            failures.reportFailure(e);
        }
    }

    private DivisionInfo getDivisionInfo() {
        return getDivision().getInfo();
    }

    private RaftServer.Division getDivision() {
        try {
            return getServer().join().getDivision(getGroupId());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
