package io.runflat.common;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Accessors for the header of a version 2 record batch that starts at {@code index} of a buffer. */
public final class RecordBatches {
    public static final int HEADER_SIZE = 61;
    public static final long NO_PRODUCER_ID = -1;
    public static final byte MAGIC = 2;

    private static final int BASE_OFFSET = 0;
    private static final int LENGTH = 8;
    private static final int LEADER_EPOCH = 12;
    private static final int MAGIC_INDEX = 16;
    private static final int CHECKSUM = 17;
    private static final int ATTRIBUTES = 21;
    private static final int LAST_OFFSET_DELTA = 23;
    private static final int BASE_TIMESTAMP = 27;
    private static final int MAX_TIMESTAMP = 35;
    private static final int PRODUCER_ID = 43;
    private static final int PRODUCER_EPOCH = 51;
    private static final int BASE_SEQUENCE = 53;
    private static final int RECORD_COUNT = 57;

    public static final short LOG_APPEND_TIME_FLAG = 0x08;

    public static final short TRANSACTIONAL_FLAG = 0x10;
    public static final short CONTROL_FLAG = 0x20;

    private static final int NO_SEQUENCE = -1;

    /** An attribute that Kafka does not define and that no producer can set. */
    private static final short PLACEHOLDER_FLAG = 0x4000;

    /** The batch at {@code index} is valid only during the call. */
    public interface BatchHandler {
        /** Returns whether to continue. */
        boolean handleBatch(ByteBuf buffer, int index);
    }

    private RecordBatches() {}

    /** The size of the whole batch, header included. */
    public static int getSize(ByteBuf buffer, int index) {
        return LEADER_EPOCH + buffer.getInt(index + LENGTH);
    }

    public static long getBaseOffset(ByteBuf buffer, int index) {
        return buffer.getLong(index + BASE_OFFSET);
    }

    /** The offset after the last record. */
    public static long getEndOffset(ByteBuf buffer, int index) {
        return getBaseOffset(buffer, index) + getLastOffsetDelta(buffer, index) + 1;
    }

    public static int getLeaderEpoch(ByteBuf buffer, int index) {
        return buffer.getInt(index + LEADER_EPOCH);
    }

    public static byte getMagic(ByteBuf buffer, int index) {
        return buffer.getByte(index + MAGIC_INDEX);
    }

    public static int getChecksum(ByteBuf buffer, int index) {
        return buffer.getInt(index + CHECKSUM);
    }

    public static short getAttributes(ByteBuf buffer, int index) {
        return buffer.getShort(index + ATTRIBUTES);
    }

    public static int getLastOffsetDelta(ByteBuf buffer, int index) {
        return buffer.getInt(index + LAST_OFFSET_DELTA);
    }

    public static long getBaseTimestamp(ByteBuf buffer, int index) {
        return buffer.getLong(index + BASE_TIMESTAMP);
    }

    public static long getMaxTimestamp(ByteBuf buffer, int index) {
        return buffer.getLong(index + MAX_TIMESTAMP);
    }

    public static long getProducerId(ByteBuf buffer, int index) {
        return buffer.getLong(index + PRODUCER_ID);
    }

    public static short getProducerEpoch(ByteBuf buffer, int index) {
        return buffer.getShort(index + PRODUCER_EPOCH);
    }

    public static int getBaseSequence(ByteBuf buffer, int index) {
        return buffer.getInt(index + BASE_SEQUENCE);
    }

    public static int getRecordCount(ByteBuf buffer, int index) {
        return buffer.getInt(index + RECORD_COUNT);
    }

    /** Sets the two fields that the leader assigns. The batch checksum covers neither. */
    public static void setPosition(ByteBuf buffer, int index, int leaderEpoch, long baseOffset) {
        buffer.setLong(index + BASE_OFFSET, baseOffset);
        buffer.setInt(index + LEADER_EPOCH, leaderEpoch);
    }

    /** Sets both fields and recomputes the checksum. */
    public static void setAttributesAndMaxTimestamp(ByteBuf buffer, int index, short attributes, long maxTimestamp) {
        buffer.setShort(index + ATTRIBUTES, attributes);
        buffer.setLong(index + MAX_TIMESTAMP, maxTimestamp);
        buffer.setInt(index + CHECKSUM, computeChecksum(buffer, index));
    }

    /**
     * Adapts the header to the records that follow it up to the writer index of {@code batch}. Keeps the offset range.
     */
    public static void setRecords(ByteBuf batch, int recordCount, long maxTimestamp) {
        batch.setInt(LENGTH, batch.writerIndex() - LEADER_EPOCH).setInt(RECORD_COUNT, recordCount);
        setAttributesAndMaxTimestamp(batch, 0, getAttributes(batch, 0), maxTimestamp);
    }

    /** Returns whether the maximum timestamp is the broker's, and applies to all records. */
    public static boolean hasLogAppendTime(ByteBuf buffer, int index) {
        return (getAttributes(buffer, index) & LOG_APPEND_TIME_FLAG) != 0;
    }

    public static void setLogAppendTime(ByteBuf buffer, int index, long timestampMs) {
        setAttributesAndMaxTimestamp(
                buffer, index, (short) (getAttributes(buffer, index) | LOG_APPEND_TIME_FLAG), timestampMs);
    }

