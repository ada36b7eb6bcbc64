package io.runflat.replication.state;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.HeldRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLogStore;

/**
 * Decides whether one replica has disk space for new records. Owned by the shard's event loop.
 *
 * <p>As a directory fills, the logs with a <i>backlog</i> stop first, then all other topics, and last the offsets
 * topic. A backlog is the segments that wait for an upload and eviction, or for compaction, whatever delays those. So
 * an open transaction or an outage of the store stops only its own logs. The end of a transaction needs no space.
 */
public final class AppendSpace {
    /** A measurement of the backlog visits every segment, so appends share one for this long. */
    private static final long MEASUREMENT_INTERVAL_MS = 50;

    private final ReplicaState replica;
    private final DataDirectory directory;
    private final PartitionLog log;
    private final boolean isOffsetsTopic;

    private long backlogBytes;
    private long nextMeasurementMs = Long.MIN_VALUE;

    AppendSpace(ReplicaState replica) {
        this.replica = replica;
        this.directory = replica.getDirectory();
        this.log = replica.getLog();
        this.isOffsetsTopic = replica.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME);
    }

    /** Returns whether this log may receive records in a full directory. Consumers need it to read a full cluster. */
    public boolean usesReserve() {
        return isOffsetsTopic;
    }

    public boolean isAvailable() {
        if (directory.getHealth() == DirectoryHealth.FULL) {
            return isOffsetsTopic && directory.hasMostOfReserve();
        }
        return !exceedsBacklogLimit();
    }

    /** Returns whether a follower may have no stream for lack of space, and so must poll what lets it free some. */
    public boolean needsPolling() {
        return directory.getHealth() == DirectoryHealth.FULL || exceedsBacklogLimit();
    }

    /** A log writes nothing to its directory during a WAL bypass. */
    private boolean exceedsBacklogLimit() {
        if (directory.hasSpareSpace() || isOffsetsTopic || log.getBypass().isActive()) {
            return false;
        }
        RemoteLogStore store = replica.findRemoteStore();
        return (store != null && !store.isAvailable()) || getBacklogBytes() > directory.getBacklogLimitBytes();
    }

    /** Returns whether the backlog must be compacted now, so that it does not stop the log or keep it stopped. */
    public boolean needsCompaction() {
        return directory.getHealth() == DirectoryHealth.FULL
                || (!directory.hasSpareSpace() && getBacklogBytes() > directory.getBacklogLimitBytes() / 2);
    }

    private long getBacklogBytes() {
        long nowMs = replica.getShard().getTimeMs();
        if (nowMs >= nextMeasurementMs) {
            nextMeasurementMs = nowMs + MEASUREMENT_INTERVAL_MS;
            backlogBytes = measureBacklogBytes();
        }
        return backlogBytes;
    }

    private long measureBacklogBytes() {
        boolean isTiered = replica.findRemoteStore() != null;
        if (!isTiered && !replica.getTopic().config().isCompacted()) {
            return 0;
        }
        long lastStableOffset = log.getTransactionHistory().getLastStableOffset(Long.MAX_VALUE);
        return log.getRanges().listHeldRanges().stream()
                .filter(held -> isTiered ? awaitsEviction(held.range()) : awaitsCompaction(held))
                .mapToLong(held -> measureRangeBytes(held, lastStableOffset))
                .sum();
    }

    /**
     * Omits the stable prefix of the range that contains {@code lastStableOffset}. Only the end of an open transaction
     * lets that be freed, so counting it would make the transaction's batches wait for their own transaction. The log
     * store keeps the prefix small by rolling the segment.
     */
    private static long measureRangeBytes(HeldRange held, long lastStableOffset) {
        OffsetRange range = held.range();
        if (!range.containsOffset(lastStableOffset)) {
            return held.sizeBytes();
        }
        return Math.round((double) held.sizeBytes()
                * (range.endOffset() - lastStableOffset)
                / (range.endOffset() - range.startOffset()));
    }

    /** A range that the head records as lost is never evicted. */
    private boolean awaitsEviction(OffsetRange range) {
        RemoteHead head = log.getRemoteHead();
        return head == null
                || range.endOffset() > head.getEndOffset()
                || head.coversRange(range.startOffset(), range.endOffset());
    }

    private static boolean awaitsCompaction(HeldRange held) {
        return held.times().compaction().cleanOffset() < held.range().endOffset();
    }
}
