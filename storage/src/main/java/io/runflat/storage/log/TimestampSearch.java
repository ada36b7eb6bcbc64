package io.runflat.storage.log;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.LogTail;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentQuery;
import java.util.function.Consumer;

/**
 * One lookup by timestamp. Segments and chunks know their highest timestamp, so it normally reads one of them. Runs on the
 * shard's event loop.
 */
final class TimestampSearch {
    private final WalBackedLog log;
    private final LogTail tail;
    private final ColdLogReader coldReader;
    private final Consumer<BatchLookup> callback;

    TimestampSearch(WalBackedLog log, ColdLogReader coldReader, Consumer<BatchLookup> callback) {
        this.log = log;
        this.tail = log.state.tail;
        this.coldReader = coldReader;
        this.callback = callback;
    }

    void findBatch(long timestampMs, long fromOffset) {
        if (log.isClosed()) {
            callback.accept(new BatchLookup.Failed());
            return;
        }
        long offset = Math.max(fromOffset, log.getStartOffset());
        for (Segment segment : log.state.getSegments()) {
            boolean hasColdData =
                    Math.max(offset, segment.baseOffset()) < Math.min(segment.endOffset(), tail.getFirstOffset());
            if (hasColdData && segment.maxTimestampMs() >= timestampMs) {
                searchSegment(segment, timestampMs, offset);
                return;
            }
        }
        callback.accept(searchTail(timestampMs, Math.max(offset, tail.getFirstOffset())));
    }

    void findBatchWithMaxTimestamp(long fromOffset) {
        if (log.isClosed()) {
            callback.accept(new BatchLookup.Failed());
            return;
        }
        long startOffset = Math.max(fromOffset, log.getStartOffset());
        long maxTimestampMs = findUnflushedMaxTimestamp(Math.max(startOffset, tail.getFlushedOffset()));
        for (Segment segment : log.state.getSegments()) {
            if (segment.baseOffset() >= startOffset) {
                maxTimestampMs = Math.max(maxTimestampMs, segment.maxTimestampMs());
            }
        }
        long knownMaxMs = maxTimestampMs;
        Segment first = log.state.segments.findSegment(startOffset);
        if (first == null || first.maxTimestampMs() <= knownMaxMs) {
            findBatch(knownMaxMs, startOffset);
            return;
        }
        // The first segment's maximum may belong to a batch below the start offset.
        coldReader.submitQuery(first, () -> new SegmentQuery.FindMaxTimestamp(startOffset), result -> {
            if (result instanceof ReadResult.MaxTimestamp(long timestampMs)) {
                findBatch(Math.max(knownMaxMs, timestampMs), startOffset);
            } else {
                callback.accept(new BatchLookup.Failed());
            }
        });
    }

    private void searchSegment(Segment segment, long timestampMs, long fromOffset) {
        coldReader.submitQuery(segment, () -> new SegmentQuery.FindTimestamp(timestampMs, fromOffset), result -> {
            if (log.getStartOffset() > fromOffset) {
                findBatch(timestampMs, fromOffset);
            } else if (result instanceof ReadResult.FoundBatch(byte[] batch)) {
                callback.accept(new BatchLookup.Found(batch));
            } else if (result instanceof ReadResult.NoMatch) {
                findBatch(timestampMs, segment.endOffset());
            } else {
                callback.accept(new BatchLookup.Failed());
            }
        });
    }

    private BatchLookup searchTail(long timestampMs, long fromOffset) {
        long committedOffset = tail.getCommittedOffset();
        for (Chunk chunk = tail.findChunk(fromOffset); chunk != null; chunk = tail.findChunk(chunk.getEndOffset())) {
            int end = chunk.getMaxTimestampMs() < timestampMs ? 0 : chunk.findPosition(committedOffset);
            for (int position = chunk.findPosition(fromOffset); position < end; ) {
                int size = RecordBatches.getSize(chunk.getBuffer(), position);
                if (RecordBatches.getMaxTimestamp(chunk.getBuffer(), position) >= timestampMs) {
                    // A placeholder may stand for the record that the caller needs.
                    return RecordBatches.isPlaceholder(chunk.getBuffer(), position)
                            ? new BatchLookup.Failed()
                            : new BatchLookup.Found(ByteBufUtil.getBytes(chunk.getBuffer(), position, size));
                }
                position += size;
            }
        }
        return new BatchLookup.NotFound();
    }

    private long findUnflushedMaxTimestamp(long fromOffset) {
        long maxTimestampMs = Long.MIN_VALUE;
        for (Chunk chunk = tail.findChunk(fromOffset); chunk != null; chunk = tail.findChunk(chunk.getEndOffset())) {
            int end = chunk.findPosition(tail.getCommittedOffset());
            for (int position = chunk.findPosition(fromOffset); position < end; ) {
                maxTimestampMs = Math.max(maxTimestampMs, RecordBatches.getMaxTimestamp(chunk.getBuffer(), position));
                position += RecordBatches.getSize(chunk.getBuffer(), position);
            }
        }
        return maxTimestampMs;
    }
}
