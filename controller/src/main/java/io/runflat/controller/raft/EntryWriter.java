package io.runflat.controller.raft;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits requests to the local Ratis server in order on its own thread, because Ratis's locks can wait for the disk.
 * It waits for a commit before the pending entries would exceed the byte limit of Ratis.
 */
final class EntryWriter {
    private static final Logger LOG = LoggerFactory.getLogger(EntryWriter.class);
    private static final long REQUEST_TIMEOUT_MS = 10_000;

    private final RaftServer.Division division;
    private final RaftServer server;
    private final VoteFilter voteFilter;
    private final FailureReporter failures;
    private final ExecutorService executor;
    private long nextCallId;
    private long bytesSinceWait;
    private volatile CompletableFuture<?> voterChange = CompletableFuture.completedFuture(null);

    /** Once an entry of a term is rejected, no later entry of that term may be appended. */
    private long rejectedTerm;

    EntryWriter(RaftServer.Division division, VoteFilter voteFilter, FailureReporter failures) {
        this.voteFilter = voteFilter;
        this.division = division;
        this.failures = failures;
        server = division.getRaftServer();
        executor = Executors.newSingleThreadExecutor(Thread.ofPlatform()
                .daemon()
                .name("raft-" + server.getId() + "-writer")
                .factory());
    }

    void appendRaftEntries(long term, Iterable<byte[]> raftEntries) {
        submitTask(() -> {
            for (byte[] raftEntry : raftEntries) {
                writeEntry(term, raftEntry);
            }
        });
    }

    /** See {@link RatisMetadataLog#findStableVoterIds}. Takes no lock that a stalled disk can hold. */
    @Nullable
    Set<Integer> findStableVoterIds() {
        if (!voterChange.isDone()) {
            return null;
        }
        RaftConfiguration current = division.getRaftConf();
        VoterConfiguration configuration = VoterConfiguration.fromRatis(current);
        return configuration.isJoint()
                        || current.getLogEntryIndex() > division.getRaftLog().getLastCommittedIndex()
                ? null
                : Set.copyOf(configuration.newIds());
    }

    void changeVoters(long term, Set<Integer> currentIds, Set<Integer> targetIds) {
        SetConfigurationRequest.Arguments arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(VoterConfiguration.toPeers(currentIds))
                .setServersInNewConf(VoterConfiguration.toPeers(targetIds))
                .build();
        CompletableFuture<Void> completion = new CompletableFuture<>();
        voterChange = completion;
        submitTask(() -> {
            // Ratis does not check the request's term, and another leader may cancel the change. The call returns
            // after Ratis has started or rejected it, so this member must win no election until then.
            voteFilter.setCandidacySuspended(true);
            try {
                if (term > rejectedTerm && division.getInfo().getCurrentTerm() == term) {
                    var _ = setConfiguration(term, arguments).whenComplete((reply, error) -> {
                        if (error != null || !reply.isSuccess()) {
                            LOG.info(
                                    "An attempt to change the voters to {} has failed: {}",
                                    targetIds,
                                    String.valueOf(error != null ? error : reply.getException()));
                        }
                        completion.complete(null);
                    });
                } else {
                    completion.complete(null);
                }
            } finally {
                voteFilter.setCandidacySuspended(false);
            }
        });
    }

    private CompletableFuture<RaftClientReply> setConfiguration(long term, SetConfigurationRequest.Arguments arguments)
            throws IOException {
        return server.setConfigurationAsync(new SetConfigurationRequest(
                RatisIds.toClientId(term), server.getId(), RatisIds.GROUP_ID, nextCallId++, arguments));
    }

    synchronized void close() {
        executor.shutdown();
    }

    private void writeEntry(long term, byte[] entry) throws IOException {
        if (term <= rejectedTerm) {
            return;
        }
        CompletableFuture<RaftClientReply> reply = server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(RatisIds.toClientId(term))
                .setServerId(server.getId())
                .setGroupId(RatisIds.GROUP_ID)
                .setCallId(nextCallId++)
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build());
        bytesSinceWait += entry.length;
        if (bytesSinceWait > RatisSettings.MAX_ENTRY_BYTES) {
            bytesSinceWait = 0;
            // Ratis fails the pending requests when the leadership ends.
            var _ = reply.exceptionally(_ -> null).join();
        }
        // Ratis appends or rejects before it returns. A later failure means that the leadership has ended.
        if (reply.isDone()
                && (reply.isCompletedExceptionally() || !reply.resultNow().isSuccess())) {
            rejectedTerm = term;
            stepDown(
                    term,
                    reply.isCompletedExceptionally()
                            ? reply.exceptionNow()
                            : reply.resultNow().getException());
        }
    }

    private void stepDown(long term, Throwable cause) throws IOException {
        if (division.getInfo().isLeader() && division.getInfo().getCurrentTerm() == term) {
            LOG.warn("Stepping down in term {}, because an entry was refused: {}", term, cause.getMessage());
            var _ = server.transferLeadershipAsync(new TransferLeadershipRequest(
                    RatisIds.toClientId(term),
                    server.getId(),
                    RatisIds.GROUP_ID,
                    nextCallId++,
                    null,
                    REQUEST_TIMEOUT_MS));
        }
    }

    private synchronized void submitTask(CheckedRunnable<IOException> task) {
        if (executor.isShutdown()) {
            return;
        }
        executor.execute(() -> {
            try {
                task.run();
            } catch (Throwable failure) {
                failures.reportFailure(failure);
            }
        });
    }
}
