package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits the changes of a leader's log start. Clients learn of a deletion only once it is committed, so no record that
 * they saw deleted can return.
 *
 * <p>A change is <em>replicated</em> once no election can lower the log start below it. It is <em>committed</em> once
 * the read leases have also ended of the replicas that may lack it: earlier leaders, and followers that have left the
 * ISR.
 */
final class LogStartTracker {
    private static final long NOT_REPLICATED = Long.MAX_VALUE;

    private static final class Change {
        final long startOffset;
        /** The log end at the time of the change. */
        final long endOffset;

        long commitTimeMs = NOT_REPLICATED;
        long deadlineMs = Long.MAX_VALUE;

        @Nullable
        Consumer<PartitionError> callback;

        Change(long startOffset, long endOffset) {
            this.startOffset = startOffset;
            this.endOffset = endOffset;
        }

        void completeRequest(PartitionError result) {
            Consumer<PartitionError> pending = callback;
            callback = null;
            if (pending != null) {
                pending.accept(result);
            }
        }
    }

    private final ReplicaState replica;
    private final ShardContext shard;
    private final PartitionLog log;
    private final ReplicaSet replicaSet;
    private final long initialOffset;
    private final List<Change> changes = new ArrayList<>();
    private long trackedOffset;
    private long replicatedOffset;
    private long committedOffset;
    private long staleReadEndMs;

    LogStartTracker(ReplicaState replica, ReplicaSet replicaSet) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.log = replica.getLog();
        this.replicaSet = replicaSet;
        this.initialOffset = log.getStartOffset();
        this.trackedOffset = initialOffset;
        this.replicatedOffset = initialOffset;
        this.committedOffset = initialOffset == 0 ? 0 : Partition.UNKNOWN_OFFSET;
        if (replica.getInfo().leaderEpoch() > 0) {
            recordStaleReplica();
        }
    }

    long getCommittedOffset() {
        return committedOffset;
    }

    /** A follower must have made this log start durable before its admission. */
    long getReplicatedOffset() {
        return replicatedOffset;
    }

    boolean hasPendingChanges() {
        return !changes.isEmpty();
    }

    /** Returns whether a repair has raised the log start above every tracked change. */
    boolean hasUntrackedChange() {
        return log.getStartOffset() > trackedOffset;
    }

    /**
     * {@code callback} runs at the commit, or with an error after {@code timeoutMs}. The change itself never expires.
     */
    void addChange(long startOffset, int timeoutMs, @Nullable Consumer<PartitionError> callback) {
        Change change = new Change(startOffset, log.getEndOffset());
        change.deadlineMs = shard.getTimeMs() + timeoutMs;
        change.callback = callback;
        changes.add(change);
        trackedOffset = Math.max(trackedOffset, startOffset);
    }

    /** The initial log start precedes the marker on every stream, so it commits with the marker. */
    void onEpochMarkerCommitted() {
        committedOffset = Math.max(committedOffset, initialOffset);
    }

    /** Called when a replica may still serve reads although changes no longer wait for it. */
    void recordStaleReplica() {
        long leaseMs = Math.max(shard.getLeaseDurationMs(), ReplicationSender.RECENT_RESPONSE_MS);
        // The margin covers the heartbeat's round trip, one tick and clock drift.
        staleReadEndMs = shard.getTimeMs() + leaseMs + leaseMs / 8;
    }

    void commitChanges() {
        if (changes.isEmpty()) {
            return;
        }
        long nowMs = shard.getTimeMs();
        List<Change> committed = new ArrayList<>();
        for (Change change : changes) {
            if (change.commitTimeMs == NOT_REPLICATED && isReplicated(change)) {
                replicatedOffset = Math.max(replicatedOffset, change.startOffset);
                change.commitTimeMs = staleReadEndMs;
                if (nowMs < staleReadEndMs) {
                    CodeProbes.recordHit("replication.log_start_awaits_lease");
                }
            }
            if (nowMs >= change.commitTimeMs) {
                committedOffset = Math.max(committedOffset, change.startOffset);
                committed.add(change);
                replica.notifyListeners();
            }
        }
        changes.removeIf(change -> nowMs >= change.commitTimeMs);
        committed.forEach(change -> change.completeRequest(PartitionError.NONE));
        List.copyOf(changes).stream()
                .filter(change -> nowMs > change.deadlineMs)
                .forEach(change -> change.completeRequest(PartitionError.REQUEST_TIMED_OUT));
    }

    /** The log start precedes all later batches on every stream, so the commit of one of them needs no stalled disk. */
    private boolean isReplicated(Change change) {
        return log.getCommittedOffset() > change.endOffset
                || replicaSet.isStartOffsetDurable(change.startOffset, change.endOffset);
    }

    void failRequests(PartitionError error) {
        List.copyOf(changes).forEach(change -> change.completeRequest(error));
        changes.clear();
    }
}
