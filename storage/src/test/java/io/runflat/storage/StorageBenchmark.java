package io.runflat.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.storage.directory.DataDirectories;
import io.runflat.storage.file.LocalFileSystem;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures one data directory on a real disk, with one shard and the defaults for 4 GiB of memory. {@code write
 * DIRECTORY} applies open-loop load and halts like a killed process; {@code read DIRECTORY} then recovers and replays.
 * The system properties below set the load. docs/development/benchmarking.md has the commands.
 */
final class StorageBenchmark {
    private static final int LOG_COUNT = Integer.getInteger("logCount", 300);
    private static final int BATCH_BYTES = Integer.getInteger("batchBytes", 80_000);
    private static final int BATCHES_PER_SECOND = Integer.getInteger("batchesPerSecond", 2_500);
    private static final int BATCH_COUNT = Integer.getInteger("batchCount", 20 * BATCHES_PER_SECOND);
    private static final long SEGMENT_BYTES = Long.getLong("segmentBytes", 1L << 30);
    private static final int MIN_SHARED_BATCH_BYTES = Integer.getInteger("minSharedBatchBytes", 32 * 1024);
    private static final boolean DEFERS_WRITES = !Boolean.getBoolean("disableDeferral");

    private static final long REPLAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Repeated batches would be compressed. */
    private static final int DISTINCT_BYTES = 16 << 20;

    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final EventLoop shardLoop = new ExecutorLoop(failure);
    private final SplittableRandom random = new SplittableRandom();
    private final LongStream.Builder latencyNanos = LongStream.builder();
    private final DataDirectory directory;
    private final List<MeasuredLog> logs;
    private long replayedBytes;

    private StorageBenchmark(Path path) {
        StorageConfig config = StorageConfig.createDefault(4L << 30, 1L << 40);
        StorageConfig.Sharing sharing = config.sharing();
        config = config.withSharing(new StorageConfig.Sharing(
                MIN_SHARED_BATCH_BYTES,
                sharing.minFraction(),
                sharing.spanFileCount(),
                sharing.maxGarbageBytes(),
                DEFERS_WRITES ? sharing.deferral() : StorageConfig.Deferral.DISABLED));
        List<EventLoop> loops = Stream.<EventLoop>generate(() -> new ExecutorLoop(failure))
                .limit(4)
                .toList();
        IoLoops ioLoops = new IoLoops(loops.get(0), loops.get(1), loops.subList(2, 4));
        long startNanos = System.nanoTime();
        directory = joinFuture(DataDirectories.open(
                path,
                config,
                new LocalFileSystem(),
                List.of(shardLoop),
                ioLoops,
                random.split(),
                PooledByteBufAllocator.DEFAULT));
        printFigure("open_ms", (System.nanoTime() - startNanos) / 1e6);
        joinFuture(directory.start(SimulatedStorage.FORMATION_ID));
        logs = callOnShard(
                () -> IntStream.range(0, LOG_COUNT).mapToObj(MeasuredLog::new).toList());
    }

    static void main(String[] arguments) {
        int exitCode = 1;
        try {
            StorageBenchmark benchmark = new StorageBenchmark(Path.of(arguments[1]));
            if (arguments[0].equals("write")) {
                benchmark.measureAppends();
            } else {
                benchmark.measureReads();
            }
            exitCode = 0;
        } catch (IOException | InterruptedException | RuntimeException e) {
            System.err.println(e);
        }
        Runtime.getRuntime().halt(exitCode);
    }

