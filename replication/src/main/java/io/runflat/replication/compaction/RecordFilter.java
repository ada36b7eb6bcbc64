package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;

/**
 * Reads and rewrites the records of batches in any codec. Confined to the compaction thread. Methods throw
 * {@link io.runflat.common.MalformedDataException} for invalid records.
 */
public interface RecordFilter {
    int NO_KEY = -1;

    /** A key of this length or more is passed as a substitute of this length, which is equal only for equal keys. */
    int MAX_KEY_BYTES = 256;

    interface RecordPredicate {
        /** {@code bytes} is valid only during the call. {@code keyLength} may be {@link #NO_KEY}. */
        boolean testRecord(long offset, byte[] bytes, int keyIndex, int keyLength, boolean isTombstone);
    }

    /** Tests the records of the batch at {@code index} in order until one fails. Returns whether all passed. */
    boolean visitRecords(ByteBuf source, int index, RecordPredicate predicate);

    /**
     * Tests all records, and appends a batch of those that pass to {@code output}. That batch keeps the offset range,
     * the producer fields and the codec. Returns false, and appends nothing, if no record passes.
     */
    boolean filterBatch(ByteBuf source, int index, RecordPredicate predicate, ByteBuf output);
}
