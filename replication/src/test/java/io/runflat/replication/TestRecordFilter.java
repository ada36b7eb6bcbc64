package io.runflat.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.RecordBatches;
import io.runflat.replication.compaction.RecordFilter;

/** Reads the payload of a {@link TestBroker} batch as a key and a value of four bytes each. */
final class TestRecordFilter implements RecordFilter {
    static final int TOMBSTONE = -1;

    static long encodeRecord(int key, int value) {
        return (long) key << Integer.SIZE | Integer.toUnsignedLong(value);
    }

    @Override
    public boolean visitRecords(ByteBuf source, int index, RecordPredicate predicate) {
        int keyIndex = index + RecordBatches.HEADER_SIZE;
        return RecordBatches.isGap(source, index)
                || predicate.testRecord(
                        RecordBatches.getBaseOffset(source, index),
                        ByteBufUtil.getBytes(source, keyIndex, Integer.BYTES),
                        0,
                        Integer.BYTES,
                        source.getInt(keyIndex + Integer.BYTES) == TOMBSTONE);
    }

    @Override
    public boolean filterBatch(ByteBuf source, int index, RecordPredicate predicate, ByteBuf output) {
        boolean isRetained = !RecordBatches.isGap(source, index) && visitRecords(source, index, predicate);
        if (isRetained) {
            output.writeBytes(source, index, RecordBatches.getSize(source, index));
        }
        return isRetained;
    }
}
