package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.LogConfig;
import java.util.List;

/**
 * Times one leader's response to the controller's request for a handover.
 *
 * <p>The commit rule hides a slow disk of the leader, whereas a move delays every client and can reorder the batches of
 * a producer without idempotence. So a handover for a degraded disk, or for the absent ranges that it has left, is
 * deferred. One for other absent ranges is deferred while such a producer is connected. The deferral ends where it
 * blocks work that another leader could do; see {@link #shouldStay}.
 */
final class Handover {
    /**
     * The leader moves if a healthy replica has not joined the ISR for this long. Its snapshot may wait for the
     * leader's disk, or the cluster version may exclude it. While a producer without idempotence is connected, nothing
     * must have committed for this long either. Below the clients' request timeouts.
     */
    private static final long MAX_BLOCKED_MS = 15_000;

    /** How long batches may wait for memory without a commit. The start of a bypass needs a metadata round trip. */
    private static final long MAX_MEMORY_WAIT_MS = 2_000;

    /** See {@link WalBypassPolicy#toggleDegradedDisks}. Both choices are tried within {@link #MAX_BLOCKED_MS}. */
    private static final long TOGGLE_INTERVAL_MS = 5_000;

    /**
     * The controller does not end a deferrable handover, so the leader stops waiting for uncommitted batches itself.
     */
    private static final long COMMIT_WAIT_MS = 300;

    /** A preparation that takes longer waits for a backlog. The controller's shortest timeout is three times this. */
    private static final long EXTENSION_DELAY_MS = 100;

    private static final long EXTENSION_INTERVAL_MS = 300;

    private final ReplicaState replica;
    private final ShardContext shard;
    private final IsrPolicy isrPolicy;
    private final WalBypassPolicy bypassPolicy;
    private final ProposalBatcher batcher;
    private TargetPreparation preparation = () -> TargetPreparation.State.PENDING;
    private boolean prepared;
    private long nextExtensionMs;
    private int target = PartitionInfo.NO_BROKER;
    private boolean deferred;

    /** Whether the leader's degraded disk has caused the current request. */
    private boolean isForDegradedDisk;

    private long drainStartMs;
    private long lastProgressMs;
    private long lastUnblockedMs;
    private long lastToggleMs;
    private long lastCommittedOffset;

    /** When a batch first found no memory since the last progress, or {@code Long.MAX_VALUE}. */
    private long memoryWaitStartMs = Long.MAX_VALUE;

    Handover(ReplicaState replica, IsrPolicy isrPolicy, WalBypassPolicy bypassPolicy, ProposalBatcher batcher) {
        this.isrPolicy = isrPolicy;
        this.batcher = batcher;
        this.bypassPolicy = bypassPolicy;
        this.replica = replica;
        this.shard = replica.getShard();
    }

    void setPreparation(TargetPreparation newPreparation) {
        preparation = newPreparation;
    }

    /** Called after each change of the partition, and on each tick while {@link #needsTick}. */
    void updateState(boolean hasUncommittedAppends) {
        long nowMs = shard.getTimeMs();
        int newTarget = replica.getInfo().handoverTarget();
        boolean isNewRequest = newTarget != target && !deferred;
        target = newTarget;
        if (target == PartitionInfo.NO_BROKER) {
            deferred = false;
            isForDegradedDisk = false;
        } else if (isNewRequest || deferred) {
            boolean isBlocked = hasUncommittedAppends || !canStoreLargestBatch();
            boolean hasProgress = !isBlocked || replica.getLog().getCommittedOffset() != lastCommittedOffset;
            if (isNewRequest || hasProgress) {
                lastProgressMs = nowMs;
                memoryWaitStartMs = Long.MAX_VALUE;
                lastCommittedOffset = replica.getLog().getCommittedOffset();
            }
            if (nowMs - Math.max(lastProgressMs, lastToggleMs) >= TOGGLE_INTERVAL_MS) {
                lastToggleMs = nowMs;
                bypassPolicy.toggleDegradedDisks();
            }
            // The controller withdraws the request when the disk has recovered, possibly in a later image.
            if (isNewRequest || !(isrPolicy.hasMissingMember() || blocksCommits(nowMs))) {
                lastUnblockedMs = nowMs;
            }
            isForDegradedDisk |= getLeaderCondition() == ReplicaCondition.DEGRADED;
            deferred = (isDeferrable() || (deferred && getLeaderCondition() == ReplicaCondition.HEALTHY))
                    && shouldStay(nowMs);
            if (!deferred) {
                drainStartMs = shard.getHandoverPacer().reserveStartMs(nowMs);
                nextExtensionMs = nowMs + EXTENSION_DELAY_MS;
            } else if (isNewRequest) {
                CodeProbes.recordHit("replication.handover_deferred");
            }
        }
        boolean wasPrepared = prepared;
        TargetPreparation.State state = isStarted() ? preparation.prepareTarget() : TargetPreparation.State.PENDING;
        prepared = state == TargetPreparation.State.ENDED;
        if (prepared && !wasPrepared) {
            drainStartMs = Math.max(drainStartMs, nowMs);
        } else if (state == TargetPreparation.State.READING_INPUT && nowMs >= nextExtensionMs) {
            nextExtensionMs = nowMs + EXTENSION_INTERVAL_MS;
            requestExtension();
        }
    }

