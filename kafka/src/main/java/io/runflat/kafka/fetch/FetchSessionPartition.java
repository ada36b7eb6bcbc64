package io.runflat.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ControlBatches;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.replication.ReadBounds;
import io.runflat.replication.ReadablePartition;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One partition of a session: the client's position and the result of the current request. Owned like its session. */
final class FetchSessionPartition {
    static final long UNKNOWN_OFFSET = -1;

    /**
     * A gap batch or a skipped aborted batch, and the leader epoch of the replica when it was read.
     *
     * @param producerId that of the aborted batch, or {@link RecordBatches#NO_PRODUCER_ID}
     */
    record Gap(int batchEpoch, long baseOffset, long endOffset, long producerId, int replicaEpoch) {}

    private final TopicReference topic;
    private final @Nullable PartitionId partitionId;
    private FetchPartition position;
    private long requestNumber;
    private boolean removed;

    /** Set by the partition's shard when it first reads the partition. */
    private ShardReader.@Nullable Subscription subscription;

    /** Whether the last read found a serving replica in {@code position}'s epoch and no error. */
    private boolean verified;

    private long highWatermark = UNKNOWN_OFFSET;
    private long lastStableOffset = UNKNOWN_OFFSET;
    private long logStartOffset = UNKNOWN_OFFSET;
    private boolean readsCommitted;
    private boolean offsetsUnreported = true;
    private @Nullable FetchResult result;
    private @Nullable BufferedRecords records;
    private long readOffset;

    /**
     * The last of the gaps that start at the fetch offset. It outlasts a request for a client that ignores empty
     * batches and repeats that offset.
     */
    private @Nullable Gap leadingGap;

    private boolean wasReadAsFollower;

    /** Whether the client got NOT_LEADER_OR_FOLLOWER since this broker last served it as the leader. */
    private boolean wasRejected;

    /** {@code partitionId} is null if the partition does not exist or the client may not read it. */
    FetchSessionPartition(TopicReference topic, @Nullable PartitionId partitionId, FetchPartition position) {
        this.topic = topic;
        this.partitionId = partitionId;
        this.position = position;
    }

    TopicReference getTopic() {
        return topic;
    }

    @Nullable
    PartitionId getPartitionId() {
        return partitionId;
    }

    FetchPartition getPosition() {
        return position;
    }

    void setPosition(FetchPartition newPosition) {
        verified &= newPosition.currentLeaderEpoch() == position.currentLeaderEpoch();
        if (newPosition.fetchOffset() != position.fetchOffset()) {
            leadingGap = null;
        }
        position = newPosition;
    }

    /** Returns whether the isolation level is {@code read_committed}. */
    boolean readsCommitted() {
        return readsCommitted;
    }

    void setReadsCommitted(boolean isCommitted) {
        if (readsCommitted != isCommitted) {
            readsCommitted = isCommitted;
            verified = false;
            leadingGap = null;
        }
    }

    /** Returns the offset up to which the client may read from {@code replica}. */
    long getReadLimit(ReadablePartition replica) {
        return readsCommitted ? replica.getStableOffset() : replica.getHighWatermark();
    }

    /** The offset that the result reports as the end of the readable records. */
    private long getReportedEndOffset() {
        return readsCommitted ? lastStableOffset : highWatermark;
    }

    /** The last request that submitted this partition. */
    long getRequestNumber() {
        return requestNumber;
    }

    void setRequestNumber(long requestNumber) {
        this.requestNumber = requestNumber;
    }

    boolean isRemoved() {
        return removed;
    }

    void markRemoved() {
        removed = true;
    }

    ShardReader.@Nullable Subscription getSubscription() {
        return subscription;
    }

    void setSubscription(ShardReader.Subscription subscription) {
        this.subscription = subscription;
    }

    /** Returns whether the client has read everything, so that no read is needed until the replica's listener runs. */
    boolean isIdle() {
        return verified && getReportedEndOffset() != UNKNOWN_OFFSET && position.fetchOffset() == getReportedEndOffset();
    }

    /** Starts this request's result, unless it exists, and adds the partition to {@code visitedPartitions}. */
    void openResult(List<FetchSessionPartition> visitedPartitions) {
        if (result == null) {
            result = new FetchResult(position.partition());
            readOffset = position.fetchOffset();
            visitedPartitions.add(this);
        }
    }

    void recordLeaderRead() {
        wasRejected = false;
    }

    void recordFollowerRead() {
        wasReadAsFollower = true;
    }

    void recordRejection() {
        wasRejected = true;
    }

    /**
     * Returns whether the client has shown that it has this broker as its preferred replica, whatever its metadata
     * says.
     */
    boolean isPreferredByClient() {
        return wasReadAsFollower || wasRejected;
    }

    long getReadOffset() {
        return readOffset;
    }

    int getRecordBytes() {
        return records == null ? 0 : records.getSizeBytes();
    }

    /** Returns what the partition's byte limit still admits. */
    int getRemainingBytes() {
        return Math.max(position.partitionMaxBytes(), 0) - getRecordBytes();
    }

    /** Returns whether the result has records, or has skipped gaps. */
    boolean hasRecords() {
        return result != null && readOffset > position.fetchOffset();
    }

    /** Returns whether the result tells the client that no further record is committed. */
    boolean hasReachedEnd() {
        long endOffset = lastStableOffset == UNKNOWN_OFFSET ? highWatermark : getReportedEndOffset();
        return endOffset != UNKNOWN_OFFSET && readOffset >= endOffset;
    }

