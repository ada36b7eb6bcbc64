package io.runflat.common;

import io.netty.buffer.ByteBuf;

/**
 * The batch that ends a transaction in a partition. It has one record with Kafka's key and value. The transaction's
 * number and first offset follow in that value, where clients ignore them.
 *
 * <p>The accessors require that {@link RecordBatches#isControl} holds.
 */
public final class ControlBatches {
    public static final int SIZE = RecordBatches.HEADER_SIZE + 33;

    /** The first offset of a transaction without batches in the partition. */
    public static final long NO_OFFSET = -1;

    /** Below the number of every transaction. */
    public static final long NO_NUMBER = -1;

    private static final short ABORT_TYPE = 0;
    private static final short COMMIT_TYPE = 1;
    private static final int KEY_BYTES = 2 * Short.BYTES;
    private static final int VALUE_BYTES = Short.BYTES + Integer.BYTES + 2 * Long.BYTES;

    private static final int TYPE = RecordBatches.HEADER_SIZE + 7;
    private static final int NUMBER = RecordBatches.HEADER_SIZE + 16;
    private static final int FIRST_OFFSET = NUMBER + Long.BYTES;

    private ControlBatches() {}

    /** Appends a valid batch, whose position the caller sets with {@link RecordBatches#setPosition}. */
    public static ByteBuf writeBatch(
            ByteBuf output,
            long producerId,
            short producerEpoch,
            boolean isCommit,
            long number,
            long firstOffset,
            long timestampMs) {
        int index = output.writerIndex();
        output.writeZero(RecordBatches.HEADER_SIZE);
        writeLength(output, SIZE - RecordBatches.HEADER_SIZE - 1);
        // The record's attributes, timestamp delta and offset delta.
        output.writeZero(3);
        writeLength(output, KEY_BYTES).writeShort(0).writeShort(isCommit ? COMMIT_TYPE : ABORT_TYPE);
        // Kafka's value is a version and a coordinator epoch, which the number replaces here.
        writeLength(output, VALUE_BYTES).writeShort(0).writeInt(0);
        output.writeLong(number).writeLong(firstOffset);
        // The record's header count.
        output.writeByte(0);
        RecordBatches.setControlHeader(output, index, producerId, producerEpoch, timestampMs);
        return output;
    }

    public static boolean isCommit(ByteBuf buffer, int index) {
        return buffer.getShort(index + TYPE) == COMMIT_TYPE;
    }

    public static long getNumber(ByteBuf buffer, int index) {
        return buffer.getLong(index + NUMBER);
    }

    /** Returns the base offset of the transaction's first batch in this partition, or {@link #NO_OFFSET}. */
    public static long getFirstOffset(ByteBuf buffer, int index) {
        return buffer.getLong(index + FIRST_OFFSET);
    }

    /** Writes a zigzag varint. {@code length} is below 64. */
    private static ByteBuf writeLength(ByteBuf output, int length) {
        return output.writeByte(length << 1);
    }
}
