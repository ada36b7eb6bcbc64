package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.testkit.file.SimulatedDiskFaults.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bounds on memory and on the number of file operations. */
final class ResourceUsageTest {
    private final SimulatedStorage storage = new SimulatedStorage(4);

    @Test
    void endlessStallFillsTheBudgetAndKeepsTheTailReadable() {
        PartitionLog log = storage.startDirectory().createLog(0);
        List<TestBatch> batches =
                new ArrayList<>(storage.appendCommittedBatches(log, 1_000, 300).subList(990, 1_000));
        storage.scheduler.runForMs(100);
        List.of(storage.walLoop, storage.backgroundLoop, storage.readLoop).forEach(loop -> loop.setStalled(true));
        while (storage.getStore(0).hasCapacity(100)) {
            batches.add(storage.appendBatch(log, 100));
            log.advanceCommittedOffset(log.getEndOffset());
            storage.scheduler.runForMs(1);
        }

        assertThat(storage.process.getAllocatedBytes())
                .isLessThanOrEqualTo(storage.config.memory().budgetBytes());
        assertThat(batches.size() * 100L).isGreaterThan(storage.config.memory().getPinnedLimitBytes() * 8 / 10);
        storage.assertLogEndsWith(log, batches);
    }

    @Test
    void logThatCannotCommitPinsNeitherMemoryNorWal() {
        PartitionLog stuckLog = storage.startDirectory().createLog(0);
        List<TestBatch> uncommitted = new ArrayList<>();
        while (!stuckLog.exceedsUncommittedLimit(300)) {
            uncommitted.add(storage.appendBatch(stuckLog, 300));
        }
        List<TestBatch> others = storage.appendCommittedBatches(storage.createLog(1), 2_000, 500);
        storage.restartAfterPowerLoss();

        storage.assertLogEndsWith(storage.findLog(0), uncommitted);
        storage.assertLogEndsWith(storage.findLog(1), others);
        assertThat(storage.findLog(0).getCommittedOffset()).isZero();
    }

    @Test
    void checkpointsCopyLessUncommittedDataThanTheWalTakes() throws IOException {
        storage.config = storage.config.withMemoryBudget(8 << 20);
        storage.startDirectory();
        List<PartitionLog> overloadedLogs =
                IntStream.range(1, 17).mapToObj(storage::createLog).toList();
        for (int round = 0; round < 1_000; round++) {
            overloadedLogs.stream()
                    .filter(log -> !log.exceedsUncommittedLimit(300))
                    .forEach(log -> storage.appendBatch(log, 300));
        }
        PartitionLog log = storage.createLog(0);
        for (int count = 0; count < 10; count++) {
            assertThat(log.exceedsUncommittedLimit(300)).isFalse();
            storage.appendBatch(log, 300);
        }
        storage.appendCommittedBatches(log, 200, 300);

        long walBytesPerCheckpoint = (long) (StorageConfig.Wal.CHECKPOINT_FRACTION
                * storage.config.wal().maxFileCount()
                * storage.config.wal().fileBytes());
        assertThat(storage.fileSystem.getFileSize(SimulatedStorage.PATH.resolve("checkpoint")))
                .isBetween(walBytesPerCheckpoint / 4, walBytesPerCheckpoint * 2 / 3);
    }

    @Test
    void walKeepsCommittingDuringASlowCheckpoint() {
        storage.config = storage.config.withMemoryBudget(8 << 20);
        PartitionLog log = storage.startDirectory().createLog(0);
        storage.appendCommittedBatches(log, 2_000, 900);
        storage.backgroundLoop.setLatencyNanos(50_000_000, 50_000_000);

        long maxLatencyMs = 0;
        for (int count = 0; count < 1_000; count++) {
            long startMs = storage.process.getWallClockMs();
            storage.appendCommittedBatches(log, 1, 900);
            maxLatencyMs = Math.max(maxLatencyMs, storage.process.getWallClockMs() - startMs);
        }

        assertThat(maxLatencyMs).isLessThan(200);
    }

