package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.metadata.ClusterVersion;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.PartitionLog;
import java.util.concurrent.TimeUnit;

/**
 * No successor commits within {@link #DURATION_NANOS} after a time at which a leadership is confirmed. So the responses
 * that commit a record also prove that it is the last one, and a tail Fetch needs no round trip of its own. In return,
 * a new leader delays its first commit. See {@code spec/lease.pml}.
 */
final class HighWatermarkLease {
    /** Covers the time from sending a batch until a Fetch reads it, also on a busy broker. */
    private static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** The margin covers clock drift. */
    private static final long WAIT_NANOS = DURATION_NANOS + DURATION_NANOS / 8;

    private final ReplicaState replica;
    private final ReplicaSet replicaSet;
    private final Runnable onWaitEnded;

    /** Whether the previous epoch has committed a record, which its leader did only after all earlier leases. */
    private final boolean hasPredecessorWaited;

    private boolean waitStarted;
    private boolean waitEnded;

    /** Call it before the epoch marker is appended. {@code onWaitEnded} runs whenever the wait may have ended. */
    HighWatermarkLease(ReplicaState replica, ReplicaSet replicaSet, Runnable onWaitEnded) {
        this.replica = replica;
        this.replicaSet = replicaSet;
        this.onWaitEnded = onWaitEnded;
        PartitionLog log = replica.getLog();
        this.hasPredecessorWaited = log.getCommittedOffset() > log.getStartOffset()
                && log.getEpochHistory().findEpochOfOffset(log.getCommittedOffset() - 1)
                        == replica.getInfo().leaderEpoch() - 1;
        this.waitEnded =
                replica.getInfo().partitionEpoch() == 0 && log.getEndPosition().equals(LogPosition.EMPTY);
    }

    /** Returns the time after which a confirmation shows that no successor has committed before {@code timeNanos}. */
    static long computeConfirmationTimeNanos(ShardContext shard, long timeNanos) {
        return shard.getImage().clusterVersion() >= ClusterVersion.HIGH_WATERMARK_LEASE
                ? timeNanos - DURATION_NANOS
                : timeNanos;
    }

    /**
     * Called when the epoch marker could commit, so that no earlier leader gets another confirmation. Returns whether
     * their leases have ended, and otherwise starts the wait.
     */
    boolean awaitEarlierLeases() {
        if (waitEnded || (hasPredecessorWaited && hasPredecessorResigned())) {
            return true;
        }
        if (!waitStarted) {
            CodeProbes.recordHit("replication.earlier_lease_awaited");
            waitStarted = true;
            replica.addListener(onWaitEnded);
            replica.getShard().getLoop().scheduleNanos(WAIT_NANOS, () -> {
                replica.removeListener(onWaitEnded);
                waitEnded = true;
                onWaitEnded.run();
            });
        }
        return false;
    }

    /** A predecessor whose replica is removed, or whose disk is degraded, does not subscribe. */
    private boolean hasPredecessorResigned() {
        if (replica.hasResigned(replica.getInfo().leaderEpoch() - 1)) {
            return true;
        }
        ReplicaProgress predecessor = replicaSet.findReplica(replica.getPreviousLeaderId());
        return predecessor != null
                && (predecessor.subscription != null
                        || predecessor.brokerId == replica.getShard().getBrokerId());
    }
}
