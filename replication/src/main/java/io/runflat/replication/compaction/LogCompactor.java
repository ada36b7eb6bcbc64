package io.runflat.replication.compaction;

import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.protocol.ExpiryRequest;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.LogRanges;
import io.runflat.transport.RpcClient;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The compaction of one replica. It removes a tombstone only once that has expired on every replica. Owned by the
 * shard's event loop.
 */
final class LogCompactor {
    private static final long QUERY_TIMEOUT_MS = 2_000;
    private static final long MIN_BACKOFF_MS = 1_000;
    private static final long MAX_BACKOFF_MS = 30_000;

    final ReplicaState replica;
    final RetentionBacklog backlog;
    private final ShardContext shard;
    private final Transport transport;

    /** Not stored, since a replica cannot know which values its peers served while it was down. */
    private final CleanOffsetHistory history = new CleanOffsetHistory();

    private List<Integer> replicaIds = List.of();
    private TopicConfig config;
    private int leaderEpoch;

    /** The lowest expired offset that the replicas have reported. */
    private long purgeOffset;

    /** The highest expired offset of a peer. */
    private long requestedOffset;

    /**
     * Both offsets hold only under {@link #config} and in this epoch, since another may have other replicas or, after a
     * forced election, other records.
     */
    private int partitionEpoch;

    private long nextQueryMs;
    private long queryBackoffMs = MIN_BACKOFF_MS;
    private long nextPassMs;
    private long passBackoffMs = MIN_BACKOFF_MS;

    /**
     * Alternates with each aborted pass, so that neither an unreachable peer nor a range that does not fit blocks the
     * other kind of plan.
     */
    private boolean prefersAbsentRanges;

    /** Measurements alternate with other passes, so that neither kind blocks the other. */
    private boolean prefersMeasurement = true;

    LogCompactor(ReplicaState replica, Transport transport) {
        this.replica = replica;
        this.backlog = new RetentionBacklog(replica);
        this.shard = replica.getShard();
        this.transport = transport;
        this.config = replica.getTopic().config();
    }

    long respondToRequest(ExpiryRequest request) {
        updateEpoch();
        requestedOffset = Math.max(requestedOffset, request.expiredOffset());
        return new CompactionPlanner(replica, history).findExpiredOffset();
    }

    /** Returns the pass that is due, or null. Also queries the peers if tombstones wait for them. */
    @Nullable
    CompactionPlan planPass() {
        if (shard.getTimeMs() < nextPassMs
                || !shard.hasLease()
                || shard.getImage().overrides().retainsUnassignedLogs(shard.getBrokerId())) {
            return null;
        }
        updateEpoch();
        CompactionPlanner planner = new CompactionPlanner(replica, history);
        if (shard.getTimeMs() >= nextQueryMs && planner.planPurge(Long.MAX_VALUE) != null) {
            queryPeers(planner.findExpiredOffset());
        }
        long backlogEndOffset = backlog.updateEndOffset();
        LogRanges ranges = replica.getLog().getRanges();
        if (ranges.requestFlush(ranges.canFlush() ? backlogEndOffset : 0)) {
            // A pass that ends below backlogEndOffset cannot measure, and would rewrite ranges that retention deletes.
            return null;
        }
        CompactionPlan measurementPlan = backlogEndOffset > 0 ? backlog.advanceMeasurement(planner, purgeOffset) : null;
        CompactionPlan rewritePlan = planRewrite(planner, backlogEndOffset);
        return measurementPlan != null && (prefersMeasurement || rewritePlan == null) ? measurementPlan : rewritePlan;
    }

    private @Nullable CompactionPlan planRewrite(CompactionPlanner planner, long backlogEndOffset) {
        CompactionPlan plan = planner.planCleaning(purgeOffset, Math.max(requestedOffset, backlogEndOffset));
        CompactionPlan localPlan = plan != null ? plan : planner.planPurge(purgeOffset);
        CompactionPlan joinedPlan =
                localPlan == null || prefersAbsentRanges ? planner.planAcrossAbsentRanges(purgeOffset) : null;
        return joinedPlan != null ? joinedPlan : localPlan;
    }

    void recordPass(CompactionPlan plan, boolean isCompleted) {
        prefersMeasurement = plan.measurement() == null;
        if (plan.measurement() == null) {
            prefersAbsentRanges = !isCompleted && !prefersAbsentRanges;
        }
        nextPassMs = isCompleted ? 0 : shard.getTimeMs() + passBackoffMs;
        passBackoffMs = isCompleted ? MIN_BACKOFF_MS : Math.min(2 * passBackoffMs, MAX_BACKOFF_MS);
    }

    void updateEpoch() {
        if (!replica.getInfo().replicas().containsAll(replicaIds)) {
            // A removed replica may serve superseded values until its lease ends, and no query reaches it.
            history.restartAt(shard.getTimeMs() + shard.getLeaseDurationMs());
        }
        replicaIds = replica.getInfo().replicas();
        if (leaderEpoch != replica.getInfo().leaderEpoch()
                || !config.equals(replica.getTopic().config())) {
            leaderEpoch = replica.getInfo().leaderEpoch();
            backlog.resetEndOffset();
        }
        if (partitionEpoch != replica.getInfo().partitionEpoch()
                || !config.equals(replica.getTopic().config())) {
            config = replica.getTopic().config();
            partitionEpoch = replica.getInfo().partitionEpoch();
            purgeOffset = 0;
            requestedOffset = 0;
            queryBackoffMs = MIN_BACKOFF_MS;
        }
    }

    private void queryPeers(long expiredOffset) {
        List<BrokerInfo> peers = new ArrayList<>();
        for (int brokerId : replica.getInfo().replicas()) {
            BrokerInfo peer = shard.findBroker(brokerId);
            if (peer == null || peer.fenced()) {
                return;
            }
            if (brokerId != shard.getBrokerId()) {
                peers.add(peer);
            }
        }
        if (peers.isEmpty()) {
            purgeOffset = expiredOffset;
            return;
        }
        nextQueryMs = Long.MAX_VALUE;
        int queryEpoch = partitionEpoch;
        TopicConfig queryConfig = config;
        List<Long> offsets = new ArrayList<>();
        for (BrokerInfo peer : peers) {
            ExpiryRequest request = new ExpiryRequest(replica.getId(), expiredOffset);
            String serviceName = ExpiryRequest.getServiceName(replica.getId().getShardIndex(peer.shardCount()));
            var client = new RpcClient<>(
                    transport, peer.internalEndpoint(), serviceName, shard.getLoop(), ExpiryRequest.PROTOCOL);
            client.sendLastRequest(request, QUERY_TIMEOUT_MS, offset -> {
                offsets.add(offset);
                if (offsets.size() == peers.size()) {
                    completeQuery(
                            queryEpoch == partitionEpoch && queryConfig.equals(config)
                                    ? Math.min(expiredOffset, Collections.min(offsets))
                                    : 0);
                }
            });
        }
    }

    private void completeQuery(long offset) {
        queryBackoffMs = offset > purgeOffset ? MIN_BACKOFF_MS : Math.min(2 * queryBackoffMs, MAX_BACKOFF_MS);
        nextQueryMs = shard.getTimeMs() + queryBackoffMs;
        purgeOffset = offset;
    }
}