    /** The percentiles omit the first quarter, in which the JVM warms up. */
    private void measureAppends() throws IOException, InterruptedException {
        List<ByteBuf> batches = IntStream.rangeClosed(0, DISTINCT_BYTES / BATCH_BYTES)
                .mapToObj(offset -> new TestBatch(1, offset, 1, BATCH_BYTES, 0, -1, -1).encodeBatch())
                .map(batch -> ByteBufAllocator.DEFAULT.buffer().writeBytes(batch))
                .toList();
        TimeUnit.SECONDS.sleep(2);
        CompletableFuture<Void> appended = new CompletableFuture<>();
        long startNanos = System.nanoTime();
        shardLoop.execute(() -> appendDueBatches(batches, startNanos, 0, appended));
        TimeUnit.MILLISECONDS.sleep(500L * BATCH_COUNT / BATCHES_PER_SECOND);
        long halfWrittenBytes = readWrittenBytes();
        long remainingCount = BATCH_COUNT
                - callOnShard(() ->
                        logs.stream().mapToLong(log -> log.log.getEndOffset()).sum());
        joinFuture(appended);
        printFigure(
                "second_half_written_percent",
                100.0 * (readWrittenBytes() - halfWrittenBytes) / remainingCount / BATCH_BYTES);
        while (!callOnShard(() -> logs.stream().allMatch(log -> log.dueNanos.isEmpty()))) {
            TimeUnit.MILLISECONDS.sleep(1);
        }
        printFigure("stored_mb", (double) BATCH_COUNT * BATCH_BYTES / 1e6);
        printFigure("written_mb", readWrittenBytes() / 1e6);
        printFigure("seconds", (System.nanoTime() - startNanos) / 1e9);
        long[] allSamples = latencyNanos.build().toArray();
        long[] samples = Arrays.copyOfRange(allSamples, BATCH_COUNT / 4, BATCH_COUNT);
        Arrays.sort(samples);
        printFigure("p50_ms", samples[samples.length / 2] / 1e6);
        printFigure("p99_ms", samples[samples.length - 1 - samples.length / 100] / 1e6);
        printFigure("max_ms", samples[samples.length - 1] / 1e6);
        Arrays.sort(allSamples, BATCH_COUNT / 2, BATCH_COUNT);
        printFigure("second_half_p99_ms", allSamples[BATCH_COUNT - 1 - BATCH_COUNT / 200] / 1e6);
        for (String name : List.of("deferral_started", "deferral_raised", "deferral_probe", "segment_sorted")) {
            printFigure(name, (double) CodeProbes.getCounts().getOrDefault("storage." + name, 0L));
        }
    }

    /** The square of a uniform draw makes the low indexes hot: log 0 of 300 gets 6% of the batches. */
    private void appendDueBatches(
            List<ByteBuf> batches, long startNanos, int firstIndex, CompletableFuture<Void> appended) {
        long nowNanos = System.nanoTime();
        int index = firstIndex;
        for (; index < Math.min(BATCH_COUNT, firstIndex + 1_000); index++) {
            long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / BATCHES_PER_SECOND;
            if (dueNanos > nowNanos || !directory.getLogStore(0).hasCapacity(BATCH_BYTES)) {
                break;
            }
            logs.get((int) (Math.pow(random.nextDouble(), 2) * LOG_COUNT))
                    .appendBatch(batches.get(index % batches.size()), dueNanos);
        }
        int nextIndex = index;
        if (nextIndex == BATCH_COUNT) {
            appended.complete(null);
        } else {
            shardLoop.scheduleNanos(200_000, () -> appendDueBatches(batches, startNanos, nextIndex, appended));
        }
    }

