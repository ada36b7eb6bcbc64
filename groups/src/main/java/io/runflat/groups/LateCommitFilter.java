package io.runflat.groups;

import io.runflat.common.ClusterClock;
import io.runflat.common.EventLoop;
import io.runflat.common.LatestTimes;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.groups.log.GroupLogReplayer;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.model.CommitOrigin;
import io.runflat.groups.model.CommitPeriod;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a commit or deletion of offsets that its client has abandoned from overwriting a later one. Such a write has no
 * sequence number, but it was sent during its connection's idle time. If another connection has written one of its
 * offsets since that started, it is applied only if its client still waits for it. Owned by the shard's event loop.
 */
final class LateCommitFilter {
    private static final int MAX_DELETION_TIME_COUNT = 1_024;

    enum WriteKind {
        COMMIT,
        OFFSET_DELETION,
        GROUP_DELETION
    }

    /**
     * {@code partitionIds} is empty for {@link WriteKind#GROUP_DELETION}. {@code generation} is negative unless a
     * member commits.
     */
    record Write(
            WriteKind kind,
            String groupId,
            int generation,
            Collection<PartitionId> partitionIds,
            CommitOrigin origin) {}

    private record QueuedWrite(Write write, Runnable onAdmitted, Runnable onDropped) {}

    private record OffsetKey(String groupId, PartitionId partitionId) {}

    private final EventLoop loop;
    private final ClusterClock clock;
    private final GroupLogReplayer replayer;

    /** By connection: a conflicting write that waits for a possible close, and the writes behind it. */
    private final IdentityHashMap<CommitPeriod, Queue<QueuedWrite>> heldWrites = new IdentityHashMap<>();

    /** The last admitted commit of each offset, until the store has it. */
    private final Map<OffsetKey, CommitOrigin> incompleteCommits = new HashMap<>();

    /** By group ID: the cluster time of the last admitted deletion, which leaves no timestamp in the store. */
    private final LatestTimes deletionTimes = new LatestTimes(MAX_DELETION_TIME_COUNT);

    private final LastWriters lastWriters = new LastWriters();

    /** Another coordinator may have deleted any offset before this cluster time. */
    private long reelectionTimeMs = Long.MIN_VALUE;

    LateCommitFilter(EventLoop loop, ClusterClock clock, GroupLogReplayer replayer) {
        this.loop = loop;
        this.clock = clock;
        this.replayer = replayer;
    }

    /** Runs exactly one of the two actions. {@link #completeWrite} must follow {@code onAdmitted}. */
    void submitWrite(Write write, Runnable onAdmitted, Runnable onDropped) {
        CommitPeriod connection = write.origin().period();
        Queue<QueuedWrite> queue = heldWrites.computeIfAbsent(connection, _ -> new ArrayDeque<>());
        queue.add(new QueuedWrite(write, onAdmitted, onDropped));
        if (queue.size() == 1) {
            drainQueue(connection, queue);
        }
    }

    /** Call when this replica leads again after a resignation. */
    void recordReelection() {
        reelectionTimeMs = clock.estimateWriteTimeMs();
    }

    void completeWrite(Write write) {
        for (PartitionId partitionId : write.partitionIds()) {
            incompleteCommits.remove(new OffsetKey(write.groupId(), partitionId), write.origin());
        }
    }

    private void drainQueue(CommitPeriod connection, Queue<QueuedWrite> queue) {
        while (!queue.isEmpty()) {
            QueuedWrite queued = queue.element();
            Write write = queued.write();
            RequestOrigin request = write.origin().request();
            boolean connected = request.isConnected().getAsBoolean();
            // A client that has closed may have received none of the responses that shortened the idle time.
            long earliestSendMs = Math.max(
                    connected ? getIdleStartMs(request) : connection.getIdleStartMs(), getMinSendTimeMs(write));
            boolean conflicting = hasConflict(write, earliestSendMs);
            long delayNanos = request.getCloseDeadlineNanos() - loop.getClock().getMonotonicNanos();
            // A consumer may exit without waiting for its last commit. An admin client waits for its deletion.
            boolean needsConnection = conflicting || write.kind() != WriteKind.COMMIT;
            if (needsConnection && (!connected || isOvertaken(write))) {
                queued.onDropped().run();
            } else if (conflicting && delayNanos > 0) {
                loop.scheduleNanos(delayNanos, () -> drainQueue(connection, queue));
                return;
            } else {
                admitWrite(write, queued.onAdmitted());
            }
            queue.remove();
        }
        heldWrites.remove(connection);
    }

