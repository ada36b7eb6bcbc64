package io.runflat.storage;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;

import java.util.concurrent.TimeUnit;

/** The sizes and intervals of one data directory. Any of them may change between restarts. */
public record StorageConfig(Memory memory, Wal wal, Segments segments, Sharing sharing, Timing timing, Scrub scrub) {
    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;
    private static final long GIB = 1024L * MIB;
    private static final long DEFAULT_MAX_PRODUCER_COUNT = 1 << 20;

    /**
     * @param budgetBytes the limit for log tails and the cold cache together
     * @param minChunkBytes the first allocation of a log, and the unit of all allocations
     * @param maxChunkBytes the largest allocation that holds several batches
     * @param maxProducerCount the most pairs of a producer and a log that one topic may have; all have twice as many
     * @param retainedProducerCount up to this many such pairs, expired producers stay
     */
    public record Memory(
            long budgetBytes, int minChunkBytes, int maxChunkBytes, long maxProducerCount, long retainedProducerCount) {
        /** The most resident memory per byte of the budget: the reserve, the cold cache and the allocator's spare. */
        public static final double PEAK_FACTOR = 1.25 + 1.0 / 8 + 1.0 / 16;

        public Memory {
            requireAtLeast("maxProducerCount", maxProducerCount, 1);
            requireAtLeast("minChunkBytes", minChunkBytes, 1);
            requireAtLeast("maxChunkBytes", maxChunkBytes, minChunkBytes);
            requireAtLeast("budgetBytes", budgetBytes, 16L * maxChunkBytes);
        }

        public long getColdCacheBytes() {
            return budgetBytes / 8;
        }

        /** The part of the pinned limit that holds shared files while they are sorted. */
        public long getSortBufferBytes() {
            return Math.min(budgetBytes / 16, 128L * MIB);
        }

        /** The limit for data that cannot be evicted. The rest is the cold cache and the reserve of the tail cache. */
        public long getPinnedLimitBytes() {
            return budgetBytes / 4 * 3;
        }

        /** Above this much committed data that is not in segments, the largest logs are flushed. */
        public long getFlushTargetBytes() {
            return getPinnedLimitBytes() / 5;
        }

        /** Above this much data that waits for the disk, the directory is degraded. */
        public long getDegradedBacklogBytes() {
            return getPinnedLimitBytes() / 5 * 3;
        }

        public long getUncommittedLimitBytesPerLog() {
            return getPinnedLimitBytes() / 8;
        }
    }

    /**
     * @param normalFileCount files are created on demand up to this count, and recycled
     * @param maxFileCount the limit while a checkpoint is late, as one of thousands of busy logs can be
     * @param maxFrameBytes the largest single write
     */
    public record Wal(
            int fileBytes, int normalFileCount, int maxFileCount, int maxFrameBytes, long minCommitIntervalNanos) {
        /** The live share of the normal file count at which a checkpoint starts. */
        public static final double CHECKPOINT_FRACTION = 0.4;

        public Wal {
            requireBlockMultiple("fileBytes", fileBytes);
            requireBlockMultiple("maxFrameBytes", maxFrameBytes);
            requireAtLeast("normalFileCount", normalFileCount, 4);
            requireAtLeast("maxFileCount", maxFileCount, normalFileCount);
            requireAtLeast("minCommitIntervalNanos", minCommitIntervalNanos, 0);
        }

        /** Each checkpoint copies all uncommitted data, so that stays below half of what the WAL takes between two. */
        public long getUncommittedLimitBytes() {
            return getCheckpointIntervalBytes() / 2;
        }

        /**
         * The uncompressed data after which a checkpoint starts however well it compressed, which bounds a restart's
         * replay.
         */
        public long getMaxReplayBytes() {
            return 3 * getCheckpointIntervalBytes();
        }

        private long getCheckpointIntervalBytes() {
            return (long) (CHECKPOINT_FRACTION * normalFileCount * fileBytes);
        }
    }

    /**
     * @param ioBytes the largest single read or write, and the largest read-ahead
     * @param flushRunBytes a log with this much committed data in memory is flushed
     * @param relogLimitBytes a checkpoint copies less committed data than this instead of syncing a segment for it
     * @param maxFileSyncCount a checkpoint with more segments to sync syncs the whole volume once, where that is
     *     supported
     * @param indexIntervalBytes the distance between index entries in new segments, and the size of the batches in a
     *     compressed block
     * @param reservedDiskBytes the free space below which the directory is full
     */
    public record Segments(
            int ioBytes,
            int flushRunBytes,
            int relogLimitBytes,
            int maxFileSyncCount,
            int indexIntervalBytes,
            long reservedDiskBytes) {
        public Segments {
            requireBlockMultiple("ioBytes", ioBytes);
            requireAtLeast("flushRunBytes", flushRunBytes, 1);
            requireAtLeast("relogLimitBytes", relogLimitBytes, 1);
            requireAtLeast("indexIntervalBytes", indexIntervalBytes, 1);
            requireAtLeast("reservedDiskBytes", reservedDiskBytes, 0);
        }
    }

