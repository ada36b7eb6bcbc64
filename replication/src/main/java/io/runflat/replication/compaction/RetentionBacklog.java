package io.runflat.replication.compaction;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.LogConfig;
import io.runflat.storage.PartitionLog;
import org.jspecify.annotations.Nullable;

/**
 * The offsets whose keys must be applied before the size of a log counts for {@code retention.bytes}, since their tombstones
 * and smaller values may reduce it. Later writes do not raise their end, so they cannot suspend retention.
 * A new leader starts from its log end, since its segments need not match those that the previous leader could compact.
 * Owned by the shard's event loop.
 */
final class RetentionBacklog {
    private static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

    private final ReplicaState replica;
    private final PartitionLog log;
    private long endOffset;
    private int generation;
    private int leaderEpoch = -1;

    /** The upper bound of {@link #endOffset}: the log end after a reset, or the end of the plan that filled a key map. */
    private long targetOffset;

    /** The part of {@link #targetOffset} that a pass may map. */
    private long eligibleEndOffset;

    /** Write times may rise with a WAL replay or a copy, so {@code min.compaction.lag.ms} does not bound such a backlog. */
    private boolean hasInheritedBacklog;

    /** Null unless a full key map has set {@link #endOffset}. */
    private @Nullable BacklogMeasurement measurement;

    RetentionBacklog(ReplicaState replica) {
        this.replica = replica;
        this.log = replica.getLog();
        resetEndOffset();
    }

    long getEndOffset() {
        return endOffset;
    }

    @Nullable
    BacklogMeasurement getMeasurement() {
        return measurement;
    }

    /** Suspends size retention until {@link #updateEndOffset}. */
    void resetEndOffset() {
        generation = log.getGeneration();
        measurement = null;
        targetOffset = UNKNOWN_OFFSET;
        eligibleEndOffset = 0;
        setEndOffset(UNKNOWN_OFFSET);
    }

    /** Returns the offset up to which size retention waits for the log to be clean, or 0. */
    long updateEndOffset(CompactionPlanner planner) {
        if (generation != log.getGeneration()) {
            resetEndOffset();
        }
        if (replica.getInfo().leader() != replica.getShard().getBrokerId()) {
            return 0;
        }
        if (targetOffset == UNKNOWN_OFFSET) {
            targetOffset = log.getEndOffset();
            hasInheritedBacklog = leaderEpoch != replica.getInfo().leaderEpoch() && planner.hasPartlyMappedRange();
            leaderEpoch = replica.getInfo().leaderEpoch();
        }
        if (eligibleEndOffset < targetOffset) {
            eligibleEndOffset = Math.clamp(planner.findBacklogEndOffset(targetOffset), eligibleEndOffset, targetOffset);
        }
        long requiredOffset = findRequiredOffset();
        // A full follower may be unable to store the uncommitted batches until retention has freed space.
        boolean commitMayWait = requiredOffset > log.getCommittedOffset() && replica.hasBrokerWithFullDirectory();
        setEndOffset(commitMayWait ? log.getCommittedOffset() : requiredOffset);
        TopicConfig config = replica.getTopic().config();
        if (config.getCleanupPolicy().deletes()
                && config.retentionBytes() != LogConfig.UNLIMITED
                && log.getRanges().estimateBytes(0, Long.MAX_VALUE) > config.retentionBytes()) {
            return endOffset;
        }
        measurement = null;
        return 0;
    }

    /** Called before a pass of {@code plan} replaces a range, if its key map is full. */
    void recordFullKeyMap(CompactionPlan plan) {
        if ((measurement == null || plan.cleanOffset() >= endOffset) && plan.dirtyEndOffset() >= endOffset) {
            measurement = new BacklogMeasurement(log, plan);
            targetOffset = plan.dirtyEndOffset();
            eligibleEndOffset = targetOffset;
            setEndOffset(targetOffset);
        }
    }

    /** Omits the batches that a full directory may be unable to flush or commit until retention has freed space. */
    private long findRequiredOffset() {
        boolean hasMinLag = replica.getTopic().config().getCleanupPolicy().minLagMs() > 0;
        if (replica.getDirectory().getHealth() != DirectoryHealth.FULL) {
            // Late appends may be older than the lag, unless they follow a range that is within it.
            return hasMinLag && !hasInheritedBacklog
                    ? Math.min(replica.getLateAppends().skipInterval(eligibleEndOffset), targetOffset)
                    : targetOffset;
        }
        return hasMinLag || !log.getRanges().canFlush()
                ? eligibleEndOffset
                : Math.clamp(log.getCommittedOffset(), eligibleEndOffset, targetOffset);
    }

    private void setEndOffset(long offset) {
        endOffset = offset;
        log.getRanges().setRequiredCleanOffset(offset);
    }
}
