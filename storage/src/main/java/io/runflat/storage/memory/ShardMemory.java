package io.runflat.storage.memory;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** The tail chunks of one shard. Cached chunks are evicted oldest first. Owned by the shard's event loop. */
public final class ShardMemory {
    /** The unused space in the newest chunks of all logs is at most this fraction of the budget. */
    private static final int BUDGET_PER_UNUSED_SPACE = 8;

    private final MemoryBudget budget;
    private final Set<ByteBuf> copiedBuffers = Collections.newSetFromMap(new IdentityHashMap<>());
    private final ChunkList pinnedChunks = new ChunkList();
    private final ChunkList cachedChunks = new ChunkList();
    private long unusedBytesPerLog;
    private long cachedBytes;
    private long flushableBytes;
    private long uncommittedBytes;
    private int uncommittedLogCount;

    public ShardMemory(MemoryBudget budget) {
        this.budget = budget;
    }

    public MemoryBudget getBudget() {
        return budget;
    }

    /** Until the first call, chunks start at the minimum size. */
    public void setLogCount(int logCount) {
        unusedBytesPerLog = budget.getConfig().budgetBytes()
                / BUDGET_PER_UNUSED_SPACE
                / budget.getShardCount()
                / Math.max(1, logCount);
    }

    long getUnusedBytesPerLog() {
        return unusedBytesPerLog;
    }

    /** The size of the committed batches that are not in segments. */
    public long getFlushableBytes() {
        return flushableBytes;
    }

    /**
     * Returns whether the shard's uncommitted data is above {@code limitBytes}, and a log with {@code logBytes} of it
     * is above an equal share. Logs that cannot commit therefore do not stop the others.
     */
    public boolean exceedsUncommittedShare(long logBytes, long limitBytes) {
        return uncommittedBytes > limitBytes && logBytes > limitBytes / uncommittedLogCount;
    }

    public void pinChunk(TailChunk chunk) {
        chunk.pinCount++;
    }

    public void unpinChunk(TailChunk chunk) {
        if (--chunk.pinCount > 0 || !pinnedChunks.removeChunk(chunk)) {
            return;
        }
        budget.addPinnedBytes(-chunk.chunk.getCapacityBytes());
        if (chunk.inTail) {
            cachedChunks.addLast(chunk);
            cachedBytes += chunk.chunk.getCapacityBytes();
        } else {
            chunk.chunk.releaseBuffer();
        }
    }

    public void unpinRuns(List<BatchRun> runs) {
        runs.forEach(run -> unpinChunk(run.owner()));
    }

    /** Returns a copy for an I/O thread, until {@link #releaseBuffer}. The caller bounds the number of copies. */
    public ByteBuf copyBuffer(ByteBuf source) {
        ByteBuf copy = budget.allocateBuffer(source.readableBytes());
        copiedBuffers.add(copy);
        return copy.writeBytes(source, source.readerIndex(), source.readableBytes());
    }

    public void releaseBuffer(ByteBuf copy) {
        if (copiedBuffers.remove(copy)) {
            copy.release();
        }
    }

    /** Like {@link #copyBuffer}, but the copy counts as pinned until {@link #releasePinnedBuffer}. */
    public ByteBuf copyPinnedBuffer(ByteBuf source) {
        ByteBuf copy = copyBuffer(source);
        budget.addPinnedBytes(copy.capacity());
        evictExcess();
        return copy;
    }

    public void releasePinnedBuffer(ByteBuf copy) {
        if (copiedBuffers.remove(copy)) {
            budget.releasePinnedBuffer(copy);
        }
    }

    public void evictExcess() {
        for (TailChunk oldest = cachedChunks.findFirst();
                oldest != null && cachedBytes > budget.getTailCacheBytesPerShard();
                oldest = cachedChunks.findFirst()) {
            CodeProbes.recordHit("storage.tail_eviction");
            oldest.tail.evictThrough(oldest);
        }
    }

    /** Requires that no I/O thread uses the chunks. Later calls to {@link #unpinChunk} have no effect. */
    public void releaseAllChunks() {
        pinnedChunks.drainChunks(chunk -> chunk.chunk.releaseBuffer());
        cachedChunks.drainChunks(chunk -> chunk.chunk.releaseBuffer());
        copiedBuffers.forEach(ByteBuf::release);
        copiedBuffers.clear();
    }

    TailChunk allocateChunk(LogTail tail, int capacityBytes, long baseOffset, long logicalPosition) {
        TailChunk chunk = new TailChunk(budget.allocateChunk(capacityBytes, baseOffset), tail, logicalPosition);
        budget.addPinnedBytes(chunk.chunk.getCapacityBytes());
        evictExcess();
        pinnedChunks.addLast(chunk);
        return chunk;
    }

    /** Passes the ownership of a chunk that has left its tail, and has only that tail's pin, to the caller. */
    Chunk detachChunk(TailChunk chunk) {
        checkState(chunk.pinCount == 1, "Detached chunk is in use: pinCount=%s", chunk.pinCount);
        pinnedChunks.removeChunk(chunk);
        budget.addPinnedBytes(-chunk.chunk.getCapacityBytes());
        return chunk.chunk;
    }

    /** Releases a chunk that left its tail, now or when its last pin ends. */
    void discardChunk(TailChunk chunk) {
        chunk.inTail = false;
        if (cachedChunks.removeChunk(chunk)) {
            cachedBytes -= chunk.chunk.getCapacityBytes();
            chunk.chunk.releaseBuffer();
        }
    }

    void changeUncommittedBytes(long oldLogBytes, long newLogBytes) {
        uncommittedBytes += newLogBytes - oldLogBytes;
        uncommittedLogCount += Long.signum(newLogBytes) - Long.signum(oldLogBytes);
    }

    void addFlushableBytes(long byteCount) {
        flushableBytes += byteCount;
    }
}