    /**
     * When large batches stay in the WAL file that received them, instead of being written again.
     *
     * @param minBatchBytes a smaller batch is copied, because a cold read of a reference is one disk operation
     * @param minFraction if large batches fill this share of a WAL file, the next file is a shared one
     * @param spanFileCount one segment refers to at most this many consecutive shared files
     * @param maxGarbageBytes above this much unreferenced data in shared files, the oldest segments are copied
     */
    public record Sharing(
            int minBatchBytes, double minFraction, int spanFileCount, long maxGarbageBytes, Deferral deferral) {

        /** Describes a directory that always copies small batches. */
        public Sharing(int minBatchBytes, double minFraction, int spanFileCount, long maxGarbageBytes) {
            this(minBatchBytes, minFraction, spanFileCount, maxGarbageBytes, Deferral.DISABLED);
        }

        public Sharing {
            requireAtLeast("minBatchBytes", minBatchBytes, 1);
            requireAtLeast("spanFileCount", spanFileCount, 1);
            requireAtLeast("maxGarbageBytes", maxGarbageBytes, 0);
        }

        public boolean isWithinSpan(int firstFileIndex, int fileIndex) {
            return fileIndex - firstFileIndex < spanFileCount;
        }
    }

    /**
     * When small batches stay in their WAL files too, until the disk has the bandwidth to copy them.
     *
     * @param minBatchBytes a smaller batch is always copied, because its reference would save too little
     * @param forcedWalFraction the live share of the WAL's normal size that raises the level without an overload. It is
     *     finite only in tests and simulations, whose disks have no cap
     * @param probeIntervalMs the shortest time between two probes at a constant load
     */
    public record Deferral(int minBatchBytes, double forcedWalFraction, long probeIntervalMs) {
        public static final Deferral DEFAULT = new Deferral(256, Double.POSITIVE_INFINITY, 30_000);
        public static final Deferral DISABLED = new Deferral(Integer.MAX_VALUE, 1, 1);

        public Deferral {
            requireAtLeast("minBatchBytes", minBatchBytes, 1);
            requireAtLeast("probeIntervalMs", probeIntervalMs, 1);
        }

        public boolean isEnabled() {
            return minBatchBytes < Integer.MAX_VALUE;
        }
    }

    /**
     * @param tickMs the interval of the health, free space and memory checks
     * @param idleFlushMs committed data is flushed after this time, however small it is
     * @param stallTimeoutMs the age of unfinished I/O at which the directory is degraded
     * @param healthyPeriodMs how long a degraded directory must be fast before it is healthy
     */
    public record Timing(
            long tickMs,
            long retentionCheckMs,
            long idleFlushMs,
            long stallTimeoutMs,
            long healthyPeriodMs,
            long producerExpirationMs) {
        public Timing {
            requireAtLeast("tickMs", tickMs, 1);
            requireAtLeast("retentionCheckMs", retentionCheckMs, 1);
            requireAtLeast("stallTimeoutMs", stallTimeoutMs, tickMs);
            requireAtLeast("producerExpirationMs", producerExpirationMs, 1);
        }
    }

    /**
     * @param bytesPerSecond the read rate of the scrub; 0 disables it
     * @param intervalMs the shortest time between the starts of two passes; a healthy directory also checkpoints this
     *     often
     * @param scalesWithRetention whether the rate exceeds {@code bytesPerSecond} if a pass would otherwise outlast the
     *     retention
     */
    public record Scrub(long bytesPerSecond, long intervalMs, boolean scalesWithRetention) {
        public static final Scrub DEFAULT = new Scrub(32L * MIB, TimeUnit.MINUTES.toMillis(10), true);
        public static final Scrub DISABLED = new Scrub(0, DEFAULT.intervalMs);

        public Scrub {
            requireAtLeast("bytesPerSecond", bytesPerSecond, 0);
            requireAtLeast("intervalMs", intervalMs, 1);
        }

        /** Describes a fixed rate. */
        public Scrub(long bytesPerSecond, long intervalMs) {
            this(bytesPerSecond, intervalMs, false);
        }

        public boolean isEnabled() {
            return bytesPerSecond > 0;
        }
    }

