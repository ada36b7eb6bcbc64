package io.runflat.storage.memory;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.storage.StorageConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The newest batches of one log, as chunks that are consecutive except where the log has skipped offsets. Owned by the
 * shard's event loop.
 *
 * <p>Invariant: {@code firstOffset <= flushedOffset <= committedOffset <= endOffset}. The tail holds one pin on each
 * chunk that ends above the flushed offset.
 *
 * <p>During a {@link io.runflat.storage.WalBypass}, the last chunks are <i>unjournaled</i>. They are not flushed, and
 * have no other pin.
 */
public final class LogTail {
    private static final long ALL_JOURNALED = Long.MAX_VALUE;

    private final ShardMemory memory;

    /** Elements below {@code firstIndex} were evicted. */
    private final List<TailChunk> chunks = new ArrayList<>();

    private int firstIndex;
    private @Nullable TailChunk writableChunk;
    private long flushedOffset;
    private long committedOffset;
    private long endOffset;
    private long flushedPosition;
    private long committedPosition;
    private long endPosition;
    private long unjournaledOffset = ALL_JOURNALED;
    private long unjournaledPosition = ALL_JOURNALED;
    private long publishedUncommittedBytes;
    private long publishedFlushableBytes;

    /** No offset at or above this one was skipped. */
    private long skipEndOffset;

    public LogTail(ShardMemory memory, long offset) {
        this.memory = memory;
        resetTo(offset);
    }

    public long getFirstOffset() {
        return firstIndex == chunks.size()
                ? endOffset
                : chunks.get(firstIndex).chunk.getBaseOffset();
    }

    public long getFlushedOffset() {
        return flushedOffset;
    }

    public long getCommittedOffset() {
        return committedOffset;
    }

    public long getEndOffset() {
        return endOffset;
    }

    /** The bytes that the tail has received since its last reset, without truncated and dropped ones. */
    public long getEndPosition() {
        return endPosition;
    }

    /** The end of the batches that may be flushed. */
    public long getFlushLimitOffset() {
        return Math.min(committedOffset, unjournaledOffset);
    }

    public long getFlushableBytes() {
        return Math.min(committedPosition, unjournaledPosition) - flushedPosition;
    }

    public long getUnflushedBytes() {
        return endPosition - flushedPosition;
    }

    public long getUncommittedBytes() {
        return endPosition - committedPosition;
    }

    /** Returns the chunk that now ends with the batch. */
    public TailChunk appendBatch(ByteBuf source, int index, int length) {
        TailChunk target = writableChunk;
        if (target == null || !target.chunk.hasSpace(length)) {
            target = memory.allocateChunk(this, chooseChunkBytes(length), endOffset, endPosition);
            chunks.add(target);
            writableChunk = target;
        }
        target.chunk.appendBatch(source, index, length);
        endOffset = target.chunk.getEndOffset();
        endPosition += length;
        publishUncommittedBytes();
        return target;
    }

    /**
     * A chunk's unused space is within the log's share of the budget, or a fraction of its unflushed data. Most chunks
     * therefore have one size, which lets the allocator reuse them, and few objects survive a garbage collection.
     */
    private int chooseChunkBytes(int batchBytes) {
        StorageConfig.Memory config = memory.getBudget().getConfig();
        long shareBytes = endPosition == 0 ? 0 : memory.getUnusedBytesPerLog();
        long pinnedBytes = endPosition - (unjournaledOffset == ALL_JOURNALED ? flushedPosition : unjournaledPosition);
        long proportionalBytes = Long.highestOneBit(Math.max(pinnedBytes / 2, shareBytes));
        int chunkBytes = Math.clamp(proportionalBytes, config.minChunkBytes(), config.maxChunkBytes());
        return batchBytes > chunkBytes / 4 ? batchBytes : chunkBytes;
    }

    /** Returns the chunk that contains {@code offset}, or null if the tail does not. */
    public @Nullable Chunk findChunk(long offset) {
        boolean isInTail = offset < endOffset && (isInWritableChunk(offset) || offset >= getFirstOffset());
        Chunk chunk = isInTail ? findOwner(offset).chunk : null;
        return chunk != null && offset < chunk.getEndOffset() ? chunk : null;
    }

    /** Returns the first offset at or above {@code offset} that the tail contains, or the end offset. */
    public long findNextOffset(long offset) {
        if (offset < getFirstOffset()) {
            return getFirstOffset();
        }
        if (offset >= endOffset || findChunk(offset) != null) {
            return Math.min(offset, endOffset);
        }
        int nextIndex = findChunkIndex(offset) + 1;
        return nextIndex < chunks.size() ? chunks.get(nextIndex).chunk.getBaseOffset() : endOffset;
    }

