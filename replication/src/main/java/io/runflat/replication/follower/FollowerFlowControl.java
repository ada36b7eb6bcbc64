package io.runflat.replication.follower;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.state.AppendSpace;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.LogStore;

/**
 * Decides whether a follower takes data, from its directory's health and memory, its broker's network, and what the ISR
 * needs.
 */
final class FollowerFlowControl {
    /** Each skip of a full follower causes a compaction pass over its whole log. */
    private static final long SKIP_INTERVAL_MS = 60_000;

    /** An open transaction prevents that pass, and only a skip tells the follower of its end. */
    private static final long OPEN_TRANSACTION_SKIP_INTERVAL_MS = 5_000;

    private final ReplicaState replica;
    private boolean inIsr;
    /** The size of the batch for which the log store last had no capacity, or 0. */
    private int rejectedBatchBytes;

    private boolean canSkipRejectedBatch;
    private long subscriptionTimeMs = -SKIP_INTERVAL_MS;

    /** Whether the directory was degraded at the last attempt to subscribe outside the ISR. */
    private boolean wasDegraded;

    private long rejoinTimeMs;

    FollowerFlowControl(ReplicaState replica) {
        this.replica = replica;
        updateMembership();
    }

    void updateMembership() {
        boolean wasInIsr = inIsr;
        inIsr = replica.getInfo().isr().contains(replica.getShard().getBrokerId());
        if (wasInIsr && !inIsr) {
            // Outside the ISR, the follower may skip that batch.
            rejectedBatchBytes = 0;
        }
    }

    boolean isInIsr() {
        return inIsr;
    }

    /**
     * Outside the ISR, an unhealthy directory gets no writes, so that it frees its memory and recovers, unless the
     * partition cannot take writes or commit its epoch marker without it, or needs it as a standby. Nor does a log that
     * exceeds its backlog limit, unless commits depend on a slow disk.
     */
    boolean shouldFollow() {
        if (inIsr) {
            return true;
        }
        if (shouldKeepLinkIdle()) {
            CodeProbes.recordHit("replication.slow_link_kept_idle");
            return false;
        }
        DirectoryHealth health = replica.getDirectory().getHealth();
        return (health == DirectoryHealth.HEALTHY && (replica.getSpace().isAvailable() || lacksHealthyMembers()))
                || ((health == DirectoryHealth.HEALTHY || health == DirectoryHealth.FULL) && isBlockingCommit())
                || (health == DirectoryHealth.DEGRADED
                        && (replica.getInfo().lacksWritableReplicas(replica.getShard()::findBroker)
                                || isDegradedStandby()));
    }

    private boolean lacksHealthyMembers() {
        ShardContext shard = replica.getShard();
        BrokerInfo broker = shard.findBroker(shard.getBrokerId());
        PartitionInfo info = replica.getInfo();
        return broker != null
                && info.lacksEquivalentMembers(broker, replica.getDirectory().getId(), info.isr(), shard::findBroker);
    }

    /**
     * Returns whether the ISR depends on a member in a worse condition, which this replica must replace if that lags.
     */
    private boolean isDegradedStandby() {
        ShardContext shard = replica.getShard();
        BrokerInfo broker = shard.findBroker(shard.getBrokerId());
        DirectoryId directoryId = replica.getDirectory().getId();
        return broker != null
                && broker.getDirectoryHealth(directoryId) == DirectoryHealth.DEGRADED
                && replica.getInfo().canAdmit(broker, directoryId, shard::findBroker);
    }

    /**
     * Returns whether the batch may be appended, and remembers a rejection.
     *
     * @param canSkip whether the batch is committed and not a control batch, which is smaller than a skip
     */
    boolean admitBatch(int batchBytes, boolean canSkip) {
        if (hasCapacity(batchBytes) || canUseReserve(batchBytes, canSkip)) {
            return true;
        }
        rejectedBatchBytes = batchBytes;
        canSkipRejectedBatch = canSkip;
        return false;
    }

    /**
     * A full disk takes the batches that must commit before the leader's epoch marker or the end of a transaction can.
     * They are few, because a leader with too few writable replicas admits no records. In the offsets topic, which no
     * follower may skip, the leader admits records while its quorum reports space.
     */
    private boolean canUseReserve(int batchBytes, boolean canSkip) {
        PartitionInfo info = replica.getInfo();
        AppendSpace space = replica.getSpace();
        if (replica.getDirectory().getHealth() != DirectoryHealth.FULL
                || (canSkip && !space.usesReserve())
                || !replica.getStore().hasMemoryCapacity(batchBytes)) {
            return false;
        }
        boolean isNeeded = info.lacksWritableReplicas(replica.getShard()::findBroker)
                && (inIsr || !space.usesReserve() || info.countIsrSlots() < info.minInsyncReplicas());
        return isNeeded || space.isAvailable() || replica.getLog().getEndEpoch() < info.leaderEpoch();
    }

