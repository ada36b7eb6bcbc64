package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.PendingRead;
import io.runflat.common.ReadRequester;
import io.runflat.common.ReadWaiters;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.io.BackgroundBudget;
import io.runflat.storage.log.ColdCache.Cursor;
import io.runflat.storage.log.ColdCache.Window;
import io.runflat.storage.log.ColdReadQueue.Priority;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentQuery;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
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
    /** Shared and immutable until the first cold read, like {@link #loadsByOffset}. */
    private NavigableMap<Long, Window> windowsByBaseOffset = Collections.emptyNavigableMap();

    private Map<Long, Load> loadsByOffset = Collections.emptyMap();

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
        Window window = new Window(this::removeWindow, chunk, /* isForClient= */ false);
        addWindow(window, new Cursor(0, SegmentQuery.UNKNOWN_POSITION, log.state.tail.getEndPosition()), false);
        // It must not displace a window that a reader waits for.
        cache.recordUse(window, chunk.getSizeBytes());
    }

    /** Starts to read the next window once a reader has passed the middle of {@code chunk}. */
    void recordRead(Chunk chunk, int endPosition, ReadRequester requester) {
        cache.recordUse(Objects.requireNonNull(windowsByBaseOffset.get(chunk.getBaseOffset())), endPosition);
        long nextOffset = chunk.getEndOffset();
        boolean isForClient = !requester.equals(ReadRequester.INTERNAL);
        if (endPosition > chunk.getSizeBytes() / 2
                && log.state.tail.findChunk(nextOffset) == null
                && findChunk(nextOffset) == null
                && !loadsByOffset.containsKey(nextOffset)) {
            Extent extent = log.state.extents.findExtent(nextOffset);
            int sizeBytes = cache.getReadAheadBytes(isForClient);
            if (extent != null
                    && (!isForClient
                            || cache.allowsClientPrefetch(
                                    Math.max(sizeBytes, extent.segment().maxBatchBytes())))
                    && checkOffset(extent, nextOffset) == null
                    && !hasReachedDegradedLimit()) {
                startLoad(
                        extent,
                        nextOffset,
                        sizeBytes,
                        isForClient ? Priority.PREFETCH : Priority.URGENT,
                        PendingRead.INTERNAL);
            }
        }
    }

    /** Also returns {@link ReadStatus#PENDING} if {@code requester} or a full queue refuses the read. */
    ReadStatus startRead(long offset, ReadRequester requester) {
        Extent extent = log.state.extents.findExtent(offset);
        if (extent == null) {
            return ReadStatus.FAILED;
        }
        ReadStatus error = checkOffset(extent, offset);
        if (error != null) {
            return error;
        }
        Segment segment = extent.segment();
        int demandBytes = Math.min(
                requester.getDemandBytes(),
                cache.getServices().context().config().segments().ioBytes());
        double remainingFraction =
                (double) (extent.endOffset() - offset) / (segment.endOffset() - segment.baseOffset());
        int expectedBytes = (int) Math.min(demandBytes, remainingFraction * segment.batchBytes());
        PendingRead read = requester.admitRead(cache, offset, expectedBytes, segment.maxBatchBytes());
        if (read == null) {
            return ReadStatus.PENDING;
        }
        Priority priority = read.isInternal() || read.isRepeated() ? Priority.URGENT : Priority.NORMAL;
        Load load = loadsByOffset.get(offset);
        if (load != null) {
            load.waiters.addRead(read);
            cache.getQueue().raisePriority(load, priority);
        } else if (hasReachedDegradedLimit() || !(read.isInternal() || cache.canQueueClientRead(read.isRepeated()))) {
            read.endWait(PendingRead.State.FAILED);
        } else {
            int sizeBytes = Math.max(demandBytes, cache.getReadAheadBytes(!read.isInternal()));
            startLoad(extent, offset, sizeBytes, priority, read);
        }
        return ReadStatus.PENDING;
    }

    private @Nullable ReadStatus checkOffset(Extent extent, long offset) {
        return cache.getServices().context().status().isStopped()
                ? ReadStatus.FAILED
                : damage.checkOffset(extent, offset);
    }

    private boolean hasReachedDegradedLimit() {
        return loadsByOffset.size() >= MAX_DEGRADED_READS
                && cache.getServices().context().status().getHealth() == DirectoryHealth.DEGRADED;
    }

    /**
     * Keeping pace with the log's growth is live traffic, so every sequential reader catches up: only the rest of a
     * read is charged to the background budget. Its cursor records up to which tail position the growth was deducted.
     */
    private void startLoad(Extent extent, long offset, int sizeBytes, Priority priority, PendingRead read) {
        boolean isForClient = priority == Priority.PREFETCH || !read.isInternal();
        CodeProbes.recordHit("storage.cold_read");
        Segment segment = extent.segment();
        Cursor cursor = cache.findCursor(segment.partitionId(), offset);
        long positionHint = cursor != null && cursor.segmentId() == segment.id() && offset > extent.startOffset()
                ? cursor.filePosition()
                : SegmentQuery.UNKNOWN_POSITION;
        long costBytes = BackgroundBudget.computeOperationCost(segment.estimateStoredBytes(sizeBytes));
        long tailPosition = log.state.tail.getEndPosition();
        long growthBytes =
                cursor == null ? 0 : Math.clamp(tailPosition - cursor.chargedPosition(), 0, MAX_FREE_READS * costBytes);
        Load load = new Load(
                extent,
                new SegmentQuery.ReadBatches(offset, positionHint, sizeBytes),
                costBytes - growthBytes,
                tailPosition - Math.max(0, growthBytes - costBytes),
                isForClient);
        load.waiters.addRead(read);
        if (loadsByOffset.isEmpty()) {
            loadsByOffset = new HashMap<>();
        }
        loadsByOffset.put(offset, load);
        cache.getQueue().addQuery(load, priority);
    }

    /** Reports corruption to the listener. The result is {@code Unavailable} if the extent was removed meanwhile. */
    void submitQuery(Extent extent, Supplier<SegmentQuery> query, Consumer<ReadResult> callback) {
        long costBytes =
                BackgroundBudget.computeOperationCost(2L * extent.segment().indexIntervalBytes());
        ExtentQuery lookup = new ExtentQuery(extent, query, costBytes) {
            @Override
            void acceptResult(ReadResult result) {
                callback.accept(result);
            }
        };
        cache.getQueue().addQuery(lookup, Priority.URGENT);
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

    private void addWindow(Window window, Cursor end, boolean isAwaitedByClient) {
        Window replaced = windowsByBaseOffset.get(window.chunk.getBaseOffset());
        if (replaced != null) {
            cache.removeWindow(replaced);
        }
        cache.addWindow(window, isAwaitedByClient);
        cache.advanceCursor(log.state.partitionId, window.chunk, end);
        if (windowsByBaseOffset.isEmpty()) {
            windowsByBaseOffset = new TreeMap<>();
        }
        windowsByBaseOffset.put(window.chunk.getBaseOffset(), window);
    }

    private abstract class ExtentQuery implements ColdReadQueue.Query {
        final Extent extent;
        private final EpochHistory epochs = log.state.epochs.createCopy();
        private final Supplier<SegmentQuery> query;
        private final long costBytes;

        ExtentQuery(Extent extent, Supplier<SegmentQuery> query, long costBytes) {
            this.extent = extent;
            this.query = query;
            this.costBytes = costBytes;
        }

        abstract void acceptResult(ReadResult result);

        @Override
        public long getCostBytes() {
            return costBytes;
        }

        @Override
        public void startQuery(Runnable onEnd) {
            cache.getServices()
                    .segmentReader()
                    .submitQuery(
                            extent,
                            epochs,
                            query.get(),
                            result -> cache.getLoop().execute(() -> {
                                acceptResult(checkResult(result));
                                onEnd.run();
                            }));
        }

        private ReadResult checkResult(ReadResult result) {
            if (!log.containsExtent(extent)) {
                if (result instanceof ReadResult.Batches batches) {
                    batches.chunk().releaseBuffer();
                }
                return new ReadResult.Unavailable();
            }
            if (result instanceof ReadResult.Corrupt range) {
                damage.recordCorruption(extent, range);
            }
            return result;
        }
    }

    /** The read of one window. */
    private final class Load extends ExtentQuery {
        final ReadWaiters waiters = new ReadWaiters();
        private final SegmentQuery.ReadBatches read;
        private final long chargedPosition;
        private final boolean isForClient;

        Load(Extent extent, SegmentQuery.ReadBatches read, long costBytes, long chargedPosition, boolean isForClient) {
            super(extent, () -> read, costBytes);
            this.read = read;
            this.chargedPosition = chargedPosition;
            this.isForClient = isForClient;
        }

        @Override
        public long getReservedBytes() {
            return isForClient ? Math.max(read.sizeBytes(), extent.segment().maxBatchBytes()) : 0;
        }

        @Override
        public boolean tryCancel() {
            return !waiters.hasWaitingRead() && loadsByOffset.remove(read.offset(), this);
        }

        @Override
        void acceptResult(ReadResult result) {
            loadsByOffset.remove(read.offset());
            if (result instanceof ReadResult.Batches(Chunk chunk, long endPosition)) {
                addWindow(
                        new Window(ColdLogReader.this::removeWindow, chunk, isForClient),
                        new Cursor(extent.segment().id(), endPosition, chargedPosition),
                        waiters.hasWaitingClient());
            }
            waiters.completeReads(result instanceof ReadResult.Batches);
            log.notifyListener(PartitionLog.Listener::onReadReady);
        }
    }
}
