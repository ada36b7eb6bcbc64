package io.runflat.replication.admission;

import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One shard's open {@link ForwardingClient}s, one per shard of a peer. */
final class ForwardingClients {
    private record Target(int brokerId, long brokerEpoch, int shardIndex) {}

    private final ShardContext shard;
    private final Transport transport;
    private final Map<Target, ForwardingClient> clients = new LinkedHashMap<>();

    ForwardingClients(ShardContext shard, Transport transport) {
        this.shard = shard;
        this.transport = transport;
    }

    ForwardingClient getClient(BrokerInfo peer, PartitionId partitionId) {
        return clients.computeIfAbsent(
                new Target(peer.id(), peer.epoch(), partitionId.getShardIndex(peer.shardCount())),
                target ->
                        new ForwardingClient(shard, transport, peer, target.shardIndex, () -> clients.remove(target)));
    }

    void closeAll() {
        List.copyOf(clients.values()).forEach(ForwardingClient::close);
    }
}