    void recordSubscription() {
        rejectedBatchBytes = 0;
        replica.setPolledHeadOffset(0);
        subscriptionTimeMs = replica.getShard().getTimeMs();
    }

    /**
     * Returns whether a subscription is useful. Uncommitted data may be what fills the memory, and only the leader's
     * high watermark can release it. A follower that a commit needs subscribes even on a full disk until it has
     * rejected a batch, since the epoch marker needs no capacity.
     */
    boolean canMakeProgress() {
        return !isRejoinDelayed()
                && shouldFollow()
                && (hasCapacity(rejectedBatchBytes)
                        || (rejectedBatchBytes > 0 && canUseReserve(rejectedBatchBytes, canSkipRejectedBatch && inIsr))
                        || hasUncommittedData()
                        || (isBlockingCommit() && rejectedBatchBytes == 0));
    }

    /**
     * A directory recovers for all its replicas at once, and their simultaneous catch-up would delay live traffic. A
     * replica that the ISR needs does not wait.
     */
    private boolean isRejoinDelayed() {
        ShardContext shard = replica.getShard();
        // Not the metadata's health, which changes after shouldFollow has become true.
        boolean isDegraded = !inIsr && replica.getDirectory().getHealth() == DirectoryHealth.DEGRADED;
        if (wasDegraded && !isDegraded && !inIsr) {
            rejoinTimeMs = shard.getRejoinPacer().reserveStartMs(shard.getTimeMs());
        }
        wasDegraded = isDegraded;
        return !inIsr && shard.getTimeMs() < rejoinTimeMs && !lacksHealthyMembers();
    }

    /**
     * A follower without space polls the log start, and must subscribe once after a forced election to learn how far
     * that applies.
     */
    boolean needsLogComparison() {
        return replica.getSpace().needsPolling()
                && replica.findCommonPrefixEnd().isEmpty();
    }

    /**
     * Returns whether a follower without space should subscribe to skip to the high watermark. The records that it has
     * missed may supersede its own, and compaction reads their keys once they are an absent range. In a tiered log, it
     * can adopt the leader's remote head, and so evict, only once that is within its committed offsets.
     */
    boolean needsSkip() {
        return mustReachLeader() || needsSkipForBacklog();
    }

    /** Only a log that has reached its leader knows which ranges to verify before its quarantine is freed. */
    private boolean mustReachLeader() {
        return replica.getDirectory().getQuarantinedFileCount() > 0
                && replica.getSpace().needsPolling()
                && replica.getInfo().forcedElectionEpoch() < 0
                && !replica.hasPassedEarlierCommits();
    }

    private boolean needsSkipForBacklog() {
        return replica.getSpace().needsPolling()
                && (replica.getTopic().config().isCompacted()
                        ? replica.getShard().getTimeMs() >= subscriptionTimeMs + getSkipIntervalMs()
                        : replica.getPolledHeadOffset() > replica.getLog().getCommittedOffset())
                && !replica.getLog().getRanges().listHeldRanges().isEmpty();
    }

    private long getSkipIntervalMs() {
        return replica.getLog().getLastStableOffset() < replica.getLog().getCommittedOffset()
                ? OPEN_TRANSACTION_SKIP_INTERVAL_MS
                : SKIP_INTERVAL_MS;
    }

    /**
     * Replication can saturate a slow link, and then the broker's heartbeats and its last responses to clients are
     * lost. So a broker that is demoted for its network takes no data while other replicas fill every slot of the ISR.
     */
    private boolean shouldKeepLinkIdle() {
        ShardContext shard = replica.getShard();
        BrokerInfo broker = shard.findBroker(shard.getBrokerId());
        PartitionInfo info = replica.getInfo();
        return broker != null
                && (broker.impairment() == Impairment.SLOW_NETWORK
                        || broker.impairment() == Impairment.UNREACHABLE_PEERS)
                && info.replicas().stream().allMatch(id -> info.findSlotIsrMember(id) != PartitionInfo.NO_BROKER)
                && !info.isr().contains(broker.id())
                && !info.lacksEquivalentMembers(broker, replica.getDirectory().getId(), info.isr(), shard::findBroker);
    }

    private boolean hasCapacity(int batchBytes) {
        LogStore store = replica.getStore();
        boolean withinLimit = inIsr ? store.hasCapacity(batchBytes) : store.hasCatchUpCapacity(batchBytes);
        return withinLimit || (isBlockingCommit() && store.hasReserveCapacity(batchBytes));
    }

    /** Returns whether the high watermark cannot advance before this follower receives more. */
    private boolean isBlockingCommit() {
        PartitionInfo info = replica.getInfo();
        return inIsr ? !hasUncommittedData() : info.lacksWritableReplicas(replica.getShard()::findBroker);
    }

    private boolean hasUncommittedData() {
        return replica.getLog().getCommittedOffset() < replica.getLog().getEndOffset();
    }
}
