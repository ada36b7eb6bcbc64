package io.runflat.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.LogTail;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.SegmentQuery;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One lookup by timestamp. Extents and chunks know a bound for their timestamps, so it normally reads one of them. It
 * fails if the response could be in offsets that the log does not hold. Runs on the shard's event loop.
 */
final class TimestampSearch {
    private final JournaledLog log;
    private final LogState state;
    private final LogTail tail;
    private final ColdLogReader coldReader;
    private final Consumer<BatchLookup> callback;

    TimestampSearch(JournaledLog log, ColdLogReader coldReader, Consumer<BatchLookup> callback) {
        this.log = log;
        this.state = log.state;
        this.tail = state.tail;
        this.coldReader = coldReader;
        this.callback = callback;
    }

    void findBatch(long timestampMs, long fromOffset) {
        long offset = Math.max(fromOffset, state.getStartOffset());
        while (offset < tail.getCommittedOffset() && !log.isClosed()) {
            Chunk chunk = state.findTailChunk(offset);
            if (chunk != null) {
                BatchLookup found = searchChunk(chunk, timestampMs, offset);
                if (found != null) {
                    callback.accept(found);
                    return;
                }
                offset = chunk.getEndOffset();
                continue;
            }
            Extent extent = state.extents.findExtent(offset);
            if (extent == null || extent.segment().maxTimestampMs() >= timestampMs) {
                searchExtent(extent, timestampMs, offset);
                return;
            }
            offset = extent.endOffset();
        }
        callback.accept(log.isClosed() ? new BatchLookup.Failed() : new BatchLookup.NotFound());
    }

    void findBatchWithMaxTimestamp(long fromOffset) {
        if (log.isClosed()) {
            callback.accept(new BatchLookup.Failed());
            return;
        }
        long startOffset = Math.max(fromOffset, state.getStartOffset());
        long removalCount = state.getRemovalCount();
        long maxTimestampMs = Long.MIN_VALUE;
        long unflushedOffset = startOffset;
        Queue<Extent> partialExtents = new ArrayDeque<>();
        for (Extent extent : state.extents.listExtents(startOffset, Long.MAX_VALUE)) {
            // Replay also puts replaced batches into the tail, so it counts only between the extents.
            maxTimestampMs = Math.max(maxTimestampMs, findUnflushedMaxTimestamp(unflushedOffset, extent.startOffset()));
            unflushedOffset = extent.endOffset();
            if (!extent.isHeld() || (extent.coversSegment() && extent.startOffset() >= startOffset)) {
                maxTimestampMs = Math.max(maxTimestampMs, extent.segment().maxTimestampMs());
            } else {
                partialExtents.add(extent);
            }
        }
        maxTimestampMs =
                Math.max(maxTimestampMs, findUnflushedMaxTimestamp(unflushedOffset, tail.getCommittedOffset()));
        // A deletion or a compaction may remove the maximum during a disk read.
        Consumer<BatchLookup> retryingCallback = result -> {
            if (result instanceof BatchLookup.NotFound && state.getRemovalCount() != removalCount) {
                findBatchWithMaxTimestamp(startOffset);
            } else if (result instanceof BatchLookup.NotFound && state.findRemoteRange(startOffset) != null) {
                // The tail still has the evicted batches, and their hole's maximum is that of an earlier one.
                callback.accept(new BatchLookup.Failed());
            } else {
                callback.accept(result);
            }
        };
        new TimestampSearch(log, coldReader, retryingCallback)
                .scanPartialExtents(partialExtents, maxTimestampMs, startOffset);
    }

    /** The maximum of such an extent's segment may belong to a batch that is deleted or replaced. */
    private void scanPartialExtents(Queue<Extent> extents, long knownMaxMs, long startOffset) {
        extents.removeIf(extent -> extent.segment().maxTimestampMs() <= knownMaxMs);
        Extent extent = extents.poll();
        if (extent == null) {
            findBatch(knownMaxMs, startOffset);
            return;
        }
        long fromOffset = Math.max(startOffset, extent.startOffset());
        coldReader.submitQuery(extent, () -> new SegmentQuery.FindMaxTimestamp(fromOffset), result -> {
            if (result instanceof ReadResult.MaxTimestamp(long timestampMs)) {
                scanPartialExtents(extents, Math.max(knownMaxMs, timestampMs), startOffset);
            } else {
                retryIfRemoved(extent, 0, () -> findBatchWithMaxTimestamp(startOffset));
            }
        });
    }

    private void searchExtent(@Nullable Extent extent, long timestampMs, long fromOffset) {
        if (extent == null || !extent.isHeld()) {
            callback.accept(new BatchLookup.Failed(fromOffset));
            return;
        }
        coldReader.submitQuery(extent, () -> new SegmentQuery.FindTimestamp(timestampMs, fromOffset), result -> {
            if (state.getStartOffset() > fromOffset) {
                findBatch(timestampMs, fromOffset);
            } else if (result instanceof ReadResult.FoundBatch(byte[] batch)) {
                callback.accept(new BatchLookup.Found(batch));
            } else if (result instanceof ReadResult.NoMatch) {
                findBatch(timestampMs, extent.endOffset());
            } else {
                retryIfRemoved(extent, fromOffset, () -> findBatch(timestampMs, fromOffset));
            }
        });
    }

    private void retryIfRemoved(Extent extent, long searchedOffset, Runnable retry) {
        if (log.containsExtent(extent)) {
            callback.accept(new BatchLookup.Failed(searchedOffset));
        } else {
            retry.run();
        }
    }

    private @Nullable BatchLookup searchChunk(Chunk chunk, long timestampMs, long fromOffset) {
        ByteBuf buffer = chunk.getBuffer();
        int end = chunk.getMaxTimestampMs() < timestampMs ? 0 : chunk.findPosition(tail.getCommittedOffset());
        for (int position = chunk.findPosition(fromOffset); position < end; ) {
            int size = RecordBatches.getSize(buffer, position);
            if (RecordBatches.getMaxTimestamp(buffer, position) >= timestampMs
                    && !RecordBatches.isGap(buffer, position)) {
                return new BatchLookup.Found(ByteBufUtil.getBytes(buffer, position, size));
            }
            position += size;
        }
        return null;
    }

    private long findUnflushedMaxTimestamp(long fromOffset, long toOffset) {
        long maxTimestampMs = Long.MIN_VALUE;
        for (Chunk chunk = tail.findChunk(tail.findNextOffset(fromOffset));
                chunk != null && Math.max(fromOffset, chunk.getBaseOffset()) < toOffset;
                chunk = tail.findChunk(tail.findNextOffset(chunk.getEndOffset()))) {
            int end = chunk.findPosition(toOffset);
            for (int position = chunk.findPosition(fromOffset); position < end; ) {
                maxTimestampMs = Math.max(maxTimestampMs, RecordBatches.getMaxTimestamp(chunk.getBuffer(), position));
                position += RecordBatches.getSize(chunk.getBuffer(), position);
            }
        }
        return maxTimestampMs;
    }
}