    @Test
    void walGrowsWithoutZerosDuringASlowCheckpoint() {
        storage.config = storage.config.withMemoryBudget(8 << 20).withMaxWalFileCount(32);
        StorageConfig.Wal wal = storage.config.wal();
        PartitionLog log = storage.startDirectory().createLog(0);
        storage.appendCommittedBatches(log, 50, 900);
        storage.scheduler.runUntil(() -> storage.listFiles(".wal").size() >= wal.normalFileCount(), 10_000);
        int initialFileCount = storage.listFiles(".wal").size();
        AtomicInteger writeCount = countOperations(Operation.WRITE, "next.tmp");
        storage.backgroundLoop.setLatencyNanos(50_000_000, 50_000_000);
        storage.appendCommittedBatches(log, 1_000, 900);

        int addedFileCount = storage.listFiles(".wal").size() - initialFileCount;
        assertThat(addedFileCount).isGreaterThan(4);
        assertThat(writeCount.get()).isEqualTo(2 * addedFileCount);
    }

    @Test
    void pacedCheckpointsDoNotSlowTheWalOfAFastDisk() {
        storage.config = storage.config.withMemoryBudget(8 << 20);
        storage.startDirectory();
        List.of(storage.walLoop, storage.backgroundLoop).forEach(loop -> loop.setLatencyNanos(1_000, 1_000));
        List<PartitionLog> logs =
                IntStream.range(0, 24).mapToObj(storage::createLog).toList();

        long maxUnsyncedCount = 0;
        for (int count = 0; count < 4_000; count++) {
            PartitionLog log = logs.get(count % logs.size());
            storage.appendBatch(log, 700);
            log.advanceCommittedOffset(log.getEndOffset());
            storage.scheduler.runForMs(count % 4 == 0 ? 1 : 0);
            long unsyncedCount = logs.stream()
                    .mapToLong(each -> each.getEndOffset() - each.getDurableOffset())
                    .sum();
            maxUnsyncedCount = Math.max(maxUnsyncedCount, count < 1_000 ? 0 : unsyncedCount);
        }

        assertThat(maxUnsyncedCount)
                .as("batches that wait for the WAL, at 4 per ms")
                .isLessThanOrEqualTo(12);
    }

    @Test
    void checkpointsSyncNoSegmentForTricklingLogs() {
        storage.config = storage.config.withMemoryBudget(4 << 20);
        storage.startDirectory();
        AtomicInteger segmentSyncCount = countOperations(Operation.SYNC, ".log");
        for (int index = 1; index <= 500; index++) {
            PartitionLog log = storage.createLog(index);
            storage.appendBatch(log, 100);
            log.advanceCommittedOffset(1);
        }
        storage.appendCommittedBatches(storage.createLog(0), 500, 500);

        assertThat(storage.listFiles(".log")).hasSize(1);
        assertThat(segmentSyncCount.get()).isBetween(2, 30);
        storage.restartAfterPowerLoss();
        assertThat(IntStream.rangeClosed(1, 500)
                        .mapToLong(index -> storage.findLog(index).getEndOffset()))
                .containsOnly(1L);
    }

    @Test
    void commitsArePacedAndAnIdleDirectoryWritesNothing() {
        PartitionLog log = storage.startDirectory().createLog(0);
        storage.walLoop.setLatencyNanos(1_000, 1_000);
        storage.waitUntilDurable(log);
        long startSequence = storage.directory.getDurableSequence();
        for (int index = 0; index < 200; index++) {
            storage.scheduler.scheduleNanos(
                    index * 100_000L, () -> TestBatch.createNext(log, 100, 0).appendTo(log));
        }
        storage.scheduler.runForMs(25);

        assertThat(log.getDurableOffset()).isEqualTo(200);
        assertThat(storage.directory.getDurableSequence() - startSequence).isBetween(15L, 22L);
        storage.scheduler.runForMs(1_000);
        long operationCount = storage.fileSystem.getFaults().getOperationCount();
        storage.scheduler.runForMs(60_000);
        assertThat(storage.fileSystem.getFaults().getOperationCount()).isEqualTo(operationCount);
    }

