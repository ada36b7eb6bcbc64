package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.admission.StoredBatchSearch.Status;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.BatchReader;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;

/**
 * Scans the log for the original of a batch whose producer's row may be lost, and for that producer's last batch.
 * Evicted rows need no search; see {@link io.runflat.storage.ProducerHistory#findExpiredEndOffset}. Valid for one
 * leader epoch.
 *
 * <p>The original is below the last offset of the expired producers, and not before the first batch that has reached
 * its timestamp. For a batch that was created after the expiration, that range is empty.
 */
final class ExpiredBatchSearch {
    /**
     * A range of this size is scanned whatever its timestamps: for the predecessor, and for a retry whose timestamps
     * differ from the stored ones. The former only saves two attempts, so it is no reason to wait for the object store.
     */
    private static final long SMALL_RANGE_BYTES = 16 << 20;

    /** How far a client's clock may be ahead of a LogAppendTime. */
    private static final long CLOCK_SKEW_MS = 900_000;

    /**
     * Each sequence takes an offset. So a batch that is fewer offsets below the producer's last one is also less than
     * half of the sequence space behind it, and comparisons with it are not reversed by a wrap.
     */
    private static final long MAX_COMPARABLE_OFFSET_COUNT = 1 << 30;

    /** How the batch relates to the last one of its producer that the scan has read. */
    enum Order {
        /** The scan has read no such batch, or sequences between the two are missing. */
        UNKNOWN,
        NEXT_IN_SEQUENCE,
        /** The log has later sequences of the same producer epoch, or the same ones. */
        REPEATED,
        STALE_PRODUCER_EPOCH
    }

    final int leaderEpoch;
    private final PartitionLog log;
    private final BatchReader reader;
    private final long endOffset;
    private long scanOffset;
    private long readBytes;
    private boolean lookupPending;
    private Order order = Order.UNKNOWN;
    private boolean hasConflict;
    private Status status = Status.YIELDED;
    private long baseOffset;
    private long logAppendTimeMs;

    ExpiredBatchSearch(PartitionLog log, BatchReader reader, int leaderEpoch, long endOffset) {
        this.log = log;
        this.reader = reader;
        this.leaderEpoch = leaderEpoch;
        this.endOffset = endOffset;
    }

    /**
     * Skips the offsets that are too old for {@code batch}, and then runs {@code onComplete}, unless there is no need.
     */
    void skipOlderBatches(IncomingBatch batch, boolean hasLogAppendTime, Runnable onComplete) {
        // Every new producer starts at sequence 0.
        if (batch.identity.baseSequence() != 0
                && log.getRanges().estimateBytes(log.getStartOffset(), endOffset) <= SMALL_RANGE_BYTES
                && (hasLogAppendTime || !batch.profile.keepsTimestampsInRetries() || !hasRemoteOffsets())) {
            return;
        }
        long timestampMs = Math.min(
                RecordBatches.getBaseTimestamp(batch.source, batch.index),
                RecordBatches.getMaxTimestamp(batch.source, batch.index));
        lookupPending = true;
        reader.findBatchByTimestamp(timestampMs - (hasLogAppendTime ? CLOCK_SKEW_MS : 0), 0, lookup -> {
            scanOffset = switch (lookup) {
                case BatchLookup.Found(byte[] found) -> RecordBatches.getBaseOffset(Unpooled.wrappedBuffer(found), 0);
                case BatchLookup.NotFound _ -> endOffset;
                case BatchLookup.Failed _ -> 0;
            };
            lookupPending = false;
            onComplete.run();
        });
    }

    private boolean hasRemoteOffsets() {
        OffsetRange remote = log.getRanges().findRemoteRange(log.getStartOffset());
        return remote != null && remote.startOffset() < endOffset;
    }

    /** Returns whether the batch continues the last one of its producer that the scan has read. */
    boolean isNextInSequence() {
        return order == Order.NEXT_IN_SEQUENCE;
    }

    Order getOrder() {
        return order;
    }

