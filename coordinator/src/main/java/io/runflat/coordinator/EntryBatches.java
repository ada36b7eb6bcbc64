package io.runflat.coordinator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.common.codec.MessageCodec;
import java.util.Arrays;

/** Stores each entry as a version 2 batch of one uncompressed record, whose key is the format version. */
public final class EntryBatches {
    private static final byte[] FORMAT_VERSION = {1};
    private static final int LENGTH_INDEX = 8;
    private static final MessageCodec<BatchRecord> RECORD_CODEC = MessageCodec.create(BatchRecord.class);

    /**
     * With {@code attributes} zero, the codec's length prefixes and zigzag varints are exactly Kafka's record format.
     */
    private record BatchRecord(
            byte attributes, long timestampDelta, int offsetDelta, byte[] key, byte[] value, int headerCount) {}

    private EntryBatches() {}

    public static ByteBuf encodeBatch(byte[] value, long timestampMs) {
        ByteBuf batch = Unpooled.buffer()
                .writeLong(0) // base offset
                .writeInt(0) // length
                .writeInt(-1) // leader epoch
                .writeByte(RecordBatches.MAGIC)
                .writeInt(0) // checksum
                .writeShort(0) // attributes
                .writeInt(0) // last offset delta
                .writeLong(timestampMs) // base timestamp
                .writeLong(timestampMs) // maximum timestamp
                .writeLong(RecordBatches.NO_PRODUCER_ID)
                .writeShort(-1) // producer epoch
                .writeInt(-1) // base sequence
                .writeInt(1); // record count
        RECORD_CODEC.encode(new BatchRecord((byte) 0, 0, 0, FORMAT_VERSION, value, 0), batch);
        batch.setInt(LENGTH_INDEX, batch.writerIndex() - LENGTH_INDEX - Integer.BYTES);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, timestampMs);
        return batch;
    }

    /** @throws MalformedDataException if the batch at {@code index} does not hold one entry of a known format */
    public static byte[] decodeBatch(ByteBuf source, int index) {
        int recordSize = RecordBatches.getSize(source, index) - RecordBatches.HEADER_SIZE;
        BatchRecord stored = RECORD_CODEC.decode(source.slice(index + RecordBatches.HEADER_SIZE, recordSize));
        if (!Arrays.equals(stored.key(), FORMAT_VERSION)) {
            throw new MalformedDataException("Coordinator entry has format version " + Arrays.toString(stored.key())
                    + "; expected " + Arrays.toString(FORMAT_VERSION));
        }
        return stored.value();
    }
}
