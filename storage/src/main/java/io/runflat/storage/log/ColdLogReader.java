package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.io.BackgroundBudget;
import io.runflat.storage.log.ColdCache.Window;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.SegmentQuery;
import java.util.Collections;
import java.util.HashSet;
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

    /** A reader that a peer serves leaves its reads behind, and they would accumulate on a degraded disk. */
    private static final int MAX_DEGRADED_READS = 8;

    private final JournaledLog log;
    private final DamageTracker damage;
    private final ColdCache cache;
    /** Shared and immutable until the first cold read, like {@link #loadingOffsets}. */
    private NavigableMap<Long, Window> windowsByBaseOffset = Collections.emptyNavigableMap();

    private Set<Long> loadingOffsets = Collections.emptySet();

    ColdLogReader(JournaledLog log, DamageTracker damage, ColdCache cache) {
        this.damage = damage;
        this.log = log;
        this.cache = cache;
    }

    @Nullable
    Chunk findChunk(long offset) {
        Map.Entry<Long, Window> floor = windowsByBaseOffset.floorEntry(offset);
        return floor != null && offset < floor.getValue().chunk.getEndOffset() ? floor.getValue().chunk : null;
    }

    /** Takes ownership of a chunk that the tail has dropped, so that consumers near the log end still find it. */
    void addDroppedChunk(Chunk chunk) {
        Window window =
                new Window(this::removeWindow, chunk, SegmentQuery.UNKNOWN_POSITION, log.state.tail.getEndPosition());
        addWindow(window);
        // It must not displace a window that a reader waits for.
        cache.recordUse(window, true);
    }

    /** Starts to read the next window once a reader has passed the middle of {@code chunk}. */
    void recordRead(Chunk chunk, int endPosition) {
        Window window = Objects.requireNonNull(windowsByBaseOffset.get(chunk.getBaseOffset()));
        cache.recordUse(window, endPosition == chunk.getSizeBytes());
        long nextOffset = chunk.getEndOffset();
        if (endPosition > chunk.getSizeBytes() / 2
                && log.state.tail.findChunk(nextOffset) == null
                && findChunk(nextOffset) == null) {
            startRead(nextOffset);
        }
    }

    /**
     * Keeping pace with the log's growth is live traffic, so every sequential reader catches up: only the rest of a
     * read is charged to the background budget. Its window records up to which tail position the growth was deducted.
     */
    ReadStatus startRead(long offset) {
        Extent extent = log.state.extents.findExtent(offset);
        if (extent == null || cache.getServices().context().status().isStopped()) {
            return ReadStatus.FAILED;
        }
        ReadStatus damageStatus = damage.checkOffset(extent, offset);
        if (damageStatus != null) {
            return damageStatus;
        }
        boolean isAtLimit = loadingOffsets.size() >= MAX_DEGRADED_READS
                && cache.getServices().context().status().getHealth() == DirectoryHealth.DEGRADED;
        if (loadingOffsets.isEmpty()) {
            loadingOffsets = new HashSet<>();
        }
        if (!isAtLimit && loadingOffsets.add(offset)) {
            CodeProbes.recordHit("storage.cold_read");
            Window previous = findPreviousWindow(offset);
            long positionHint = previous != null && offset > extent.startOffset()
                    ? previous.endPosition
                    : SegmentQuery.UNKNOWN_POSITION;
            int sizeBytes = cache.getReadAheadBytes();
            long costBytes =
                    BackgroundBudget.computeOperationCost(extent.segment().estimateStoredBytes(sizeBytes));
            long tailPosition = log.state.tail.getEndPosition();
            long growthBytes = previous == null
                    ? 0
                    : Math.clamp(tailPosition - previous.chargedPosition, 0, MAX_FREE_READS * costBytes);
            long chargedPosition = tailPosition - Math.max(0, growthBytes - costBytes);
            submitQuery(
                    extent,
                    costBytes - growthBytes,
                    () -> new SegmentQuery.ReadBatches(offset, positionHint, sizeBytes),
                    result -> completeRead(offset, chargedPosition, result));
        }
        return ReadStatus.PENDING;
    }

    /** Reports corruption to the listener. The result is {@code Unavailable} if the extent was removed meanwhile. */
    void submitQuery(Extent extent, Supplier<SegmentQuery> query, Consumer<ReadResult> callback) {
        submitQuery(
                extent,
                BackgroundBudget.computeOperationCost(2L * extent.segment().indexIntervalBytes()),
                query,
                callback);
    }

    private void submitQuery(
            Extent extent, long costBytes, Supplier<SegmentQuery> query, Consumer<ReadResult> callback) {

        cache.submitQuery(extent, log.state.epochs.createCopy(), costBytes, query, result -> {
            if (!log.containsExtent(extent)) {
                if (result instanceof ReadResult.Batches batches) {
                    batches.chunk().releaseBuffer();
                }
                callback.accept(new ReadResult.Unavailable());
                return;
            }
            if (result instanceof ReadResult.Corrupt range) {
                damage.recordCorruption(extent, range);
            }
            callback.accept(result);
        });
    }

    /** Removes the windows that have offsets in the range. */
    void removeWindows(long startOffset, long endOffset) {
        windowsByBaseOffset.headMap(endOffset).values().stream()
                .filter(window -> window.chunk.getEndOffset() > startOffset)
                .toList()
                .forEach(cache::removeWindow);
    }

    private void removeWindow(Window window) {
        windowsByBaseOffset.remove(window.chunk.getBaseOffset());
    }

    private @Nullable Window findPreviousWindow(long offset) {
        Map.Entry<Long, Window> previous = windowsByBaseOffset.lowerEntry(offset);
        return previous != null && previous.getValue().chunk.getEndOffset() == offset ? previous.getValue() : null;
    }

    private void completeRead(long offset, long chargedPosition, ReadResult result) {
        loadingOffsets.remove(offset);
        if (result instanceof ReadResult.Batches(Chunk chunk, long endPosition)) {
            addWindow(new Window(this::removeWindow, chunk, endPosition, chargedPosition));
        }
        log.notifyListener(PartitionLog.Listener::onReadReady);
    }

    private void addWindow(Window window) {
        Window replaced = windowsByBaseOffset.get(window.chunk.getBaseOffset());
        if (replaced != null) {
            cache.removeWindow(replaced);
        }
        cache.addWindow(window);
        if (windowsByBaseOffset.isEmpty()) {
            windowsByBaseOffset = new TreeMap<>();
        }
        windowsByBaseOffset.put(window.chunk.getBaseOffset(), window);
    }
}
