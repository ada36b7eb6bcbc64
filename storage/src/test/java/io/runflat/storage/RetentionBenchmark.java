package io.runflat.storage;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.buffer.ByteBufAllocator;
import io.runflat.storage.directory.DataDirectories;
import io.runflat.storage.file.LocalFileSystem;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.log.SyntheticCheckpoint;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SyntheticSegment;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures what a data directory with many sparse segments costs; see {@code tools/retention-benchmark}. The scrub is
 * off, since it would report the holes.
 *
 * <p>Arguments: {@code create} or {@code measure}, the directory, and the number of segments per replica.
 */
final class RetentionBenchmark implements AutoCloseable {
    private static final int REPLICA_COUNT = 300;
    private static final long SEGMENT_BYTES = 1L << 30;
    private static final long OFFSETS_PER_SEGMENT = SEGMENT_BYTES / SyntheticSegment.BATCH_BYTES;
    private static final StorageConfig CONFIG =
            StorageConfig.createDefault(8L << 30, 32L << 40).withScrub(StorageConfig.Scrub.DISABLED);

    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final List<ExecutorLoop> loops =
            Stream.generate(() -> new ExecutorLoop(failure)).limit(5).toList();
    private final Path path;
    private final int segmentsPerReplica;

    private RetentionBenchmark(Path path, int segmentsPerReplica) {
        this.path = path;
        this.segmentsPerReplica = segmentsPerReplica;
    }

    public static void main(String[] arguments) throws IOException {
        try (var benchmark = new RetentionBenchmark(Path.of(arguments[1]), Integer.parseInt(arguments[2]))) {
            if (arguments[0].equals("create")) {
                benchmark.createDirectory();
            } else {
                benchmark.measureDirectory();
            }
        }
    }

    private void createDirectory() throws IOException {
        joinFuture(openDirectory().close());
        DirectoryContext context = DirectoryContext.create(path, CONFIG, new LocalFileSystem(), loops.getFirst());
        List<List<Segment>> segmentsByLog = new ArrayList<>();
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            List<Segment> segments = new ArrayList<>();
            for (long index = 0; index < segmentsPerReplica; index++) {
                long id = index * REPLICA_COUNT + replica;
                segments.add(SyntheticSegment.createFiles(
                        context,
                        SimulatedStorage.getPartitionId(replica),
                        id,
                        index * OFFSETS_PER_SEGMENT,
                        SEGMENT_BYTES));
            }
            long offset = getSampleOffset(replica);
            SyntheticSegment.writeSample(
                    context,
                    segments.get((int) (offset / OFFSETS_PER_SEGMENT)),
                    offset,
                    base -> createBatch(base).encodeBatch());
            segmentsByLog.add(segments);
        }
        SyntheticCheckpoint.writeCheckpoint(context, loops.getFirst(), segmentsByLog);
    }

    /** Prints one JSON object. Each lookup is the first in its log, and reads its index and segment with direct I/O. */
    private void measureDirectory() {
        long startNanos = System.nanoTime();
        DataDirectory directory = openDirectory();
        joinFuture(directory.start(SimulatedStorage.FORMATION_ID));
        double startMs = (System.nanoTime() - startNanos) / 1e6;
        double[] lookupsMs = IntStream.range(0, REPLICA_COUNT)
                .mapToDouble(replica -> measureLookupMs(directory, replica))
                .sorted()
                .toArray();
        System.out.printf(
                Locale.ROOT,
                "{\"start_ms\": %.0f, \"heap_mib\": %.1f, \"open_files\": %d, \"lookup_p50_ms\": %.2f, \"lookup_p99_ms\": %.2f}%n",
                startMs,
                getLiveHeapBytes() / (double) (1 << 20),
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getOpenFileDescriptorCount(),
                lookupsMs[REPLICA_COUNT / 2],
                lookupsMs[REPLICA_COUNT * 99 / 100]);
        joinFuture(directory.close());
    }

    private double measureLookupMs(DataDirectory directory, int replica) {
        long offset = getSampleOffset(replica);
        CompletableFuture<BatchLookup> lookup = new CompletableFuture<>();
        long startNanos = System.nanoTime();
        loops.getFirst()
                .execute(() -> directory
                        .getLogStore(0)
                        .findLog(SimulatedStorage.getPartitionId(replica))
                        .findBatchByTimestamp(offset, 0, lookup::complete));
        BatchLookup result = joinFuture(lookup);
        double elapsedMs = (System.nanoTime() - startNanos) / 1e6;
        if (!(result instanceof BatchLookup.Found(byte[] batch)
                && Arrays.equals(batch, createBatch(offset).toBytes()))) {
            throw new IllegalStateException(
                    "Lookup of timestamp " + offset + " in log " + replica + " returned " + result);
        }
        return elapsedMs;
    }

    private static long getLiveHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
    }

    private long getSampleOffset(int replica) {
        return new SplittableRandom(replica).nextLong(segmentsPerReplica * OFFSETS_PER_SEGMENT);
    }

    private static TestBatch createBatch(long offset) {
        return new TestBatch(1, offset, 1, SyntheticSegment.BATCH_BYTES, offset, -1, -1);
    }

    private DataDirectory openDirectory() {
        return joinFuture(DataDirectories.open(
                path,
                CONFIG,
                new LocalFileSystem(),
                List.of(loops.getFirst()),
                new IoLoops(loops.get(1), loops.get(2), List.of(loops.get(3), loops.get(4))),
                new SplittableRandom(),
                ByteBufAllocator.DEFAULT));
    }

    private <T> T joinFuture(CompletableFuture<T> future) {
        CompletableFuture.anyOf(future, failure).join();
        return future.join();
    }

    @Override
    public void close() {
        loops.forEach(ExecutorLoop::close);
    }
}