    /** Returns whether the scan has read another batch that has some of the batch's sequences. */
    boolean hasConflict() {
        return hasConflict;
    }

    boolean isLookupPending() {
        return lookupPending;
    }

    long getBaseOffset() {
        return baseOffset;
    }

    long getLogAppendTimeMs() {
        return logAppendTimeMs;
    }

    /**
     * {@code batch} may be a later attempt than the one that started the search. Reads nothing unless {@code mayRead}.
     */
    Status resumeSearch(IncomingBatch batch, boolean mayRead) {
        long limitBytes = readBytes + StoredBatchSearch.MAX_BYTES_PER_TASK;
        while (status == Status.YIELDED && readBytes < limitBytes) {
            scanOffset = Math.max(scanOffset, log.getStartOffset());
            if (scanOffset >= endOffset || readBytes >= StoredBatchSearch.MAX_TOTAL_BYTES) {
                return Status.NOT_FOUND;
            }
            if (lookupPending || !mayRead) {
                return Status.READING;
            }
            long previousBytes = readBytes;
            ReadStatus readStatus = reader.read(
                    scanOffset, log.getEndOffset(), StoredBatchSearch.READ_BYTES, true, (source, index, length, _) -> {
                        readBytes += length;
                        for (int position = index; position < index + length; ) {
                            inspectBatch(batch, source, position);
                            position += RecordBatches.getSize(source, position);
                        }
                    });
            OffsetRange lost = readStatus == ReadStatus.LOST ? log.getDamage().findLostRange(scanOffset) : null;
            if (lost != null) {
                scanOffset = lost.endOffset();
            } else if (readBytes == previousBytes) {
                return readStatus == ReadStatus.PENDING ? Status.READING : Status.FAILED;
            }
        }
        return status;
    }

    private Order findOrder(BatchIdentity identity, short producerEpoch, int nextSequence) {
        if (identity.producerEpoch() < producerEpoch) {
            return Order.STALE_PRODUCER_EPOCH;
        }
        int comparison = identity.compareSequence(producerEpoch, nextSequence);
        if (comparison == 0) {
            return Order.NEXT_IN_SEQUENCE;
        }
        return comparison < 0 && endOffset - scanOffset < MAX_COMPARABLE_OFFSET_COUNT ? Order.REPEATED : Order.UNKNOWN;
    }

    /** A client that restarts its sequences starts at 0, so that batch needs the same timestamps. */
    private void inspectBatch(IncomingBatch batch, ByteBuf source, int index) {
        scanOffset = RecordBatches.getEndOffset(source, index);
        if (RecordBatches.getProducerId(source, index) != batch.identity.producerId()) {
            return;
        }
        short producerEpoch = RecordBatches.getProducerEpoch(source, index);
        int baseSequence = RecordBatches.getBaseSequence(source, index);
        int recordCount = RecordBatches.getLastOffsetDelta(source, index) + 1;
        order = findOrder(batch.identity, producerEpoch, baseSequence + recordCount);
        hasConflict |= order == Order.REPEATED
                && batch.identity.compareSequence(producerEpoch, baseSequence - batch.recordCount) > 0;
        if (producerEpoch != batch.identity.producerEpoch()
                || baseSequence != batch.identity.baseSequence()
                || recordCount != batch.recordCount) {
            return;
        }
        // A batch that compaction has shortened can only be compared by its header.
        boolean isOriginal = RecordBatches.getRecordCount(source, index) < batch.recordCount
                ? RecordBatches.getBaseTimestamp(source, index)
                        == RecordBatches.getBaseTimestamp(batch.source, batch.index)
                : StoredBatchSearch.hasSameContent(
                        batch,
                        source.slice(index, RecordBatches.getSize(source, index)),
                        batch.identity.baseSequence() != 0);
        if (isOriginal) {
            status = Status.SAME_CONTENT;
            baseOffset = RecordBatches.getBaseOffset(source, index);
            logAppendTimeMs = Decision.readLogAppendTime(source, index);
        }
    }
}