    private void measureReads() throws IOException, InterruptedException {
        System.gc();
        printFigure(
                "heap_mb",
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6);
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            printFigure("open_files", (double) descriptors.count());
        }
        // The flushes and the checkpoint that follow a recovery would compete with the reads.
        TimeUnit.SECONDS.sleep(Long.getLong("settleSeconds", 6));
        List<Long> lookupNanos = new ArrayList<>();
        for (MeasuredLog log : logs.subList(0, Math.min(101, LOG_COUNT))) {
            CompletableFuture<BatchLookup> found = new CompletableFuture<>();
            long startNanos = System.nanoTime();
            shardLoop.execute(() -> log.log.findBatchByTimestamp(log.log.getEndOffset() / 2, 0, found::complete));
            joinFuture(found);
            lookupNanos.add(System.nanoTime() - startNanos);
        }
        printFigure("lookup_p50_ms", lookupNanos.stream().sorted().toList().get(lookupNanos.size() / 2) / 1e6);
        printFigure("replay_one_mb_s", measureReplay(logs.subList(0, 1)));
        printFigure("replay_all_mb_s", measureReplay(logs.subList(1, LOG_COUNT)));
    }

    /** Reads at most the older half of each log, which recovery has not left in memory. */
    private double measureReplay(List<MeasuredLog> replayedLogs) {
        long startNanos = System.nanoTime();
        long startBytes = callOnShard(() -> replayedBytes);
        shardLoop.execute(() -> replayedLogs.forEach(MeasuredLog::onReadReady));
        joinFuture(CompletableFuture.allOf(
                        replayedLogs.stream().map(log -> log.replayed).toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, REPLAY_NANOS, TimeUnit.NANOSECONDS));
        return callOnShard(() -> {
            replayedLogs.forEach(log -> log.replayed.complete(null));
            return (replayedBytes - startBytes) * 1e3 / (System.nanoTime() - startNanos);
        });
    }

    /** What this process sent to the block layer, which excludes the file system's journal. */
    private static long readWrittenBytes() throws IOException {
        String prefix = "write_bytes: ";
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith(prefix))
                .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
                .sum();
    }

    private static void printFigure(String name, double value) {
        System.out.printf("%s=%.1f ", name, value);
        System.out.flush();
    }

    private <T> T callOnShard(Supplier<T> action) {
        return joinFuture(CompletableFuture.supplyAsync(action, shardLoop));
    }

    private <T> T joinFuture(CompletableFuture<T> future) {
        CompletableFuture.anyOf(future, failure).join();
        return future.join();
    }

    /** Commits what is durable. The timestamp of a batch is its offset. */
    private final class MeasuredLog implements PartitionLog.Listener {
        private final PartitionLog log;
        private final Queue<Long> dueNanos = new ArrayDeque<>();
        private final CompletableFuture<Void> replayed = new CompletableFuture<>();
        private long replayOffset;

        MeasuredLog(int index) {
            PartitionId id = SimulatedStorage.getPartitionId(index);
            PartitionLog existing = directory.getLogStore(0).findLog(id);
            log = existing != null ? existing : directory.getLogStore(0).createLog(id);
            log.appendEpochMarker(log.getEndEpoch() + 2);
            log.setConfig(new LogConfig(
                    LogConfig.UNLIMITED,
                    LogConfig.UNLIMITED,
                    SEGMENT_BYTES,
                    Long.MAX_VALUE,
                    LogConfig.UNLIMITED,
                    index % 3 == 0 ? DeferralLevel.ALL : DeferralLevel.FOLLOWERS));
            log.setListener(this);
        }

        void appendBatch(ByteBuf batch, long batchDueNanos) {
            RecordBatches.setPosition(batch, 0, log.getEndEpoch(), log.getEndOffset());
            RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, log.getEndOffset());
            log.appendBatch(batch, 0, BATCH_BYTES);
            dueNanos.add(batchDueNanos);
        }

        @Override
        public void onDurableAdvanced() {
            long nowNanos = System.nanoTime();
            while (dueNanos.size() > log.getEndOffset() - log.getDurableOffset()) {
                latencyNanos.add(nowNanos - dueNanos.remove());
            }
            log.advanceCommittedOffset(log.getDurableOffset());
        }

        @Override
        public void onReadReady() {
            long endOffset = log.getEndOffset() / 2;
            ReadStatus status = ReadStatus.OK;
            while (!replayed.isDone() && replayOffset < endOffset && status == ReadStatus.OK) {
                status = log.read(replayOffset, endOffset, 128 * 1024, true, (_, _, length, nextOffset) -> {
                    replayOffset = nextOffset;
                    replayedBytes += length;
                });
            }
            if (status == ReadStatus.OK) {
                replayed.complete(null);
            }
        }

        @Override
        public void onCorruptionFound(long startOffset, long endOffset) {
            failure.completeExceptionally(
                    new IOException(log.getPartitionId() + " is corrupt at offset " + startOffset));
        }
    }
}
