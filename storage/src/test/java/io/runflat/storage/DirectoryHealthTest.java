package io.runflat.storage;

import static io.runflat.common.DirectoryHealth.DEGRADED;
import static io.runflat.common.DirectoryHealth.FAILED;
import static io.runflat.common.DirectoryHealth.FULL;
import static io.runflat.common.DirectoryHealth.HEALTHY;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.testkit.file.SimulatedDiskFaults.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DirectoryHealthTest {
    private final SimulatedStorage storage = new SimulatedStorage(3).startDirectory();
    private final PartitionLog log = storage.createLog(0);

    @Test
    void stallOfTwoSecondsIsAbsorbed() {
        storage.waitUntilDurable(log);
        storage.walLoop.setStalled(true);
        storage.backgroundLoop.setStalled(true);
        List<TestBatch> batches = List.of(storage.appendBatch(log, 500), storage.appendBatch(log, 500));
        log.advanceCommittedOffset(2);

        assertHealthStays(HEALTHY, 2_000);
        assertThat(log.getDurableOffset()).isZero();
        assertThat(storage.getStore(0).getUnsyncedBytes()).isEqualTo(1_000);
        storage.assertLogEndsWith(log, batches);
        storage.walLoop.setStalled(false);
        storage.backgroundLoop.setStalled(false);
        assertHealthStays(HEALTHY, 2_000);
        assertThat(log.getDurableOffset()).isEqualTo(2);
    }

    @Test
    void longStallDegradesAndFlappingLengthensTheHealthyPeriodUpToItsLimit() {
        for (long healthyPeriodMs : new long[] {3_000, 6_000, 9_000, 9_000}) {
            storage.walLoop.setStalled(true);
            storage.appendBatch(log, 100);
            waitForHealth(DEGRADED, 2_700);
            storage.walLoop.setStalled(false);
            assertHealthStays(DEGRADED, healthyPeriodMs - 200);
            waitForHealth(HEALTHY, 400);
        }
    }

    @Test
    void degradedDirectoryLimitsBackgroundWork() {
        storage.walLoop.setStalled(true);
        for (int step = 0; step < 280; step++) {
            storage.appendBatch(log, 100);
            storage.getStore(0).requestBudget(WorkClass.CATCH_UP, 1 << 20, () -> {});
            storage.scheduler.runForMs(10);
        }

        assertThat(storage.directory.getHealth()).isEqualTo(DEGRADED);
        assertThat(storage.directory.getBackgroundLimit().reason()).isEqualTo(BackgroundLimit.Reason.WRITE_BACKLOG);
    }

    @Test
    void lateShardDoesNotDegradeTheDirectory() {
        int index = SimulatedStorage.getPartitionId(1).getShardIndex(2) == 1 ? 1 : 2;
        PartitionLog lateLog = storage.createLog(index);
        storage.walLoop.setStalled(true);
        storage.appendBatch(lateLog, 100);
        storage.scheduler.runForMs(10);
        storage.shardLoops.get(1).setStalled(true);
        storage.walLoop.setStalled(false);

        assertHealthStays(HEALTHY, 10_000);
    }

    @Test
    void slowProbesKeepTheDirectoryDegraded() {
        storage.walLoop.setStalled(true);
        waitForHealth(DEGRADED, 2_700);
        storage.walLoop.setLatencyNanos(800_000_000, 800_000_000);
        storage.walLoop.setStalled(false);

        assertHealthStays(DEGRADED, 20_000);
    }

    @Test
    void throttledDiskStaysDegradedUntilItCarriesItsFormerRate() {
        for (int count = 0; count < 500; count++) {
            storage.appendCommittedBatches(log, 1, 1_000);
            storage.scheduler.runForMs(10);
        }
        storage.walLoop.setStalled(true);
        storage.appendBatch(log, 100);
        waitForHealth(DEGRADED, 2_700);
        storage.walLoop.setStalled(false);
        storage.scheduler.runForMs(1_000);
        storage.backgroundLoop.setLatencyNanos(100_000_000, 100_000_000);
        assertHealthStays(DEGRADED, 30_000);

        storage.backgroundLoop.setLatencyNanos(0, 0);
        waitForHealth(HEALTHY, 3_500);
    }

    @Test
    void stalledReadDegrades() {
        stallReadUntilDegraded();
    }

    private void stallReadUntilDegraded() {
        storage.appendCommittedBatches(log, 400, 500);
        storage.readLoop.setStalled(true);

        assertThat(log.read(0, 1, 100, true, (_, _, _, _) -> {})).isEqualTo(ReadStatus.PENDING);
        waitForHealth(DEGRADED, 2_700);
    }

    @Test
    void abandonedReadsDoNotAccumulateOnADegradedDisk() {
        stallReadUntilDegraded();
        long initialCount = CodeProbes.getCounts().get("storage.cold_read");
        for (long offset = 1; offset < 100; offset++) {
            assertThat(log.read(offset, offset + 1, 100, true, (_, _, _, _) -> {}))
                    .isEqualTo(ReadStatus.PENDING);
        }

        assertThat(CodeProbes.getCounts().get("storage.cold_read") - initialCount)
                .isLessThan(8);
    }

    @Test
    void slowFlushDegradesBeforeMemoryIsExhausted() {
        storage.backgroundLoop.setLatencyNanos(200_000_000, 200_000_000);
        for (int count = 0; count < 200 && storage.directory.getHealth() == HEALTHY; count++) {
            assertThat(storage.getStore(0).hasCapacity(1_000)).isTrue();
            storage.appendBatch(log, 1_000);
            log.advanceCommittedOffset(log.getEndOffset());
            storage.scheduler.runForMs(20);
        }

        assertThat(storage.directory.getHealth()).isEqualTo(DEGRADED);
    }

    @Test
    void processPauseDoesNotDegrade() {
        storage.scheduler.runForMs(500);
        storage.appendBatch(log, 100);
        storage.scheduler.runUntil(() -> storage.getStore(0).getUnsyncedBytes() > 0, 10);
        storage.walLoop.setLatencyNanos(300_000_000, 300_000_000);
        storage.scheduler.runForMs(1);
        storage.process.pause();
        storage.scheduler.runForMs(10_000);
        storage.process.resume();

        assertHealthStays(HEALTHY, 3_000);
    }

    @Test
    void fullDiskRejectsAppendsServesReadsAndClearsByItself() {
        List<TestBatch> batches = new ArrayList<>(storage.appendCommittedBatches(log, 400, 500));
        storage.fileSystem.setFull(true);
        batches.add(storage.appendBatch(log, 9_000));
        log.advanceCommittedOffset(log.getEndOffset());
        waitForHealth(FULL, 200);

        assertHealthStays(FULL, 10_000);
        assertThat(storage.getStore(0).hasCapacity(100)).isFalse();
        storage.assertLogEndsWith(log, batches);
        storage.fileSystem.setFull(false);
        waitForHealth(HEALTHY, 1_000);
        batches.addAll(storage.appendCommittedBatches(log, 400, 500));
        storage.restartAfterPowerLoss();
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    /** Other files take the free space, and only unused WAL files could give way. */
    @Test
    void fullDirectoryWithoutLogsReleasesItsUnusedWalFiles() {
        storage.appendCommittedBatches(log, 1_000, 1_000);
        storage.getStore(0).deleteLog(log);
        storage.scheduler.runForMs(60_000);

        storage.fileSystem.setCapacityBytes(storage.fileSystem.getUsedBytes());
        storage.scheduler.runForMs(60_000);

        assertThat(storage.directory.getHealth()).isEqualTo(HEALTHY);
    }

    @Test
    void powerLossDuringTheRemovalOfWalFilesKeepsTheId() {
        boolean hasCrashed = true;
        for (int operationCount = 0; hasCrashed; operationCount++) {
            SimulatedStorage full = new SimulatedStorage(operationCount).startDirectory();
            DirectoryId id = full.directory.getId();
            full.appendCommittedBatches(full.createLog(0), 400, 500);
            full.getStore(0).deleteLog(full.findLog(0));
            full.scheduler.runForMs(10_000);
            int fileCount = full.listFiles(".wal").size();
            full.fileSystem.setCapacityBytes(full.fileSystem.getUsedBytes());
            full.fileSystem.getFaults().crashAfterOperations(operationCount);
            full.scheduler.runForMs(1_000);
            hasCrashed = full.fileSystem.getFaults().hasCrashed();

            full.process.losePower();
            full.fileSystem.losePower();
            full.startDirectory().scheduler.runForMs(1_000);

            assertThat(full.directory.getId()).isEqualTo(id);
            assertThat(full.listFiles(".wal")).hasSizeLessThan(fileCount);
            assertThat(full.listFiles(".removed")).isEmpty();
            assertThat(full.directory.getHealth()).isEqualTo(HEALTHY);
        }
    }

    @Test
    void retentionClearsAFullDisk() {
        storage.fileSystem.setCapacityBytes(1_200_000);
        log.setConfig(new LogConfig(LogConfig.UNLIMITED, LogConfig.UNLIMITED, 20_000, Long.MAX_VALUE));
        while (storage.directory.getHealth() != FULL) {
            storage.appendCommittedBatches(log, 1, 1_000);
        }
        assertHealthStays(FULL, 2_000);

        log.setConfig(new LogConfig(LogConfig.UNLIMITED, 40_000, 20_000, Long.MAX_VALUE));
        waitForHealth(HEALTHY, 2_000);
    }

    @ParameterizedTest
    @CsvSource({"WRITE,.wal", "WRITE,.log", "SYNC,.log", "WRITE,.index", "SYNC,checkpoint.tmp", "SYNC,segments"})
    void ioErrorFailsTheDirectoryAndLosesNothingDurable(Operation operation, String suffix) {
        List<TestBatch> batches = new ArrayList<>(storage.appendCommittedBatches(log, 1, 500));
        storage.fileSystem.getFaults().failOperations((type, path) -> type == operation && path.endsWith(suffix));
        while (storage.getStore(0).hasCapacity(500) && batches.size() < 1_000) {
            batches.add(storage.appendBatch(log, 500));
            log.advanceCommittedOffset(log.getEndOffset());
            storage.scheduler.runForMs(3);
        }

        assertHealthStays(FAILED, 10_000);
        assertThat(storage.fileSystem.getFaults().getErrorCount())
                .as("attempts of the failed operation")
                .isEqualTo(1);
        long durableOffset = log.getDurableOffset();
        log.appendEpochMarker(2);
        log.truncateTo(new LogPosition(1, log.getEndOffset()));
        storage.assertLogEndsWith(log, batches.subList(batches.size() - 1, batches.size()));
        storage.closeDirectory();
        storage.fileSystem.getFaults().clearFaults();
        storage.restartAfterPowerLoss();
        long endOffset = storage.findLog(0).getEndOffset();
        assertThat(endOffset).isGreaterThanOrEqualTo(durableOffset);
        storage.assertLogEndsWith(storage.findLog(0), batches.subList(0, (int) endOffset));
    }

    @Test
    void readErrorFailsTheDirectory() {
        storage.appendCommittedBatches(log, 400, 500);
        storage.fileSystem.getFaults().failOperations((type, path) -> type == Operation.READ && path.endsWith(".log"));
        storage.backgroundLoop.setStalled(true);

        assertThat(storage.readOnce(log, 0, 100, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);
        assertThat(storage.directory.getHealth()).isEqualTo(FAILED);
        assertThat(storage.findByTimestamp(log, 0, 0)).isEqualTo(new BatchLookup.Failed());
    }

    private void waitForHealth(DirectoryHealth expected, long timeoutMs) {
        storage.scheduler.runUntil(() -> storage.directory.getHealth() == expected, timeoutMs);
    }

    private void assertHealthStays(DirectoryHealth expected, long durationMs) {
        storage.scheduler.tryRunUntil(() -> storage.directory.getHealth() != expected, durationMs);
        assertThat(storage.directory.getHealth()).isEqualTo(expected);
    }

    @Test
    void deletionOfTheOpenWalFileFailsTheDirectory() throws IOException {
        storage.appendCommittedBatches(storage.createLog(5), 1, 200);
        for (Path file : storage.listFiles(".wal")) {
            storage.fileSystem.deleteIfExists(file);
        }

        storage.scheduler.runForMs(2 * storage.config.timing().tickMs());

        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.FAILED);
    }

    @Test
    void unreadableSectorDoesNotFailTheDirectoryAgainAfterARestart() {
        storage.appendCommittedBatches(log, 400, 500);
        storage.closeDirectory();
        Path segment = storage.listFiles(".log").getFirst();
        long sectorPosition = 8_192;
        ReadInterceptor disk = new ReadInterceptor(storage.fileSystem, (file, position, sizeBytes) -> {
            if (file.equals(segment) && position <= sectorPosition && sectorPosition < position + sizeBytes) {
                throw new IOException("Unreadable sector at position " + sectorPosition + " of " + file);
            }
        });
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(1 << 20, 1_000));
        disk.startDirectory(storage);
        storage.scheduler.runForMs(5_000);

        storage.losePower();
        disk.startDirectory(storage);
        storage.scheduler.runForMs(5_000);

        assertThat(storage.directory.getHealth()).isEqualTo(HEALTHY);
    }

    /** One frame of 2 MiB per 200 ms is a disk of 10 MiB/s. */
    @Test
    void backlogOfOneLogDoesNotDelayAnotherLog() {
        SimulatedStorage large = new SimulatedStorage(4);
        large.config = StorageConfig.createDefault(2L << 30, 8L << 30);
        PartitionLog floodedLog = large.startDirectory().createLog(0);
        PartitionLog quietLog = large.createLog(1);
        large.waitUntilDurable(quietLog);
        large.walLoop.setLatencyNanos(200_000_000, 200_000_000);
        int batchBytes = 1 << 16;
        for (int count = 0; count < 512 && large.getStore(0).hasCapacity(batchBytes); count++) {
            large.appendBatch(floodedLog, batchBytes);
        }
        large.scheduler.runForMs(10);
        long startMs = large.scheduler.getNowMs();

        large.appendCommittedBatches(quietLog, 1, 200);

        assertThat(large.scheduler.getNowMs() - startMs).isLessThan(1_000);
    }
}
