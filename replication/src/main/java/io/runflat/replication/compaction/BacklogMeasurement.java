package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.HeldRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;

/**
 * A lower bound of the size that compaction would leave of a backlog that one pass cannot map. It needs no rewriting,
 * since only later records supersede a record. Each pass adds one window of ranges, newest first. Owned by the shard's
 * event loop.
 */
final class BacklogMeasurement {
    interface ChunkProcessor {
        /**
         * Runs {@code operation} on a prefix of {@code range}. If that fails, the pass ends and {@code onResult} never
         * runs.
         */
        <T> void processChunk(
                OffsetRange range, BiFunction<ByteBuf, ByteBuf, T> operation, BiConsumer<OffsetRange, T> onResult);
    }

    private final PartitionLog log;
    private final long endOffset;
    private final long lastStableOffset;

    /** Newest first, except for the two parts of a range in which a window ends. */
    private final List<OffsetRange> unmeasuredRanges;

    /** Rises if a range below it becomes unreadable. */
    private long firstOffset;

    private long measuredStartOffset;
    private long measuredBytes;

    /**
     * Applies the keys up to {@code endOffset}, but counts only those of {@code ranges} that are below the last stable
     * offset. So the bound holds whether a later batch is committed, aborted or truncated.
     */
    BacklogMeasurement(PartitionLog log, List<HeldRange> ranges, long endOffset) {
        this.log = log;
        this.firstOffset = ranges.getFirst().range().startOffset();
        this.endOffset = endOffset;
        this.lastStableOffset = log.getLastStableOffset();
        this.measuredStartOffset = Math.min(endOffset, ranges.getLast().range().endOffset());
        this.unmeasuredRanges = new ArrayList<>(ranges.reversed().stream()
                .map(HeldRange::range)
                .filter(range -> range.endOffset() <= Math.min(endOffset, lastStableOffset))
                .toList());
    }

    /** Returns whether the last stable offset has reached {@code offset} since this measurement was created. */
    boolean precedesStableOffset(long offset) {
        return lastStableOffset < offset && offset <= log.getLastStableOffset();
    }

    long getStartOffset() {
        return firstOffset;
    }

    /**
     * Returns an offset after which compaction would leave {@code limitBytes}, 0 if there is none, or nothing while
     * windows remain.
     */
    OptionalLong findResult(long limitBytes) {
        if (measuredBytes >= limitBytes) {
            return OptionalLong.of(measuredStartOffset);
        }
        return unmeasuredRanges.isEmpty() ? OptionalLong.of(0) : OptionalLong.empty();
    }

    /** {@code callback} receives an offset after which compaction would leave {@code limitBytes}, or 0. */
    void measureWindow(
            List<HeldRange> ranges, KeyWindow keys, ChunkProcessor processor, long limitBytes, LongConsumer callback) {
        long minOffset = findContiguousStartOffset(ranges);
        firstOffset = Math.max(firstOffset, minOffset);
        unmeasuredRanges.removeIf(range -> range.startOffset() < minOffset || isAtLogStart(range));
        OptionalLong result = findResult(limitBytes);
        if (result.isPresent()) {
            // The leader may have discarded the previous report.
            callback.accept(result.getAsLong());
        } else {
            new Window(keys, processor, limitBytes, callback).addKeys(unmeasuredRanges.getFirst());
        }
    }

    /** The size of the oldest range decides no deletion. The log start may also advance during a window. */
    private boolean isAtLogStart(OffsetRange range) {
        return range.startOffset() <= log.getStartOffset();
    }

    private long findContiguousStartOffset(List<HeldRange> ranges) {
        long offset = Math.min(endOffset, log.getRanges().findRangeStart(log.getEndOffset()));
        for (HeldRange held : ranges.reversed()) {
            if (held.range().containsOffset(offset - 1)) {
                offset = held.range().startOffset();
            }
        }
        return offset;
    }

    /**
     * Maps the keys of the first {@link #rangeCount} unmeasured ranges, finds their last offsets, and measures those
     * ranges.
     */
    private final class Window {
        private final KeyWindow keys;
        private final ChunkProcessor processor;
        private final long limitBytes;
        private final LongConsumer callback;
        private int rangeCount;
        private long startOffset = endOffset;

        Window(KeyWindow keys, ChunkProcessor processor, long limitBytes, LongConsumer callback) {
            this.keys = keys;
            this.processor = processor;
            this.limitBytes = limitBytes;
            this.callback = callback;
        }

        void addKeys(OffsetRange remainder) {
            startOffset = Math.min(startOffset, remainder.startOffset());
            processor.processChunk(remainder, (batches, _) -> keys.addKeys(batches), (_, result) -> {
                if (result.endOffset() < remainder.endOffset()) {
                    OffsetRange next = new OffsetRange(result.endOffset(), remainder.endOffset());
                    if (!result.isFull()) {
                        addKeys(next);
                        return;
                    }
                    OffsetRange range = unmeasuredRanges.set(rangeCount, next);
                    unmeasuredRanges.add(rangeCount, new OffsetRange(range.startOffset(), next.startOffset()));
                }
                rangeCount++;
                if (result.isFull()
                        || rangeCount == unmeasuredRanges.size()
                        || isAtLogStart(unmeasuredRanges.get(rangeCount))) {
                    updateOffsets(startOffset);
                } else {
                    addKeys(unmeasuredRanges.get(rangeCount));
                }
            });
        }

        private void updateOffsets(long offset) {
            processor.processChunk(
                    new OffsetRange(Math.clamp(log.getStartOffset(), offset, endOffset - 1), endOffset),
                    (batches, _) -> keys.updateOffsets(batches),
                    (chunk, _) -> {
                        if (chunk.endOffset() < endOffset) {
                            updateOffsets(chunk.endOffset());
                        } else {
                            measureRange(unmeasuredRanges.getFirst(), 0);
                        }
                    });
        }

        /** A range counts only as a whole, because the pass may end at any step. */
        private void measureRange(OffsetRange remainder, long prefixBytes) {
            processor.processChunk(remainder, keys::measureBytes, (chunk, sizeBytes) -> {
                if (chunk.endOffset() < remainder.endOffset()) {
                    measureRange(new OffsetRange(chunk.endOffset(), remainder.endOffset()), prefixBytes + sizeBytes);
                    return;
                }
                measuredBytes += prefixBytes + sizeBytes;
                measuredStartOffset = Math.min(
                        measuredStartOffset, unmeasuredRanges.removeFirst().startOffset());
                rangeCount--;
                if (measuredBytes >= limitBytes) {
                    callback.accept(measuredStartOffset);
                } else if (rangeCount == 0 || isAtLogStart(unmeasuredRanges.getFirst())) {
                    callback.accept(0);
                } else {
                    measureRange(unmeasuredRanges.getFirst(), 0);
                }
            });
        }
    }
}
