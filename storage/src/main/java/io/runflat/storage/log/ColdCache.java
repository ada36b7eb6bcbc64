package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.WorkClass;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.SegmentQuery;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One shard's read-ahead windows and its queue of disk reads. The read-ahead shrinks as readers multiply, so that each
 * keeps its window until it has consumed it. Owned by the shard's event loop.
 */
final class ColdCache {
    private static final int MAX_RUNNING_QUERIES = 4;
    private static final long WINDOW_TIMEOUT_MS = 30_000;

    /** Verified batches from a segment and the file position after them, or batches that a bypass has dropped. */
    static final class Window {
        private final Consumer<Window> onRemoved;
        final Chunk chunk;
        final long endPosition;
        /** The position in the log's tail up to which its growth was deducted from the cost of reads. */
        final long chargedPosition;

        private long lastUseMs;

        Window(Consumer<Window> onRemoved, Chunk chunk, long endPosition, long chargedPosition) {
            this.chargedPosition = chargedPosition;
            this.onRemoved = onRemoved;
            this.chunk = chunk;
            this.endPosition = endPosition;
        }
    }

    private final DirectoryServices services;
    private final EventLoop loop;
    private final long capacityBytes;

    /** Both in order of last use. Consumed windows are evicted first. */
    private final SequencedSet<Window> activeWindows = new LinkedHashSet<>();

    private final SequencedSet<Window> consumedWindows = new LinkedHashSet<>();
    private final Queue<Runnable> queuedQueries = new ArrayDeque<>();
    private int runningCount;
    /** Queries that wait for the background budget. */
    private int waitingCount;

    private long usedBytes;
    private long tickTimeMs;

    ColdCache(DirectoryServices services, EventLoop loop, long capacityBytes) {
        this.services = services;
        this.loop = loop;
        this.capacityBytes = capacityBytes;
        this.tickTimeMs = loop.getClock().getMonotonicMs();
    }

    DirectoryServices getServices() {
        return services;
    }

    EventLoop getLoop() {
        return loop;
    }

    int getReadAheadBytes() {
        int maxBytes = services.context().config().segments().ioBytes();
        long readerCount = activeWindows.size() + waitingCount + queuedQueries.size() + runningCount + 1L;
        return Math.clamp(capacityBytes / 2 / readerCount, maxBytes / 64, maxBytes);
    }

    /** {@code query} is evaluated when it starts. {@code callback} runs on the shard's loop. */
    void submitQuery(
            Extent extent,
            EpochHistory epochs,
            long costBytes,
            Supplier<SegmentQuery> query,
            Consumer<ReadResult> callback) {
        waitingCount++;
        Runnable enqueueQuery = () -> {
            waitingCount--;
            queuedQueries.add(() -> startQuery(extent, epochs, query.get(), callback));
            startQueuedQueries();
        };
        if (costBytes > 0) {
            services.context().budget().requestBytes(WorkClass.REPLAY, costBytes, () -> loop.execute(enqueueQuery));
        } else {
            enqueueQuery.run();
        }
    }

    /** Never evicts the new window, even if it exceeds the capacity. */
    void addWindow(Window window) {
        usedBytes += window.chunk.getCapacityBytes();
        while (usedBytes > capacityBytes && !(consumedWindows.isEmpty() && activeWindows.isEmpty())) {
            if (consumedWindows.isEmpty()) {
                CodeProbes.recordHit("storage.unconsumed_window_evicted");
            }
            removeWindow((consumedWindows.isEmpty() ? activeWindows : consumedWindows).getFirst());
        }
        recordUse(window, false);
    }

    void recordUse(Window window, boolean consumed) {
        (consumed ? activeWindows : consumedWindows).remove(window);
        (consumed ? consumedWindows : activeWindows).addLast(window);
        window.lastUseMs = tickTimeMs;
    }

    void removeWindow(Window window) {
        activeWindows.remove(window);
        consumedWindows.remove(window);
        usedBytes -= window.chunk.getCapacityBytes();
        window.onRemoved.accept(window);
        window.chunk.releaseBuffer();
    }

    /** Frees the windows of readers that have stopped, which would keep the read-ahead small. */
    void expireWindows(long nowMs) {
        tickTimeMs = nowMs;
        expireWindows(activeWindows);
        expireWindows(consumedWindows);
    }

    private void expireWindows(SequencedSet<Window> windows) {
        while (!windows.isEmpty() && tickTimeMs - windows.getFirst().lastUseMs > WINDOW_TIMEOUT_MS) {
            removeWindow(windows.getFirst());
        }
    }

    private void startQueuedQueries() {
        while (runningCount < MAX_RUNNING_QUERIES && !queuedQueries.isEmpty()) {
            queuedQueries.remove().run();
        }
    }

    private void startQuery(Extent extent, EpochHistory epochs, SegmentQuery query, Consumer<ReadResult> callback) {
        runningCount++;
        services.segmentReader()
                .submitQuery(
                        extent,
                        epochs,
                        query,
                        result -> loop.execute(() -> {
                            runningCount--;
                            callback.accept(result);
                            startQueuedQueries();
                        }));
    }
}
