package io.runflat.storage.wal;

import io.runflat.common.EventLoop;
import io.runflat.common.RecordStage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** One shard's side of the WAL: it hands over the entries of a loop turn together. Owned by the shard's event loop. */
public final class WalSubmitter {
    /** Beyond this count, as in a stall, entries stay open and absorb later batches, which bounds their heap. */
    private static final int MAX_ENTRIES_IN_FLIGHT = 8192;

    private static final EntryHeader BARRIER_HEADER = new EntryHeader(EntryHeader.Type.BARRIER, 0, 0, 0);

    private final EventLoop loop;
    private final WalWriter writer;
    private final Runnable handOffTask = this::handOffEntries;
    private final Queue<WalEntry> entriesInFlight = new ArrayDeque<>();

    /** The shard adds, and only the WAL loop changes or removes. */
    private final Queue<HandOff> handOffs = new ConcurrentLinkedQueue<>();

    private List<WalEntry> openEntries = new ArrayList<>();
    private long handedOffCount;
    private long openSinceNanos;
    private long lastAppendNanos;
    private long unsyncedBytes;

    /** The entries of one hand-off that the WAL loop has not made durable. */
    private static final class HandOff {
        final long timeNanos;
        int remainingCount;

        HandOff(long timeNanos, int entryCount) {
            this.timeNanos = timeNanos;
            this.remainingCount = entryCount;
        }
    }

    public WalSubmitter(EventLoop loop, WalWriter writer) {
        this.loop = loop;
        this.writer = writer;
        this.lastAppendNanos = loop.getClock().getMonotonicNanos();
    }

    public long getUnsyncedBytes() {
        return unsyncedBytes;
    }

    public boolean hasAppendedWithin(long periodNanos) {
        return loop.getClock().getMonotonicNanos() - lastAppendNanos < periodNanos;
    }

    /**
     * How long the WAL has had its oldest entry that is not durable. It excludes the time in which the shard's loop was late,
     * which says nothing about the disk. Thread-safe.
     */
    public long getStallNanos(long nowNanos) {
        HandOff oldest = handOffs.peek();
        return oldest == null ? 0 : Math.max(0, nowNanos - oldest.timeNanos);
    }

    /** Returns the entry's sequence among those of this shard. */
    public long submitEntry(WalEntry entry) {
        if (openEntries.isEmpty()) {
            openSinceNanos = loop.getClock().getMonotonicNanos();
            loop.execute(handOffTask);
        }
        if (entry.header.type() == EntryHeader.Type.BATCHES) {
            lastAppendNanos = openSinceNanos;
        }
        openEntries.add(entry);
        unsyncedBytes += entry.payloadBytes;
        return handedOffCount + openEntries.size() - 1;
    }

    /** Returns null if {@code sequence} is negative or its entry has been handed to the writer. */
    public @Nullable WalEntry findOpenEntry(long sequence) {
        return sequence < handedOffCount ? null : openEntries.get((int) (sequence - handedOffCount));
    }

    /** Adds the bytes that follow the payload of an open entry. */
    public void extendEntry(WalEntry entry, int byteCount) {
        entry.payloadBytes += byteCount;
        unsyncedBytes += byteCount;
    }

    /** Causes a commit, and runs {@code callback} once all entries submitted so far are durable. */
    public void submitBarrier(Runnable callback) {
        submitEntry(new WalEntry(BARRIER_HEADER, ByteBuffer.allocate(0), 0, 0, null) {
            @Override
            protected void onDurable() {
                callback.run();
            }
        });
    }

    /** Called on the WAL loop, once per commit. */
    void reportDurableEntries(int count) {
        long handOffNanos = handOffs.element().timeNanos;
        for (int remainingCount = count; remainingCount > 0; ) {
            HandOff oldest = handOffs.element();
            int durableCount = Math.min(remainingCount, oldest.remainingCount);
            remainingCount -= durableCount;
            oldest.remainingCount -= durableCount;
            if (oldest.remainingCount == 0) {
                handOffs.remove();
            }
        }
        loop.execute(() -> {
            loop.recordStage(RecordStage.WAL, handOffNanos);
            completeEntries(count);
        });
    }

    private void handOffEntries() {
        if (openEntries.isEmpty() || entriesInFlight.size() >= MAX_ENTRIES_IN_FLIGHT) {
            return;
        }
        handOffs.add(new HandOff(loop.getClock().getMonotonicNanos(), openEntries.size()));
        List<WalEntry> entries = openEntries;
        openEntries = new ArrayList<>();
        handedOffCount += entries.size();
        entriesInFlight.addAll(entries);
        writer.enqueueEntries(this, entries);
    }

    private void completeEntries(int count) {
        for (int index = 0; index < count; index++) {
            WalEntry entry = entriesInFlight.remove();
            unsyncedBytes -= entry.payloadBytes;
            entry.onDurable();
        }

        handOffEntries();
    }
}
