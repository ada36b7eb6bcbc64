package io.runflat.storage;

import io.runflat.common.BatchSink;
import java.util.function.Consumer;

/** Reads the batches of one log. Owned by its shard's event loop. */
public interface BatchReader {
    /**
     * Passes to {@code sink} whole batches, from the one that contains {@code offset} up to {@code endOffset}
     * (exclusive, a batch boundary), of at most {@code maxBytes} in total. May stop early where the cached data ends.
     * Requires {@code startOffset <= offset <= endOffset <= logEndOffset}, or {@code offset} inside the first batch.
     *
     * @param allowOversizedBatch whether the first batch is passed even if it exceeds {@code maxBytes}
     */
    ReadStatus read(long offset, long endOffset, int maxBytes, boolean allowOversizedBatch, BatchSink sink);

    /**
     * Finds the first committed batch that ends above {@code fromOffset} and has a maximum timestamp of at least
     * {@code timestampMs}.
     */
    void findBatchByTimestamp(long timestampMs, long fromOffset, Consumer<BatchLookup> callback);

    /**
     * Finds the first batch with the highest maximum timestamp among the committed ones that end above
     * {@code fromOffset}.
     */
    void findBatchWithMaxTimestamp(long fromOffset, Consumer<BatchLookup> callback);
}