    /** Returns the first offset at or above {@code offset} that the tail does not contain. */
    public long findContiguousEnd(long offset) {
        if (offset >= skipEndOffset && offset >= getFirstOffset()) {
            return Math.max(offset, endOffset);
        }
        long nextOffset = offset;
        for (Chunk chunk = findChunk(offset); chunk != null; chunk = findChunk(nextOffset)) {
            nextOffset = chunk.getEndOffset();
        }
        return nextOffset;
    }

    /** Returns the size of the batches between two offsets that are at or above the flushed offset. */
    public long measureBytes(long fromOffset, long toOffset) {
        return fromOffset < toOffset ? findLogicalPosition(toOffset) - findLogicalPosition(fromOffset) : 0;
    }

    /** Commits all batches and continues at {@code offset}, which is above the end offset. */
    public void skipTo(long offset) {
        advanceCommittedOffset(endOffset);
        writableChunk = null;
        if (flushedOffset == endOffset) {
            flushedOffset = offset;
        }
        committedOffset = offset;
        endOffset = offset;
        skipEndOffset = offset;
    }

    public void advanceCommittedOffset(long offset) {
        committedPosition = findLogicalPosition(offset);
        publishFlushableBytes();
        publishUncommittedBytes();
        committedOffset = offset;
    }

    public void advanceFlushedOffset(long offset) {
        long position = findLogicalPosition(offset);
        for (int index = findChunkIndex(flushedOffset); index < chunks.size(); index++) {
            if (chunks.get(index).chunk.getEndOffset() > offset) {
                break;
            }
            memory.unpinChunk(chunks.get(index));
        }
        if (offset == endOffset) {
            writableChunk = null;
        }
        flushedPosition = position;
        publishFlushableBytes();
        flushedOffset = findNextOffset(offset);
    }

    public void truncateTo(long offset) {
        if (offset == endOffset) {
            return;
        }
        endPosition = findLogicalPosition(offset);
        publishUncommittedBytes();
        endOffset = offset;
        // WAL entries in flight still refer to the truncated bytes, so appends continue in a new chunk.
        writableChunk = null;
        while (chunks.size() > firstIndex && chunks.getLast().chunk.getBaseOffset() >= offset) {
            discardChunk(chunks.removeLast());
        }
        if (chunks.size() > firstIndex && chunks.getLast().chunk.getEndOffset() > offset) {
            chunks.getLast().chunk.truncateTo(offset);
            if (offset == flushedOffset) {
                memory.unpinChunk(chunks.getLast());
            }
        }
    }

    /** Truncates to {@code offset}, which is below the committed offset and may have been flushed or skipped. */
    public void rollBackTo(long offset) {
        if (offset <= flushedOffset) {
            resetTo(offset);
            return;
        }
        long nextBatchOffset = findNextOffset(offset);
        advanceCommittedOffset(nextBatchOffset);
        truncateTo(nextBatchOffset);
        committedOffset = offset;
        endOffset = offset;
        skipEndOffset = Math.min(skipEndOffset, offset);
    }

    /** Discards all chunks. */
    public void resetTo(long offset) {
        chunks.subList(firstIndex, chunks.size()).forEach(this::discardChunk);
        chunks.clear();
        firstIndex = 0;
        writableChunk = null;
        flushedOffset = offset;
        committedOffset = offset;
        endOffset = offset;
        skipEndOffset = 0;
        flushedPosition = 0;
        committedPosition = 0;
        endPosition = 0;
        publishFlushableBytes();
        publishUncommittedBytes();
    }

    /** Puts all later batches into unjournaled chunks. */
    public void startUnjournaledChunks() {
        writableChunk = null;
        unjournaledOffset = endOffset;
        unjournaledPosition = endPosition;
    }

    /** Returns the unjournaled chunks, which are ordinary ones from now on. */
    public List<TailChunk> endUnjournaledChunks() {
        List<TailChunk> unjournaled = List.copyOf(getUnjournaledChunks());
        unjournaledOffset = ALL_JOURNALED;
        unjournaledPosition = ALL_JOURNALED;
        publishFlushableBytes();
        return unjournaled;
    }

