package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.BatchSink;
import io.runflat.common.RecordBatches;
import io.runflat.replication.BatchIdentity;
import io.runflat.storage.BatchReader;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerHistory;
import io.runflat.storage.ReadStatus;

/**
 * Finds the stored batch that has an incoming batch's sequence, and compares their content. Valid for one leader epoch.
 *
 * <p>A producer's sequences ascend with the offset. So the search probes backwards from the log end in doubling steps
 * and then bisects. Each probe scans forward to the producer's next batch.
 */
final class StoredBatchSearch implements BatchSink {
    static final long UNKNOWN_OFFSET = -1;

    static final int READ_BYTES = 64 * 1024;
    static final long MAX_BYTES_PER_TASK = 1 << 20;
    static final long MAX_TOTAL_BYTES = 1 << 30;
    private static final long FIRST_STEP = 16;
    private static final long NO_PROBE = -1;

    enum Status {
        /** Resume in a later task. */
        YIELDED,
        /** Resume when the log has completed a read. */
        READING,
        /** The log cannot be read now. */
        FAILED,
        /** The batch was deleted, compacted or lost, never existed, or is too far from the producer's other batches. */
        NOT_FOUND,
        OTHER_CONTENT,
        SAME_CONTENT
    }

    final int leaderEpoch;
    private final PartitionLog log;
    private final BatchReader reader;
    private final IncomingBatch batch;
    private final boolean isOffsetKnown;

    /** The stored batch, if there is one, has an offset in {@code [lowOffset, highOffset)}. */
    private long lowOffset;

    private long highOffset;
    private long step = FIRST_STEP;
    private long probeOffset = NO_PROBE;
    private long scanOffset;
    private long readBytes;
    private Status status = Status.YIELDED;
    private long baseOffset;
    private long logAppendTimeMs = Decision.NO_TIMESTAMP;

    /** {@code knownOffset} is the stored batch's base offset, or {@link #UNKNOWN_OFFSET}. */
    StoredBatchSearch(PartitionLog log, BatchReader reader, IncomingBatch batch, long knownOffset, int leaderEpoch) {
        this.log = log;
        this.reader = reader;
        this.batch = batch;
        this.leaderEpoch = leaderEpoch;
        this.isOffsetKnown = knownOffset != UNKNOWN_OFFSET;
        this.lowOffset = isOffsetKnown ? knownOffset + batch.recordCount - 1 : 0;
        this.highOffset = isOffsetKnown ? lowOffset + 1 : log.getEndOffset();
    }

    long getBaseOffset() {
        return baseOffset;
    }

    long getLogAppendTimeMs() {
        return logAppendTimeMs;
    }

    Status resumeSearch() {
        long limitBytes = readBytes + MAX_BYTES_PER_TASK;
        while (status == Status.YIELDED && readBytes < limitBytes) {
            lowOffset = Math.max(lowOffset, log.getStartOffset());
            if (lowOffset >= highOffset || readBytes >= MAX_TOTAL_BYTES) {
                status = Status.NOT_FOUND;
                break;
            }
            if (probeOffset < lowOffset) {
                probeOffset = Math.max(highOffset - step, lowOffset + (highOffset - lowOffset) / 2);
                scanOffset = probeOffset;
                step = Math.min(2 * step, highOffset);
            }
            long previousBytes = readBytes;
            ReadStatus readStatus = reader.read(scanOffset, log.getEndOffset(), READ_BYTES, true, this);
            if (readStatus == ReadStatus.LOST) {
                status = Status.NOT_FOUND;
            } else if (readBytes == previousBytes) {
                return readStatus == ReadStatus.PENDING ? Status.READING : Status.FAILED;
            }
        }
        return status;
    }

    @Override
    public void acceptBatches(ByteBuf source, int index, int length, long endOffset) {
        readBytes += length;
        for (int position = index; position < index + length && probeOffset != NO_PROBE; ) {
            inspectBatch(source, position);
            position += RecordBatches.getSize(source, position);
        }
    }

    private void inspectBatch(ByteBuf source, int index) {
        scanOffset = RecordBatches.getEndOffset(source, index);
        if (RecordBatches.getProducerId(source, index) == batch.identity.producerId()) {
            int order = batch.identity.compareSequence(
                    RecordBatches.getProducerEpoch(source, index), RecordBatches.getBaseSequence(source, index));
            if (order == 0
                    && RecordBatches.getRecordCount(source, index) <= RecordBatches.getLastOffsetDelta(source, index)) {
                status = Status.NOT_FOUND;
                logAppendTimeMs = Decision.readLogAppendTime(source, index);
            } else if (order == 0) {
                compareContent(source.slice(index, RecordBatches.getSize(source, index)));
            } else if (order > 0) {
                lowOffset = scanOffset;
            } else {
                highOffset = probeOffset;
            }
            probeOffset = NO_PROBE;
        } else if (scanOffset >= highOffset) {
            highOffset = probeOffset;
            probeOffset = NO_PROBE;
        }
    }

    /**
     * Clients that assign new timestamps for a retry send one batch at a time. So a batch that is older than the
     * remembered ones is a retry only if its timestamps are the same too. So is a batch at sequence 0 that has a
     * successor.
     */
    private void compareContent(ByteBuf stored) {
        boolean isSame = !isRestartedSequence(stored) && hasSameContent(batch, stored, isOffsetKnown);
        status = isSame ? Status.SAME_CONTENT : Status.OTHER_CONTENT;
        baseOffset = RecordBatches.getBaseOffset(stored, 0);
        logAppendTimeMs = Decision.readLogAppendTime(stored, 0);
    }

    private boolean isRestartedSequence(ByteBuf stored) {
        BatchIdentity identity = batch.identity;
        return identity.baseSequence() == 0
                && RecordBatches.getBaseTimestamp(stored, 0)
                        != RecordBatches.getBaseTimestamp(batch.source, batch.index)
                && log.getProducerHistory()
                                .classifyBatch(identity.producerId(), identity.producerEpoch(), batch.recordCount, 1)
                        != ProducerHistory.NEXT_IN_SEQUENCE;
    }

    /**
     * {@code stored} holds one batch at index 0. With {@code mayBeRebuilt}, a retry may have another encoding, and
     * other timestamps unless its client keeps them.
     */
    static boolean hasSameContent(IncomingBatch batch, ByteBuf stored, boolean mayBeRebuilt) {
        ByteBuf incoming = batch.source.slice(batch.index, batch.length);
        int headerSize = RecordBatches.HEADER_SIZE;
        boolean hasSameBytes = stored.readableBytes() == batch.length
                && ByteBufUtil.equals(stored, headerSize, incoming, headerSize, batch.length - headerSize);
        boolean hasSameTimestamp =
                RecordBatches.getBaseTimestamp(stored, 0) == RecordBatches.getBaseTimestamp(incoming, 0);
        if (!mayBeRebuilt) {
            return hasSameTimestamp && hasSameBytes;
        }
        return (hasSameTimestamp || !batch.profile.keepsTimestampsInRetries())
                && (hasSameBytes
                        || (batch.length <= batch.maxComparedBytes && batch.support.haveSameRecords(incoming, stored)));
    }
}
