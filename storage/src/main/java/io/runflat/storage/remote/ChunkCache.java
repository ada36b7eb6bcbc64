package io.runflat.storage.remote;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.PendingRead;
import io.runflat.common.ReadWaiters;
import io.runflat.common.RecordBatches;
import io.runflat.common.ScheduledTask;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LostRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteHead;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves one partition's remote reads from decompressed chunks, and reads ahead of sequential readers. A load continues
 * when its Fetch has timed out, but does not start when its requesters have left. Owned by the shard's event loop.
 */
final class ChunkCache {
    private static final long TICK_MS = 100;

    /** The time for which a failure is reported without another request, and a consumed chunk stays. */
    private static final long SHORT_RETENTION_MS = 300;

    /** The time that a reader has to come for its chunk while other loads wait for memory. */
    private static final long MIN_RETENTION_MS = 1_000;

    /** A chunk that has been unread for so long stays only until another load needs its memory. */
    private static final long IDLE_TIME_MS = 10_000;

    private static final int MAX_ENTRY_COUNT = 1_024;

    /** Of the whole broker. Each takes about 1 KiB of heap while it waits for a footer or for memory. */
    private static final int MAX_LOAD_COUNT = 2_048;

    private static final int MAX_PREFETCHED_FOOTER_COUNT = 16;
    private static final int READ_AHEAD_GROWTH_FACTOR = 4;

    /** An entry without a chunk reserves one offset while its object is located. */
    private static final class Entry {
        final OffsetRange range;
        final Footer.@Nullable Chunk chunk;
        final ReadWaiters waiters = new ReadWaiters();
        ReadStatus status = ReadStatus.PENDING;

        @Nullable
        ByteBuf batches;

        /** Not null while the chunk is idle. */
        ResourcePool.@Nullable Offer offer;

        boolean isRequested;
        boolean isConsumed;
        long useTimeMs;

        Entry(OffsetRange range, Footer.@Nullable Chunk chunk) {
            this.range = range;
            this.chunk = chunk;
        }
    }

    private final ObjectReader reader;
    private final RemoteConfig config;
    private final ResourcePool memory;
    private final Runnable readListener;

    /** By start offset, without overlaps. */
    private final NavigableMap<Long, Entry> entries = new TreeMap<>();

    /** That of the last head. Heads with equal markers read equal batches; after a rollback, others may not. */
    private @Nullable EpochMarker marker;

    private ObjectReader.@Nullable Location lastLocation;
    private @Nullable ScheduledTask expiryTask;
    private long nextOffset = -1;
    private long readAheadBytes;

    ChunkCache(ObjectReader reader, Runnable readListener) {
        this.reader = reader;
        this.config = reader.storage.config;
        this.memory = reader.storage.readMemory;
        this.readListener = readListener;
    }

    /** See {@link RemoteLog#read}. */
    ReadStatus read(
            RemoteHead head, long offset, long endOffset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        if (!head.lastMarker().equals(marker)) {
            marker = head.lastMarker();
            clearEntries();
        }
        long limitOffset = Math.min(endOffset, head.getEndOffset());
        if (offset >= limitOffset) {
            return ReadStatus.OK;
        }
        Entry entry = findEntry(offset);
        if (entry == null && entries.size() >= MAX_ENTRY_COUNT) {
            return ReadStatus.FAILED;
        }
        if (entry == null || entry.status == ReadStatus.PENDING) {
            int expectedBytes = (int) Math.min(config.chunkBytes(), head.entry().totalBytes());
            PendingRead read = sink.getRequester().admitRead(reader.storage, offset, expectedBytes, 0);
            if (read == null) {
                return ReadStatus.PENDING;
            }
            if (entry == null) {
                startRequestedLoad(head, offset, read);
                return ReadStatus.PENDING;
            }
            entry.waiters.addRead(read);
        }
        entry.isRequested = true;
        ReadStatus status = entry.status;
        nextOffset = offset;
        long remainingBytes = maxBytes;
        while (entry != null && entry.batches != null && nextOffset < limitOffset) {
            remainingBytes -= passBatches(
                    entry.batches,
                    Math.min(limitOffset, entry.range.endOffset()),
                    remainingBytes,
                    allowOversizedBatch && nextOffset == offset,
                    sink);
            entry.useTimeMs = getTimeMs();
            entry.isRequested = true;
            withdrawOffer(entry);
            startExpiryTask();
            if (nextOffset < entry.range.endOffset()) {
                break;
            }
            markConsumed(entry);
            entry = findEntry(nextOffset);
        }
        reader.storage.readAheadCredit.recordDelivery(maxBytes - remainingBytes);
        readAhead(head, nextOffset);
        return status;
    }