    /**
     * Removes the first unjournaled chunk, as if its offsets had been skipped, and passes its ownership to the caller.
     * Returns null if it has uncommitted batches, or receives the appends and is within the log's share of the budget.
     * The chunks that idle logs retain therefore cannot fill the reserve.
     */
    public @Nullable Chunk dropCommittedChunk() {
        List<TailChunk> unjournaled = getUnjournaledChunks();
        if (unjournaled.isEmpty() || unjournaled.getFirst().chunk.getEndOffset() > committedOffset) {
            return null;
        }
        if (unjournaled.getFirst().equals(writableChunk)) {
            if (unjournaled.getFirst().chunk.getCapacityBytes() <= memory.getUnusedBytesPerLog()) {
                return null;
            }
            writableChunk = null;
        }
        Chunk dropped = memory.detachChunk(unjournaled.removeFirst());
        unjournaled.forEach(later -> later.logicalPosition -= dropped.getSizeBytes());
        committedPosition -= dropped.getSizeBytes();
        endPosition -= dropped.getSizeBytes();
        if (flushedOffset == unjournaledOffset) {
            flushedOffset = dropped.getEndOffset();
        }
        unjournaledOffset = dropped.getEndOffset();
        skipEndOffset = unjournaledOffset;
        return dropped;
    }

    /** Lets {@link #dropCommittedChunk} remove all committed batches of the unjournaled chunks. */
    public void splitAtCommittedOffset() {
        writableChunk = null;
        Chunk chunk = committedOffset > unjournaledOffset ? findChunk(committedOffset) : null;
        if (chunk == null || chunk.getBaseOffset() == committedOffset) {
            return;
        }
        int position = chunk.findPosition(committedOffset);
        TailChunk suffix =
                memory.allocateChunk(this, chunk.getSizeBytes() - position, committedOffset, committedPosition);
        while (position < chunk.getSizeBytes()) {
            int batchBytes = RecordBatches.getSize(chunk.getBuffer(), position);
            suffix.chunk.appendBatch(chunk.getBuffer(), position, batchBytes);
            position += batchBytes;
        }
        chunk.truncateTo(committedOffset);
        chunks.add(findChunkIndex(committedOffset) + 1, suffix);
    }

    private List<TailChunk> getUnjournaledChunks() {
        int index = chunks.size();
        while (index > firstIndex && chunks.get(index - 1).chunk.getBaseOffset() >= unjournaledOffset) {
            index--;
        }
        return chunks.subList(index, chunks.size());
    }

    /** Pins the batches from the flushed offset to {@code limitOffset}: at most {@code maxBytes}, but at least one. */
    public List<BatchRun> pinUnflushedRuns(long limitOffset, long maxBytes) {
        List<BatchRun> runs = new ArrayList<>();
        long offset = flushedOffset;
        long remainingBytes = maxBytes;
        while (offset < limitOffset) {
            TailChunk owner = findOwner(offset);
            int start = owner.chunk.findPosition(offset);
            int limitBytes = Math.clamp(remainingBytes, 0, Integer.MAX_VALUE);
            int end = owner.chunk.findRunEnd(start, limitOffset, limitBytes, runs.isEmpty());
            if (end == start) {
                break;
            }
            long runEndOffset = owner.chunk.getOffsetAt(end);
            remainingBytes -= end - start;
            memory.pinChunk(owner);
            runs.add(new BatchRun(owner, start, end - start, runEndOffset));
            offset = findNextOffset(runEndOffset);
        }
        return runs;
    }

    /** Evicts {@code last} and all chunks before it, which are flushed. */
    void evictThrough(TailChunk last) {
        while (last.inTail) {
            memory.discardChunk(chunks.get(firstIndex++));
        }
        if (firstIndex > chunks.size() / 8) {
            chunks.subList(0, firstIndex).clear();
            firstIndex = 0;
        }
    }

    private void publishFlushableBytes() {
        memory.addFlushableBytes(getFlushableBytes() - publishedFlushableBytes);
        publishedFlushableBytes = getFlushableBytes();
    }

    private void publishUncommittedBytes() {
        memory.changeUncommittedBytes(publishedUncommittedBytes, getUncommittedBytes());
        publishedUncommittedBytes = getUncommittedBytes();
    }

    private void discardChunk(TailChunk chunk) {
        memory.discardChunk(chunk);
        if (chunk.chunk.getEndOffset() > flushedOffset) {
            memory.unpinChunk(chunk);
        }
    }

    private long findLogicalPosition(long offset) {
        if (offset == endOffset) {
            return endPosition;
        }
        TailChunk owner = findOwner(offset);
        return owner.logicalPosition + owner.chunk.findPosition(offset);
    }

    /** Most lookups end here, without the CPU cache misses of the list and its oldest chunk. */
    private boolean isInWritableChunk(long offset) {
        return writableChunk != null && offset >= writableChunk.chunk.getBaseOffset();
    }

    private TailChunk findOwner(long offset) {
        return isInWritableChunk(offset) ? Objects.requireNonNull(writableChunk) : chunks.get(findChunkIndex(offset));
    }

    private int findChunkIndex(long offset) {
        int low = firstIndex;
        int high = chunks.size() - 1;
        if (chunks.get(high).chunk.getBaseOffset() <= offset) {
            return high;
        }
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (chunks.get(middle).chunk.getBaseOffset() <= offset) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
