package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;

/**
 * Times one leader's response to the controller's request for a handover.
 *
 * <p>The commit rule hides a slow disk of the leader, whereas a move can reorder the batches of a producer without
 * idempotence. So a handover for a degraded disk, or for the absent ranges that it has left, is deferred while such a
 * producer is connected.
 */
final class Handover {
    /**
     * A disk that prevents every commit for this long counts as failed. That needs too few followers for a bypass, and
     * only a move lets a substitute take the leader's slot. Below the clients' request timeouts.
     */
    private static final long MAX_BLOCKED_MS = 15_000;

    /**
     * The controller does not end a deferrable handover, so the leader stops waiting for uncommitted batches itself.
     */
    private static final long COMMIT_WAIT_MS = 300;

    private final ReplicaState replica;
    private final ShardContext shard;
    private final WalBypassPolicy bypassPolicy;
    private int target = PartitionInfo.NO_BROKER;
    private boolean deferred;
    private long drainStartMs;
    private long lastProgressMs;
    private long lastCommittedOffset;

    Handover(ReplicaState replica, WalBypassPolicy bypassPolicy) {
        this.bypassPolicy = bypassPolicy;
        this.replica = replica;
        this.shard = replica.getShard();
    }

    /** Called after each change of the partition, and on each tick while {@link #needsTick}. */
    void updateState(boolean hasUncommittedAppends) {
        long nowMs = shard.getTimeMs();
        int newTarget = replica.getInfo().handoverTarget();
        boolean isNewRequest = newTarget != target && !deferred;
        target = newTarget;
        if (target == PartitionInfo.NO_BROKER) {
            deferred = false;
        } else if (isNewRequest || deferred) {
            boolean isBlocked = hasUncommittedAppends
                    || !bypassPolicy.canStoreBatch(replica.getTopic().config().maxMessageBytes());
            boolean hasProgress = !isBlocked || replica.getLog().getCommittedOffset() != lastCommittedOffset;
            if (isNewRequest || hasProgress) {
                lastProgressMs = nowMs;
                lastCommittedOffset = replica.getLog().getCommittedOffset();
            }
            // The controller withdraws the request when the disk has recovered, possibly in a later image.
            deferred = (isDeferrable() || (deferred && isLeaderHealthy()))
                    && replica.getUnsequencedProducers().hasOpenConnection()
                    && nowMs - lastProgressMs < MAX_BLOCKED_MS;
            if (!deferred) {
                drainStartMs = shard.getHandoverPacer().reserveStartMs(nowMs);
            } else if (isNewRequest) {
                CodeProbes.recordHit("replication.handover_deferred");
            }
        }
    }

    /** Returns whether a handover is requested and not deferred. */
    boolean isStarted() {
        return target != PartitionInfo.NO_BROKER && !deferred;
    }

    boolean isDraining() {
        return isDrainPending() && shard.getTimeMs() >= drainStartMs;
    }

    /** {@code isDrained} is whether all batches without a producer ID are committed. */
    boolean shouldComplete(boolean isDrained) {
        return (isDraining() && isDrained)
                || (isStarted() && shard.getTimeMs() >= drainStartMs + COMMIT_WAIT_MS && isDeferrable());
    }

    boolean needsTick() {
        return deferred || isDrainPending();
    }

    private boolean isDrainPending() {
        return isStarted() && shard.getTimeMs() < drainStartMs + Leader.DRAIN_TIMEOUT_MS;
    }

    private boolean isDeferrable() {
        BrokerInfo self = shard.findBroker(shard.getBrokerId());
        return self != null && replica.getInfo().isHandoverDeferrable(self);
    }

    private boolean isLeaderHealthy() {
        BrokerInfo self = shard.findBroker(shard.getBrokerId());
        return self != null
                && ReplicaCondition.evaluateReplica(self, replica.getDirectory().getId()) == ReplicaCondition.HEALTHY;
    }
}
