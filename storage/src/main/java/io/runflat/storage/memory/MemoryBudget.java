package io.runflat.storage.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.runflat.storage.StorageConfig;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One directory's memory. Any shard may pin all of it; the shards divide the rest equally as cache. Thread-safe.
 *
 * <p>Uncommitted data can fill the pinned share of brokers that wait for each other. A follower for which a commit
 * waits may therefore exceed that share, up to 125% of the budget, and so may a leader that bypasses the WAL. Replicas
 * outside the ISR stop at half of the pinned share, so that catching up does not degrade the directory. Every
 * checkpoint copies the uncommitted data, which is therefore also limited to a fifth of the WAL's normal size and to
 * one second of its sustainable rate.
 */
public final class MemoryBudget {
    private final StorageConfig.Memory config;
    private final ByteBufAllocator allocator;
    private final int shardCount;
    private final AtomicLong pinnedBytes = new AtomicLong();

    public MemoryBudget(StorageConfig.Memory config, ByteBufAllocator allocator, int shardCount) {
        this.config = config;
        this.allocator = allocator;
        this.shardCount = shardCount;
    }

    public StorageConfig.Memory getConfig() {
        return config;
    }

    public int getShardCount() {
        return shardCount;
    }

    public long getPinnedBytes() {
        return pinnedBytes.get();
    }

    /** A batch above half of the limit needs only that half to be free, so no batch is rejected forever. */
    public int limitRequiredBytes(int sizeBytes) {
        return (int) Math.min(sizeBytes, config.getPinnedLimitBytes() / 2);
    }

    public boolean hasCapacity(int sizeBytes) {
        return pinnedBytes.get() + limitRequiredBytes(sizeBytes) <= config.getPinnedLimitBytes();
    }

    /** The reserve displaces the tail cache and exceeds the budget by at most a quarter. */
    public boolean hasReserveCapacity(int sizeBytes) {
        return pinnedBytes.get() + sizeBytes <= config.budgetBytes() / 4 * 5;
    }

    public Chunk allocateChunk(int minCapacityBytes, long baseOffset) {
        return new Chunk(allocateBuffer(minCapacityBytes), baseOffset);
    }

    /** The capacity is one of eight sizes per power of two, so that the allocator can reuse the buffer. */
    public ByteBuf allocateBuffer(int minCapacityBytes) {
        int unitBytes = Math.max(config.minChunkBytes(), Integer.highestOneBit(minCapacityBytes) / 8);
        int capacityBytes = Math.ceilDiv(minCapacityBytes, unitBytes) * unitBytes;
        return allocator.buffer(capacityBytes, capacityBytes);
    }

    /** The buffer counts as pinned until {@link #releasePinnedBuffer}. */
    public ByteBuf allocatePinnedBuffer(int minCapacityBytes) {
        ByteBuf buffer = allocateBuffer(minCapacityBytes);
        addPinnedBytes(buffer.capacity());
        return buffer;
    }

    public void releasePinnedBuffer(ByteBuf buffer) {
        addPinnedBytes(-buffer.capacity());
        buffer.release();
    }

    void addPinnedBytes(long byteCount) {
        pinnedBytes.addAndGet(byteCount);
    }

    /** Leaves headroom, because a shard without appends evicts only on its next tick. */
    long getTailCacheBytesPerShard() {
        long tailBytes = config.budgetBytes() - config.getColdCacheBytes() - config.budgetBytes() / 32;
        return (tailBytes - pinnedBytes.get()) / shardCount;
    }
}