    void recordMemoryWait() {
        memoryWaitStartMs = Math.min(memoryWaitStartMs, shard.getTimeMs());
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
                || (prepared && shard.getTimeMs() >= drainStartMs + COMMIT_WAIT_MS && isDeferrable());
    }

    boolean needsTick() {
        return deferred || (isStarted() && !prepared) || isDrainPending();
    }

    private boolean shouldStay(long nowMs) {
        if (blocksSizeRetention()) {
            return false;
        }
        if (replica.getUnsequencedProducers().hasOpenConnection(nowMs)) {
            return nowMs - Math.max(lastUnblockedMs, lastProgressMs) < MAX_BLOCKED_MS;
        }
        return isForDegradedDisk
                && bypassPolicy.isSupported()
                && !blocksCommits(nowMs)
                && nowMs - lastUnblockedMs < MAX_BLOCKED_MS;
    }

    /**
     * Batches with a WAL entry stay in memory until the disk takes them, so they can also fill the reserve of a bypass.
     */
    private boolean blocksCommits(long nowMs) {
        boolean lacksMemory = memoryWaitStartMs <= nowMs - MAX_MEMORY_WAIT_MS && !canStoreLargestBatch();
        return (lacksMemory || isrPolicy.isLeaderRequiredAsTarget()) && hasHealthierSuccessor();
    }

    /**
     * The size of a compacted log counts only after the leader's own passes, and every replica deletes only what the
     * leader finds. With a working disk, the log stays below this threshold unless it outruns compaction.
     */
    private boolean blocksSizeRetention() {
        TopicConfig config = replica.getTopic().config();
        return config.retentionBytes() != LogConfig.UNLIMITED
                && config.isCompacted()
                && config.getCleanupPolicy().deletes()
                && hasHealthierSuccessor()
                && (replica.getLog().getRanges().estimateBytes(0, Long.MAX_VALUE) - config.segmentBytes()) / 2
                        > config.retentionBytes();
    }

    private boolean hasHealthierSuccessor() {
        return getLeaderCondition() == ReplicaCondition.DEGRADED && isrPolicy.hasEnoughHealthyFollowers();
    }

    private boolean canStoreLargestBatch() {
        return bypassPolicy.canStoreBatch(replica.getTopic().config().maxMessageBytes());
    }

    private boolean isDrainPending() {
        return prepared && shard.getTimeMs() < drainStartMs + Leader.DRAIN_TIMEOUT_MS;
    }

    /** An election of an unprepared target would reject its backlog. */
    private void requestExtension() {
        if (shard.getImage().clusterVersion() >= ClusterVersion.HANDOVER_EXTENSIONS) {
            PartitionInfo info = replica.getInfo();
            batcher.submitProposal(
                    new Proposal(
                            replica.getId(),
                            info.leaderEpoch(),
                            info.partitionEpoch(),
                            Action.EXTEND_HANDOVER,
                            info.isr(),
                            List.of()),
                    _ -> {});
        }
    }

    private boolean isDeferrable() {
        BrokerInfo self = shard.findBroker(shard.getBrokerId());
        return self != null && replica.getInfo().isHandoverDeferrable(self);
    }

    private ReplicaCondition getLeaderCondition() {
        BrokerInfo self = shard.findBroker(shard.getBrokerId());
        return self == null
                ? ReplicaCondition.UNAVAILABLE
                : ReplicaCondition.evaluateReplica(self, replica.getDirectory().getId());
    }
}
