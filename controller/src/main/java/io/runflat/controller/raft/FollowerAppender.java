package io.runflat.controller.raft;

import io.runflat.common.MalformedDataException;
import io.runflat.control.log.MetadataLog.Position;
import io.runflat.controller.raft.PeerProtocol.Method;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicates the leader's log to one follower, one request at a time, on a thread that Ratis provides.
 *
 * <p>Ratis's appender never lowers a match index, so it would count a follower that returns with an old disk toward
 * commits and never resend the lost entries. Here every failure resets the match index, and only a reply that confirms
 * a durable matching prefix raises it.
 */
final class FollowerAppender extends LogAppenderBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(FollowerAppender.class);
    private static final long HEARTBEAT_INTERVAL_MS = 100;
    private static final long RETRY_DELAY_MS = 50;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** The follower syncs each entry, and the batch must finish within the request timeout. */
    private static final int MAX_BATCH_ENTRY_COUNT = 16;

    private final PeerClient client;
    private final SnapshotStore snapshots;
    private final FailureReporter failures;
    private final QuorumConfirmation quorumConfirmation;
    private final RedundantIndex redundantIndex;
    private final ReplicationOrder replicationOrder;
    private final int peerId;
    private final long term;
    private final Semaphore workSignal = new Semaphore(0);

    /** Whether the entry before the next index is known to match. Until then, requests carry no entries. */
    private boolean matching;

    private boolean failing;
    private CompletableFuture<?> livenessCheck = CompletableFuture.completedFuture(null);

    FollowerAppender(
            RaftServer.Division division,
            LeaderState leader,
            FollowerInfo follower,
            PeerClient client,
            SnapshotStore snapshots,
            FailureReporter failures,
            QuorumConfirmation quorumConfirmation,
            RedundantIndex redundantIndex,
            ReplicationOrder replicationOrder) {
        super(division, leader, follower);
        this.client = client;
        this.snapshots = snapshots;
        this.failures = failures;
        this.quorumConfirmation = quorumConfirmation;
        this.redundantIndex = redundantIndex;
        this.replicationOrder = replicationOrder;
        peerId = RatisIds.toNodeId(follower.getId());
        term = division.getInfo().getCurrentTerm();
    }

    @Override
    public void run() throws InterruptedException {
        while (isRunning()) {
            workSignal.drainPermits();
            try {
                if (!sendNextRequest()) {
                    workSignal.tryAcquire(HEARTBEAT_INTERVAL_MS, TimeUnit.MILLISECONDS);
                }
                failing = false;
            } catch (IOException | RuntimeException e) {
                handleFailure(e);
                Thread.sleep(RETRY_DELAY_MS);
            }
        }
    }

    /** Ratis's own signal is lost when it arrives before the wait. */
    @Override
    public void notifyLogAppender() {
        workSignal.release();
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }

    /** Returns whether another request is due at once. */
    private boolean sendNextRequest() throws IOException, InterruptedException {
        long nextIndex = getFollower().getNextIndex();
        SnapshotInfo snapshot = snapshots.getLatestSnapshot();
        if (snapshot != null && nextIndex <= snapshot.getIndex() && !canReplicateFromLog(nextIndex, snapshot)) {
            sendSnapshot();
            return true;
        }
        TermIndex previous = snapshot != null && snapshot.getIndex() == nextIndex - 1
                ? snapshot.getTermIndex()
                : getPrevious(nextIndex);
        if (previous == null && nextIndex > RaftLog.LEAST_VALID_LOG_INDEX) {
            return false; // A concurrent purge removed the entry.
        }
        return sendEntries(previous, nextIndex);
    }

    /** After Ratis installs a snapshot, it can retain conflicting entries below the snapshot's index. */
    private boolean canReplicateFromLog(long nextIndex, SnapshotInfo snapshot) {
        return snapshot.getTermIndex().equals(getRaftLog().getTermIndex(snapshot.getIndex()))
                && getRaftLog().getTermIndex(Math.max(nextIndex - 1, RaftLog.LEAST_VALID_LOG_INDEX)) != null;
    }

    private boolean sendEntries(@Nullable TermIndex previous, long nextIndex) throws IOException, InterruptedException {
        List<LogEntryProto> availableEntries = matching ? readEntries(nextIndex) : List.of();
        List<LogEntryProto> entries = replicationOrder.limitEntries(peerId, availableEntries, this::notifyLogAppender);
        long lastIndex = nextIndex - 1 + entries.size();
        AppendEntriesRequestProto.Builder request =
                getLeaderState()
                        .newAppendEntriesRequestProto(getFollower(), entries, previous, CallId.getAndIncrement())
                        .toBuilder();
        // Without a previous entry, Ratis's limit is one too high and could commit a conflicting entry.
        request.setLeaderCommit(Math.min(request.getLeaderCommit(), lastIndex));
        long commitIndex = getRaftLog().getLastCommittedIndex();
        if (entries.stream()
                .anyMatch(entry -> entry.getTerm() == term
                        && entry.getConfigurationEntry().getOldPeersCount() > 0
                        && entry.getIndex() > commitIndex)) {
            // A joining server votes only after such a request, and Ratis ends its staging after the append of this
            // entry.
            request.setInitializing(false);
        }
        getFollower().updateLastRpcSendTime(entries.isEmpty());
        long sendTimeNanos = quorumConfirmation.getTimeNanos();
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(
                callFollower(Method.APPEND_ENTRIES, request.build().toByteArray()));
        recordFollowerTerm(reply.getTerm(), sendTimeNanos);
        return switch (reply.getResult()) {
            case SUCCESS -> {
                matching = true;
                getFollower().setNextIndex(lastIndex + 1);
                long lastTerm = entries.isEmpty()
                        ? Positions.fromTermIndex(previous).term()
                        : entries.getLast().getTerm();
                advanceMatch(new Position(lastTerm, reply.getMatchIndex()));
                if (reply.getMatchIndex() >= commitIndex
                        && getLeaderState().isFollowerBootstrapping(getFollower())
                        && !getFollower().hasAttemptedToInstallSnapshot()) {
                    // Ratis stages a new voter until this flag is set, and would otherwise accept a lag of 1,000
                    // entries.
                    getFollower().setAttemptedToInstallSnapshot();
                }
                yield entries.size() == availableEntries.size() && hasAppendEntries();
            }
            case INCONSISTENCY -> {
                resetProgress(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
                yield reply.getNextIndex() < nextIndex;
            }
            default -> {
                getLeaderState().onFollowerTerm(getFollower(), reply.getTerm());
                yield false;
            }
        };
    }

    private List<LogEntryProto> readEntries(long startIndex) throws RaftLogIOException {
        List<LogEntryProto> entries = new ArrayList<>();
        long endIndex = Math.min(getRaftLog().getNextIndex(), startIndex + MAX_BATCH_ENTRY_COUNT);
        long byteCount = 0;
        for (long index = startIndex; index < endIndex && byteCount < MAX_BATCH_BYTES; index++) {
            LogEntryProto entry = getRaftLog().get(index);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            byteCount += entry.getSerializedSize();
        }
        return entries;
    }

    private void sendSnapshot() throws IOException, InterruptedException {
        SnapshotStore.SnapshotFile file = snapshots.readSnapshotFile();
        RaftRpcRequestProto header = RatisIds.createRequestHeader(getServer().getId(), getFollowerId());
        for (InstallSnapshotRequestProto request : SnapshotChunks.createRequests(header, term, file)) {
            long sendTimeNanos = quorumConfirmation.getTimeNanos();
            InstallSnapshotReplyProto reply =
                    InstallSnapshotReplyProto.parseFrom(callFollower(Method.INSTALL_SNAPSHOT, request.toByteArray()));
            recordFollowerTerm(reply.getTerm(), sendTimeNanos);
            if (!reply.getServerReply().getSuccess()) {
                getLeaderState().onFollowerTerm(getFollower(), reply.getTerm());
                throw new IOException("Snapshot installation returned " + reply.getResult());
            }
        }
        resetProgress(file.covered().getIndex() + 1);
    }

    /**
     * While the reply is late, a status in this term counts as a response. Otherwise Ratis would step down whenever the
     * followers' disks take longer than an election timeout.
     */
    private byte[] callFollower(Method method, byte[] payload) throws IOException, InterruptedException {
        CompletableFuture<byte[]> call = client.sendRequest(peerId, method, payload);
        while (true) {
            try {
                byte[] reply = call.get(HEARTBEAT_INTERVAL_MS, TimeUnit.MILLISECONDS);
                getFollower().updateLastRpcResponseTime();
                return reply;
            } catch (TimeoutException e) {
                checkLiveness();
            } catch (ExecutionException e) {
                throw IOUtils.toIOException(e);
            }
        }
    }

    private void checkLiveness() {
        if (livenessCheck.isDone()) {
            long sendTimeNanos = quorumConfirmation.getTimeNanos();
            livenessCheck = client.requestStatus(peerId).thenAccept(status -> {
                recordFollowerTerm(status.term(), sendTimeNanos);
                if (status.term() == term) {
                    getFollower().updateLastRpcResponseTime();
                }
            });
        }
    }

    /** This member may itself have voted in a later term while the request was in flight. */
    private void recordFollowerTerm(long followerTerm, long sendTimeNanos) {
        if (followerTerm == term && getServer().getInfo().getCurrentTerm() == term) {
            quorumConfirmation.recordConfirmation(peerId, term, sendTimeNanos);
        }
    }

    private void advanceMatch(Position lastEntry) {
        if (getFollower().updateMatchIndex(lastEntry.index())) {
            redundantIndex.recordMatch(peerId, term, lastEntry);
            replicationOrder.recordMatch(peerId, lastEntry.index());
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    private void resetProgress(long nextIndex) {
        matching = false;
        redundantIndex.recordMatch(peerId, term, Position.NONE);
        replicationOrder.recordMatch(peerId, Position.NONE.index());
        // The only setter that can lower the match index.
        getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        getFollower().setNextIndex(nextIndex);
    }

    private void handleFailure(Exception failure) {
        if (!isRunning()) {
            return;
        }
        long nextIndex = getFollower().getNextIndex();
        boolean logIsUnreadable = failure instanceof RaftLogIOException
                && nextIndex > snapshots.getCoveredPosition().index();
        if (logIsUnreadable || failure instanceof MalformedDataException) {
            failures.reportFailure(failure);
        } else if (!failing) {
            LOGGER.warn("Replication to controller {} failed and will be retried: {}", peerId, failure.getMessage());
        }
        failing = true;
        // Starting from the log end avoids reading a snapshot for a follower that is still unreachable.
        resetProgress(getRaftLog().getNextIndex());
    }
}