    private void admitWrite(Write write, Runnable onAdmitted) {
        long monotonicStartMs = loop.getClock().getMonotonicMs();
        long startMs = clock.estimateWriteTimeMs();
        if (write.kind() == WriteKind.COMMIT) {
            for (PartitionId partitionId : write.partitionIds()) {
                incompleteCommits.put(new OffsetKey(write.groupId(), partitionId), write.origin());
            }
        } else {
            deletionTimes.recordTime(write.groupId(), startMs);
        }
        onAdmitted.run();
        long endMs = clock.estimateWriteTimeMs();
        var writer = LastWriters.Writer.createBetween(
                write.origin().period(), startMs, endMs, loop.getClock().getMonotonicMs() - monotonicStartMs);
        writer.connection().addCommit(getIdleStartMs(write.origin().request()), writer.startMs(), writer.endMs());
        if (write.kind() == WriteKind.COMMIT) {
            for (PartitionId partitionId : write.partitionIds()) {
                lastWriters.recordWriter(write.groupId(), partitionId, writer);
            }
        } else {
            lastWriters.recordWriter(write.groupId(), null, writer);
        }
    }

    /**
     * Returns whether {@code write} has waited in this broker during a newer one. Its client may have timed out without
     * closing.
     */
    private boolean isOvertaken(Write write) {
        long concurrencyEndMs = toClusterTimeMs(write.origin().request().getConcurrencyEndNanos());
        return clock.estimateWriteTimeMs() > concurrencyEndMs && hasConflict(write, concurrencyEndMs);
    }

    /** A member cannot commit in a generation before its start, on whichever connection it has joined. */
    private long getMinSendTimeMs(Write write) {
        long minSendTimeMs = toClusterTimeMs(write.origin().minSendTimeNanos());
        StoredGroup stored = replayer.getStore().findGroup(write.groupId());
        if (stored == null || stored.getMembership().generation() != write.generation()) {
            return minSendTimeMs;
        }
        Long generationStartMs = stored.getMembership().generationStartMs();
        // The start is in the future if the cluster time has been corrected backward.
        return generationStartMs == null || generationStartMs > clock.estimateWriteTimeMs()
                ? minSendTimeMs
                : Math.max(minSendTimeMs, generationStartMs);
    }

    private long getIdleStartMs(RequestOrigin request) {
        return toClusterTimeMs(request.readTimeNanos() - request.idleTimeNanos());
    }

    private long toClusterTimeMs(long monotonicNanos) {
        long ageNanos = loop.getClock().getMonotonicNanos() - monotonicNanos;
        return clock.estimateWriteTimeMs() - TimeUnit.NANOSECONDS.toMillis(ageNanos);
    }

    /**
     * Returns whether {@code write} could overwrite what another connection is writing, or has written after
     * {@code sinceMs}.
     */
    private boolean hasConflict(Write write, long sinceMs) {
        String groupId = write.groupId();
        StoredGroup stored = replayer.getStore().findGroup(groupId);
        if (write.kind() == WriteKind.GROUP_DELETION) {
            return incompleteCommits.keySet().stream()
                            .anyMatch(key -> key.groupId().equals(groupId) && hasForeignCommit(key, write))
                    || (stored != null
                            && stored.getOffsets().stream()
                                    .anyMatch(offset -> isConflictingTime(
                                            write, offset.partitionId(), offset.commitTimestampMs(), sinceMs)));
        }
        if (write.kind() == WriteKind.COMMIT
                && (isConflictingTime(write, null, deletionTimes.getLatestTimeMs(groupId), sinceMs)
                        || (reelectionTimeMs > sinceMs
                                && (stored == null
                                        || !write.partitionIds().stream().allMatch(stored::hasOffset))))) {
            return true;
        }
        for (PartitionId partitionId : write.partitionIds()) {
            if (hasForeignCommit(new OffsetKey(groupId, partitionId), write)
                    || (stored != null
                            && stored.hasCommitAt(
                                    partitionId, timeMs -> isConflictingTime(write, partitionId, timeMs, sinceMs)))) {
                return true;
            }
        }
        return false;
    }

    /**
     * {@code timeMs} is that of the last commit of {@code partitionId}, or of the group's last deletion if that is
     * null.
     */
    private boolean isConflictingTime(Write write, @Nullable PartitionId partitionId, long timeMs, long sinceMs) {
        return timeMs > sinceMs
                && !lastWriters.isOwnWrite(
                        write.groupId(), partitionId, write.origin().period(), timeMs);
    }

    /** Returns whether the offset has an incomplete commit from another connection than that of {@code write}. */
    @SuppressWarnings("ReferenceEquality")
    private boolean hasForeignCommit(OffsetKey key, Write write) {
        CommitOrigin incomplete = incompleteCommits.get(key);
        return incomplete != null && incomplete.period() != write.origin().period();
    }
}
