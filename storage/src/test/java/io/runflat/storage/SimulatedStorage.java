package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.ClusterClock;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.directory.DataDirectories;
import io.runflat.testkit.ControllerClocks;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.file.SimulatedFileSystem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A data directory on a simulated disk. Tests call it between simulated tasks, in place of the shard loops. */
final class SimulatedStorage {
    static final Path PATH = Path.of("/data/log");
    static final long FORMATION_ID = 77;
    static final long TIMEOUT_MS = 30_000;

    final SimulationScheduler scheduler;
    final SimulatedFileSystem fileSystem;
    final ControllerClocks controllerClocks = new ControllerClocks();
    StorageConfig config = StorageConfig.createTiny();
    int shardCount = 2;
    long wallClockErrorMs;
    ClusterClock clusterClock;
    SimulatedProcess process;
    SimulatedEventLoop walLoop;
    SimulatedEventLoop backgroundLoop;
    SimulatedEventLoop readLoop;
    DataDirectory directory;

    List<SimulatedEventLoop> shardLoops;

    SimulatedStorage(long seed) {
        scheduler = new SimulationScheduler(seed);
        fileSystem = new SimulatedFileSystem(scheduler.createRandom());
    }

    static PartitionId getPartitionId(int index) {
        return new PartitionId(new TopicId(1, 2), index);
    }

    CompletableFuture<DataDirectory> beginOpen(FileSystem openedFileSystem) {
        process = scheduler.createProcess("broker");
        clusterClock = controllerClocks.startClusterClock(process);
        process.shiftWallClock(wallClockErrorMs);
        walLoop = process.createIoLoop("wal");
        backgroundLoop = process.createIoLoop("background");
        readLoop = process.createIoLoop("read");
        shardLoops = Stream.generate(() -> process.createLoop("shard"))
                .limit(shardCount)
                .toList();
        IoLoops ioLoops = new IoLoops(walLoop, backgroundLoop, List.of(readLoop), readLoop);
        return DataDirectories.open(
                PATH,
                config,
                openedFileSystem,
                List.copyOf(shardLoops),
                ioLoops,
                scheduler.createRandom(),
                process.getAllocator());
    }

    void openDirectory() {
        directory = scheduler.runUntilComplete(beginOpen(fileSystem));
        for (int index = 0; index < shardCount; index++) {
            directory.getLogStore(index).setClusterClock(clusterClock);
        }
    }

