package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.storage.LogConfig;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.WalBypass;
import io.runflat.storage.io.DirectoryIoStatus;
import io.runflat.storage.log.LogJournal.DeferredStart;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.LogTail;
import io.runflat.storage.memory.MemoryBudget;
import io.runflat.storage.segment.Extent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** The {@link WalBypass} of one log. Owned by the shard's event loop. */
final class JournalBypass implements WalBypass {
    private static final long INACTIVE = Long.MAX_VALUE;

    /** A hole may exceed a segment's limits until it has this fraction of the bytes in the bypass's holes. */
    private static final int DROPPED_BYTES_PER_HOLE_BYTE = 32;

    /** The part of the open log that a bypass needs. */
    interface Owner {
        boolean isClosed();

        LogConfig getConfig();

        long getMaxSegmentBytes();

        void notifyListener(Consumer<PartitionLog.Listener> notification);
    }

    private final Owner log;
    private final ShardResources shard;
    private final LogJournal journal;
    private final LogState state;
    private final LogTail tail;

    /**
     * The actions that must follow the entries of the deferred update, in order and by key. Whatever can repeat
     * throughout a stall has a fixed key, so that it has one element.
     */
    private final SequencedMap<Object, Runnable> deferredActions = new LinkedHashMap<>();

    /** The start offsets of the deferred update, until drops are allowed and its skip precedes them all. */
    private final Deque<DeferredStart> deferredStarts = new ArrayDeque<>(0);

    private Consumer<Chunk> dropListener = Chunk::releaseBuffer;
    private long startOffset = INACTIVE;
    private boolean dropsAllowed;
    private boolean updateDeferred;
    private boolean barrierPending;

    /** The size of the batches that were dropped since the last skip in the journal. */
    private long droppedBytes;

    /** When the hole that the next drop may extend was started. */
    private long holeStartMs;

    JournalBypass(Owner log, ShardResources shard, LogState state, LogJournal journal) {
        this.log = log;
        this.shard = shard;
        this.journal = journal;
        this.state = state;
        this.tail = state.tail;
    }

    /** {@code listener} takes ownership of each dropped chunk. */
    void setDropListener(Consumer<Chunk> listener) {
        dropListener = listener;
    }

    @Override
    public boolean isActive() {
        return startOffset != INACTIVE;
    }

    @Override
    public boolean hasCapacity(int sizeBytes) {
        DirectoryIoStatus status = shard.services.context().status();
        MemoryBudget budget = shard.memory.getBudget();
        return !status.isFull()
                && !status.isStopped()
                && budget.hasReserveCapacity(budget.limitRequiredBytes(sizeBytes));
    }

    @Override
    public void startBypass() {
        if (!isActive() && !log.isClosed()) {
            CodeProbes.recordHit("storage.wal_bypassed");
            startOffset = tail.getEndOffset();
            suspendJournal();
        }
    }

    @Override
    public void allowDrops() {
        dropsAllowed = isActive();
        deferredStarts.clear();
        dropCommittedChunks();
    }

    @Override
    public void endBypass() {
        if (isActive()) {
            resumeJournal();
            startOffset = INACTIVE;
            dropsAllowed = false;
            shard.loop.execute(() -> log.notifyListener(PartitionLog.Listener::onBypassEnded));
        }
    }

    /** Makes the journal describe the whole log, so that another entry or an image can follow. The bypass continues. */
    void updateJournal() {
        if (isActive()) {
            resumeJournal();
            suspendJournal();
        }
    }

    /**
     * Like {@link #updateJournal}, but defers the update until the WAL's earlier entries are durable. Each update pins
     * the batches that are not dropped and may queue a producer snapshot, so a stalled WAL must not accumulate them.
     */
    void requestJournalUpdate() {
        if (!isActive() || log.isClosed()) {
            return;
        }
        if (dropsAllowed) {
            dropAllCommittedBatches();
        }
        updateDeferred = true;
        if (!barrierPending) {
            barrierPending = true;
            shard.submitter.submitBarrier(() -> {
                barrierPending = false;
                if (updateDeferred) {
                    updateJournal();
                }
            });
        }
    }