    @Test
    void recoveryFlushesWhenTheWalExceedsTheBudgetAndReadsNoSegment() {
        PartitionLog log = storage.startDirectory().createLog(0);
        List<TestBatch> batches = storage.appendCommittedBatches(log, 60, 3_000);
        storage.losePower();
        storage.config = storage.config.withMemoryBudget(32 * 1024);
        List<String> oldSegments =
                storage.listFiles(".log").stream().map(Object::toString).toList();
        storage.fileSystem.getFaults().failOperations((_, path) -> oldSegments.contains(path));
        storage.openDirectory();
        storage.fileSystem.getFaults().clearFaults();

        assertThat(storage.listFiles(".log")).hasSizeGreaterThan(oldSegments.size());
        assertThat(storage.process.getAllocatedBytes()).isLessThanOrEqualTo(32 * 1024);
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void copiedBatchesInASegmentOfReferencesFillHalfAWindow() {
        int ioBytes = 64 * 1024;
        StorageConfig config = storage.config.withMemoryBudget(4 << 20);
        storage.config = new StorageConfig(
                config.memory(),
                config.wal(),
                new StorageConfig.Segments(ioBytes, 256 * 1024, 1024, 4, 2 * 1024, 64 * 1024),
                new StorageConfig.Sharing(1024, 0.2, 1_000, 1 << 30),
                config.timing(),
                config.scrub());
        PartitionLog log = storage.startDirectory().createLog(0);
        List<TestBatch> batches = new ArrayList<>(storage.appendCommittedBatches(log, 200, 500));
        batches.addAll(storage.appendCommittedBatches(log, 500, 12_000));
        storage.closeDirectory();
        storage.startDirectory();

        ByteBuf firstWindow = Unpooled.buffer();
        storage.readOnce(storage.findLog(0), 0, Integer.MAX_VALUE, firstWindow);

        assertThat(storage.listFiles(".data")).isNotEmpty();
        assertThat(firstWindow.readableBytes()).isBetween(ioBytes / 2, ioBytes);
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void smallFetchesOverManyLogsShareTheColdCacheWithoutThrashing() {
        int logCount = 40;
        int batchCount = 300;
        storage.startDirectory();
        for (int index = 0; index < logCount; index++) {
            PartitionLog log = storage.createLog(index);
            for (int count = 0; count < batchCount; count++) {
                storage.appendBatch(log, 100);
                log.advanceCommittedOffset(log.getEndOffset());
            }
            storage.waitUntilDurable(log);
        }
        storage.closeDirectory();
        storage.config = storage.config.withMemoryBudget(4 << 20);
        storage.startDirectory();
        AtomicInteger openAndReadCount = countOperations(Operation.READ, ".log");

        for (int offset = 0; offset < batchCount; offset++) {
            for (int index = 0; index < logCount; index++) {
                ByteBuf output = Unpooled.buffer();
                storage.readOnce(storage.findLog(index), offset, 100, output);
                assertThat(output.getLong(0)).isEqualTo(offset);
            }
        }

        // A window is at least one block, and costs an open and a read.
        assertThat(openAndReadCount.get()).isBetween(logCount, logCount * batchCount / 10);
    }

    /** Only the last call counts. */
    private AtomicInteger countOperations(Operation operation, String suffix) {
        AtomicInteger count = new AtomicInteger();
        storage.fileSystem.getFaults().failOperations((type, path) -> {
            count.addAndGet(type == operation && path.endsWith(suffix) ? 1 : 0);
            return false;
        });
        return count;
    }
}
