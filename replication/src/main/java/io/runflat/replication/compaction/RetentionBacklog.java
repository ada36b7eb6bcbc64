package io.runflat.replication.compaction;

import io.runflat.metadata.TopicConfig;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.LogConfig;
import io.runflat.storage.PartitionLog;
import org.jspecify.annotations.Nullable;

/**
 * The offsets whose keys must be applied before the size of a log counts for {@code retention.bytes}, since their tombstones
 * and smaller values may reduce it. Their end stays fixed until the passes reach it, so later writes cannot suspend retention.
 * Owned by the shard's event loop.
 */
final class RetentionBacklog {
    private static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

    private final ReplicaState replica;
    private final PartitionLog log;
    private long endOffset;
    private int generation;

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
        setEndOffset(UNKNOWN_OFFSET);
    }

    /** Returns the offset up to which size retention waits for the log to be clean, or 0. */
    long updateEndOffset(CompactionPlanner planner) {
        if (generation != log.getGeneration()) {
            resetEndOffset();
        }
        if (endOffset == UNKNOWN_OFFSET) {
            setEndOffset(planner.findBacklogEndOffset());
        }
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
            setEndOffset(plan.dirtyEndOffset());
        }
    }

    private void setEndOffset(long offset) {
        endOffset = offset;
        log.getRanges().setRequiredCleanOffset(offset);
    }
}
