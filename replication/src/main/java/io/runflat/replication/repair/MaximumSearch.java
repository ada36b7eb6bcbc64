package io.runflat.replication.repair;

import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.TimestampQuery;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds the first batch with the highest timestamp by lookups of a minimum timestamp, which can span several replicas.
 * It starts from the timestamp of the last batch, which is usually near the maximum, and doubles its step until no
 * batch matches. Then it bisects.
 */
final class MaximumSearch {
    private final BiConsumer<TimestampQuery, Consumer<BatchLookup>> lookup;
    private final long fromOffset;
    private final long endOffset;
    private final Consumer<BatchLookup> callback;

    /** Timestamps are at least -1, which stands for none. */
    private long lowerBoundMs = -1;

    private long upperBoundMs = Long.MAX_VALUE;
    private long stepMs = 1;

    MaximumSearch(
            BiConsumer<TimestampQuery, Consumer<BatchLookup>> lookup,
            long fromOffset,
            long endOffset,
            Consumer<BatchLookup> callback) {
        this.lookup = lookup;
        this.fromOffset = fromOffset;
        this.endOffset = endOffset;
        this.callback = callback;
    }

    void startSearch() {
        CodeProbes.recordHit("replication.maximum_timestamp_bisected");
        lookup.accept(new TimestampQuery.AtLeast(lowerBoundMs, Math.max(fromOffset, endOffset - 1)), result -> {
            if (result instanceof BatchLookup.Found(byte[] batch)) {
                lowerBoundMs = getMaxTimestampMs(batch);
            }
            continueSearch();
        });
    }

    private void continueSearch() {
        if (lowerBoundMs >= upperBoundMs) {
            lookup.accept(new TimestampQuery.AtLeast(lowerBoundMs, fromOffset), callback);
            return;
        }
        // The difference of the bounds is unsigned, since it can be 2^63.
        long halfRangeMs = ((upperBoundMs - lowerBoundMs - 1) >>> 1) + 1;
        long timestampMs = lowerBoundMs + Math.min(stepMs, halfRangeMs);
        lookup.accept(new TimestampQuery.AtLeast(timestampMs, fromOffset), result -> {
            if (result instanceof BatchLookup.Failed) {
                callback.accept(result);
                return;
            }
            if (result instanceof BatchLookup.Found(byte[] batch)) {
                lowerBoundMs = Math.max(timestampMs, getMaxTimestampMs(batch));
                stepMs = Math.min(stepMs, Long.MAX_VALUE / 2) * 2;
            } else {
                upperBoundMs = timestampMs - 1;
            }
            continueSearch();
        });
    }

    private static long getMaxTimestampMs(byte[] batch) {
        return RecordBatches.getMaxTimestamp(Unpooled.wrappedBuffer(batch), 0);
    }
}
