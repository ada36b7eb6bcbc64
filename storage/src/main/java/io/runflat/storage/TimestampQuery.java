package io.runflat.storage;

import java.util.function.Consumer;

/** One of the two lookups of a {@link BatchReader}, as a value. */
public sealed interface TimestampQuery {
    long fromOffset();

    default TimestampQuery withFromOffset(long offset) {
        return this instanceof AtLeast atLeast ? new AtLeast(atLeast.timestampMs(), offset) : new Maximum(offset);
    }

    void submitTo(BatchReader reader, Consumer<BatchLookup> callback);

    /** See {@link BatchReader#findBatchByTimestamp}. */
    record AtLeast(long timestampMs, long fromOffset) implements TimestampQuery {
        @Override
        public void submitTo(BatchReader reader, Consumer<BatchLookup> callback) {
            reader.findBatchByTimestamp(timestampMs, fromOffset, callback);
        }
    }

    /** See {@link BatchReader#findBatchWithMaxTimestamp}. */
    record Maximum(long fromOffset) implements TimestampQuery {
        @Override
        public void submitTo(BatchReader reader, Consumer<BatchLookup> callback) {
            reader.findBatchWithMaxTimestamp(fromOffset, callback);
        }
    }
}
