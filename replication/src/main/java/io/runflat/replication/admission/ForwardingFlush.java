package io.runflat.replication.admission;

import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.protocol.ForwardingMessages.Flush;
import io.runflat.replication.state.ShardContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A former leader's part of a {@link HandoverBarrier}. It completes once each batch of a lower ingress epoch that had
 * reached this broker at its start is committed, is rejected and its order announced, or is certain to be rejected. Its
 * cost depends on no count of connections or partitions. Owned by the shard's event loop.
 */
final class ForwardingFlush {
    private static final long UNKNOWN_COUNT = -1;

    private final ShardContext shard;
    private final BatchForwarder forwarder;
    private final Flush request;
    private final long startTimeMs;
    private long awaitedBatchCount = UNKNOWN_COUNT;
    private @Nullable List<CompletableFuture<Void>> announcements;

    ForwardingFlush(BatchForwarder forwarder, Flush request) {
        this.shard = forwarder.getShard();
        this.forwarder = forwarder;
        this.request = request;
        this.startTimeMs = shard.getLoop().getClock().getMonotonicMs();
    }

    /** Returns whether the flush is complete. */
    boolean advanceFlush() {
        Ingress ingress = forwarder.getIngresses().findIngress(request.partitionId());
        if (ingress == null) {
            return true;
        }
        if (awaitedBatchCount == UNKNOWN_COUNT) {
            if (ingress.getEpoch() < request.ingressEpoch() && !hasForwardedInput()) {
                return false;
            }
            ingress.recordFlush(request.ingressEpoch(), startTimeMs);
            awaitedBatchCount = ingress.getForwardedCount();
        }
        if (ingress.isForwardingBelow(request.ingressEpoch(), awaitedBatchCount)) {
            return false;
        }
        if (announcements == null) {
            announcements = forwarder.getAnnouncer().listOpenDeliveries(request.partitionId());
        }
        return announcements.stream().allMatch(CompletableFuture::isDone);
    }

    /** The batches that this broker holds as the leader, or during an election, are forwarded at the next epoch. */
    private boolean hasForwardedInput() {
        PartitionInfo info = shard.getImage().findPartition(request.partitionId());
        boolean holdsBatches = info != null
                && (info.leader() == shard.getBrokerId()
                        || (info.recovering() && info.leaderEpoch() < request.ingressEpoch()));
        return !holdsBatches && forwarder.getClientInput().hasDispatchedInput(request.partitionId(), startTimeMs);
    }
}
