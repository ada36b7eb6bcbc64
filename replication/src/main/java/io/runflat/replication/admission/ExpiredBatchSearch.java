package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.replication.admission.StoredBatchSearch.Status;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;

/**
 * Scans the log for the original or the predecessor of a batch whose producer may have expired. Valid for one leader
 * epoch.
 *
 * <p>The original is below the last offset of the expired producers, and not before the first batch that has reached
 * its timestamp. For a batch that was created after the expiration, that range is empty.
 */
final class ExpiredBatchSearch {
    /**
     * A range of this size is scanned whatever its timestamps: for the predecessor, and for a retry with new
     * timestamps.
     */
    private static final long SMALL_RANGE_BYTES = 16 << 20;

    /** How far a client's clock may be ahead of a LogAppendTime. */
    private static final long CLOCK_SKEW_MS = 900_000;

    final int leaderEpoch;
    private final PartitionLog log;
    private final long endOffset;
    private long scanOffset;
    private long readBytes;
    private boolean lookupPending;
    private boolean nextInSequence;
    private Status status = Status.YIELDED;
    private long baseOffset;
    private long logAppendTimeMs;

    ExpiredBatchSearch(PartitionLog log, int leaderEpoch, long endOffset) {
        this.log = log;
        this.leaderEpoch = leaderEpoch;
        this.endOffset = endOffset;
    }

    /**
     * Skips the offsets that are too old for {@code batch}, and then runs {@code onComplete}, unless there is no need.
     */
    void skipOlderBatches(IncomingBatch batch, boolean hasLogAppendTime, Runnable onComplete) {
        // Every new producer starts at sequence 0.
        if (batch.identity.baseSequence() != 0
                && log.getRanges().estimateBytes(log.getStartOffset(), endOffset) <= SMALL_RANGE_BYTES) {
            return;
        }
        long timestampMs = Math.min(
                RecordBatches.getBaseTimestamp(batch.source, batch.index),
                RecordBatches.getMaxTimestamp(batch.source, batch.index));
        lookupPending = true;
        log.findBatchByTimestamp(timestampMs - (hasLogAppendTime ? CLOCK_SKEW_MS : 0), 0, lookup -> {
            scanOffset = switch (lookup) {
                case BatchLookup.Found(byte[] found) -> RecordBatches.getBaseOffset(Unpooled.wrappedBuffer(found), 0);
                case BatchLookup.NotFound _ -> endOffset;
                case BatchLookup.Failed _ -> 0;
            };
            lookupPending = false;
            onComplete.run();
        });
    }

    /** Returns whether the batch continues the last one of its producer that the scan has read. */
    boolean isNextInSequence() {
        return nextInSequence;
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
            ReadStatus readStatus = log.read(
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

    /** A client that restarts its sequences starts at 0, so that batch needs the same timestamps. */
    private void inspectBatch(IncomingBatch batch, ByteBuf source, int index) {
        scanOffset = RecordBatches.getEndOffset(source, index);
        if (RecordBatches.getProducerId(source, index) != batch.identity.producerId()) {
            return;
        }
        short producerEpoch = RecordBatches.getProducerEpoch(source, index);
        int baseSequence = RecordBatches.getBaseSequence(source, index);
        int recordCount = RecordBatches.getLastOffsetDelta(source, index) + 1;
        nextInSequence = batch.identity.baseSequence() >= 0
                && batch.identity.compareSequence(producerEpoch, baseSequence + recordCount) == 0;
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