    private void startRequestedLoad(RemoteHead head, long offset, PendingRead read) {
        int maxLoadCount = read.isRepeated() ? MAX_LOAD_COUNT : MAX_LOAD_COUNT / 2;
        if (read.isInternal() || reader.storage.loadCount.get() < maxLoadCount) {
            readAheadBytes = offset == nextOffset ? readAheadBytes : 0;
            startLoad(head, offset, /* isReadAhead= */ false).waiters.addRead(read);
        } else {
            read.endWait(PendingRead.State.FAILED);
        }
    }

    /** Advances {@link #nextOffset}, and returns the size of the passed batches. */
    private int passBatches(
            ByteBuf batches, long endOffset, long maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        int passedBytes = 0;
        int runBytes = 0;
        int index = 0;
        while (RecordBatches.getEndOffset(batches, index) <= nextOffset) {
            index += RecordBatches.getSize(batches, index);
        }
        while (nextOffset < endOffset) {
            int sizeBytes = RecordBatches.getSize(batches, index);
            if (sizeBytes > maxBytes - passedBytes && !(allowOversizedBatch && passedBytes == 0)) {
                break;
            }
            long batchEndOffset = Math.min(endOffset, RecordBatches.getEndOffset(batches, index));
            if (RecordBatches.isGap(batches, index)) {
                passRun(batches, index, runBytes, sink);
                runBytes = 0;
                sink.acceptBatches(
                        RecordBatches.clipGap(batches, index, nextOffset, endOffset), 0, sizeBytes, batchEndOffset);
            } else {
                runBytes += sizeBytes;
            }
            nextOffset = batchEndOffset;
            passedBytes += sizeBytes;
            index += sizeBytes;
        }
        passRun(batches, index, runBytes, sink);
        return passedBytes;
    }

    private void passRun(ByteBuf batches, int endIndex, int runBytes, BatchSink sink) {
        if (runBytes > 0) {
            sink.acceptBatches(batches, endIndex - runBytes, runBytes, nextOffset);
        }
    }

    private void markConsumed(Entry entry) {
        entry.isConsumed = true;
        readAheadBytes = Math.min(
                config.maxReadAheadBytes(), readAheadBytes + (long) READ_AHEAD_GROWTH_FACTOR * config.chunkBytes());
        if (!memory.isMostlyFree()) {
            // The other readers that the same notification has resumed would each load the chunk again.
            reader.loop.execute(() -> {
                if (isCurrent(entry)) {
                    removeEntry(entry);
                }
            });
        }
    }

    @Nullable
    LostRange findLostRange(long offset) {
        Entry entry = findEntry(offset);
        return entry == null || entry.chunk == null ? null : entry.chunk.lost();
    }

    /** A load briefly takes twice the size of its batches. */
    private long getWindowBytes() {
        long shareBytes = memory.getOptionalCapacity() / 2 / Math.max(1, reader.storage.readingLogCount.get());
        return reader.storage.readAheadCredit.allowsReadAhead() ? Math.min(readAheadBytes, shareBytes) : 0;
    }

    /** Starts a load once the window has room for a large request. */
    private void readAhead(RemoteHead head, long offset) {
        long windowBytes = getWindowBytes();
        long freeBytes = windowBytes;
        long missingOffset = offset;
        for (Entry entry : entries.tailMap(Objects.requireNonNullElse(entries.floorKey(offset), offset))
                .values()) {
            if (entry.range.startOffset() > missingOffset) {
                break;
            } else if (entry.range.endOffset() > missingOffset) {
                if (entry.chunk == null || entry.status == ReadStatus.FAILED) {
                    return;
                }
                // A small object counts as a whole chunk, which bounds the requests.
                freeBytes -= Math.max(entry.chunk.batchBytes(), config.chunkBytes());
                missingOffset = entry.range.endOffset();
            }
        }
        if (missingOffset < head.getEndOffset()
                && freeBytes > Math.min(config.maxGetBytes(), windowBytes / 2)
                && entries.size() < MAX_ENTRY_COUNT / 2
                && reader.storage.loadCount.get() < MAX_LOAD_COUNT / 4) {
            startLoad(head, missingOffset, /* isReadAhead= */ true);
        }
    }

