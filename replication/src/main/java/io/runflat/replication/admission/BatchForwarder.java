package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.protocol.ForwardingMessages;
import io.runflat.replication.protocol.ForwardingMessages.Conditions;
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
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rejects the batches for which this broker is not the leader. Owned by the shard's event loop.
 *
 * <p>The Java producer retries rejected batches in reverse order unless they have sequences, and only a rejection tells
 * it of the new leader. So such batches are first stored on that leader, in order, and then rejected. The leader
 * recognizes their retries; see {@link io.runflat.replication.state.AwaitedRetries}.
 *
 * <p>A batch that arrives after its retry would be a second copy. So a batch is sent only while its client waits for
 * it, the leader bounds its time in transit, and within that time the leader recognizes a retry that came first; see
 * {@link ForwardingRaces}.
 */
public final class BatchForwarder {
    /** Outlasts the leader's wait for its election. */
    static final int TIMEOUT_MS = 800;

    /** The close of a client whose packets were delayed arrives a round trip after its first request. */
    private static final long CLOSE_WAIT_MS = 20;

    /** Leaves {@link #TIMEOUT_MS} of the validity of a probe's answer. */
    private static final long PROBE_INTERVAL_MS = ForwardedAppend.VALIDITY_MS - TIMEOUT_MS;

    private record Target(int brokerId, long brokerEpoch, int shardIndex) {}

    private record OpenRequest(
            IncomingBatch batch, int leaderEpoch, int identicalCount, long sendTimeMs, ScheduledTask timeout) {}

    private record ContentKey(@Nullable RejectionHistory connection, PartitionId partitionId, int checksum) {
        ContentKey(IncomingBatch batch) {
            this(batch.getConnection(), batch.partitionId, batch.identity.checksum());
        }
    }

    private record StreamKey(@Nullable RejectionHistory connection, PartitionId partitionId) {
        StreamKey(IncomingBatch batch) {
            this(batch.getConnection(), batch.partitionId);
        }
    }

