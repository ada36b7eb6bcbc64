package io.runflat.controller.raft;

import io.runflat.common.Clock;
import io.runflat.controller.raft.PeerProtocol.Method;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers leadership away from a stalled disk: Ratis commits nothing past the leader's own flush index, yet keeps
 * sending heartbeats. Only time during which a follower's disk is ahead counts, so an entry that is slow on every disk
 * causes no election. Belongs to the member's supervisor thread.
 */
final class LeaderWatchdog {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatchdog.class);
    private static final long STALL_TIMEOUT_MS = 500;
    private static final long HANDOVER_POLL_INTERVAL_MS = 5;

    private final RaftServer.Division division;
    private final TransportServerRpc rpc;
    private final PeerClient client;
    private long lastFlushIndex;
    private long lastProgressTimeMs;
    private long nextTransferTimeMs = Long.MIN_VALUE;
    private CompletableFuture<?> transfer = CompletableFuture.completedFuture(null);

    LeaderWatchdog(RaftServer.Division division, TransportServerRpc rpc, PeerClient client) {
        this.division = division;
        this.rpc = rpc;
        this.client = client;
    }

    void checkDiskProgress(long nowMs) {
        long flushIndex = division.getRaftLog().getFlushIndex();
        if (!hasFollowerAt(flushIndex + 1) || flushIndex != lastFlushIndex) {
            lastFlushIndex = flushIndex;
            lastProgressTimeMs = nowMs;
        } else if (nowMs - lastProgressTimeMs >= STALL_TIMEOUT_MS && transfer.isDone()) {
            LOG.warn(
                    "Transferring leadership: index {} is unsynced after {} ms. Check the disk of this controller",
                    flushIndex + 1,
                    STALL_TIMEOUT_MS);
            lastProgressTimeMs = nowMs;
            transfer = transferLeadership();
        }
    }

    /** For a leader that is about to be removed. Leaves each successor the time for its election. */
    void requestTransfer(long nowMs) {
        if (transfer.isDone() && nowMs >= nextTransferTimeMs) {
            nextTransferTimeMs = nowMs + STALL_TIMEOUT_MS;
            transfer = transferLeadership();
        }
    }

    /**
     * Saves the peers an election timeout at shutdown. Waits for a successor with the whole log, and then for its
     * election, which may need this member's vote.
     */
    void handOverLeadership(Clock clock, long timeoutMs) throws InterruptedException {
        long deadlineMs = clock.getMonotonicMs() + timeoutMs;
        if (findSuccessor().isEmpty()) {
            return;
        }
        while (!hasFollowerAt(division.getRaftLog().getNextIndex() - 1) && clock.getMonotonicMs() < deadlineMs) {
            Thread.sleep(HANDOVER_POLL_INTERVAL_MS);
        }
        transfer = transferLeadership();
        while (!hasRemoteLeader() && clock.getMonotonicMs() < deadlineMs) {
            Thread.sleep(HANDOVER_POLL_INTERVAL_MS);
        }
    }

    /**
     * If this member leads, tells the most advanced follower to start an election without a pre-vote. Ratis's own
     * transfer rejects a leader whose first entry is uncommitted.
     */
    private CompletableFuture<?> transferLeadership() {
        FollowerInfo successor = findSuccessor().orElse(null);
        TermIndex matchedEntry =
                successor == null ? null : division.getRaftLog().getTermIndex(successor.getMatchIndex());
        if (successor == null || matchedEntry == null) {
            return CompletableFuture.completedFuture(null);
        }
        StartLeaderElectionRequestProto request = StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(RatisIds.createRequestHeader(division.getId(), successor.getId()))
                .setLeaderLastEntry(matchedEntry.toProto())
                .build();
        return client.sendRequest(RatisIds.toNodeId(successor.getId()), Method.START_ELECTION, request.toByteArray());
    }

    private boolean hasFollowerAt(long index) {
        return findSuccessor()
                .filter(follower -> follower.getMatchIndex() >= index)
                .isPresent();
    }

    private boolean hasRemoteLeader() {
        return !division.getInfo().isLeader() && division.getInfo().getLeaderId() != null;
    }

    private Optional<FollowerInfo> findSuccessor() {
        return rpc.getFollowers(division).stream()
                .filter(follower -> division.getInfo().isLeader() && follower.getMatchIndex() >= 0)
                .max(Comparator.comparingLong(FollowerInfo::getMatchIndex));
    }
}