    /** Returns the placeholder. */
    private Entry startLoad(RemoteHead head, long offset, boolean isReadAhead) {
        reader.storage.loadCount.incrementAndGet();
        Entry placeholder = addEntry(new OffsetRange(offset, offset + 1), null);
        reader.locateNextOffset(
                head.entry(),
                lastLocation,
                offset,
                location -> {
                    reader.storage.loadCount.decrementAndGet();
                    if (!isCurrent(placeholder)) {
                        return;
                    }
                    entries.remove(offset);
                    lastLocation = location;
                    if (loadChunks(location, placeholder, isReadAhead && !placeholder.isRequested)) {
                        prefetchFooters(location);
                        readAhead(head, isReadAhead ? nextOffset : offset);
                    }
                },
                _ -> {
                    reader.storage.loadCount.decrementAndGet();
                    completeEntries(List.of(placeholder), ReadStatus.FAILED);
                });
        return placeholder;
    }

    /** Returns false if there is no memory for a read-ahead. */
    private boolean loadChunks(ObjectReader.Location location, Entry placeholder, boolean isReadAhead) {
        long offset = placeholder.range.startOffset();
        List<Footer.Chunk> chunks = selectChunks(location, offset);
        boolean isLost = chunks.getFirst().lost() != null;
        long memoryBytes = ObjectReader.measureMemory(chunks);
        if (isReadAhead && !isLost && !memory.tryReserveUnits(memoryBytes)) {
            return false;
        }
        List<Entry> loading = new ArrayList<>();
        for (Footer.Chunk chunk : chunks) {
            long endOffset =
                    Math.min(chunk.range().endOffset(), location.entry().validEndOffset());
            // The offsets below may be cached from another leader's object.
            long startOffset = Math.max(chunk.range().startOffset(), findCachedEnd(offset));
            loading.add(addEntry(new OffsetRange(startOffset, endOffset), chunk));
        }
        loading.getFirst().isRequested = !isReadAhead;
        loading.getFirst().waiters.addReads(placeholder.waiters);
        Runnable load = () -> reader.loadChunks(
                location.entry().key(),
                chunks,
                buffers -> storeBatches(loading, chunks, buffers),
                failure -> handleFailure(loading, failure));
        if (isLost) {
            completeEntries(loading, ReadStatus.LOST);
        } else if (isReadAhead) {
            load.run();
        } else {
            reader.storage.loadCount.incrementAndGet();
            memory.reserveUnits(memoryBytes, reader.loop, () -> {
                reader.storage.loadCount.decrementAndGet();
                if (loading.stream().anyMatch(entry -> entry.waiters.hasWaitingRead())) {
                    load.run();
                } else {
                    memory.releaseUnits(memoryBytes);
                    loading.stream().filter(this::isCurrent).forEach(this::removeEntry);
                    // A requester whose read was refused may wait for these entries.
                    readListener.run();
                }
            });
        }
        return true;
    }

    /** Returns the end of the last entry that ends by {@code offset}. */
    private long findCachedEnd(long offset) {
        Map.Entry<Long, Entry> lower = entries.lowerEntry(offset);
        return lower == null || lower.getValue().range.endOffset() > offset
                ? 0
                : lower.getValue().range.endOffset();
    }

    private List<Footer.Chunk> selectChunks(ObjectReader.Location location, long offset) {
        List<Footer.Chunk> chunks = location.footer().chunks();
        long endOffset = Math.min(
                location.entry().validEndOffset(),
                Objects.requireNonNullElse(entries.higherKey(offset), Long.MAX_VALUE));
        long remainingBytes = Math.min(config.maxGetBytes(), getWindowBytes() / 2);
        int startIndex = location.footer().findChunk(offset);
        int endIndex = startIndex;
        do {
            remainingBytes -= chunks.get(endIndex++).batchBytes();
        } while (remainingBytes > 0
                && endIndex < chunks.size()
                && chunks.get(endIndex).range().startOffset() < endOffset
                && chunks.get(startIndex).lost() == null
                && chunks.get(endIndex).lost() == null);
        return chunks.subList(startIndex, endIndex);
    }

    /** Each object would otherwise stall the read-ahead for the round trip of its footer. */
    private void prefetchFooters(ObjectReader.Location location) {
        long endTotalBytes = location.entry().totalBytes() + getWindowBytes();
        List<Footer.Link> links = location.followingLinks();
        for (int index = 0; index < Math.min(links.size(), MAX_PREFETCHED_FOOTER_COUNT); index++) {
            long startTotalBytes =
                    (index == 0 ? location.entry() : links.get(index - 1).entry()).totalBytes();
            if (startTotalBytes < endTotalBytes) {
                reader.loadFooter(links.get(index).entry(), _ -> {}, _ -> {});
            }
        }
    }

    private void storeBatches(List<Entry> loaded, List<Footer.Chunk> chunks, List<ByteBuf> buffers) {
        for (int index = 0; index < loaded.size(); index++) {
            if (isCurrent(loaded.get(index))) {
                loaded.get(index).batches = buffers.get(index);
            } else {
                reader.releaseChunk(chunks.get(index), buffers.get(index));
            }
        }
        completeEntries(loaded, ReadStatus.OK);
    }

