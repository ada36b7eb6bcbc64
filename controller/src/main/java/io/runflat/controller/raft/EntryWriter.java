package io.runflat.controller.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.function.CheckedSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits requests to the local Ratis server in order on its own thread, because Ratis's locks can wait for the disk.
 * That happens only during a term change, so Ratis's limit on pending entries bounds the backlog of a leadership.
 */
final class EntryWriter {
    private static final Logger LOG = LoggerFactory.getLogger(EntryWriter.class);
    private static final long REQUEST_TIMEOUT_MS = 10_000;

    private final RaftServer.Division division;
    private final RaftServer server;
    private final ExecutorService executor;
    private boolean closed;
    private long nextCallId;

    /** Once an entry of a term is refused, no later entry of that term may be appended. */
    private long refusedTerm;

    EntryWriter(RaftServer.Division division) {
        this.division = division;
        server = division.getRaftServer();
        executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name("raft-" + server.getId() + "-writer").factory());
    }

    void appendEntry(long term, byte[] entry) {
        submitTask(() -> writeEntry(term, entry));
    }

    /** Completes when the snapshot is written or the attempt has failed. */
    CompletableFuture<?> requestSnapshot() {
        return submitTask(() -> server.snapshotManagementAsync(SnapshotManagementRequest.newCreate(
                RatisIds.toClientId(0), server.getId(), RatisIds.GROUP_ID, nextCallId++, REQUEST_TIMEOUT_MS, 1)));
    }

    synchronized void close() {
        closed = true;
        executor.shutdown();
    }

    private CompletableFuture<RaftClientReply> writeEntry(long term, byte[] entry) throws IOException {
        if (term <= refusedTerm) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<RaftClientReply> reply = server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(RatisIds.toClientId(term))
                .setServerId(server.getId())
                .setGroupId(RatisIds.GROUP_ID)
                .setCallId(nextCallId++)
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build());
        // Ratis appends or refuses before it returns. A later failure means that the leadership has ended.
        if (!reply.isDone() || (!reply.isCompletedExceptionally() && reply.resultNow().isSuccess())) {
            return reply;
        }
        refusedTerm = term;
        if (!division.getInfo().isLeader() || division.getInfo().getCurrentTerm() != term) {
            return reply;
        }
        Throwable cause = reply.isCompletedExceptionally() ? reply.exceptionNow() : reply.resultNow().getException();
        LOG.warn("Stepping down in term {}, because an entry of {} bytes was refused", term, entry.length, cause);
        return server.transferLeadershipAsync(new TransferLeadershipRequest(
                RatisIds.toClientId(term), server.getId(), RatisIds.GROUP_ID, nextCallId++, null, REQUEST_TIMEOUT_MS));
    }

    /** A task throws only while the server is closing, which {@link QuorumMember} detects. */
    private synchronized CompletableFuture<?> submitTask(
            CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> task) {
        if (closed) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.completedFuture(task)
                .thenComposeAsync(
                        supplier -> {
                            try {
                                return supplier.get();
                            } catch (IOException e) {
                                return CompletableFuture.failedFuture(e);
                            }
                        },
                        executor);
    }
}
