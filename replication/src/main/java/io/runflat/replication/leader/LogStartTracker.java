package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.protocol.FollowerMessages;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits a leader's initial log start and its changes. Clients learn of a deletion only once it is committed, so no
 * record that they saw deleted can return.
 *
 * <p>A change is <em>replicated</em> once every ISR member has it, and every replica that can win a regular or recovery
 * election. It is <em>committed</em> once the read leases of the {@link io.runflat.replication.state.StaleReaders} have
 * also ended. A change within the metadata's deleted prefix needs no replica: it commits after one read lease, because
 * any later lease comes with that metadata.
 */
final class LogStartTracker {
    private static final long UNKNOWN_TIME = Long.MAX_VALUE;

    /** A marker that commits sooner needs no entry in the metadata, of which each election would otherwise add one. */
    private static final long MARKER_TIMEOUT_MS = 500;

    private static final class Change {
        final long startOffset;
        /** The log end at the time of the change. */
        final long endOffset;

        long commitTimeMs = UNKNOWN_TIME;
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

    /** An earlier leader may have shown this log start to clients. */
    private final long minVisibleOffset;

    private final List<Change> changes = new ArrayList<>();
    private final long startTimeMs;
    private boolean isMarkerCommitted;
    private long trackedOffset;
    private long replicatedOffset;
    private long committedOffset;

    LogStartTracker(ReplicaState replica, ReplicaSet replicaSet) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.log = replica.getLog();
        this.replicaSet = replicaSet;
        this.initialOffset = log.getStartOffset();
        this.minVisibleOffset = Math.max(initialOffset, replica.findDeletedEndOffset());
        this.trackedOffset = initialOffset;
        this.replicatedOffset = initialOffset;
        this.startTimeMs = shard.getTimeMs();
        if (initialOffset > 0) {
            changes.add(new Change(initialOffset, FollowerMessages.BEFORE_MARKER));
        }
    }

    long getCommittedOffset() {
        return committedOffset < minVisibleOffset ? Partition.UNKNOWN_OFFSET : committedOffset;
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

    /** Returns whether a change waits for a replica, rather than for the end of a read lease. */
    boolean isWaitingForReplicas() {
        return changes.stream()
                .anyMatch(change -> change.commitTimeMs == UNKNOWN_TIME
                        && (!awaitsMarker(change) || shard.getTimeMs() - startTimeMs >= MARKER_TIMEOUT_MS));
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

    /** The initial log start precedes the marker on every stream, so it is replicated with the marker. */
    void onEpochMarkerCommitted() {
        isMarkerCommitted = true;
        commitChanges();
    }

    private boolean awaitsMarker(Change change) {
        return change.endOffset == FollowerMessages.BEFORE_MARKER && !isMarkerCommitted;
    }

    void commitChanges() {
        if (changes.isEmpty()) {
            return;
        }
        long nowMs = shard.getTimeMs();
        List<Change> committed = new ArrayList<>();
        for (Change change : changes) {
            change.commitTimeMs = Math.min(change.commitTimeMs, computeCommitTimeMs(change));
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

    private long computeCommitTimeMs(Change change) {
        if (!awaitsMarker(change) && isReplicated(change)) {
            replicatedOffset = Math.max(replicatedOffset, change.startOffset);
            long readEndTimeMs = replica.getStaleReaders().getReadEndTimeMs(change.startOffset);
            if (shard.getTimeMs() < readEndTimeMs) {
                CodeProbes.recordHit("replication.log_start_awaits_lease");
            }
            return readEndTimeMs;
        }
        return change.startOffset <= replica.findDeletedEndOffset()
                ? shard.getTimeMs() + shard.getMaxReadLeaseMs()
                : UNKNOWN_TIME;
    }

    /**
     * The log start precedes all later batches on every stream, so the commit of one of them needs no stalled disk. A
     * quorum does not suffice, because the controller renews the read lease of a member that lags.
     */
    private boolean isReplicated(Change change) {
        return (log.getCommittedOffset() > change.endOffset && replicaSet.isReceivedByAllMembers(change.endOffset + 1))
                || replicaSet.isStartOffsetDurable(change.startOffset, change.endOffset);
    }

    void failRequests(PartitionError error) {
        List.copyOf(changes).forEach(change -> change.completeRequest(error));
        changes.clear();
    }
}
