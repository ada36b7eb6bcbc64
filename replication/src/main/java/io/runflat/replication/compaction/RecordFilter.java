package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;

/**
 * Reads and rewrites the records of batches in any codec. Confined to the compaction thread. Methods throw {@link
 * io.runflat.common.MalformedDataException} for invalid records.
 */
public interface RecordFilter {
    int NO_KEY = -1;

    interface RecordPredicate {
        /** All records of a batch share {@code bytes}, which {@link #visitRecords} leaves intact until the next batch. {@code keyLength} may be {@link #NO_KEY}. */
        boolean testRecord(long offset, byte[] bytes, int keyIndex, int keyLength, boolean isTombstone);
    }

    /** Tests the records of the batch at {@code index} in order until one fails. Returns whether all passed. */
    boolean visitRecords(ByteBuf source, int index, RecordPredicate predicate);

    /**
     * Tests all records, and returns a batch of those that pass, or an empty buffer if none does. That batch keeps the offset
     * range, the producer fields and the codec, and is valid until the next call.
     */
    ByteBuf filterBatch(ByteBuf source, int index, RecordPredicate predicate);
}
