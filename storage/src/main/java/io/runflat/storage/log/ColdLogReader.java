package io.runflat.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.log.ColdCache.Window;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentQuery;
import io.runflat.storage.wal.WalSubmitter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One log's access to its segments: windows, reads in flight and corrupt ranges. Owned by the shard's event loop. */
final class ColdLogReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ColdLogReader.class);

    /** After this time, a read of a corrupt range goes to the disk and reports the range again. */
    private static final long CORRUPTION_RETRY_MS = 1_000;

    private final WalBackedLog log;
    private final ColdCache cache;
    private final NavigableMap<Long, Window> windowsByBaseOffset = new TreeMap<>();
    private final Set<Long> loadingOffsets = new HashSet<>();
    private final List<ReadResult.Corrupt> corruptRanges = new ArrayList<>();
    private boolean repairRunning;

    ColdLogReader(WalBackedLog log, ColdCache cache) {
        this.log = log;
        this.cache = cache;
    }

    @Nullable
    Chunk findChunk(long offset) {
        Map.Entry<Long, Window> floor = windowsByBaseOffset.floorEntry(offset);
        return floor != null && offset < floor.getValue().chunk.getEndOffset() ? floor.getValue().chunk : null;
    }

    /** Starts to read the next window once a reader has passed the middle of {@code chunk}. */
    void recordRead(Chunk chunk, int endPosition) {
        Window window = Objects.requireNonNull(windowsByBaseOffset.get(chunk.getBaseOffset()));
        cache.recordUse(window, endPosition == chunk.getSizeBytes());
        long nextOffset = chunk.getEndOffset();
        if (endPosition > chunk.getSizeBytes() / 2
                && nextOffset < log.state.tail.getFirstOffset()
                && findChunk(nextOffset) == null) {
            startRead(nextOffset);
        }
    }

    ReadStatus startRead(long offset) {
        Segment segment = log.state.segments.findSegment(offset);
        if (segment == null
                || isCorrupt(offset)
                || cache.getServices().context().status().isStopped()) {
            return ReadStatus.FAILED;
        }
        if (loadingOffsets.add(offset)) {
            CodeProbes.recordHit("storage.cold_read");
            long positionHint = findPositionHint(segment, offset);
            submitQuery(
                    segment,
                    () -> new SegmentQuery.ReadBatches(offset, positionHint, cache.getReadAheadBytes()),
                    result -> completeRead(offset, result));
        }
        return ReadStatus.PENDING;
    }

    /** Reports corruption to the listener. The result is {@code Unavailable} if the log's data was discarded meanwhile. */
    void submitQuery(Segment segment, Supplier<SegmentQuery> query, Consumer<ReadResult> callback) {
        int generation = log.getGeneration();
        cache.submitQuery(segment, log.state.epochs.createCopy(), query, result -> {
            if (generation != log.getGeneration()) {
                if (result instanceof ReadResult.Batches batches) {
                    batches.chunk().releaseBuffer();
                }
                callback.accept(new ReadResult.Unavailable());
                return;
            }
            // A segment that retention deleted during the query is not corrupt.
            if (result instanceof ReadResult.Corrupt range && range.endOffset() > log.state.getFirstBatchOffset()) {
                reportCorruption(range);
            }
            callback.accept(result);
        });
    }

    /** A repair that arrives during another is dropped, which bounds the memory; its range is reported again. */
    void repairRange(ByteBuf batches, WalSubmitter submitter) {
        long offset = RecordBatches.getBaseOffset(batches, batches.readerIndex());
        Segment segment = log.state.segments.findSegment(offset);
        if (segment == null || repairRunning) {
            return;
        }
        repairRunning = true;
        ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(batches));
        EpochHistory epochs = log.state.epochs.createCopy();
        DirectoryServices services = cache.getServices();
        long firstBatchOffset = log.state.getFirstBatchOffset();
        // The repair may replace data below firstBatchOffset, so that offset must survive a crash first.
        submitter.submitBarrier(() -> services.context().background().submitPacedTask(() -> {
            services.segmentWriter().repairSegment(segment, epochs, copy, firstBatchOffset);
            cache.getLoop().execute(() -> completeRepair(segment));
        }));
    }

    void clearWindows() {
        List.copyOf(windowsByBaseOffset.values()).forEach(cache::removeWindow);
        corruptRanges.clear();
    }

    void forgetWindow(Window window) {
        windowsByBaseOffset.remove(window.chunk.getBaseOffset());
    }

    private long findPositionHint(Segment segment, long offset) {
        Map.Entry<Long, Window> previous = windowsByBaseOffset.lowerEntry(offset);
        boolean isSequential =
                previous != null && previous.getValue().chunk.getEndOffset() == offset && offset > segment.baseOffset();
        return previous != null && isSequential ? previous.getValue().endPosition : SegmentQuery.UNKNOWN_POSITION;
    }

    private void completeRead(long offset, ReadResult result) {
        loadingOffsets.remove(offset);
        if (result instanceof ReadResult.Batches(Chunk chunk, long endPosition)) {
            Window replaced = windowsByBaseOffset.get(chunk.getBaseOffset());
            if (replaced != null) {
                cache.removeWindow(replaced);
            }
            Window window = new Window(this, chunk, endPosition);
            cache.addWindow(window);
            windowsByBaseOffset.put(chunk.getBaseOffset(), window);
        }
        log.notifyListener(PartitionLog.Listener::onReadReady);
    }

    private void completeRepair(Segment segment) {
        repairRunning = false;
        corruptRanges.clear();
        if (log.state.getSegments().stream().noneMatch(retained -> retained.id() == segment.id())) {
            // The repair may have recreated the file of a segment that was deleted meanwhile.
            log.deleteSegmentWhenDurable(segment);
        }
        log.notifyListener(PartitionLog.Listener::onReadReady);
    }

    private boolean isCorrupt(long offset) {
        for (ReadResult.Corrupt range : corruptRanges) {
            if (range.startOffset() <= offset && offset < range.endOffset()) {
                return true;
            }
        }
        return false;
    }

    private void reportCorruption(ReadResult.Corrupt range) {
        if (!corruptRanges.contains(range)) {
            LOGGER.warn(
                    "Partition {} has corrupt or missing segment data at offsets {} to {}",
                    log.getPartitionId(),
                    range.startOffset(),
                    range.endOffset() - 1);
            corruptRanges.add(range);
            cache.getLoop().scheduleMs(CORRUPTION_RETRY_MS, () -> corruptRanges.remove(range));
            log.notifyListener(listener -> listener.onCorruptionFound(range.startOffset(), range.endOffset()));
        }
    }
}