    /**
     * Derives the defaults. The memory budget is a quarter of {@code machineMemoryBytes}, between 128 MiB and 2 GiB.
     *
     * @param machineMemoryBytes the memory of the machine or container, divided by the number of data directories
     * @param volumeBytes the size of the directory's volume
     */
    public static StorageConfig createDefault(long machineMemoryBytes, long volumeBytes) {
        int walFileBytes = 16 * MIB;
        int walFileCount = Math.clamp(volumeBytes / 8 / walFileBytes, 4, 256);
        int normalFileCount = Math.min(walFileCount, 64);
        // Commits are limited from half of the maximum, which a checkpoint that is on time must not reach.
        int maxFileCount = Math.max(walFileCount, 2 * normalFileCount);
        int spanFileCount = Math.clamp(volumeBytes / 32 / walFileBytes, walFileCount / 2, Integer.MAX_VALUE);
        long budgetBytes = Math.clamp(machineMemoryBytes / 4, 128L * MIB, 2 * GIB);
        return new StorageConfig(
                new Memory(budgetBytes, 4 * KIB, 128 * KIB, DEFAULT_MAX_PRODUCER_COUNT, 0),
                new Wal(walFileBytes, normalFileCount, maxFileCount, 2 * MIB, TimeUnit.MILLISECONDS.toNanos(1)),
                new Segments(MIB, 2 * MIB, 32 * KIB, 1_024, 128 * KIB, Math.clamp(volumeBytes / 32, 32L * MIB, GIB)),
                new Sharing(32 * KIB, 0.8, spanFileCount, volumeBytes / 8, Deferral.DEFAULT),
                new Timing(100, 1_000, TimeUnit.MINUTES.toMillis(10), 2_500, 10_000, TimeUnit.DAYS.toMillis(1)),
                Scrub.DEFAULT);
    }

    /** Returns sizes for simulations: a few hundred KB reach recycling, checkpoints, eviction and cold reads. */
    public static StorageConfig createTiny() {
        return new StorageConfig(
                new Memory(128 * KIB, 256, 2 * KIB, DEFAULT_MAX_PRODUCER_COUNT, 0),
                new Wal(64 * KIB, 8, 8, 16 * KIB, TimeUnit.MILLISECONDS.toNanos(1)),
                new Segments(8 * KIB, 4 * KIB, KIB, 4, 2 * KIB, 64 * KIB),
                new Sharing(KIB, 0.2, 2, 128 * KIB),
                new Timing(100, 500, 5_000, 2_500, 3_000, TimeUnit.DAYS.toMillis(1)),
                Scrub.DISABLED);
    }

    public StorageConfig withMemoryBudget(long budgetBytes) {
        return withMemory(new Memory(
                budgetBytes,
                memory.minChunkBytes,
                memory.maxChunkBytes,
                memory.maxProducerCount,
                memory.retainedProducerCount));
    }

    public StorageConfig withMaxProducerCount(long count) {
        return withMemory(new Memory(
                memory.budgetBytes, memory.minChunkBytes, memory.maxChunkBytes, count, memory.retainedProducerCount));
    }

    public StorageConfig withRetainedProducerCount(long count) {
        return withMemory(new Memory(
                memory.budgetBytes, memory.minChunkBytes, memory.maxChunkBytes, memory.maxProducerCount, count));
    }

    private StorageConfig withMemory(Memory newMemory) {
        return new StorageConfig(newMemory, wal, segments, sharing, timing, scrub);
    }

    public StorageConfig withMaxWalFileCount(int fileCount) {
        Wal newWal =
                new Wal(wal.fileBytes, wal.normalFileCount, fileCount, wal.maxFrameBytes, wal.minCommitIntervalNanos);
        return new StorageConfig(memory, newWal, segments, sharing, timing, scrub);
    }

    public StorageConfig withSharing(Sharing newSharing) {
        return new StorageConfig(memory, wal, segments, newSharing, timing, scrub);
    }

    public StorageConfig withDeferral(Deferral deferral) {
        return withSharing(new Sharing(
                sharing.minBatchBytes, sharing.minFraction, sharing.spanFileCount, sharing.maxGarbageBytes, deferral));
    }

    public StorageConfig withTiming(Timing newTiming) {
        return new StorageConfig(memory, wal, segments, sharing, newTiming, scrub);
    }

    public StorageConfig withScrub(Scrub newScrub) {
        return new StorageConfig(memory, wal, segments, sharing, timing, newScrub);
    }

    private static void requireAtLeast(String name, long value, long minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException(name + " is " + value + " but must be at least " + minimum);
        }
    }

    private static void requireBlockMultiple(String name, int value) {
        if (value <= 0 || value % BLOCK_SIZE != 0) {
            throw new IllegalArgumentException(name + " is " + value + " but must be a multiple of " + BLOCK_SIZE);
        }
    }
}
