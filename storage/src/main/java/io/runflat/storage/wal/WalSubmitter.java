package io.runflat.storage.wal;

import io.runflat.common.EventLoop;
import io.runflat.common.RecordStage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

    /** The shard adds, and only the WAL loop changes or removes. */
    private final Queue<HandOff> handOffs = new ConcurrentLinkedQueue<>();

    private List<WalEntry> openEntries = new ArrayList<>();
    private long handedOffCount;
    private int inFlightCount;
    private long openSinceNanos;
    private long lastAppendNanos;
    private long unsyncedBytes;

    /** The entries of one hand-off that the WAL loop has not made durable. */
    static final class HandOff {
        final WalSubmitter submitter;
        private final long timeNanos;
        private int remainingCount;

        HandOff(WalSubmitter submitter, long timeNanos, int entryCount) {
            this.submitter = submitter;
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
     * How long the WAL has had its oldest entry that is not durable. It excludes the time in which the shard's loop was
     * late, which says nothing about the disk. Thread-safe.
     */
    public long getStallNanos(long nowNanos) {
        HandOff oldest = handOffs.peek();
        return oldest == null ? 0 : Math.max(0, nowNanos - oldest.timeNanos);
    }

    /** Returns the entry's sequence among those of this shard. */
    public long submitEntry(WalEntry entry) {
        if (openEntries.isEmpty()) {
            openSinceNanos = loop.getClock().getMonotonicNanos();
            loop.executeAtCycleEnd(handOffTask);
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
    void reportDurableEntries(List<WalEntry> entries) {
        long handOffNanos = handOffs.element().timeNanos;
        for (WalEntry entry : entries) {
            Objects.requireNonNull(entry.handOff).remainingCount--;
        }
        while (!handOffs.isEmpty() && handOffs.element().remainingCount == 0) {
            handOffs.remove();
        }
        loop.execute(() -> {
            loop.recordStage(RecordStage.WAL, handOffNanos);
            completeEntries(entries);
        });
    }

    private void handOffEntries() {
        if (openEntries.isEmpty() || inFlightCount >= MAX_ENTRIES_IN_FLIGHT) {
            return;
        }
        HandOff handOff = new HandOff(this, loop.getClock().getMonotonicNanos(), openEntries.size());
        handOffs.add(handOff);
        for (WalEntry entry : openEntries) {
            entry.handOff = handOff;
        }
        List<WalEntry> entries = openEntries;
        openEntries = new ArrayList<>();
        handedOffCount += entries.size();
        inFlightCount += entries.size();
        writer.enqueueEntries(entries);
    }

    private void completeEntries(List<WalEntry> entries) {
        inFlightCount -= entries.size();
        for (WalEntry entry : entries) {
            unsyncedBytes -= entry.payloadBytes;
            entry.onDurable();
        }

        handOffEntries();
    }
}
