package io.runflat.kafka.record;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import org.jspecify.annotations.Nullable;

/** A record's offset, its timestamp as consumers see it, and the leader epoch of its batch. */
public record RecordPosition(long offset, long timestamp, int leaderEpoch) {
    /** Returns the first record of {@code batch} at or after both bounds, or null. Timestamps need not be ordered. */
    public static @Nullable RecordPosition findFirstRecord(ByteBuf batch, long minTimestamp, long minOffset) {
        return findRecord(batch, minTimestamp, minOffset, minTimestamp);
    }

    /** Returns the first record with the highest timestamp at or after {@code minOffset}, or null. */
    public static @Nullable RecordPosition findMaxRecord(ByteBuf batch, long minOffset) {
        return findRecord(batch, Long.MIN_VALUE, minOffset, RecordBatches.getMaxTimestamp(batch, 0));
    }

    /**
     * Returns the record with the highest timestamp within the bounds, but stops at one that reaches
     * {@code stopTimestamp}.
     */
    private static @Nullable RecordPosition findRecord(
            ByteBuf batch, long minTimestamp, long minOffset, long stopTimestamp) {
        RecordPosition best = null;
        boolean logAppendTime = RecordBatches.hasLogAppendTime(batch, 0);
        try (RecordReader reader = RecordReader.openBatch(batch, 0, RecordReader.MAX_DECOMPRESSED_BYTES)) {
            for (int i = 0; i < RecordBatches.getRecordCount(batch, 0); i++) {
                reader.readRecord();
                long offset = RecordBatches.getBaseOffset(batch, 0) + reader.getOffsetDelta();
                long timestamp = logAppendTime ? RecordBatches.getMaxTimestamp(batch, 0) : reader.getTimestamp();
                if (timestamp >= minTimestamp && offset >= minOffset && (best == null || timestamp > best.timestamp)) {
                    best = new RecordPosition(offset, timestamp, RecordBatches.getLeaderEpoch(batch, 0));
                    if (timestamp >= stopTimestamp) {
                        break;
                    }
                }
            }
            return best;
        }
    }
}
