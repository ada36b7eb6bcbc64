package io.runflat.storage.remote;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.store.ObjectStore;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteLogStore;
import io.runflat.storage.memory.ReadAheadCredit;
import io.runflat.storage.segment.BlockBuilder;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** What the shards of a broker share to use its object store. Thread-safe. */
public final class RemoteStorage {
    private static final int MAX_SWEEP_COUNT = 4;

    final RemoteConfig config;
    final StoreClient client;
    final Executor workers;
    final ByteBufAllocator allocator;
    final ResourcePool readMemory;
    final ResourcePool uploadMemory;
    final ResourcePool sweepSlots = new ResourcePool(MAX_SWEEP_COUNT);
    final FooterCache footers;
    final ThreadLocal<BlockBuilder> blockBuilders;

    /** The logs with chunks that are not idle, which get equal shares of {@link #readMemory} for their read-ahead. */
    final AtomicInteger readingLogCount = new AtomicInteger();

    /** The loads that {@link ChunkCache}s have started and that have not ended. */
    final AtomicInteger loadCount = new AtomicInteger();

    final ReadAheadCredit readAheadCredit;

    private final SplittableRandom random;

    /** @param workers encode and decode objects */
    public RemoteStorage(
            ObjectStore store,
            RemoteConfig config,
            Executor workers,
            ByteBufAllocator allocator,
            Clock clock,
            RandomGenerator random) {
        this.config = config;
        this.client = new StoreClient(store, clock);
        this.workers = workers;
        this.allocator = allocator;
        this.readMemory = new ResourcePool(config.readMemoryBytes());
        this.readAheadCredit = new ReadAheadCredit(config.readMemoryBytes());
        this.uploadMemory = new ResourcePool(config.uploadMemoryBytes());
        this.footers = new FooterCache(config.footerCacheBytes());
        this.blockBuilders = ThreadLocal.withInitial(() -> new BlockBuilder(config.blockBytes()));
        this.random = new SplittableRandom(random.nextLong());
    }

    public RemoteLogStore createShard(EventLoop loop) {
        return new RemoteLogStore() {
            @Override
            public RemoteLog openLog(PartitionId partitionId, Runnable readListener) {
                return new ObjectLog(new ObjectReader(RemoteStorage.this, loop, partitionId), readListener);
            }

            @Override
            public CollectionTimes getCollectionTimes() {
                return config.collectionTimes();
            }

            @Override
            public boolean isAvailable() {
                return client.isAvailable();
            }

            @Override
            public boolean isResponsive() {
                return client.isAvailable() && !client.isReadStalled();
            }
        };
    }

    public synchronized long generateId() {
        return random.nextLong();
    }

    public RemoteLogStore.CollectionTimes getCollectionTimes() {
        return config.collectionTimes();
    }

    public Executor getWorkers() {
        return workers;
    }

    public StoreClient getClient() {
        return client;
    }

    public long getReadMemoryBytes() {
        return readMemory.getUsedCount();
    }

    public long getUploadMemoryBytes() {
        return uploadMemory.getUsedCount();
    }
}
