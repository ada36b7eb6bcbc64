package io.runflat.storage.wal;

import io.runflat.common.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** One shard's side of the WAL: it hands over the entries of a loop turn together. Owned by the shard's event loop. */
public final class WalSubmitter {
    /** Beyond this count, as in a stall, entries stay open and absorb later batches, which bounds their heap. */
    private static final int MAX_ENTRIES_IN_FLIGHT = 8192;

    private static final long NOT_WAITING = Long.MIN_VALUE;
    private static final EntryHeader BARRIER_HEADER = new EntryHeader(EntryHeader.Type.BARRIER, 0, 0, 0);

    private final EventLoop loop;
    private final WalWriter writer;
    private final Runnable handOffTask = this::handOffEntries;
    private final Queue<WalEntry> entriesInFlight = new ArrayDeque<>();
    private List<WalEntry> openEntries = new ArrayList<>();
    private long openSinceNanos;
    private long unsyncedBytes;
    private volatile long waitingSinceNanos = NOT_WAITING;

    public WalSubmitter(EventLoop loop, WalWriter writer) {
        this.loop = loop;
        this.writer = writer;
        this.openSinceNanos = loop.getClock().getMonotonicNanos();
    }

    public long getUnsyncedBytes() {
        return unsyncedBytes;
    }

    public boolean hasSubmittedWithin(long periodNanos) {
        return loop.getClock().getMonotonicNanos() - openSinceNanos < periodNanos;
    }

    /** The age of the oldest entry that is not durable. Thread-safe. */
    public long getStallNanos(long nowNanos) {
        long sinceNanos = waitingSinceNanos;
        return sinceNanos == NOT_WAITING ? 0 : nowNanos - sinceNanos;
    }

    public void submitEntry(WalEntry entry) {
        if (openEntries.isEmpty()) {
            openSinceNanos = loop.getClock().getMonotonicNanos();
            loop.execute(handOffTask);
        }
        entry.submittedNanos = openSinceNanos;
        openEntries.add(entry);
        unsyncedBytes += entry.payloadBytes;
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
        loop.execute(() -> completeEntries(count));
    }

    private void handOffEntries() {
        if (openEntries.isEmpty() || entriesInFlight.size() >= MAX_ENTRIES_IN_FLIGHT) {
            return;
        }
        if (entriesInFlight.isEmpty()) {
            waitingSinceNanos = openSinceNanos;
        }
        List<WalEntry> entries = openEntries;
        openEntries = new ArrayList<>();
        for (WalEntry entry : entries) {
            entry.open = false;
            entriesInFlight.add(entry);
        }
        writer.enqueueEntries(this, entries);
    }

    private void completeEntries(int count) {
        for (int index = 0; index < count; index++) {
            WalEntry entry = entriesInFlight.remove();
            unsyncedBytes -= entry.payloadBytes;
            entry.onDurable();
        }
        WalEntry oldest = entriesInFlight.peek();
        waitingSinceNanos = oldest == null ? NOT_WAITING : oldest.submittedNanos;
        handOffEntries();
    }
}
