package io.runflat.replication.follower;

import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.SessionKind;
import io.runflat.replication.protocol.Subscription;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Transport;
import java.util.HashMap;
import java.util.Map;

/** The connections that one shard holds to leaders, opened on demand. */
public final class LeaderSessions {
    private final ShardContext shard;
    private final Transport transport;
    private final Map<LeaderSession.Target, LeaderSession> sessions = new HashMap<>();
    private long nextStreamId;

    public LeaderSessions(ShardContext shard, Transport transport) {
        this.shard = shard;
        this.transport = transport;
    }

    InboundStream subscribe(BrokerInfo leader, SessionKind kind, Follower follower, ReplicaState replica) {
        int shardIndex = replica.getId().getShardIndex(leader.shardCount());
        LeaderSession session = sessions.computeIfAbsent(
                new LeaderSession.Target(leader.internalEndpoint(), leader.epoch(), shardIndex, kind),
                target -> new LeaderSession(shard, transport, target, () -> sessions.remove(target)));
        Subscription subscription = new Subscription(
                nextStreamId++,
                replica.getId(),
                replica.getInfo().leaderEpoch(),
                shard.getBrokerId(),
                shard.getBrokerEpoch(),
                replica.getDirectory().getId(),
                replica.getLog().getEndPosition());
        return session.subscribe(follower, replica, subscription);
    }
}
