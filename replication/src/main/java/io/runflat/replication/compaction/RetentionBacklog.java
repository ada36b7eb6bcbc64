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
 *
 * <p>After a full key map, the backlog is all that the pass could have compacted. After an election, a restart or a
 * change of the topic's settings, it extends to the log end at that time. Those passes ignore the dirty ratio while the
 * log exceeds the limit.
 *
 * <p>No pass can apply keys that are within {@code min.compaction.lag.ms}, at or above the last stable offset, or
 * unflushed while writes fail. Until one can, the leader measures instead, without a write: it reads all keys up to the
 * log end, and deletes only the segments that are followed by {@code retention.bytes} of flushed, stable records that
 * those keys leave. That takes up to three reads of the log, and more if its keys exceed the map. It is repeated once,
 * when the whole backlog has become stable.
 *
 * <p>A log above the limit lags if its uncompacted bytes reach half of the limit plus {@code segment.bytes}, and any
 * log with uncompacted segments or expired tombstones lags while its directory is full. While a broker has such a log:
 *
 * <ul>
 *   <li>Its passes do not wait for the background budget.
 *   <li>A leader's pass first measures its output, newest range first. Retention deletes the ranges beyond the limit
 *       without a rewrite. If the keys exceed the map, each pass measures one more map of them, and reads the later
 *       ranges again.
 *   <li>On a full directory, a pass replaces one range at a time, within half of the reserve. The output for large
 *       batches may wait for their copies. A pass skips a range whose output does not fit.
 *   <li>A larger segment can be from before the topic was compacted, from an earlier release or from a larger volume.
 *       If its output does not fit, it is replaced in parts, last first, and its file is truncated after each. A part
 *       that loses no record is copied too. Truncation frees no shared file, so a segment with large batches in those
 *       is skipped. So is one whose file the broker may not write.
 * </ul>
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

    /** Null unless offsets below {@link #endOffset} are unstable, unflushed or within {@code min.compaction.lag.ms}. */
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
                || logEndMeasurement.precedesStableOffset(endOffset)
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
