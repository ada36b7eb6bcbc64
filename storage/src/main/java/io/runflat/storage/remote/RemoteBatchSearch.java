package io.runflat.storage.remote;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.ManifestEntry;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.TimestampQuery;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * One lookup by timestamp, as a best-first search. Manifest entries and chunks bound their timestamps, so it normally
 * reads one footer per level and one chunk. It fails if the result could be in offsets that it cannot read. Runs on the
 * shard's event loop.
 */
final class RemoteBatchSearch {
    private static final Comparator<Candidate> BY_OFFSET = Comparator.comparingLong(Candidate::startOffset);
    private static final Comparator<Candidate> BY_TIMESTAMP =
            Comparator.comparingLong(Candidate::maxTimestampMs).reversed().thenComparing(BY_OFFSET);

    /** Offsets that may hold the result. {@code visit} replaces them with smaller ones, or ends the search. */
    private record Candidate(long startOffset, long maxTimestampMs, Runnable visit) {}

    private final ObjectReader reader;
    private final long fromOffset;
    private final long minTimestampMs;
    private final Comparator<Candidate> order;
    private final Queue<Candidate> candidates;
    private final Consumer<BatchLookup> callback;

    RemoteBatchSearch(ObjectReader reader, TimestampQuery query, long logStartOffset, Consumer<BatchLookup> callback) {
        this.reader = reader;
        this.fromOffset = Math.max(query.fromOffset(), logStartOffset);
        this.minTimestampMs = query instanceof TimestampQuery.AtLeast atLeast ? atLeast.timestampMs() : Long.MIN_VALUE;
        this.order = query instanceof TimestampQuery.AtLeast ? BY_OFFSET : BY_TIMESTAMP;
        this.candidates = new PriorityQueue<>(order);
        this.callback = callback;
    }

    void start(ManifestEntry head) {
        addEntry(head, fromOffset, head.validEndOffset());
        reader.loop.execute(this::visitNextCandidate);
    }

    private void visitNextCandidate() {
        Candidate candidate = candidates.poll();
        if (candidate == null) {
            callback.accept(new BatchLookup.NotFound());
        } else {
            candidate.visit().run();
        }
    }

    private void addEntry(ManifestEntry entry, long startOffset, long endOffset) {
        addCandidate(
                startOffset,
                endOffset,
                entry.maxTimestampMs(),
                () -> reader.loadFooter(
                        entry, footer -> visitFooter(footer, startOffset, endOffset), _ -> reportFailure()));
    }

    private void addCandidate(long startOffset, long endOffset, long maxTimestampMs, Runnable visit) {
        if (startOffset < endOffset && maxTimestampMs >= minTimestampMs) {
            candidates.add(new Candidate(startOffset, maxTimestampMs, visit));
        }
    }

    private void visitFooter(Footer footer, long startOffset, long endOffset) {
        long offset = startOffset;
        for (Footer.Link link : footer.links()) {
            addEntry(link.entry(), offset, Math.min(endOffset, link.entry().validEndOffset()));
            offset = Math.max(offset, link.entry().validEndOffset());
        }
        for (Footer.Chunk chunk : footer.chunks()) {
            OffsetRange range = new OffsetRange(
                    Math.max(startOffset, chunk.range().startOffset()),
                    Math.min(endOffset, chunk.range().endOffset()));
            addCandidate(
                    range.startOffset(),
                    range.endOffset(),
                    chunk.maxTimestampMs(),
                    chunk.lost() != null
                            ? this::reportFailure
                            : () -> reader.readChunk(
                                    footer.key(),
                                    chunk,
                                    batches -> visitBatches(batches, range),
                                    _ -> reportFailure()));
        }
        visitNextCandidate();
    }

    private void visitBatches(ByteBuf batches, OffsetRange range) {
        boolean needsMaximum = order.equals(BY_TIMESTAMP);
        int[] bestIndex = {-1};
        RecordBatches.visitBatches(
                batches, 0, batches.writerIndex(), range.startOffset(), range.endOffset(), (buffer, index) -> {
                    long timestampMs = RecordBatches.getMaxTimestamp(buffer, index);
                    if (!RecordBatches.isGap(buffer, index)
                            && (bestIndex[0] < 0
                                    ? timestampMs >= minTimestampMs
                                    : timestampMs > RecordBatches.getMaxTimestamp(batches, bestIndex[0]))) {
                        bestIndex[0] = index;
                    }
                    return needsMaximum || bestIndex[0] < 0;
                });
        int index = bestIndex[0];
        if (index >= 0) {
            byte[] batch = ByteBufUtil.getBytes(batches, index, RecordBatches.getSize(batches, index));
            candidates.add(new Candidate(
                    RecordBatches.getBaseOffset(batches, index),
                    RecordBatches.getMaxTimestamp(batches, index),
                    () -> callback.accept(new BatchLookup.Found(batch))));
        }
        visitNextCandidate();
    }

    private void reportFailure() {
        callback.accept(new BatchLookup.Failed());
    }
}
