package io.runflat.replication.leader;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.WalBypass;

/**
 * Decides when a leader appends without its degraded disk; see {@link WalBypass}. Its durable offset then stays, so the
 * commit rule puts each later batch on the disks of k followers, and the leader may drop it. spec/bypass.h models this.
 *
 * <p>A bypass starts only once the memory is short, since it leaves one copy less until the backfill.
 */
final class WalBypassPolicy {
    private final ReplicaState replica;
    private final WalBypass bypass;
    private final ReplicaProgress self;
    private final IsrPolicy isrPolicy;
    private final IsrProposer proposer;

    WalBypassPolicy(ReplicaState replica, ReplicaProgress self, IsrPolicy isrPolicy, IsrProposer proposer) {
        this.replica = replica;
        this.bypass = replica.getLog().getBypass();
        this.self = self;
        this.isrPolicy = isrPolicy;
        this.proposer = proposer;
    }

    /** Returns whether a batch of {@code sizeBytes} has memory, if necessary after {@link #startIfPossible}. */
    boolean canStoreBatch(int sizeBytes) {
        return replica.getStore().hasCapacity(sizeBytes) || (isPossible() && bypass.hasCapacity(sizeBytes));
    }

    /** Returns whether a bypass has started in this call. */
    boolean startIfPossible() {
        if (bypass.isActive() || !isPossible()) {
            return false;
        }
        bypass.startBypass();
        self.complete = false;
        return true;
    }

    /** Called on each tick and after each change of the partition. Returns whether a bypass is active. */
    boolean updateState() {
        if (!bypass.isActive()) {
            return false;
        }
        if (!isPossible()) {
            bypass.endBypass();
            return false;
        }
        // A proposal from before the bypass could still record this replica as complete.
        if (!replica.getInfo().isComplete(self.brokerId) && !proposer.hasOpenProposal()) {
            bypass.allowDrops();
        }
        return true;
    }

    /**
     * A reassignment can need this replica's copy for commits. Replicas of the offsets topic build the groups' state
     * from every record.
     */
    private boolean isPossible() {
        return replica.getDirectory().getHealth() == DirectoryHealth.DEGRADED
                && replica.getInfo().targetReplicas().isEmpty()
                && !replica.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME)
                && isrPolicy.canCommitWithoutLeader();
    }
}