    private final ShardContext shard;
    private final Transport transport;
    private final Map<Target, Client> clients = new LinkedHashMap<>();
    private final Map<StreamKey, Integer> openStreamCounts = new HashMap<>();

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
        PartitionInfo info = shard.getImage().findPartition(batch.partitionId);
        BrokerInfo leader = info != null && canForward(batch) ? findLeader(info) : null;
        if (info == null || leader == null) {
            batch.rejectBatch(PartitionError.NOT_LEADER_OR_FOLLOWER, RejectionHistory.NO_EPOCH);
            return;
        }
        Target target = new Target(leader.id(), leader.epoch(), batch.partitionId.getShardIndex(leader.shardCount()));
        clients.computeIfAbsent(target, _ -> new Client(target, leader)).addBatch(batch, info.leaderEpoch());
    }

    /**
     * Returns whether a batch of the same connection and partition is being forwarded. That ends within
     * {@link #TIMEOUT_MS}.
     */
    boolean hasOpenPredecessor(IncomingBatch batch) {
        return !openStreamCounts.isEmpty() && openStreamCounts.containsKey(new StreamKey(batch));
    }

    /** Rejects the open batches, once the broker stops. */
    public void closeConnections() {
        List.copyOf(clients.values()).forEach(Client::close);
    }

    private boolean canForward(IncomingBatch batch) {
        return !shard.areReadsStopped()
                && !batch.callback.violatesTopicRules()
                && batch.isForwardable()
                && batch.origin != null
                && isAwaited(batch.origin)
                && !batch.overtakesRetry();
    }

    /** A request that is read soon after a pause, or after reading was suspended, may have any age. */
    private boolean isAwaited(AppendOrigin origin) {
        long earliestSendMs = origin.arrivalTimeMs() - ClientActivity.MAX_READ_DELAY_MS;
        return getNowMs() - origin.arrivalTimeMs() < origin.clientTimeoutMs()
                && !origin.client().mayHaveAbandonedRequests(earliestSendMs, getNowMs())
                && !shard.getTicker().hasPausedSince(earliestSendMs);
    }

    private @Nullable BrokerInfo findLeader(PartitionInfo info) {
        return info.leader() == shard.getBrokerId() ? null : shard.findBroker(info.leader());
    }

    private long getNowMs() {
        return shard.getLoop().getClock().getMonotonicMs();
    }

    /** One connection per leader shard keeps the order. The clients' in-flight limits bound its queue. */
    private final class Client implements ConnectionListener {
        private final Target target;
        private final Connection connection;

        /** The IDs ascend, and those from {@link #nextUnsentId} are not sent yet. */
        private final Map<Long, OpenRequest> openRequests = new LinkedHashMap<>();

        private final Map<ContentKey, Integer> openCounts = new HashMap<>();
        private long nextRequestId;
        private long nextUnsentId;
        private boolean connected;
        private boolean probeOpen;
        private long probeExpiryMs = Long.MIN_VALUE;
        private long leaderTimeMs;

        Client(Target target, BrokerInfo leader) {
            this.target = target;
            this.connection = transport.connect(
                    leader.internalEndpoint(),
                    ForwardingMessages.getServiceName(target.shardIndex),
                    shard.getLoop(),
                    this);
        }

        void addBatch(IncomingBatch batch, int leaderEpoch) {
            batch.copyBytes();
            long sendTimeMs = Objects.requireNonNull(batch.origin).arrivalTimeMs() + CLOSE_WAIT_MS;
            ScheduledTask timeout = shard.getLoop().scheduleMs(TIMEOUT_MS, this::close);
            int identicalCount = openCounts.merge(new ContentKey(batch), 1, Integer::sum) - 1;
            openStreamCounts.merge(new StreamKey(batch), 1, Integer::sum);
            openRequests.put(nextRequestId++, new OpenRequest(batch, leaderEpoch, identicalCount, sendTimeMs, timeout));
            // The extra millisecond covers the rounding of the clock.
            shard.getLoop().scheduleMs(Math.max(0, sendTimeMs + 1 - getNowMs()), this::sendDueBatches);
            probeIfNeeded();
        }

        @Override
        public void onConnected() {
            connected = true;
            sendDueBatches();
        }

        /** Returns whether requests can be sent now. */
        private boolean probeIfNeeded() {
            if (connected && !probeOpen && getNowMs() >= probeExpiryMs) {
                probeOpen = true;
                connection.send(allocateMessage(0, true));
            }
            return connected && !probeOpen;
        }

        private ByteBuf allocateMessage(int bodySize, boolean isProbe) {
            return connection.allocateMessage(1 + bodySize).writeBoolean(isProbe);
        }

        private void sendDueBatches() {
            OpenRequest request;
            while ((request = openRequests.get(nextUnsentId)) != null
                    && probeIfNeeded()
                    && request.sendTimeMs <= getNowMs()) {
                long requestId = nextUnsentId++;
                if (canForward(request.batch)) {
                    sendBatch(requestId, request);
                } else {
                    completeRequest(requestId, false);
                }
            }
        }

        private void sendBatch(long requestId, OpenRequest request) {
            IncomingBatch batch = request.batch;
            CodeProbes.recordHit("replication.batch_forwarded");
            ByteBuf message = allocateMessage(Conditions.SIZE + Request.SIZE + batch.length, false);

            long metadataVersion = Objects.requireNonNull(batch.origin).metadataVersion();
            new Conditions(leaderTimeMs, request.leaderEpoch, metadataVersion, request.identicalCount).writeTo(message);

            new Request(requestId, batch.partitionId, batch.identity.checksum(), batch.wasAppended)
                    .writeTo(message)
                    .writeBytes(batch.source, batch.index, batch.length);
            batch.recordAcceptance();
            connection.send(message);
        }

        @Override
        public void onMessage(ByteBuf message) {
            if (ForwardingMessages.readProbeFlag(message)) {
                leaderTimeMs = ForwardingMessages.readLeaderTimeMs(message);
                probeExpiryMs = getNowMs() + PROBE_INTERVAL_MS;
                probeOpen = false;
                sendDueBatches();
            } else {
                Response response = Response.readFrom(message);
                completeRequest(response.requestId(), response.accepted());
            }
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
            openCounts.computeIfPresent(new ContentKey(request.batch), (_, count) -> count > 1 ? count - 1 : null);
            openStreamCounts.computeIfPresent(new StreamKey(request.batch), (_, count) -> count > 1 ? count - 1 : null);
            if (accepted) {
                // This rejection is not recorded, since later batches cannot overtake a stored one.
                request.batch.callback.onAppendComplete(PartitionError.NOT_LEADER_OR_FOLLOWER, -1);
            } else {
                CodeProbes.recordHit("replication.forwarding_failed");
                request.batch.rejectBatch(PartitionError.NOT_LEADER_OR_FOLLOWER, RejectionHistory.NO_EPOCH);
            }
        }
    }
}
