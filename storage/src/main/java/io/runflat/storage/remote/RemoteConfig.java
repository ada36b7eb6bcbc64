package io.runflat.storage.remote;

import io.runflat.storage.RemoteLogStore;
import java.util.concurrent.TimeUnit;

/**
 * The sizes of objects, and a broker's memory for them.
 *
 * @param objectBytes the stored size at which an upload is full
 * @param chunkBytes the size of the batches that share a checksum and an index entry
 * @param blockBytes the size of the batches that an upload compresses together
 * @param maxGetBytes the size of the batches of one GET
 * @param manifestFanOut the number of manifest entries that one of the next level replaces
 * @param readMemoryBytes bounds the responses in progress and the decompressed batches, off the heap
 * @param uploadMemoryBytes bounds the objects in progress and their verified copies, off the heap
 * @param footerCacheBytes bounds the cached footers of all shards, on the heap
 */
public record RemoteConfig(
        int objectBytes,
        int chunkBytes,
        int blockBytes,
        int maxGetBytes,
        int manifestFanOut,
        long maxReadAheadBytes,
        long readMemoryBytes,
        long uploadMemoryBytes,
        long footerCacheBytes,
        RemoteLogStore.CollectionTimes collectionTimes) {
    private static final int KIB = 1 << 10;
    private static final int MIB = 1 << 20;

    /** Reaches every limit and several manifest levels with a few hundred kilobytes. */
    public static final RemoteConfig SMALL = new RemoteConfig(
            4 * KIB,
            KIB,
            KIB / 2,
            2 * KIB,
            3,
            16 * KIB,
            64 * KIB,
            64 * KIB,
            16 * KIB,
            new RemoteLogStore.CollectionTimes(500, 8_000));

    /** {@code memoryBytes} is the sum of the three limits. */
    public static RemoteConfig create(long memoryBytes) {
        long unitBytes = memoryBytes / 16;
        int objectBytes = (int) Math.min(16 * MIB, unitBytes);
        return new RemoteConfig(
                objectBytes,
                512 * KIB,
                128 * KIB,
                4 * MIB,
                64,
                32 * MIB,
                9 * unitBytes,
                6 * unitBytes,
                unitBytes,
                new RemoteLogStore.CollectionTimes(10_000, TimeUnit.DAYS.toMillis(1)));
    }
}
