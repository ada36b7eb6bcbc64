package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.io.BackgroundBudget;
import io.runflat.storage.log.ColdCache.Window;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentQuery;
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

/** One log's access to its segments: windows and reads in flight. Owned by the shard's event loop. */
final class ColdLogReader {
    private static final int MAX_FREE_READS = 8;

    private final WalBackedLog log;
    private final ColdCache cache;
    private final NavigableMap<Long, Window> windowsByBaseOffset = new TreeMap<>();
    private final Set<Long> loadingOffsets = new HashSet<>();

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

    /**
     * Keeping pace with the log's growth is live traffic, so every sequential reader catches up: only the rest of a read
     * is charged to the background budget. Its window records up to which tail position the growth was deducted.
     */
    ReadStatus startRead(long offset) {
        Segment segment = log.state.segments.findSegment(offset);
        if (segment == null || cache.getServices().context().status().isStopped()) {
            return ReadStatus.FAILED;
        }
        ReadStatus damageStatus = log.damage.checkOffset(segment, offset);
        if (damageStatus != null) {
            return damageStatus;
        }
        if (loadingOffsets.add(offset)) {
            CodeProbes.recordHit("storage.cold_read");
            Window previous = findPreviousWindow(offset);
            long positionHint = previous != null && offset > segment.baseOffset()
                    ? previous.endPosition
                    : SegmentQuery.UNKNOWN_POSITION;
            int sizeBytes = cache.getReadAheadBytes();
            long costBytes = BackgroundBudget.computeOperationCost(Math.min(sizeBytes, segment.batchBytes()));
            long tailPosition = log.state.tail.getEndPosition();
            long growthBytes = previous == null
                    ? 0
                    : Math.clamp(tailPosition - previous.chargedPosition, 0, MAX_FREE_READS * costBytes);
            long chargedPosition = tailPosition - Math.max(0, growthBytes - costBytes);
            submitQuery(
                    segment,
                    costBytes - growthBytes,
                    () -> new SegmentQuery.ReadBatches(offset, positionHint, sizeBytes),
                    result -> completeRead(offset, chargedPosition, result));
        }
        return ReadStatus.PENDING;
    }

    /** Reports corruption to the listener. The result is {@code Unavailable} if the log's data was discarded meanwhile. */
    void submitQuery(Segment segment, Supplier<SegmentQuery> query, Consumer<ReadResult> callback) {
        submitQuery(segment, BackgroundBudget.computeOperationCost(2L * segment.indexIntervalBytes()), query, callback);
    }

    private void submitQuery(
            Segment segment, long costBytes, Supplier<SegmentQuery> query, Consumer<ReadResult> callback) {
        int generation = log.getGeneration();
        cache.submitQuery(segment, log.state.epochs.createCopy(), costBytes, query, result -> {
            if (generation != log.getGeneration()) {
                if (result instanceof ReadResult.Batches batches) {
                    batches.chunk().releaseBuffer();
                }
                callback.accept(new ReadResult.Unavailable());
                return;
            }
            if (result instanceof ReadResult.Corrupt range) {
                log.damage.recordCorruption(range);
            }
            callback.accept(result);
        });
    }

    void clearWindows() {
        List.copyOf(windowsByBaseOffset.values()).forEach(cache::removeWindow);
    }

    void forgetWindow(Window window) {
        windowsByBaseOffset.remove(window.chunk.getBaseOffset());
    }

    private @Nullable Window findPreviousWindow(long offset) {
        Map.Entry<Long, Window> previous = windowsByBaseOffset.lowerEntry(offset);
        return previous != null && previous.getValue().chunk.getEndOffset() == offset ? previous.getValue() : null;
    }

    private void completeRead(long offset, long chargedPosition, ReadResult result) {
        loadingOffsets.remove(offset);
        if (result instanceof ReadResult.Batches(Chunk chunk, long endPosition)) {
            Window replaced = windowsByBaseOffset.get(chunk.getBaseOffset());
            if (replaced != null) {
                cache.removeWindow(replaced);
            }
            Window window = new Window(this, chunk, endPosition, chargedPosition);
            cache.addWindow(window);
            windowsByBaseOffset.put(chunk.getBaseOffset(), window);
        }
        log.notifyListener(PartitionLog.Listener::onReadReady);
    }
}
