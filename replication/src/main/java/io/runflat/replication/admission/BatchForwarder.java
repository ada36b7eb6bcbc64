package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RefusalHistory;
import io.runflat.replication.protocol.ForwardingMessages;
import io.runflat.replication.protocol.ForwardingMessages.Request;
import io.runflat.replication.protocol.ForwardingMessages.Response;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the batches for which this broker is not the leader. Owned by the shard's event loop.
 *
 * <p>The Java producer retries refused batches in reverse order unless they have sequences, and only a refusal tells it
 * of the new leader. So such batches are first stored on that leader, in order, and then refused. The leader recognizes
 * their retries; see {@link AwaitedRetries}.
 */
public final class BatchForwarder {
    /** Outlasts the leader's wait for its election. */
    static final int TIMEOUT_MS = 800;

    private record Target(int brokerId, long brokerEpoch, int shardIndex) {}

    private record OpenRequest(IncomingBatch batch, ScheduledTask timeout) {}

    private final ShardContext shard;
    private final Transport transport;
    private final Map<Target, Client> clients = new HashMap<>();

    public BatchForwarder(ShardContext shard, Transport transport) {
        this.shard = shard;
        this.transport = transport;
    }

    /** Like {@link io.runflat.replication.Partition#append}, for a partition without a local replica. */
    public void redirectBatch(PartitionId partitionId, ByteBuf source, int index, int length, AppendCallback callback) {
        redirectBatch(
                new IncomingBatch(partitionId, source, index, length, Integer.MAX_VALUE, callback, shard.getTimeMs()));
    }

    void redirectBatch(IncomingBatch batch) {
        // After a timeout, as in a pause of this broker, the client has retried elsewhere, and this copy would be a
        // duplicate.
        boolean isAwaited = !batch.hasTimedOut(shard.getLoop().getClock().getMonotonicMs());
        BrokerInfo leader =
                batch.isForwardable() && isAwaited && !batch.overtakesRetry() ? findLeader(batch.partitionId) : null;
        if (leader == null) {
            batch.rejectBatch(PartitionError.NOT_LEADER_OR_FOLLOWER, RefusalHistory.NO_EPOCH);
            return;
        }
        Target target = new Target(leader.id(), leader.epoch(), batch.partitionId.getShardIndex(leader.shardCount()));
        clients.computeIfAbsent(target, _ -> new Client(target, leader)).sendBatch(batch);
    }

    private @Nullable BrokerInfo findLeader(PartitionId partitionId) {
        PartitionInfo info = shard.getImage().findPartition(partitionId);
        return info == null
                        || info.leader() == shard.getBrokerId()
                        || shard.getImage().clusterVersion() == ClusterVersion.INITIAL
                ? null
                : shard.findBroker(info.leader());
    }

    /** One connection per leader shard keeps the order. The clients' in-flight limits bound its queue. */
    private final class Client implements ConnectionListener {
        private final Target target;
        private final Connection connection;
        private final Map<Long, OpenRequest> openRequests = new LinkedHashMap<>();
        private long nextRequestId;

        Client(Target target, BrokerInfo leader) {
            this.target = target;
            this.connection = transport.connect(
                    leader.internalEndpoint(),
                    ForwardingMessages.getServiceName(target.shardIndex),
                    shard.getLoop(),
                    this);
        }

        void sendBatch(IncomingBatch batch) {
            CodeProbes.recordHit("replication.batch_forwarded");
            Request request =
                    new Request(nextRequestId++, batch.partitionId, batch.identity.checksum(), batch.wasAppended);
            ByteBuf message = request.writeTo(connection.allocateMessage(Request.SIZE + batch.length));
            message.writeBytes(batch.source, batch.index, batch.length);
            batch.recordAcceptance();
            openRequests.put(
                    request.requestId(), new OpenRequest(batch, shard.getLoop().scheduleMs(TIMEOUT_MS, this::close)));
            connection.send(message);
        }

        @Override
        public void onMessage(ByteBuf message) {
            Response response = Response.readFrom(message);
            completeRequest(response.requestId(), response.accepted());
        }

        @Override
        public void onClosed(CloseCause cause) {
            close();
        }

        private void close() {
            clients.remove(target);
            connection.close();
            List.copyOf(openRequests.keySet()).forEach(requestId -> completeRequest(requestId, false));
        }

        private void completeRequest(long requestId, boolean accepted) {
            OpenRequest request = openRequests.remove(requestId);
            if (request == null) {
                return;
            }
            request.timeout.cancel();
            if (accepted) {
                // This refusal is not recorded, since later batches cannot overtake a stored one.
                request.batch.callback.onAppendComplete(PartitionError.NOT_LEADER_OR_FOLLOWER, -1);
            } else {
                CodeProbes.recordHit("replication.forwarding_failed");
                request.batch.rejectBatch(PartitionError.NOT_LEADER_OR_FOLLOWER, RefusalHistory.NO_EPOCH);
            }
        }
    }
}
