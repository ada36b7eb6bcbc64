package io.runflat.replication.follower;

import io.runflat.common.Endpoint;
import io.runflat.common.LogPosition;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import io.runflat.transport.multiplex.Multiplexer;
import java.util.HashMap;
import java.util.Map;

/** The connections that one shard holds to leaders, opened on demand. */
public final class ReplicationReceivers {
    /** The broker epoch is part of the target, because a connection to a lost incarnation may stay half-open. */
    private record Target(Endpoint endpoint, long brokerEpoch, int shardIndex, ConnectionKind kind) {}

    private final ShardContext shard;
    private final Transport transport;
    private final Multiplexer multiplexer;
    private final int shardCount;
    private final Map<Target, ReplicationReceiver> receivers = new HashMap<>();
    private long nextStreamId;

    public ReplicationReceivers(ShardContext shard, Transport transport, Multiplexer multiplexer, int shardCount) {
        this.shard = shard;
        this.transport = transport;
        this.multiplexer = multiplexer;
        this.shardCount = shardCount;
    }

    Transport getTransport() {
        return transport;
    }

    InboundStream subscribe(
            BrokerInfo leader, ConnectionKind kind, Follower follower, ReplicaState replica, LogPosition end) {
        int shardIndex = replica.getId().getShardIndex(leader.shardCount());
        ReplicationReceiver receiver = receivers.computeIfAbsent(
                new Target(leader.internalEndpoint(), leader.epoch(), shardIndex, kind),
                target -> new ReplicationReceiver(
                        shard,
                        target.kind(),
                        listener -> connectToLeader(leader, target, listener),
                        () -> receivers.remove(target)));
        Subscription subscription = new Subscription(
                nextStreamId++,
                replica.getId(),
                replica.getInfo().leaderEpoch(),
                shard.getBrokerId(),
                shard.getBrokerEpoch(),
                replica.getDirectory().getId(),
                end);
        return receiver.subscribe(follower, replica, subscription);
    }

    /** Catch-up keeps sockets of its own, so that a backlog never queues ahead of live data. */
    private Connection connectToLeader(BrokerInfo leader, Target target, ConnectionListener listener) {
        String serviceName = target.kind().getServiceName(target.shardIndex());
        if (target.kind() == ConnectionKind.LIVE
                && Math.max(shardCount, leader.shardCount()) > 1
                && shard.getImage().clusterVersion() >= ClusterVersion.MULTIPLEXED_REPLICATION) {
            Multiplexer.Peer peer =
                    new Multiplexer.Peer(leader.id(), target.endpoint(), leader.epoch(), leader.shardCount());
            return multiplexer.connect(peer, serviceName, shard.getLoop(), listener);
        }
        return transport.connect(target.endpoint(), serviceName, shard.getLoop(), listener);
    }
}
