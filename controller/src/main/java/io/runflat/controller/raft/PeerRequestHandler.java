package io.runflat.controller.raft;

import io.runflat.controller.raft.PeerProtocol.Method;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedSupplier;

/** Passes requests to a running Ratis server, and ensures that each reply claims only durable state. */
final class PeerRequestHandler {
    static final int MAX_UNAPPLIED_BYTES = 8 << 20;

    /** Covers the objects that Ratis keeps for each entry. */
    private static final int ENTRY_OVERHEAD_BYTES = 512;

    private final RaftServer server;
    private final RaftServer.Division division;
    private final MemberDirectory directory;
    private final VoteFilter voteFilter;
    private final FailureReporter failures;

    /**
     * Ratis checks a leader's term and then changes the log without holding its monitor. A forced election in between
     * could make this member a leader whose log the former leader truncates.
     */
    private final Object appendLock = new Object();

    /** The last term of an append for which the term file is known to be durable. Belongs to the replication lane. */
    private long syncedTerm;

    PeerRequestHandler(
            RaftServer.Division division, MemberDirectory directory, VoteFilter voteFilter, FailureReporter failures) {
        this.server = division.getRaftServer();
        this.division = division;
        this.directory = directory;
        this.voteFilter = voteFilter;
        this.failures = failures;
    }

    byte[] handleRequest(Method method, byte[] payload) throws IOException {
        return switch (method) {
            case REQUEST_VOTE ->
                requestVote(RequestVoteRequestProto.parseFrom(payload)).toByteArray();
            case START_ELECTION ->
                startElection(StartLeaderElectionRequestProto.parseFrom(payload))
                        .toByteArray();
            case APPEND_ENTRIES ->
                appendOrDeferEntries(AppendEntriesRequestProto.parseFrom(payload))
                        .toByteArray();
            case INSTALL_SNAPSHOT ->
                installSnapshot(InstallSnapshotRequestProto.parseFrom(payload)).toByteArray();
            case GET_STATUS -> throw new IllegalArgumentException("Ratis does not answer " + method);
        };
    }

    private StartLeaderElectionReplyProto startElection(StartLeaderElectionRequestProto request) throws IOException {
        synchronized (appendLock) {
            return server.startLeaderElection(request);
        }
    }

