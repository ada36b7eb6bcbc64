package io.runflat.controller.raft;

import io.runflat.controller.raft.PeerProtocol.Method;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/** Carries Ratis's outbound requests over the {@link PeerClient}, so a controller needs no second port. */
final class TransportServerRpc implements RaftServerRpc, ServerFactory {
    private final PeerClient client;
    private final MemberDirectory directory;
    private final VoteFilter voteFilter;
    private final FailureReporter failures;
    private final QuorumConfirmation quorumConfirmation;
    private final RedundantIndex redundantIndex;
    private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();
    private @Nullable ReplicationOrder replicationOrder;
    private volatile boolean shutdownRequested;

    TransportServerRpc(
            PeerClient client,
            MemberDirectory directory,
            VoteFilter voteFilter,
            FailureReporter failures,
            QuorumConfirmation quorumConfirmation,
            RedundantIndex redundantIndex) {
        this.client = client;
        this.directory = directory;
        this.voteFilter = voteFilter;
        this.failures = failures;
        this.quorumConfirmation = quorumConfirmation;
        this.redundantIndex = redundantIndex;
    }

    /** Returns the followers of this member's latest leadership that are in its newest set. */
    Collection<FollowerInfo> getFollowers(RaftServer.Division division) {
        List<Integer> voterIds =
                VoterConfiguration.fromRatis(division.getRaftConf()).newIds();
        return followers.values().stream()
                .filter(follower -> voterIds.contains(RatisIds.toNodeId(follower.getId())))
                .toList();
    }

    /** Returns whether a leader has told this member that it is not a voter. */
    boolean isShutdownRequested() {
        return shutdownRequested;
    }

    @Override
    public synchronized LogAppender newLogAppender(
            RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        followers.put(follower.getId(), follower);
        long term = division.getInfo().getCurrentTerm();
        if (replicationOrder == null || replicationOrder.getTerm() != term) {
            replicationOrder = new ReplicationOrder(RatisIds.toNodeId(division.getId()), term);
        }
        return new FollowerAppender(
                division,
                leader,
                follower,
                client,
                directory.getSnapshots(),
                failures,
                quorumConfirmation,
                redundantIndex,
                replicationOrder);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        voteFilter.checkOutboundRequest(request);
        if (!request.getPreVote()) {
            failures.runDiskOperation(directory::syncLogDirectory);
        }
        int peerId = getTargetId(request.getServerRequest());
        RequestVoteReplyProto reply =
                client.callPeer(peerId, Method.REQUEST_VOTE, request, RequestVoteReplyProto.parser());
        if (reply.getShouldShutdown()) {
            shutdownRequested = true;
        }
        return reply;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        int peerId = getTargetId(request.getServerRequest());
        return client.callPeer(peerId, Method.APPEND_ENTRIES, request, AppendEntriesReplyProto.parser());
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        int peerId = getTargetId(request.getServerRequest());
        return client.callPeer(peerId, Method.INSTALL_SNAPSHOT, request, InstallSnapshotReplyProto.parser());
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        int peerId = getTargetId(request.getServerRequest());
        return client.callPeer(peerId, Method.START_ELECTION, request, StartLeaderElectionReplyProto.parser());
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new TransportRpcType();
    }

    /** Peers are addressed by node ID, so endpoints never enter the replicated configuration. */
    @Override
    public @Nullable InetSocketAddress getInetSocketAddress() {
        return null;
    }

    // The connections belong to PeerClient and PeerServer, which start before Ratis and reconnect on demand.

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

    @Override
    public void close() {}

    private static int getTargetId(RaftRpcRequestProto header) {
        return RatisIds.toNodeId(header.getReplyId());
    }
}
