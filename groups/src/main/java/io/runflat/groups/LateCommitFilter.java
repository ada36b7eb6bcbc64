package io.runflat.groups;

import io.runflat.common.ClusterClock;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.groups.log.GroupLogReplayer;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.model.CommitOrigin;
import io.runflat.groups.model.CommitPeriod;
import io.runflat.groups.model.CommitRequest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Keeps an offset commit that its client has abandoned from overwriting a later one. A commit has no sequence number, but it
 * was sent after its connection's previous response. If another connection has committed one of its partitions since then, it
 * is applied only if its client still waits for it. Owned by the shard's event loop.
 */
final class LateCommitFilter {
    /** Exactly one of the two actions runs. {@link #completeCommit} must follow {@code onAdmitted}. */
    record Commit(CommitRequest request, CommitOrigin origin, Runnable onAdmitted, Runnable onDropped) {}

    private record OffsetKey(String groupId, PartitionId partitionId) {}

    private final EventLoop loop;
    private final ClusterClock clock;
    private final GroupLogReplayer replayer;

    /** By connection: a conflicting commit that waits for a possible close, and the commits behind it. */
    private final IdentityHashMap<CommitPeriod, Queue<Commit>> heldCommits = new IdentityHashMap<>();

    /** The last admitted commit of each offset, until the store has it. */
    private final Map<OffsetKey, CommitOrigin> incompleteCommits = new HashMap<>();

    LateCommitFilter(EventLoop loop, ClusterClock clock, GroupLogReplayer replayer) {
        this.loop = loop;
        this.clock = clock;
        this.replayer = replayer;
    }

    void submitCommit(Commit commit) {
        CommitPeriod connection = commit.origin().period();
        Queue<Commit> queue = heldCommits.computeIfAbsent(connection, _ -> new ArrayDeque<>());
        queue.add(commit);
        if (queue.size() == 1) {
            drainQueue(connection, queue);
        }
    }

    void completeCommit(CommitRequest request, CommitOrigin origin) {
        for (PartitionId partitionId : request.offsets().keySet()) {
            incompleteCommits.remove(new OffsetKey(request.groupId(), partitionId), origin);
        }
    }

    private void drainQueue(CommitPeriod connection, Queue<Commit> queue) {
        while (!queue.isEmpty()) {
            Commit commit = queue.element();
            boolean conflicting = hasConflict(commit.request(), commit.origin());
            long delayNanos = commit.origin().request().getCloseDeadlineNanos()
                    - loop.getClock().getMonotonicNanos();
            if (conflicting && !commit.origin().request().isConnected().getAsBoolean()) {
                commit.onDropped().run();
            } else if (conflicting && delayNanos > 0) {
                loop.scheduleNanos(delayNanos, () -> drainQueue(connection, queue));
                return;
            } else {
                admitCommit(commit);
            }
            queue.remove();
        }
        heldCommits.remove(connection);
    }

    private void admitCommit(Commit commit) {
        for (PartitionId partitionId : commit.request().offsets().keySet()) {
            incompleteCommits.put(new OffsetKey(commit.request().groupId(), partitionId), commit.origin());
        }
        long startMs = clock.estimateWriteTimeMs();
        commit.onAdmitted().run();
        commit.origin().period().addCommit(getSilenceStartMs(commit.origin()), startMs, clock.estimateWriteTimeMs());
    }

    private long getSilenceStartMs(CommitOrigin origin) {
        long maxAgeNanos = loop.getClock().getMonotonicNanos()
                - origin.request().readTimeNanos()
                + origin.request().silenceNanos();
        return clock.estimateWriteTimeMs() - TimeUnit.NANOSECONDS.toMillis(maxAgeNanos);
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hasConflict(CommitRequest request, CommitOrigin origin) {
        long silenceStartMs = getSilenceStartMs(origin);
        LongPredicate isConflictingTime =
                timeMs -> timeMs > silenceStartMs && !origin.period().containsTime(timeMs);
        StoredGroup stored = replayer.getStore().findGroup(request.groupId());
        for (PartitionId partitionId : request.offsets().keySet()) {
            CommitOrigin incomplete = incompleteCommits.get(new OffsetKey(request.groupId(), partitionId));
            if ((incomplete != null && incomplete.period() != origin.period())
                    || (stored != null && stored.hasCommitAt(partitionId, isConflictingTime))) {
                return true;
            }
        }
        return false;
    }
}
