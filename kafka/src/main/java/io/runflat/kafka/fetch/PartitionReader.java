package io.runflat.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.ReadRequester;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.AbortLookup;
import io.runflat.replication.PartitionError;
import io.runflat.replication.ReadBounds;
import io.runflat.replication.ReadablePartition;
import io.runflat.replication.Shard;
import io.runflat.storage.ReadStatus;
import java.util.Objects;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Checks fetch positions against their replicas and adds the batches to one shard's buffer of a response. */
final class PartitionReader implements BatchSink {
    enum Result {
        /** Nothing more is available until the replica's listener runs. */
        COMPLETE,
        /** More is available than the byte limits admit. */
        LIMITED,
        /** The replica's listener runs when it has the next batch. */
        PENDING,
        /** Like {@link #PENDING}, but {@link ColdReadAdmission} has admitted the read, or must be asked again. */
        COLD,
        /** The client must act on an error, a divergence, a preferred replica or a position above the log end. */
        FAILED
    }

    /** Bounds the aborted batches of one read, which no byte limit counts. */
    private static final int MAX_SKIPPED_BYTES = 1 << 20;

    private final RecordBuffer buffer;
    private final RackRouter rackRouter;
    private final ColdReadAdmission admission;
    private final ClientMemoryBudget memory;
    private @Nullable FetchSessionPartition target;
    private int targetEpoch;

    /** Null unless the target's isolation level is {@code read_committed}. */
    private @Nullable AbortLookup aborts;

    /**
     * Where the target's read ends. It is lowered to the end of {@link #aborts}, and once {@link #skippedBytes} reaches
     * {@link #skipLimitBytes}.
     */
    private long limitOffset;

    private int skippedBytes;
    private int skipLimitBytes;

    PartitionReader(
            RecordBuffer buffer, RackRouter rackRouter, ColdReadAdmission admission, ClientMemoryBudget memory) {
        this.admission = admission;
        this.memory = memory;
        this.rackRouter = rackRouter;
        this.buffer = buffer;
    }

    /** Returns the size of the aborted batches that this request has passed. */
    int getSkippedBytes() {
        return skippedBytes;
    }

    @Override
    public ReadRequester getRequester() {
        return admission;
    }

    /**
     * Reads until the buffer has {@code limitBytes}. With {@code allowsOversize}, its first batch may exceed all
     * limits.
     */
    Result readPartition(
            Shard shard,
            FetchSessionPartition partition,
            @Nullable ReadablePartition replica,
            int limitBytes,
            boolean allowsOversize) {
        if (partition.hasFailed()) {
            return Result.FAILED;
        }
        if (replica == null) {
            return failPartition(partition, Errors.NOT_LEADER_OR_FOLLOWER);
        }
        FetchPartition position = partition.getPosition();
        Errors error = Partitions.checkLeader(replica, position.currentLeaderEpoch());
        if (error == Errors.NOT_LEADER_OR_FOLLOWER && replica.canServeFollowerReads(rackRouter.getClientRack())) {
            return readAsFollower(partition, replica, limitBytes, allowsOversize);
        }
        if (error != Errors.NONE) {
            if (replica.isClosed() || !replica.isLeadershipExpected()) {
                return failPartition(partition, error);
            }
            CodeProbes.recordHit("kafka.fetch_waits_for_leadership");
            partition.markUnverified();
            return Result.COMPLETE;
        }
        partition.recordLeaderRead();
        ReadBounds bounds = replica.getReadBounds();
        partition.setBounds(bounds);
        if (position.fetchOffset() < Math.max(bounds.logStartOffset(), 0)) {
            partition.setBelowLogStartError();
            return Result.FAILED;
        }
        if (position.fetchOffset() < replica.getLogStartOffset()) {
            // An election could still undo this deletion.
            CodeProbes.recordHit("kafka.fetch_waits_for_log_start");
            replica.recordLogStartWait();
            return Result.COMPLETE;
        }
        LogPosition divergence = findDivergence(partition, replica);
        if (divergence != null) {
            partition.setDivergingEpoch(divergence.epoch(), divergence.offset());
            return Result.FAILED;
        }
        if (bounds.hasHighWatermark() && partition.getReadOffset() > replica.getLogEndOffset()) {
            // ResultVerifier decides on OFFSET_OUT_OF_RANGE, since a later leader may have that offset.
            return Result.FAILED;
        }
        int followerId =
                partition.getRecordBytes() == 0 ? rackRouter.selectFollower(shard, replica) : PartitionInfo.NO_BROKER;
        if (followerId != PartitionInfo.NO_BROKER) {
            CodeProbes.recordHit("kafka.fetch_redirected");
            partition.setPreferredReplica(followerId);
            return Result.FAILED;
        }
        return readBatches(partition, replica, limitBytes, allowsOversize);
    }

    /**
     * A response has a gap batch only instead of records: KafkaJS ignores gap batches, and kafka-go fails on two in a
     * row.
     */
    @Override
    public void acceptBatches(ByteBuf source, int index, int length, long endOffset) {
        FetchSessionPartition partition = Objects.requireNonNull(target);
        int endIndex = index + length;
        int runIndex = index;
        for (int next = index; next < endIndex; next += RecordBatches.getSize(source, next)) {
            if (RecordBatches.isGap(source, next) || (aborts != null && isHidden(aborts, source, next))) {
                long baseOffset = RecordBatches.getBaseOffset(source, next);
                if (runIndex < next) {
                    buffer.addBatches(source, runIndex, next - runIndex, partition.extendRecords(baseOffset));
                }
                if (aborts != null && baseOffset >= limitOffset) {
                    return;
                }
                partition.skipGap(new FetchSessionPartition.Gap(
                        RecordBatches.getLeaderEpoch(source, next),
                        baseOffset,
                        RecordBatches.getEndOffset(source, next),
                        RecordBatches.getProducerId(source, next),
                        targetEpoch));
                runIndex = next + RecordBatches.getSize(source, next);
                if (!RecordBatches.isGap(source, next)) {
                    skippedBytes += runIndex - next;
                    limitOffset = skippedBytes < skipLimitBytes ? limitOffset : partition.getReadOffset();
                }
            }
        }
        if (runIndex < endIndex) {
            buffer.addBatches(source, runIndex, endIndex - runIndex, partition.extendRecords(endOffset));
        }
    }

