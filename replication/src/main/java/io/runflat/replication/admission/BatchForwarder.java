package io.runflat.replication.admission;

import io.runflat.common.PartitionId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.ClientInput;
import io.runflat.replication.ForwardingPolicy;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.RetryOrder;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Forwards or rejects the batches for which this broker is not the leader. It forwards only those of a partition that
 * it has recently led; see {@link Ingress}. Owned by the shard's event loop.
 *
 * <p>Clients reorder rejected batches that have no sequences. So those are forwarded to the leader and acknowledged
 * with its offset, and the connection then tells the client of that leader; see {@link ClientActivity#markForwarded}.
 *
 * <p>A batch that arrives after its retry would be a second copy, behind newer batches. So a batch is sent only while
 * its client waits for it, and the leader bounds its time in transit; see {@link DirectBatches}.
 */
public final class BatchForwarder {
    private record QueueKey(@Nullable RejectionHistory connection, PartitionId partitionId) {
        QueueKey(IncomingBatch batch) {
            this(batch.getConnection(), batch.partitionId);
        }
    }

    private final ShardContext shard;
    private final ForwardingClients clients;
    private final RetryAnnouncer announcer;
    private final Map<QueueKey, ForwardingQueue> queues = new LinkedHashMap<>();
    private final Ingresses ingresses;

    private volatile ClientInput clientInput = (_, _) -> true;

    public BatchForwarder(ShardContext shard, Transport transport) {
        this.shard = shard;
        this.clients = new ForwardingClients(shard, transport);
        this.ingresses = new Ingresses(shard);
        this.announcer = new RetryAnnouncer(shard, clients);
    }

    /** Thread-safe. */
    public void setClientInput(ClientInput input) {
        clientInput = input;
    }

    ClientInput getClientInput() {
        return clientInput;
    }

    ShardContext getShard() {
        return shard;
    }

    ForwardingClients getClients() {
        return clients;
    }

    Ingresses getIngresses() {
        return ingresses;
    }

    RetryAnnouncer getAnnouncer() {
        return announcer;
    }

    /** Like {@link io.runflat.replication.Partition#append}, for a partition without a local replica. */
    public void redirectBatch(PartitionId partitionId, AppendRequest request, AppendCallback callback) {
        IncomingBatch batch = new IncomingBatch(partitionId, request, callback, shard, announcer);
        announcer.getOrders().adoptOrder(batch, _ -> false);
        redirectBatch(batch);
    }

    void redirectBatch(IncomingBatch batch) {
        Ingress ingress = batch.isForwardable() ? ingresses.findIngress(batch.partitionId) : null;
        if (ingress != null) {
            ingress.prepareForwarding(batch);
        }
        QueueKey key = new QueueKey(batch);
        // A batch joins an open queue even if it will be rejected, so that rejections are recorded in their order.
        ForwardingQueue queue = batch.isForwardable() ? queues.get(key) : null;
        if (queue == null && batch.origin != null && shouldForward(batch, batch.origin)) {
            batch.origin.client().markForwarded(batch.origin.clientTimeoutMs());
            queue = new ForwardingQueue(shard, clients, batch.partitionId, this::canForward, () -> queues.remove(key));
            queues.put(key, queue);
        }
        if (queue == null) {
            batch.rejectBatch(PartitionError.NOT_LEADER_OR_FOLLOWER, RejectionHistory.NO_EPOCH);
        } else {
            queue.addBatch(batch);
        }
    }

    /** Returns whether a batch of the same connection and partition is being forwarded. */
    boolean hasOpenPredecessor(IncomingBatch batch) {
        return !queues.isEmpty() && queues.containsKey(new QueueKey(batch));
    }

    /** Rejects the open batches, once the broker stops. */
    public void closeConnections() {
        List.copyOf(queues.values()).forEach(ForwardingQueue::advance);
        clients.closeAll();
    }

    private boolean shouldForward(IncomingBatch batch, AppendOrigin origin) {
        if (!canForward(batch)) {
            return false;
        }
        PartitionInfo info = shard.getImage().findPartition(batch.partitionId);
        return info != null
                && (info.leader() != PartitionInfo.NO_BROKER || info.isInQuorumElection())
                && (info.leader() != shard.getBrokerId() || batch.wasAppended)
                && (batch.profile.forwarding() == ForwardingPolicy.ALWAYS
                        || batch.hasReachedLeader
                        || Objects.requireNonNull(batch.ingress).getResignationTimeMs()
                                >= origin.client().getOpenTimeMs());
    }

    private boolean canForward(IncomingBatch batch) {
        return batch.ingress != null
                && !batch.hasMissedFlush
                && !shard.areReadsStopped()
                && !batch.violatesTopicRules
                && batch.origin != null
                && isAwaited(batch, batch.origin)
                && (batch.wasAppended || !isAmongRetries(batch, batch.origin));
    }

    /** Only the leader can order retries, and the rejection sends the client there. */
    private static boolean isAmongRetries(IncomingBatch batch, AppendOrigin origin) {
        RetryOrder order = batch.findRetryOrder();
        int checksum = batch.identity.checksum();
        return batch.overtakesRetry()
                || (order != null
                        && (order.containsBatch(checksum)
                                || order.hasMissingPredecessor(checksum, origin.arrivalTimeMs())));
    }

    /**
     * A request that is read soon after a pause may have any age. One that is read after a suspension may be as old as
     * that suspension. This does not count for a batch that a leader has held or appended, because that wait suspends
     * the reading, and the leader would have stored the batch at its end.
     */
    private boolean isAwaited(IncomingBatch batch, AppendOrigin origin) {
        long nowMs = shard.getLoop().getClock().getMonotonicMs();
        long earliestSendMs = origin.arrivalTimeMs() - ClientActivity.MAX_READ_DELAY_MS;
        ClientActivity client = origin.client();
        return nowMs - origin.arrivalTimeMs() < origin.clientTimeoutMs()
                && !client.isClosed()
                && !client.isOutputClosed()
                && (batch.hasReachedLeader
                        || client.getBacklogAgeMs(origin.arrivalTimeMs(), nowMs) < origin.clientTimeoutMs())
                && !shard.getTicker().hasPausedSince(earliestSendMs);
    }
}
