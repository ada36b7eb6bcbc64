package io.runflat.replication.repair;

import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.RangeResponse;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Transport;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The other replicas of one partition, and a connection to the one that was asked last. */
final class RangePeers {
    private final ReplicaState replica;
    private final Transport transport;
    private final long timeoutMs;
    private @Nullable RangeClient client;

    RangePeers(ReplicaState replica, Transport transport, long timeoutMs) {
        this.timeoutMs = timeoutMs;
        this.replica = replica;
        this.transport = transport;
    }

    /** The connected peer comes first, then complete ISR members, and among them undamaged ones and followers. */
    List<BrokerInfo> listPeers() {
        ShardContext shard = replica.getShard();
        PartitionInfo info = replica.getInfo();
        return info.replicas().stream()
                .filter(brokerId -> brokerId != shard.getBrokerId())
                .map(shard::findBroker)
                .filter(Objects::nonNull)
                .filter(peer -> !peer.fenced())
                .sorted(Comparator.comparing((BrokerInfo peer) -> client == null || !client.isConnectedTo(peer.id()))
                        .thenComparing(peer -> !info.isComplete(peer.id()))
                        .thenComparing(peer -> !info.isr().contains(peer.id()))
                        .thenComparing(peer -> peer.hasDamagedReplica(replica.getId()))
                        .thenComparing(peer -> peer.id() == info.leader()))
                .toList();
    }

    void sendRequest(BrokerInfo peer, RangeRequest request, Consumer<RangeResponse> handler) {
        RangeClient connected = client;
        if (connected == null || !connected.isConnectedTo(peer.id())) {
            closeConnection();
            connected =
                    new RangeClient(peer, replica.getId(), replica.getShard().getLoop(), transport);
            client = connected;
        }
        connected.sendRequest(request, timeoutMs, handler);
    }

    /** An open request gets an unavailable response. */
    void closeConnection() {
        RangeClient previous = client;
        client = null;
        if (previous != null) {
            previous.close();
        }
    }
}