    /** Continues after offsets that have no records. */
    void skipGap(Gap gap) {
        readOffset = gap.endOffset();
        if (records == null) {
            leadingGap = gap;
        }
    }

    /**
     * Continues after the gaps that earlier requests for this fetch offset have read. A forced election may reuse their
     * offsets, so {@code replicaEpoch} must not have changed.
     */
    void skipKnownGaps(int replicaEpoch) {
        if (leadingGap != null && leadingGap.replicaEpoch() == replicaEpoch) {
            readOffset = Math.max(readOffset, leadingGap.endOffset());
        }
    }

    /** Withdraws what this request has read. */
    void discardRecords() {
        markUnverified();
        records = null;
        leadingGap = null;
        readOffset = position.fetchOffset();
    }

    /** Returns the destination of batches that end at {@code endOffset}. */
    BufferedRecords extendRecords(long endOffset) {
        readOffset = endOffset;
        if (records == null) {
            records = new BufferedRecords();
        }
        return records;
    }

    void setBounds(ReadBounds bounds) {
        verified = true;
        offsetsUnreported |= bounds.highWatermark() != highWatermark
                || bounds.lastStableOffset() != lastStableOffset
                || bounds.logStartOffset() != logStartOffset;
        lastStableOffset = bounds.lastStableOffset();
        highWatermark = bounds.highWatermark();
        logStartOffset = bounds.logStartOffset();
    }

    /** Makes the partition count as not idle until its next read. */
    void requireRead() {
        verified = false;
    }

    /** Makes the next request read the partition again, and withholds offsets that may be stale. */
    void markUnverified() {
        verified = false;
        highWatermark = UNKNOWN_OFFSET;
        lastStableOffset = UNKNOWN_OFFSET;
    }

    /** Records that were already read are committed, so they are returned and the error waits for the next request. */
    void setError(Errors error) {
        markUnverified();
        if (result != null && records == null) {
            result.error = error;
        }
    }

    void setDivergingEpoch(int epoch, long endOffset) {
        verified = false;
        if (result != null) {
            result.divergingEpoch = epoch;
            result.divergingEndOffset = endOffset;
        }
    }

    /**
     * librdkafka resets its position only if it is not above the high watermark, or if it takes the broker for the
     * leader.
     */
    void setBelowLogStartError() {
        long knownHighWatermark = highWatermark;
        long knownStableOffset = lastStableOffset;
        discardRecords();
        setError(Errors.OFFSET_OUT_OF_RANGE);
        highWatermark = knownHighWatermark;
        lastStableOffset = knownStableOffset;
    }

    void setPreferredReplica(int brokerId) {
        markUnverified();
        if (result != null) {
            result.preferredReplicaId = brokerId;
        }
    }

    /**
     * Returns whether this request's result is an error, a divergence or a preferred replica, which the client needs at
     * once.
     */
    boolean hasFailed() {
        return result != null
                && (result.error != Errors.NONE || result.divergingEpoch >= 0 || result.preferredReplicaId >= 0);
    }

    /**
     * Ends the request for this partition. Returns null if nothing changed and {@code required} is false.
     *
     * <p>A result that has passed only gaps gets one batch that moves the client's own position behind them. A
     * partition that waits for its data reports no new offsets: after an empty result, the Java client 3 removes it
     * from the session, and so from its position in the queue.
     *
     * @param usesControlBatch whether that batch is a control batch also for offsets that compaction has removed
     */
    @Nullable
    FetchResult takeResult(boolean required, boolean usesControlBatch) {
        FetchResult data = null;
        boolean hasOnlyGaps = records == null && hasRecords() && !hasFailed();
        if (leadingGap != null && hasOnlyGaps) {
            records = createGapRecords(leadingGap, usesControlBatch);
        }
        boolean waitsForData = result != null && readOffset < getReportedEndOffset();
        if (required || (offsetsUnreported && !waitsForData) || records != null || hasFailed()) {
            offsetsUnreported = false;
            data = result == null ? new FetchResult(position.partition()) : result;
            data.highWatermark = highWatermark;
            data.lastStableOffset = lastStableOffset;
            data.logStartOffset = logStartOffset;
            data.records = records;
        }
        result = null;
        records = null;
        return data;
    }

    /**
     * librdkafka doubles its fetch size for each result that has only empty batches, and fails at 1 GiB. KafkaJS
     * ignores them. A control batch at the gap's last offset advances both, and ends nothing, because no response lists
     * aborted transactions.
     */
    private static BufferedRecords createGapRecords(Gap gap, boolean usesControlBatch) {
        ByteBuf batch = Unpooled.buffer(ControlBatches.SIZE);
        if (gap.producerId() == RecordBatches.NO_PRODUCER_ID && !usesControlBatch) {
            RecordBatches.writeEmptyBatch(
                    batch, gap.batchEpoch(), gap.baseOffset(), Math.toIntExact(gap.endOffset() - gap.baseOffset()));
        } else {
            ControlBatches.writeBatch(
                    batch,
                    gap.producerId(),
                    /* producerEpoch= */ (short) 0,
                    /* isCommit= */ false,
                    ControlBatches.NO_NUMBER,
                    ControlBatches.NO_OFFSET,
                    /* timestampMs= */ 0);
            RecordBatches.setPosition(batch, 0, gap.batchEpoch(), gap.endOffset() - 1);
        }
        BufferedRecords gapRecords = new BufferedRecords();
        gapRecords.addRange(batch, 0, batch.readableBytes());
        return gapRecords;
    }
}