    SimulatedStorage startDirectory() {
        openDirectory();
        scheduler.runUntilComplete(directory.start(FORMATION_ID));
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            SimulatedEventLoop loop = shardLoops.get(shardIndex);
            for (PartitionLog log : directory.getLogStore(shardIndex).getLogs()) {
                log.getRanges().setAuditor((_, callback) -> loop.execute(() -> callback.accept(true)));
            }
        }
        return this;
    }

    void closeDirectory() {
        scheduler.runUntilComplete(directory.close());
    }

    /** Only synced data survives. */
    void losePower() {
        process.losePower();
        fileSystem.losePower(0);
    }

    void restartAfterPowerLoss() {
        losePower();
        startDirectory();
    }

    LogStore getStore(int partitionIndex) {
        return directory.getLogStore(getPartitionId(partitionIndex).getShardIndex(shardCount));
    }

    PartitionLog findLog(int partitionIndex) {
        PartitionLog log = getStore(partitionIndex).findLog(getPartitionId(partitionIndex));
        if (log != null) {
            deleteExpiredRecords(log);
        }
        return log;
    }

    /** Acts as a leader that confirms each expiry at once. */
    private static void deleteExpiredRecords(PartitionLog log) {
        log.setExpiryListener(offset -> log.advanceStartOffset(offset, () -> {}));
    }

    /** The log starts with a marker for epoch 1. */
    PartitionLog createLog(int partitionIndex) {
        PartitionLog log = getStore(partitionIndex).createLog(getPartitionId(partitionIndex));
        log.appendEpochMarker(1);
        deleteExpiredRecords(log);
        return log;
    }

    TestBatch appendBatch(PartitionLog log, int sizeBytes) {
        TestBatch batch = TestBatch.createNext(log, sizeBytes, process.getWallClockMs());
        scheduler.runUntil(() -> getStore(log.getPartitionId().index()).hasCapacity(sizeBytes), TIMEOUT_MS);
        batch.appendTo(log);
        return batch;
    }

    /** Each batch is durable and committed before the next. */
    List<TestBatch> appendCommittedBatches(PartitionLog log, int count, int sizeBytes) {
        List<TestBatch> batches = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            batches.add(appendBatch(log, sizeBytes));
            waitUntilDurable(log);
            log.advanceCommittedOffset(log.getEndOffset());
        }
        return batches;
    }

    static LogPosition getDurablePosition(PartitionLog log) {
        return new LogPosition(log.getDurableEpoch(), log.getDurableOffset());
    }

    void waitUntilDurable(PartitionLog log) {
        scheduler.runUntil(() -> getDurablePosition(log).equals(log.getEndPosition()), TIMEOUT_MS);
    }

    /** Retries while the read is pending. */
    ReadStatus readOnce(PartitionLog log, long offset, int maxBytes, ByteBuf output) {
        for (long elapsedMs = 0; elapsedMs < TIMEOUT_MS; elapsedMs++) {
            ReadStatus status = log.read(
                    offset,
                    log.getEndOffset(),
                    maxBytes,
                    true,
                    (source, index, length, _) -> output.writeBytes(source, index, length));
            if (status != ReadStatus.PENDING) {
                return status;
            }
            scheduler.runForMs(1);
        }
        throw new AssertionError("Read of offset " + offset + " is still pending after " + TIMEOUT_MS + " ms");
    }

    /** Reads from {@code offset} to the end of the log or the first failure. */
    ByteBuf readToEnd(PartitionLog log, long offset) {
        ByteBuf output = Unpooled.buffer();
        long nextOffset = offset;
        while (nextOffset < log.getEndOffset()) {
            int index = output.writerIndex();
            if (readOnce(log, nextOffset, 3_000, output) != ReadStatus.OK) {
                break;
            }
            for (; index < output.writerIndex(); index += RecordBatches.getSize(output, index)) {
                nextOffset = RecordBatches.getEndOffset(output, index);
            }
        }
        return output;
    }

    /** Acts as a peer, and waits until the result is published. */
    void repairRange(PartitionLog log, List<TestBatch> batches) {
        replaceRange(
                log,
                batches.getFirst().baseOffset(),
                batches.getLast().getEndOffset(),
                TestBatch.encodeBatches(batches));
        scheduler.runForMs(config.timing().tickMs() + 1);
    }

    /** Returns whether the range was replaced. */
    boolean replaceRange(PartitionLog log, long startOffset, long endOffset, ByteBuf data) {
        CompletableFuture<Boolean> replaced = new CompletableFuture<>();
        RangeWriter writer = log.getRanges().createWriter(startOffset, endOffset, WorkClass.BACKFILL);
        writer.appendData(data, () -> {});
        writer.commitRange(null, replaced::complete);
        return scheduler.runUntilComplete(replaced);
    }

    void assertLogEndsWith(PartitionLog log, List<TestBatch> expected) {
        assertThat(log.getEndOffset()).isEqualTo(expected.getLast().getEndOffset());
        assertThat(ByteBufUtil.getBytes(readToEnd(log, expected.getFirst().baseOffset())))
                .isEqualTo(ByteBufUtil.getBytes(TestBatch.encodeBatches(expected)));
    }

    BatchLookup findByTimestamp(PartitionLog log, long timestampMs, long fromOffset) {
        CompletableFuture<BatchLookup> result = new CompletableFuture<>();
        log.findBatchByTimestamp(timestampMs, fromOffset, result::complete);
        return scheduler.runUntilComplete(result);
    }

    BatchLookup findMaxTimestamp(PartitionLog log) {
        CompletableFuture<BatchLookup> result = new CompletableFuture<>();
        log.findBatchWithMaxTimestamp(0, result::complete);
        return scheduler.runUntilComplete(result);
    }

    List<Path> listFiles(String suffix) {
        return fileSystem.listFiles().stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }
}
