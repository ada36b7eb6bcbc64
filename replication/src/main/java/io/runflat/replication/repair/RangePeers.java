package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.RangeResponse;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.RpcClient;
import io.runflat.transport.RpcProtocol;
import io.runflat.transport.Transport;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The other replicas of one partition, and a connection to the one that was asked last. */
final class RangePeers {
    private static final RpcProtocol<RangeRequest, RangeResponse> PROTOCOL = new RpcProtocol<>() {
        @Override
        public void writeRequest(RangeRequest request, ByteBuf message) {
            request.writeTo(message);
        }

        @Override
        public RangeResponse readResponse(ByteBuf message, RangeRequest oldestRequest) {
            return RangeResponse.readFrom(message, oldestRequest);
        }

        @Override
        public RangeResponse createFailure(RangeRequest request, String reason) {
            return RangeResponse.createUnavailable(request.offset());
        }
    };

    private final ReplicaState replica;
    private final Transport transport;
    private final long timeoutMs;
    private @Nullable RpcClient<RangeRequest, RangeResponse> client;
    private @Nullable BrokerInfo connectedPeer;
    private @Nullable RangeConnectionPool pool;
    private boolean wasImpaired;

    RangePeers(ReplicaState replica, Transport transport, long timeoutMs) {
        this.timeoutMs = timeoutMs;
        this.replica = replica;
        this.transport = transport;
    }

    void setPool(RangeConnectionPool idleConnections) {
        pool = idleConnections;
    }

    /**
     * Among admitted, healthy peers the connected one comes first, then complete ISR members, and among them undamaged
     * ones and followers.
     */
    List<BrokerInfo> listPeers() {
        ShardContext shard = replica.getShard();
        PartitionInfo info = replica.getInfo();
        return info.replicas().stream()
                .filter(brokerId -> brokerId != shard.getBrokerId())
                .map(shard::findBroker)
                .filter(Objects::nonNull)
                .filter(peer -> !peer.fenced())
                .sorted(Comparator.comparing((BrokerInfo peer) -> !replica.isPeerAdmitted(peer.id()))
                        .thenComparing(peer -> isImpaired(peer.id()))
                        .thenComparing(peer -> !isConnectedTo(peer.id()))
                        .thenComparing(peer -> !info.isComplete(peer.id()))
                        .thenComparing(peer -> !info.isr().contains(peer.id()))
                        .thenComparing(peer -> peer.hasDamagedReplica(replica.getId()))
                        .thenComparing(peer -> peer.id() == info.leader()))
                .toList();
    }

    /**
     * Returns the offset up to which the peer's log start refers to the records of this log. A forced election reuses
     * offsets, so after one the peer must have followed its leader.
     */
    long findCommonPrefixEnd(int peerId) {
        PartitionInfo info = replica.getInfo();
        return info.forcedElectionEpoch() < 0 || (info.isr().contains(peerId) && replica.isPeerAdmitted(peerId))
                ? replica.findCommonPrefixEnd().orElse(0)
                : 0;
    }

    /** Returns whether the peer's whole log start refers to the records of this log. */
    boolean hasSameHistory(int peerId) {
        return findCommonPrefixEnd(peerId) == Long.MAX_VALUE;
    }

    /** Returns whether the peer's committed batches may be passed on without a copy in this log. */
    boolean canServeClients(BrokerInfo peer) {
        return isRunning(peer) && replica.isPeerAdmitted(peer.id()) && hasSameHistory(peer.id());
    }

    /** Returns whether the metadata says that the peer may not answer, although it is not fenced. */
    boolean isImpaired(int peerId) {
        ReplicaCondition condition = getCondition(peerId);
        BrokerInfo peer = replica.getShard().findBroker(peerId);
        return (condition.needsSubstitute() && !condition.staysUntilSwap()) || (peer != null && peer.isSlow());
    }

    private ReplicaCondition getCondition(int peerId) {
        BrokerInfo peer = replica.getShard().findBroker(peerId);
        return peer == null || !replica.getInfo().replicas().contains(peerId)
                ? ReplicaCondition.UNAVAILABLE
                : ReplicaCondition.evaluateCandidate(peer, replica.getInfo().getDirectoryId(peerId));
    }

    /** Returns whether {@code peer}, from an earlier image, is still that process and is not fenced. */
    boolean isRunning(BrokerInfo peer) {
        BrokerInfo current = replica.getShard().findBroker(peer.id());
        return current != null && current.epoch() == peer.epoch() && !current.fenced();
    }

    /** Ends the connection to a peer that has failed since it was opened, so that no request waits for its timeout. */
    void checkConnectedPeer() {
        BrokerInfo peer = connectedPeer;
        if (client != null && peer != null && (!isRunning(peer) || (!wasImpaired && isImpaired(peer.id())))) {
            CodeProbes.recordHit("replication.range_peer_failed");
            closeConnection();
        }
    }

    static RpcClient<RangeRequest, RangeResponse> connectToPeer(
            ReplicaState replica, BrokerInfo peer, Transport transport) {
        String serviceName = RangeRequest.getServiceName(replica.getId().getShardIndex(peer.shardCount()));
        return new RpcClient<>(
                transport,
                peer.internalEndpoint(),
                serviceName,
                replica.getShard().getLoop(),
                PROTOCOL);
    }

    private boolean isConnectedTo(int peerId) {
        return client != null && !client.isClosed() && connectedPeer != null && connectedPeer.id() == peerId;
    }

    /** At most one request may be open. A failure yields an unavailable response, which is valid only in the call. */
    void sendRequest(BrokerInfo peer, RangeRequest request, Consumer<RangeResponse> handler) {
        RpcClient<RangeRequest, RangeResponse> connected = client;
        if (connected == null || !isConnectedTo(peer.id())) {
            closeConnection();
            RpcClient<RangeRequest, RangeResponse> idle = pool == null ? null : pool.takeConnection(getService(peer));
            connected = idle != null ? idle : connectToPeer(replica, peer, transport);
            client = connected;
            connectedPeer = peer;
            wasImpaired = isImpaired(peer.id());
        }
        connected.sendRequest(request, timeoutMs, handler);
    }

    /** Passes an idle connection to the pool, and closes any other. */
    void releaseConnection() {
        if (pool != null && client != null && connectedPeer != null && !client.hasOpenRequests()) {
            pool.addConnection(getService(connectedPeer), client);
            client = null;
        }
        closeConnection();
    }

    private RangeConnectionPool.Service getService(BrokerInfo peer) {
        return new RangeConnectionPool.Service(
                peer.id(), peer.epoch(), replica.getId().getShardIndex(peer.shardCount()));
    }

    /** An open request gets an unavailable response. */
    void closeConnection() {
        RpcClient<RangeRequest, RangeResponse> previous = client;
        client = null;
        if (previous != null) {
            previous.close();
        }
    }
}
