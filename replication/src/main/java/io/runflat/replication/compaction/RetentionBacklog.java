package io.runflat.replication.compaction;

import io.runflat.metadata.TopicConfig;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.HeldRange;
import io.runflat.storage.LogConfig;
import io.runflat.storage.PartitionLog;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The offsets whose keys must be applied before the size of a log counts for {@code retention.bytes}, since their
 * tombstones and smaller values may reduce it. Later writes do not raise their end, so they cannot suspend retention. A
 * new leader starts from its log end, since its segments need not match those that the previous leader could compact.
 * Retention uses no size that omits any of these keys. If no pass can map them all, a measurement reads them instead.
 * Owned by the shard's event loop.
 */
final class RetentionBacklog {
    private static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

    private final ReplicaState replica;
    private final PartitionLog log;

    /** The log end after a reset, or the end of the plan that filled a key map. */
    private long endOffset;

    private int generation;

    /** Null unless a full key map has set {@link #endOffset}. */
    private @Nullable BacklogMeasurement measurement;

    /**
     * Null unless offsets below {@link #endOffset} are uncommitted, unflushed or within {@code min.compaction.lag.ms}.
     */
    private @Nullable BacklogMeasurement logEndMeasurement;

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
        logEndMeasurement = null;
        setEndOffset(UNKNOWN_OFFSET);
    }

    /** Returns the offset up to which size retention waits for the log to be clean, or 0. */
    long updateEndOffset() {
        if (generation != log.getGeneration()) {
            resetEndOffset();
        }
        if (replica.getInfo().leader() != replica.getShard().getBrokerId()) {
            return 0;
        }
        if (endOffset == UNKNOWN_OFFSET) {
            setEndOffset(log.getEndOffset());
        }
        TopicConfig config = replica.getTopic().config();
        if (config.getCleanupPolicy().deletes()
                && config.retentionBytes() != LogConfig.UNLIMITED
                && log.getRanges().estimateBytes(0, Long.MAX_VALUE) > config.retentionBytes()) {
            return endOffset;
        }
        measurement = null;
        logEndMeasurement = null;
        return 0;
    }

    /**
     * Reports the expiry that {@link #logEndMeasurement} has found, and returns the plan for its next window, or null.
     * Requires a positive result of {@link #updateEndOffset}.
     */
    @Nullable
    CompactionPlan advanceMeasurement(CompactionPlanner planner, long purgeOffset) {
        List<HeldRange> section = planner.findLastSection();
        if (section.isEmpty() || planner.findBacklogEndOffset(endOffset) >= endOffset) {
            logEndMeasurement = null;
            return null;
        }
        if (logEndMeasurement == null
                || section.getFirst().range().startOffset() < logEndMeasurement.getStartOffset()) {
            logEndMeasurement = new BacklogMeasurement(log, section, log.getEndOffset());
        }
        OptionalLong expiredOffset =
                logEndMeasurement.findResult(replica.getTopic().config().retentionBytes());
        expiredOffset.ifPresent(log.getRanges()::reportExpiry);
        return expiredOffset.isPresent() ? null : planner.planMeasurement(logEndMeasurement, purgeOffset);
    }

    /** Called before a pass of {@code plan} replaces a range, if its key map is full. */
    void recordFullKeyMap(CompactionPlan plan) {
        if ((measurement == null || plan.cleanOffset() >= endOffset) && plan.dirtyEndOffset() >= endOffset) {
            measurement = new BacklogMeasurement(log, plan.ranges(), plan.dirtyEndOffset());
            setEndOffset(plan.dirtyEndOffset());
        }
    }

    private void setEndOffset(long offset) {
        endOffset = offset;
        log.getRanges().setRequiredCleanOffset(offset);
    }
}