    private RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        voteFilter.checkCandidate(request);
        RequestVoteReplyProto reply = callWithTermUpdate(() -> server.requestVote(request));
        if (!request.getPreVote()) {
            failures.runDiskOperation(directory::syncLogDirectory);
        }
        // A candidate ignores voters that report an empty log, so one survivor could never rebuild two wiped members.
        // The gate subsumes that check.
        return reply.toBuilder().clearLastEntry().build();
    }

    /**
     * Ratis keeps every entry on the heap until it is applied. While the controller's loop is behind, the request
     * counts only as a heartbeat, and the reply makes the leader send the entries again.
     */
    private AppendEntriesReplyProto appendOrDeferEntries(AppendEntriesRequestProto request) throws IOException {
        if (request.getEntriesCount() == 0 || !hasFullBacklog()) {
            return appendEntries(request);
        }
        long firstIndex = request.getEntries(0).getIndex();
        AppendEntriesReplyProto reply = appendEntries(request.toBuilder()
                .clearEntries()
                .setLeaderCommit(Math.min(request.getLeaderCommit(), firstIndex - 1))
                .build());
        return reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS
                ? reply
                : reply.toBuilder()
                        .setResult(AppendEntriesReplyProto.AppendResult.INCONSISTENCY)
                        .setNextIndex(firstIndex)
                        .build();
    }

    /** Counts only committed entries, because the others may need a further entry to commit. */
    private boolean hasFullBacklog() throws IOException {
        RaftLog log = division.getRaftLog();
        long appliedIndex = division.getInfo().getLastAppliedIndex();
        long backlogBytes = 0;
        for (long index = log.getLastCommittedIndex();
                index > appliedIndex && backlogBytes < MAX_UNAPPLIED_BYTES;
                index--) {
            LogEntryProto entry = log.get(index);
            if (entry == null) {
                break;
            }
            backlogBytes += entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
        }
        return backlogBytes >= MAX_UNAPPLIED_BYTES;
    }

    /**
     * Ratis waits for the sync of new entries only, but a former leader can match the request with entries that are
     * still queued for its disk. So the reply's match index is limited to the flush index.
     */
    private AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        AppendEntriesReplyProto reply =
                callWithTermUpdate(() -> IOUtils.getFromFuture(startAppend(request), () -> "the append"));
        if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
            return reply;
        }
        checkLeaderTerm(request.getLeaderTerm());
        if (request.getLeaderTerm() > syncedTerm) {
            failures.runDiskOperation(directory::syncLogDirectory);
            syncedTerm = request.getLeaderTerm();
        }
        long previousIndex = request.hasPreviousLog() ? request.getPreviousLog().getIndex() : RaftLog.INVALID_LOG_INDEX;
        long matchIndex = Math.min(
                previousIndex + request.getEntriesCount(), division.getRaftLog().getFlushIndex());
        return reply.toBuilder().setMatchIndex(matchIndex).build();
    }

    private CompletableFuture<AppendEntriesReplyProto> startAppend(AppendEntriesRequestProto request)
            throws IOException {
        synchronized (appendLock) {
            return server.appendEntriesAsync(request);
        }
    }

    /** This member may have voted, on a log without the entries, after Ratis checked the term (RATIS-2644). */
    private void checkLeaderTerm(long leaderTerm) throws IOException {
        // A vote compares the logs and raises the term under this monitor.
        synchronized (division) {
            long term = division.getInfo().getCurrentTerm();
            if (term != leaderTerm) {
                throw new IOException("The term changed from " + leaderTerm + " to " + term + " during the append");
            }
        }
    }

    /**
     * Ratis rejects a request with a {@link RaftException}, and passes on a failed write of the term file unchanged.
     */
    private <T> T callWithTermUpdate(CheckedSupplier<T, IOException> call) throws IOException {
        try {
            return call.get();
        } catch (IOException e) {
            if (!(e instanceof RaftException || e.getCause() instanceof RuntimeException)) {
                failures.reportTermFileFailure(e);
            }
            throw e;
        }
    }

    private InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        RaftLog log = division.getRaftLog();
        // An installation resets the flush index to that of the snapshot, even below entries that are on disk.
        long snapshotIndex = directory.getSnapshots().getCoveredPosition().index();
        if (log.getFlushIndex() != snapshotIndex && log.getFlushIndex() < log.getNextIndex() - 1) {
            // Ratis would drop the queued writes, including changes of the open segment (RATIS-2902).
            throw new IOException("The entries after index " + log.getFlushIndex() + " are still being written");
        }
        if (division.getStateMachine().getLifeCycleState() == LifeCycle.State.PAUSED) {
            // Ratis would combine the state of one snapshot with the index of the other.
            throw new IOException("The previously installed snapshot is still being loaded");
        }
        InstallSnapshotRequestProto.SnapshotChunkProto chunk = request.getSnapshotChunk();
        try {
            return directory
                    .getSnapshots()
                    .installChunk(
                            chunk.getRequestIndex() == 0,
                            chunk.getDone(),
                            () -> server.installSnapshot(dropObsoleteConfiguration(request)));
        } catch (IOException e) {
            // Ratis reports an out-of-order chunk and a full disk with the same exception type.
            failures.runDiskOperation(directory::probeDisk);
            throw e;
        }
    }

    /** Ratis adopts the configuration even if it rejects or skips the snapshot, and discards all later ones. */
    private InstallSnapshotRequestProto dropObsoleteConfiguration(InstallSnapshotRequestProto request) {
        TermIndex covered = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
        RaftLog log = division.getRaftLog();
        boolean isObsolete = request.getLeaderTerm() < division.getInfo().getCurrentTerm()
                || covered.getIndex()
                        <= Math.max(
                                log.getLastCommittedIndex(),
                                directory.getSnapshots().getCoveredPosition().index())
                || covered.equals(log.getTermIndex(covered.getIndex()));
        return isObsolete
                ? request.toBuilder().clearLastRaftConfigurationLogEntryProto().build()
                : request;
    }
}
