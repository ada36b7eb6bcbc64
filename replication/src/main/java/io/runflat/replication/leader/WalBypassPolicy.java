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
 *
 * <ul>
 *   <li>Start, when a batch finds no memory, the directory is degraded, and followers in the ISR with healthy disks can
 *       commit alone. Degraded ones count while its own WAL is stalled; see also {@link #toggleDegradedDisks}. Never in
 *       the offsets topic. New batches stay out of the WAL and use the memory reserve. The leader proposes to record
 *       itself as incomplete.
 *   <li>Drop, when the metadata has that record. Each buffer of committed batches becomes an absent range. The cold
 *       cache keeps it for consumers near the log end. Buffers that still receive appends stay, within an eighth of the
 *       budget.
 *   <li>End, when the directory is healthy, another condition of the start no longer holds, or the leader resigns. The
 *       WAL gets a skip to the high watermark, and the uncommitted batches. The backfill starts, and the leader stays
 *       during it.
 * </ul>
 *
 * <p>The model has a counterexample for each of these rules:
 *
 * <ul>
 *   <li>The leader's durable offset includes no bypassed batch before its WAL entry. Otherwise it counts as a copy, and
 *       one follower's disk commits the batch.
 *   <li>It drops only committed batches. Otherwise its skip counts as a copy of a record that it lacks.
 *   <li>It drops no batch that has a WAL entry. Otherwise it discards one of a record's two copies.
 *   <li>It counts as incomplete from the start of the bypass, and drops only once the metadata says so and no proposal
 *       is open. Otherwise the metadata shows a replica with absent ranges as complete.
 * </ul>
 */
final class WalBypassPolicy {
    private final ReplicaState replica;
    private final WalBypass bypass;
    private final ReplicaProgress self;
    private final IsrPolicy isrPolicy;
    private final IsrProposer proposer;
    private boolean reliesOnDegradedDisks;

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

    /**
     * Called when nothing has committed for long. No health shows which of two degraded disks still works, so this
     * alternates between the leader's and a follower's.
     */
    void toggleDegradedDisks() {
        reliesOnDegradedDisks = !reliesOnDegradedDisks;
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
        reliesOnDegradedDisks &= replica.hasDegradedDirectory();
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

    /** Replicas of the offsets topic build the groups' state from every record. */
    boolean isSupported() {
        return !replica.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME);
    }

    private boolean isPossible() {
        return replica.getDirectory().getHealth() == DirectoryHealth.DEGRADED
                && isSupported()
                && isrPolicy.canCommitWithoutLeader(
                        reliesOnDegradedDisks || replica.getStore().isWalStalled());
    }
}