    /** Returns whether the batch is part of a transaction or ends one. */
    public static boolean isTransactional(ByteBuf buffer, int index) {
        return (getAttributes(buffer, index) & TRANSACTIONAL_FLAG) != 0;
    }

    /** Returns whether the batch ends a transaction, and has the size that {@link ControlBatches} requires. */
    public static boolean isControl(ByteBuf buffer, int index) {
        return (getAttributes(buffer, index) & CONTROL_FLAG) != 0 && getSize(buffer, index) == ControlBatches.SIZE;
    }

    /** Fills the zeroed header of a control batch whose record follows it. */
    static void setControlHeader(ByteBuf buffer, int index, long producerId, short producerEpoch, long timestampMs) {
        buffer.setInt(index + LENGTH, ControlBatches.SIZE - LEADER_EPOCH).setByte(index + MAGIC_INDEX, MAGIC);
        buffer.setLong(index + BASE_TIMESTAMP, timestampMs).setInt(index + RECORD_COUNT, 1);
        buffer.setLong(index + PRODUCER_ID, producerId).setShort(index + PRODUCER_EPOCH, producerEpoch);
        buffer.setInt(index + BASE_SEQUENCE, NO_SEQUENCE);
        setAttributesAndMaxTimestamp(buffer, index, (short) (TRANSACTIONAL_FLAG | CONTROL_FLAG), timestampMs);
    }

    /** Appends a gap batch: one without records, timestamp or producer that occupies {@code offsetCount} offsets. */
    public static void writeEmptyBatch(ByteBuf output, int leaderEpoch, long baseOffset, int offsetCount) {
        int index = output.writerIndex();
        output.writeZero(HEADER_SIZE);
        setPosition(output, index, leaderEpoch, baseOffset);
        output.setInt(index + LENGTH, HEADER_SIZE - LEADER_EPOCH).setByte(index + MAGIC_INDEX, MAGIC);
        output.setInt(index + LAST_OFFSET_DELTA, offsetCount - 1).setLong(index + PRODUCER_ID, NO_PRODUCER_ID);
        setAttributesAndMaxTimestamp(output, index, (short) 0, -1);
    }

    /** Returns whether the batch has the form that {@link #writeEmptyBatch} writes. */
    public static boolean isGap(ByteBuf buffer, int index) {
        return getSize(buffer, index) == HEADER_SIZE
                && getRecordCount(buffer, index) == 0
                && getProducerId(buffer, index) == NO_PRODUCER_ID
                && !isPlaceholder(buffer, index);
    }

    /** Returns the size of the whole batches in {@code batches}, without the gap batches. */
    public static int measureBytesWithoutGaps(ByteBuf batches) {
        int sizeBytes = 0;
        for (int index = batches.readerIndex(); index < batches.writerIndex(); index += getSize(batches, index)) {
            sizeBytes += isGap(batches, index) ? 0 : getSize(batches, index);
        }
        return sizeBytes;
    }

    /** Returns a new gap batch for those offsets of the one at {@code index} that are in the range. */
    public static ByteBuf clipGap(ByteBuf buffer, int index, long startOffset, long endOffset) {
        long baseOffset = Math.max(startOffset, getBaseOffset(buffer, index));
        int offsetCount = (int) (Math.min(endOffset, getEndOffset(buffer, index)) - baseOffset);
        ByteBuf output = Unpooled.buffer(HEADER_SIZE);
        writeEmptyBatch(output, getLeaderEpoch(buffer, index), baseOffset, offsetCount);
        return output;
    }

    /**
     * Passes to {@code handler} the valid batches from {@code startIndex} to {@code endIndex} that have offsets in the
     * range, with gap batches clipped to it. Returns false if the handler has ended the iteration.
     */
    public static boolean visitBatches(
            ByteBuf buffer, int startIndex, int endIndex, long startOffset, long endOffset, BatchHandler handler) {
        for (int index = startIndex;
                index < endIndex && getBaseOffset(buffer, index) < endOffset;
                index += getSize(buffer, index)) {
            if (getEndOffset(buffer, index) <= startOffset) {
                continue;
            }
            boolean continues = isGap(buffer, index)
                    ? handler.handleBatch(clipGap(buffer, index, startOffset, endOffset), 0)
                    : handler.handleBatch(buffer, index);
            if (!continues) {
                return false;
            }
        }
        return true;
    }

    public static boolean isPlaceholder(ByteBuf buffer, int index) {
        return (getAttributes(buffer, index) & PLACEHOLDER_FLAG) != 0;
    }

    /** Returns whether a whole batch with a correct checksum starts at {@code index} and ends by {@code endIndex}. */
    public static boolean isValid(ByteBuf buffer, int index, int endIndex) {
        if (endIndex - index < HEADER_SIZE) {
            return false;
        }
        int size = getSize(buffer, index);
        return size >= HEADER_SIZE
                && size <= endIndex - index
                && getMagic(buffer, index) == MAGIC
                && getLastOffsetDelta(buffer, index) >= 0
                && buffer.getInt(index + CHECKSUM) == computeChecksum(buffer, index);
    }

    private static int computeChecksum(ByteBuf buffer, int index) {
        return RangeChecksum.computeChecksum(buffer, index + ATTRIBUTES, getSize(buffer, index) - ATTRIBUTES);
    }
}
