package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.ReadAheadCredit;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's windows of segments. A client's read starts only if its window fits, and that window cannot be evicted
 * before the client has had time to return for it. The read-ahead shrinks as readers multiply, and stops while too much
 * of it is evicted unread. Owned by the shard's event loop.
 */
final class ColdCache {
    private static final long WINDOW_TIMEOUT_MS = 30_000;

    /** A Fetch waits for its reads if its client may take half of this time to return. */
    private static final long PROTECTION_MS = 500;

    /** Queued reads and cursors take under 512 and 256 bytes of heap each, so together 3/16 of the capacity. */
    private static final int CAPACITY_BYTES_PER_ENTRY = 4096;

    private static final int MIN_ENTRY_COUNT = 256;

    /** Verified batches from a segment, or batches that a bypass has dropped. */
    static final class Window {
        private final Consumer<Window> onRemoved;
        final Chunk chunk;

        /** What was loaded for a client and has not been delivered. */
        private int unreadBytes;

        private long lastUseMs;

        Window(Consumer<Window> onRemoved, Chunk chunk, boolean isForClient) {
            this.onRemoved = onRemoved;
            this.chunk = chunk;
            this.unreadBytes = isForClient ? chunk.getSizeBytes() : 0;
        }
    }

    /**
     * Where a window has ended. It outlasts the window, so that a sequential reader needs no index.
     *
     * @param chargedPosition the position in the log's tail up to which its growth was deducted from the cost of reads
     */
    record Cursor(long segmentId, long filePosition, long chargedPosition) {}

    private record CursorKey(PartitionId partitionId, long offset) {}

    private final DirectoryServices services;
    private final EventLoop loop;
    private final long capacityBytes;
    private final long maxEntryCount;
    private final ColdReadQueue queue;
    private final ReadAheadCredit credit;

    /** Each in order of last use. Consumed windows are evicted first, and protected ones never. */
    private final SequencedSet<Window> protectedWindows = new LinkedHashSet<>();

    private final SequencedSet<Window> activeWindows = new LinkedHashSet<>();
    private final SequencedSet<Window> consumedWindows = new LinkedHashSet<>();
    private final SequencedMap<CursorKey, Cursor> cursors = new LinkedHashMap<>();
    private long usedBytes;
    private long protectedBytes;
    private long consumedBytes;
    private long tickTimeMs;

    ColdCache(DirectoryServices services, EventLoop loop, long capacityBytes) {
        this.services = services;
        this.loop = loop;
        this.capacityBytes = capacityBytes;
        this.maxEntryCount = Math.max(MIN_ENTRY_COUNT, capacityBytes / CAPACITY_BYTES_PER_ENTRY);
        this.queue = new ColdReadQueue(services.context().budget(), loop, () -> capacityBytes / 4 * 3 - protectedBytes);
        this.credit = new ReadAheadCredit(capacityBytes);
        this.tickTimeMs = loop.getClock().getMonotonicMs();
    }

    DirectoryServices getServices() {
        return services;
    }

    EventLoop getLoop() {
        return loop;
    }

    ColdReadQueue getQueue() {
        return queue;
    }

    /** Repeated reads have half of the queue for themselves. */
    boolean canQueueClientRead(boolean isRepeated) {
        return queue.getQueuedCount() < (isRepeated ? maxEntryCount : maxEntryCount / 2);
    }

    boolean allowsClientReadAhead() {
        return credit.allowsReadAhead();
    }

    int getReadAheadBytes(boolean isForClient) {
        int maxBytes = services.context().config().segments().ioBytes();
        long readerCount =
                protectedWindows.size() + activeWindows.size() + queue.getQueuedCount() + queue.getActiveCount() + 1L;
        long shareBytes = isForClient && !allowsClientReadAhead() ? 0 : capacityBytes / 2 / readerCount;
        return Math.clamp(shareBytes, maxBytes / 64, maxBytes);
    }