    /** Returns whether {@code read_committed} excludes the batch. */
    private boolean isHidden(AbortLookup lookup, ByteBuf source, int index) {
        return RecordBatches.getBaseOffset(source, index) >= limitOffset || lookup.isAborted(source, index);
    }

    /**
     * Only the leader may reset or truncate a client's position, so a follower redirects the client whenever it cannot
     * verify the position.
     */
    private Result readAsFollower(
            FetchSessionPartition partition, ReadablePartition replica, int limitBytes, boolean allowsOversize) {
        partition.recordFollowerRead();
        long offset = partition.getReadOffset();
        if (partition.getPosition().fetchOffset() < replica.getLogStartOffset()
                || offset > replica.getLogEndOffset()
                || findDivergence(partition, replica) != null) {
            partition.discardRecords();
            return failPartition(partition, Errors.NOT_LEADER_OR_FOLLOWER);
        }
        // The client can be ahead of the high watermark that this replica has learned.
        ReadBounds bounds = replica.getReadBounds();
        partition.setBounds(offset <= bounds.highWatermark() ? bounds : bounds.removeHighWatermark());
        return readBatches(partition, replica, limitBytes, allowsOversize);
    }

    /** Returns where the log stops agreeing with what the client has read, or null if it does not. */
    private static @Nullable LogPosition findDivergence(FetchSessionPartition partition, ReadablePartition replica) {
        FetchPartition position = partition.getPosition();
        LogPosition epochEnd =
                partition.getRecordBytes() == 0 ? Partitions.findEpochEnd(replica, position.lastFetchedEpoch()) : null;
        return epochEnd != null
                        && (epochEnd.epoch() < position.lastFetchedEpoch()
                                || epochEnd.offset() < position.fetchOffset())
                ? epochEnd
                : null;
    }

    private Result readBatches(
            FetchSessionPartition partition, ReadablePartition replica, int limitBytes, boolean allowsOversize) {
        target = partition;
        targetEpoch = replica.getInfo().leaderEpoch();
        partition.skipKnownGaps(targetEpoch);
        skipLimitBytes = Math.min(skippedBytes + MAX_SKIPPED_BYTES, FetchOperation.MAX_RESPONSE_BYTES);
        long endOffset = partition.getReadLimit(replica);
        limitOffset = endOffset;
        while (partition.getReadOffset() < limitOffset) {
            int bufferBytes = buffer.getSizeBytes();
            int maxBytes =
                    Math.min(limitBytes - bufferBytes - admission.getReservedBytes(), partition.getRemainingBytes());
            boolean isResponseEmpty = allowsOversize && bufferBytes == 0;
            boolean allowsOversizedBatch =
                    isResponseEmpty || (admission.mayExceedLimits(partition) && !memory.hasReachedMultiple(2));
            if (maxBytes < RecordBatches.HEADER_SIZE && !allowsOversizedBatch) {
                return Result.LIMITED;
            }
            long offset = partition.getReadOffset();
            admission.startRead(
                    partition, limitBytes - bufferBytes - skippedBytes, isResponseEmpty && skippedBytes == 0);
            admission.setScan(true);
            aborts = partition.readsCommitted() ? replica.lookUpAborts(offset, admission) : null;
            admission.setScan(false);
            ReadStatus status = aborts == null ? ReadStatus.OK : aborts.status();
            if (status == ReadStatus.OK) {
                limitOffset = aborts == null ? limitOffset : Math.min(limitOffset, aborts.endOffset());
                status = replica.read(offset, Math.max(maxBytes, 0), allowsOversizedBatch, this);
            }
            if (status == ReadStatus.PENDING) {
                return classifyPendingRead(partition);
            }
            if (status != ReadStatus.OK && replica.checkLeader(ReadablePartition.ANY_EPOCH) != PartitionError.NONE) {
                return failPartition(partition, Errors.NOT_LEADER_OR_FOLLOWER);
            }
            if (status == ReadStatus.FAILED) {
                return failPartition(partition, Errors.KAFKA_STORAGE_ERROR);
            }
            if (status == ReadStatus.LOST) {
                return failPartition(partition, Errors.CORRUPT_MESSAGE);
            }
            if (partition.getReadOffset() == offset) {
                return Result.LIMITED;
            }
            admission.cancelReads(partition);
        }
        return limitOffset < endOffset ? Result.LIMITED : Result.COMPLETE;
    }

    private Result classifyPendingRead(FetchSessionPartition partition) {
        if (!admission.wasAsked()) {
            return Result.PENDING;
        }
        admission.recordPendingRead();
        return admission.findDeferringSource() != null && partition.hasRecords() ? Result.LIMITED : Result.COLD;
    }

    private static Result failPartition(FetchSessionPartition partition, Errors error) {
        partition.setError(error);
        return Result.FAILED;
    }
}