    /** Logs the new start offset, at once or with the deferred update. */
    void logStartOffset() {
        if (!updateDeferred) {
            journal.logStartOffset();
        } else if (!dropsAllowed) {
            if (!deferredStarts.isEmpty() && deferredStarts.getLast().endOffset() == tail.getEndOffset()) {
                deferredStarts.removeLast();
            }
            deferredStarts.add(
                    new DeferredStart(state.getStartOffset(), state.getFirstBatchOffset(), tail.getEndOffset()));
        }
    }

    /** Runs {@code action} after the entries of the deferred update are submitted, or at once if there is none. */
    void runAfterUpdate(Runnable action) {
        runAfterUpdate(action, action);
    }

    /**
     * Like {@link #runAfterUpdate(Runnable)}, but {@code action} takes the position of a deferred one of {@code key}.
     */
    void runAfterUpdate(Object key, Runnable action) {
        if (updateDeferred) {
            deferredActions.put(key, action);
        } else {
            action.run();
        }
    }

    /** Returns whether an action of {@code key} was deferred. It never runs. */
    boolean cancelDeferredAction(Object key) {
        return deferredActions.remove(key) != null;
    }

    /** Returns whether {@code extent} is a hole of this bypass, whose size is exact. */
    boolean hasDropped(Extent extent) {
        return !extent.isHeld() && extent.startOffset() >= startOffset && extent.coversSegment();
    }

    /** A small chunk that receives the appends stays until it is full. */
    void dropCommittedChunks() {
        if (!dropsAllowed || log.isClosed()) {
            return;
        }
        for (Chunk chunk = tail.dropCommittedChunk(); chunk != null; chunk = tail.dropCommittedChunk()) {
            CodeProbes.recordHit("storage.bypassed_chunk_dropped");
            addHole(chunk);
            droppedBytes += chunk.getSizeBytes();
            dropListener.accept(chunk);
        }
    }

    private void dropAllCommittedBatches() {
        tail.splitAtCommittedOffset();
        dropCommittedChunks();
    }

    private void addHole(Chunk chunk) {
        long nowMs = shard.getTickTimeMs();
        Extent previous = state.extents.findExtent(chunk.getBaseOffset() - 1);
        if (previous != null
                && hasDropped(previous)
                && canExtendHole(previous.getSizeBytes() + chunk.getSizeBytes(), nowMs)) {
            state.extents.extendHole(previous, chunk.getEndOffset(), chunk.getSizeBytes());
        } else {
            holeStartMs = nowMs;
            state.addHole(
                    new OffsetRange(chunk.getBaseOffset(), chunk.getEndOffset()), chunk.getSizeBytes(), Long.MAX_VALUE);
        }
    }

    /**
     * Retention deletes whole extents, so a hole ends where a segment would. No disk limits the number of holes, so
     * later ones are larger, and that number grows with the logarithm of their size.
     */
    private boolean canExtendHole(long sizeBytes, long nowMs) {
        if (sizeBytes <= log.getMaxSegmentBytes()
                && nowMs - holeStartMs < log.getConfig().segmentMs()) {
            return true;
        }
        long holeBytes = state.extents.getHoles().stream()
                .filter(this::hasDropped)
                .mapToLong(Extent::getSizeBytes)
                .sum();
        return sizeBytes <= holeBytes / DROPPED_BYTES_PER_HOLE_BYTE;
    }

    private void suspendJournal() {
        tail.startUnjournaledChunks();
        journal.suspendEntries();
    }

    /**
     * The producer history is known only at the committed offset, so the skip must end there. That also leaves only
     * uncommitted batches to wait for a disk that may still be stalled.
     */
    private void resumeJournal() {
        if (log.isClosed()) {
            return;
        }
        if (dropsAllowed) {
            dropAllCommittedBatches();
        }
        if (droppedBytes > 0) {
            CodeProbes.recordHit("storage.bypass_journaled_as_skip");
            journal.logDroppedBatches(
                    HistorySnapshot.createSnapshot(shard, state, tail.getCommittedOffset()), droppedBytes);
            droppedBytes = 0;
        }
        // Replication infers from a durable batch that each earlier start offset is durable.
        if (updateDeferred && dropsAllowed) {
            journal.logStartOffset();
        }
        updateDeferred = false;
        journal.resumeEntries(tail.endUnjournaledChunks(), deferredStarts);
        deferredActions.values().forEach(Runnable::run);
        deferredActions.clear();
    }
}