    private void handleFailure(List<Entry> failed, ObjectStoreException failure) {
        // A request for one chunk shows which of them is damaged, and the others can be served.
        readAheadBytes = 0;
        if (failure.isDamage() && failed.size() > 1) {
            failed.stream().filter(this::isCurrent).forEach(this::removeEntry);
        }
        completeEntries(failed, ReadStatus.FAILED);
    }

    private void completeEntries(List<Entry> completed, ReadStatus status) {
        for (Entry entry : completed) {
            entry.status = status;
            entry.waiters.completeReads(status == ReadStatus.OK);
            entry.useTimeMs = getTimeMs();
        }
        readListener.run();
    }

    private @Nullable Entry findEntry(long offset) {
        Map.Entry<Long, Entry> floor = entries.floorEntry(offset);
        return floor != null && floor.getValue().range.containsOffset(offset) ? floor.getValue() : null;
    }

    private boolean isCurrent(Entry entry) {
        return entry.equals(entries.get(entry.range.startOffset()));
    }

    /** Replaces the entries that start in {@code range}. Their readers are notified when the new one is complete. */
    private Entry addEntry(OffsetRange range, Footer.@Nullable Chunk chunk) {
        List.copyOf(entries.subMap(range.startOffset(), range.endOffset()).values())
                .forEach(this::removeEntry);
        Entry entry = new Entry(range, chunk);
        entries.put(range.startOffset(), entry);
        startExpiryTask();
        return entry;
    }

    private void startExpiryTask() {
        if (expiryTask == null) {
            reader.storage.readingLogCount.incrementAndGet();
            expiryTask = reader.loop.schedulePeriodic(TICK_MS, this::removeExpiredEntries);
        }
    }

    private void offerMemory(Entry entry) {
        ResourcePool.Offer offer =
                new ResourcePool.Offer(Objects.requireNonNull(entry.chunk).batchBytes(), reader.loop, () -> {
                    if (entry.offer != null) {
                        removeEntry(entry);
                    }
                });
        entry.offer = offer;
        memory.addOffer(offer);
    }

    private void withdrawOffer(Entry entry) {
        if (entry.offer != null) {
            memory.removeOffer(entry.offer);
            entry.offer = null;
        }
    }

    private void removeEntry(Entry entry) {
        withdrawOffer(entry);
        entries.remove(entry.range.startOffset());
        entry.waiters.completeReads(/* isLoaded= */ false);
        if (entry.batches != null) {
            reader.storage.readAheadCredit.recordWaste(entry.isRequested ? 0 : entry.batches.writerIndex());
            reader.releaseChunk(Objects.requireNonNull(entry.chunk), entry.batches);
            entry.batches = null;
        }
    }

    /**
     * A consumer may return for a chunk at any later time, so only a shortage removes an unread one. One that was read
     * ahead is not idle while the reader keeps using the chunks before it.
     */
    private void removeExpiredEntries() {
        long retentionMs = memory.hasWaiters() ? MIN_RETENTION_MS : IDLE_TIME_MS;
        long nowMs = getTimeMs();
        Entry previous = null;
        for (Entry entry : List.copyOf(entries.values())) {
            boolean isUnread = entry.status == ReadStatus.OK && !entry.isConsumed;
            if (isUnread
                    && !memory.hasWaiters()
                    && previous != null
                    && previous.range.endOffset() == entry.range.startOffset()) {
                entry.useTimeMs = Math.max(entry.useTimeMs, previous.useTimeMs);
            }
            if (entry.status != ReadStatus.PENDING
                    && entry.offer == null
                    && nowMs - entry.useTimeMs >= (isUnread ? retentionMs : SHORT_RETENTION_MS)) {
                if (isUnread && !memory.hasWaiters() && entries.size() < MAX_ENTRY_COUNT / 4) {
                    offerMemory(entry);
                } else {
                    removeEntry(entry);
                }
            }
            previous = entry;
        }
        if (expiryTask != null && entries.values().stream().allMatch(entry -> entry.offer != null)) {
            reader.storage.readingLogCount.decrementAndGet();
            expiryTask.cancel();
            expiryTask = null;
            lastLocation = null;
        }
    }

    void clearEntries() {
        lastLocation = null;
        if (entries.values().stream().anyMatch(entry -> entry.status == ReadStatus.PENDING)) {
            reader.loop.execute(readListener);
        }
        List.copyOf(entries.values()).forEach(this::removeEntry);
    }

    private long getTimeMs() {
        return reader.loop.getClock().getMonotonicMs();
    }
}
