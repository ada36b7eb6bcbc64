package io.runflat.replication.follower;

import io.runflat.common.LogPosition;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.ConnectionKind;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Transport;
import java.util.HashMap;
import java.util.Map;

/** The connections that one shard holds to leaders, opened on demand. */
public final class ReplicationReceivers {
    private final ShardContext shard;
    private final Transport transport;
    private final Map<ReplicationReceiver.Target, ReplicationReceiver> receivers = new HashMap<>();
    private long nextStreamId;

    public ReplicationReceivers(ShardContext shard, Transport transport) {
        this.shard = shard;
        this.transport = transport;
    }

    Transport getTransport() {
        return transport;
    }

    InboundStream subscribe(
            BrokerInfo leader, ConnectionKind kind, Follower follower, ReplicaState replica, LogPosition end) {
        int shardIndex = replica.getId().getShardIndex(leader.shardCount());
        ReplicationReceiver receiver = receivers.computeIfAbsent(
                new ReplicationReceiver.Target(leader.internalEndpoint(), leader.epoch(), shardIndex, kind),
                target -> new ReplicationReceiver(shard, transport, target, () -> receivers.remove(target)));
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
}
