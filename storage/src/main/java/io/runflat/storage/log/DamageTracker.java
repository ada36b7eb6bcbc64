package io.runflat.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.LogDamage;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.WorkClass;
import io.runflat.storage.history.BatchSequence;
import io.runflat.storage.io.IoTask;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.segment.IndexEntry;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentPatch;
import io.runflat.storage.segment.SegmentQuery;
import io.runflat.storage.segment.SegmentWriter;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Records what reads, the scrub and repairs find in one log. Owned by the shard's event loop. */
final class DamageTracker implements LogDamage {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamageTracker.class);
    /** Reads of a damaged range go to the disk at most this often, which finds a file that was restored. */
    private static final long RECHECK_INTERVAL_MS = 1_000;

    /** Keeps a placeholder near 26 KiB. A range with more sequences takes several placeholders. */
    private static final int MAX_PLACEHOLDER_SEQUENCES = 1_024;

    private final WalBackedLog log;
    private final ShardLogStore store;
    private final LogState state;
    private final LogIntegrity integrity;
    private long nextRecheckMs = Long.MIN_VALUE;
    private boolean repairRunning;

    DamageTracker(WalBackedLog log, ShardLogStore store) {
        this.log = log;
        this.store = store;
        this.state = log.state;
        this.integrity = state.integrity;
    }

    @Override
    public @Nullable OffsetRange findCorruptRange(long offset) {
        return integrity.corruptRanges.findRange(offset);
    }

    @Override
    public @Nullable OffsetRange findLostRange(long offset) {
        return integrity.lostRanges.findRange(offset);
    }

    @Override
    public void markLost(OffsetRange range) {
        OffsetRange corrupt = findCorruptRange(range.startOffset());
        if (corrupt != null) {
            addLostRange(
                    Math.max(range.startOffset(), corrupt.startOffset()),
                    Math.min(range.endOffset(), corrupt.endOffset()));
        }
    }

    @Override
    public long writePlaceholder(long offset, long endOffset, ByteBuf output) {
        long lostEndOffset = Objects.requireNonNull(findLostRange(offset)).endOffset();
        Segment segment = state.segments.findSegment(offset);
        Chunk chunk = state.tail.findChunk(offset);
        // The timestamp is an upper bound only within its segment or chunk.
        long limitOffset = segment != null
                ? segment.endOffset()
                : Objects.requireNonNull(chunk).getEndOffset();
        limitOffset = Math.min(limitOffset, Math.min(endOffset, lostEndOffset));
        limitOffset = Math.min(limitOffset, offset + Integer.MAX_VALUE);
        List<BatchSequence> sequences = state.producers.listCommittedBatches(offset, limitOffset);
        if (sequences.size() > MAX_PLACEHOLDER_SEQUENCES) {
            limitOffset = sequences.get(MAX_PLACEHOLDER_SEQUENCES).baseOffset();
            sequences = sequences.subList(0, MAX_PLACEHOLDER_SEQUENCES);
        }
        return RecordBatches.writePlaceholder(
                output,
                state.epochs.findEpochOfOffset(offset),
                offset,
                limitOffset,
                segment != null
                        ? segment.maxTimestampMs()
                        : Objects.requireNonNull(chunk).getMaxTimestampMs(),
                BatchSequence.encodeSequences(sequences));
    }

    /** A repair that arrives during another is dropped, which bounds the memory. */
    @Override
    public void repairRange(ByteBuf batches, Runnable onFinished) {
        boolean isValid = RecordBatches.isValid(batches, batches.readerIndex(), batches.writerIndex());
        long offset = isValid ? RecordBatches.getBaseOffset(batches, batches.readerIndex()) : Long.MAX_VALUE;
        Segment segment = state.segments.findSegment(offset);
        if (segment == null || repairRunning || log.isClosed()) {
            store.loop.execute(onFinished);
            return;
        }
        // Nothing below this boundary is read again, so it needs no repair.
        log.raiseFirstBatchOffset(offset);
        OffsetRange lost = findLostRange(offset - 1);
        SegmentPatch patch = new SegmentPatch(
                Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batches)),
                state.getFirstBatchOffset(),
                lost == null ? Long.MAX_VALUE : lost.startOffset());
        EpochHistory epochs = state.epochs.createCopy();
        // A repair writes the batches and reads them back.
        int costBytes = 2 * batches.readableBytes();
        repairRunning = true;
        IoTask task = createRewriteTask(segment, writer -> writer.repairSegment(segment, epochs, patch), _ -> {
            repairRunning = false;
            log.notifyListener(PartitionLog.Listener::onReadReady);
            onFinished.run();
        });
        // The repair may replace data below the first batch offset, so that offset must survive a crash first.
        store.submitter.submitBarrier(() -> store.services
                .context()
                .budget()
                .requestOperation(
                        WorkClass.BACKFILL,
                        costBytes,
                        () -> store.services.context().background().submitTask(0, task)));
    }

    /** Returns the status of a read that needs the segment at {@code offset}, or null if no damage is known there. */
    @Nullable
    ReadStatus checkOffset(Segment segment, long offset) {
        boolean isLost = integrity.lostRanges.containsOffset(offset);
        boolean isCorrupt = integrity.corruptRanges.containsOffset(offset);
        if (isCorrupt && store.getTickTimeMs() >= nextRecheckMs) {
            nextRecheckMs = store.getTickTimeMs() + RECHECK_INTERVAL_MS;
            recheckSegment(segment, offset, null);
        }
        if (isLost) {
            return ReadStatus.LOST;
        }
        return isCorrupt ? ReadStatus.FAILED : null;
    }

    /** Returns the position of the first placeholder in a run of the tail, or the run's end. */
    int findPlaceholder(Chunk chunk, int startPosition, int endPosition) {
        ByteBuf buffer = chunk.getBuffer();
        int position = chunk.getBaseOffset() >= state.placeholderEndOffset ? endPosition : startPosition;
        while (position < endPosition && !RecordBatches.isPlaceholder(buffer, position)) {
            position += RecordBatches.getSize(buffer, position);
        }
        if (position < endPosition) {
            addLostRange(RecordBatches.getBaseOffset(buffer, position), RecordBatches.getEndOffset(buffer, position));
        }
        return position;
    }

    /** Records the findings before it runs {@code callback}. {@code rebuildsIndex} also writes the missing index slots. */
    void verifySegment(
            Segment segment, SegmentQuery.Verify query, boolean rebuildsIndex, Consumer<ReadResult> callback) {
        EpochHistory epochs = state.epochs.createCopy();
        if (rebuildsIndex) {
            IoTask task = createRewriteTask(segment, writer -> writer.rebuildIndex(segment, epochs, query), callback);
            store.services.context().background().submitTask(0, task);
        } else {
            Consumer<ReadResult> handler = createResultHandler(callback);
            store.services.segmentReader().submitQuery(segment, epochs, query, handler);
        }
    }

    void recordCorruption(ReadResult.Corrupt range) {
        // A segment that retention deleted during the query is not corrupt.
        long startOffset = Math.max(range.startOffset(), state.getFirstBatchOffset());
        long endOffset = range.endOffset();
        if (startOffset >= endOffset) {
            return;
        }
        if (endOffset <= state.getStartOffset()) {
            log.raiseFirstBatchOffset(endOffset);
        } else if (range.isPlaceholder()) {
            if (integrity.corruptRanges.removeRange(startOffset, endOffset)) {
                store.scrubber.recordChange(log);
            }
            addLostRange(startOffset, endOffset);
        } else {
            addCorruptRange(startOffset, endOffset);
        }
    }

    /** Continues as long as it finds intact batches where corruption was known. */
    private void recheckSegment(Segment segment, long offset, @Nullable IndexEntry startHint) {
        var query = new SegmentQuery.Verify(
                offset, startHint, segment.endOffset(), store.config.segments().ioBytes() / 4);
        verifySegment(segment, query, false, result -> {
            if (result instanceof ReadResult.Verified verified
                    && verified.corruptRanges().isEmpty()) {
                long nextOffset = Math.max(offset, verified.end().offset());
                if (nextOffset < segment.endOffset() && integrity.corruptRanges.containsOffset(nextOffset)) {
                    nextRecheckMs = store.getTickTimeMs() + RECHECK_INTERVAL_MS;
                    recheckSegment(segment, nextOffset, verified.end());
                }
            }
        });
    }

    private void addCorruptRange(long startOffset, long endOffset) {
        boolean isFirst = !integrity.isDamaged();
        if (!integrity.corruptRanges.addRange(startOffset, endOffset)) {
            return;
        }
        CodeProbes.recordHit("storage.segment_corruption");
        // A missing segment has thousands of ranges.
        LOGGER.atLevel(isFirst ? Level.WARN : Level.DEBUG)
                .log(
                        "Partition {} has corrupt or missing segment data at {}. It is repaired from other replicas; replace the disk if this recurs",
                        log.getPartitionId(),
                        new OffsetRange(startOffset, endOffset));
        nextRecheckMs = store.getTickTimeMs() + RECHECK_INTERVAL_MS;
        store.scrubber.recordChange(log);
        if (isFirst) {
            store.scrubber.expediteLog(log);
        }
        log.notifyListener(listener -> listener.onCorruptionFound(startOffset, endOffset));
    }

    private void addLostRange(long startOffset, long endOffset) {
        if (integrity.lostRanges.addRange(Math.max(startOffset, state.getFirstBatchOffset()), endOffset)) {
            store.scrubber.recordChange(log);
        }
    }

    private void recordVerification(ReadResult.Verified result) {
        // In this order, a repair that finds more corruption never leaves the log undamaged in between.
        result.corruptRanges().forEach(this::recordCorruption);
        long offset = result.startOffset();
        boolean changed = false;
        for (ReadResult.Corrupt range : result.corruptRanges()) {
            changed |= integrity.removeDamage(offset, range.startOffset());
            offset = range.endOffset();
        }
        if (integrity.removeDamage(offset, result.end().offset()) || changed) {
            store.scrubber.recordChange(log);
        }
    }

    /** The handler may be called on any thread. */
    private Consumer<ReadResult> createResultHandler(Consumer<ReadResult> callback) {
        int generation = log.getGeneration();
        return result -> store.loop.execute(() -> {
            boolean isCurrent = generation == log.getGeneration();
            if (isCurrent && result instanceof ReadResult.Verified verified) {
                recordVerification(verified);
            }
            callback.accept(isCurrent ? result : new ReadResult.Unavailable());
        });
    }

    private interface Rewrite {
        ReadResult.Verified runRewrite(SegmentWriter writer) throws IOException;
    }

    /** A full disk ends the attempt, since the callers try again. */
    private IoTask createRewriteTask(Segment segment, Rewrite rewrite, Consumer<ReadResult> callback) {
        Consumer<ReadResult> handler = createResultHandler(result -> {
            if (!state.segments.containsSegment(segment)) {
                // The write may have recreated a file of a segment that was deleted meanwhile.
                log.deleteSegmentWhenDurable(segment);
            }
            callback.accept(result);
        });
        return () -> {
            ReadResult result = new ReadResult.Unavailable();
            try {
                result = rewrite.runRewrite(store.services.segmentWriter());
            } finally {
                handler.accept(result);
            }
        };
    }
}