    /** Returns whether a client's next window of {@code sizeBytes} would fit beside all that are unread or expected. */
    boolean allowsClientPrefetch(int sizeBytes) {
        return allowsClientReadAhead()
                && usedBytes - consumedBytes + queue.getExpectedBytes() + sizeBytes <= capacityBytes / 4 * 3;
    }

    @Nullable
    Cursor findCursor(PartitionId partitionId, long offset) {
        return cursors.get(new CursorKey(partitionId, offset));
    }

    /** Replaces the cursor at the start of {@code chunk} with one at its end. */
    void advanceCursor(PartitionId partitionId, Chunk chunk, Cursor cursor) {
        cursors.remove(new CursorKey(partitionId, chunk.getBaseOffset()));
        cursors.putLast(new CursorKey(partitionId, chunk.getEndOffset()), cursor);
        if (cursors.size() > maxEntryCount) {
            cursors.pollFirstEntry();
        }
    }

    /** Never evicts the new window, even if it exceeds the capacity. */
    void addWindow(Window window, boolean isAwaitedByClient) {
        usedBytes += window.chunk.getCapacityBytes();
        while (usedBytes > capacityBytes && !(consumedWindows.isEmpty() && activeWindows.isEmpty())) {
            if (consumedWindows.isEmpty()) {
                CodeProbes.recordHit("storage.unconsumed_window_evicted");
            }
            removeWindow((consumedWindows.isEmpty() ? activeWindows : consumedWindows).getFirst());
        }
        window.lastUseMs = tickTimeMs;
        (isAwaitedByClient ? protectedWindows : activeWindows).add(window);
        protectedBytes += isAwaitedByClient ? window.chunk.getCapacityBytes() : 0;
    }

    /** Records that a reader has taken the window's bytes up to {@code endPosition}. */
    void recordUse(Window window, int endPosition) {
        int remainingBytes = window.chunk.getSizeBytes() - endPosition;
        if (remainingBytes < window.unreadBytes) {
            credit.recordDelivery(window.unreadBytes - remainingBytes);
            window.unreadBytes = remainingBytes;
        }
        endProtection(window);
        removeFromOrder(window);
        consumedBytes += remainingBytes == 0 ? window.chunk.getCapacityBytes() : 0;
        (remainingBytes == 0 ? consumedWindows : activeWindows).addLast(window);
        window.lastUseMs = tickTimeMs;
    }

    void removeWindow(Window window) {
        endProtection(window);
        removeFromOrder(window);
        usedBytes -= window.chunk.getCapacityBytes();
        credit.recordWaste(window.unreadBytes);
        window.onRemoved.accept(window);
        window.chunk.releaseBuffer();
    }

    /** Frees the windows and queued reads of readers that have stopped, which would keep the read-ahead small. */
    void expireWindows(long nowMs) {
        tickTimeMs = nowMs;
        while (!protectedWindows.isEmpty() && nowMs - protectedWindows.getFirst().lastUseMs > PROTECTION_MS) {
            Window window = protectedWindows.getFirst();
            endProtection(window);
            activeWindows.add(window);
        }
        expireWindows(activeWindows);
        expireWindows(consumedWindows);
        if (queue.getQueuedCount() > 0) {
            queue.removeAbandonedQueries();
        }
    }

    private void expireWindows(SequencedSet<Window> windows) {
        while (!windows.isEmpty() && tickTimeMs - windows.getFirst().lastUseMs > WINDOW_TIMEOUT_MS) {
            removeWindow(windows.getFirst());
        }
    }

    private void removeFromOrder(Window window) {
        if (consumedWindows.remove(window)) {
            consumedBytes -= window.chunk.getCapacityBytes();
        } else {
            activeWindows.remove(window);
        }
    }

    private void endProtection(Window window) {
        if (protectedWindows.remove(window)) {
            protectedBytes -= window.chunk.getCapacityBytes();
            if (queue.getQueuedCount() > 0) {
                loop.execute(queue::startQueries);
            }
        }
    }
}
