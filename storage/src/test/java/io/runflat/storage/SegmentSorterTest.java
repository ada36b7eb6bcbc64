package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.LogPosition;
import io.runflat.storage.io.BackgroundBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small batches stay in their WAL files during a deferral, and are sorted into copy files afterwards. */
final class SegmentSorterTest {

    private static final int LOG_COUNT = 3;
    private static final int BATCH_SIZE = 500;
    private static final int BATCH_COUNT = 600;
    private static final StorageConfig.Deferral PERMANENT_DEFERRAL = new StorageConfig.Deferral(256, 0, 100);

    private SimulatedStorage storage;
    private List<List<TestBatch>> batchesByLog;

    @Test
    void deferredBatchesAreWrittenOnce() throws IOException {
        writeLogs(_ -> {});

        assertThat(sumFileBytes(".log")).isLessThan(LOG_COUNT * BATCH_COUNT * BATCH_SIZE / 2);
        assertThat(storage.listFiles(".copy")).isEmpty();
        storage.restartAfterPowerLoss();
        assertAllBatches();
    }

    @Test
    void logThatAllowsNoDeferralIsCopied() {
        writeLogs(log -> log.setConfig(new LogConfig(-1, -1, 1L << 30, Long.MAX_VALUE, -1, DeferralLevel.NONE)));

        assertThat(storage.listFiles(".data")).isEmpty();
    }

    @Test
    void logsAreDeferredBesideOneThatIsCopied() {
        writeLogs(log -> log.setConfig(new LogConfig(
                -1,
                -1,
                1L << 30,
                Long.MAX_VALUE,
                -1,
                log.getPartitionId().index() > 0 ? DeferralLevel.ALL : DeferralLevel.NONE)));

        assertThat(storage.listFiles(".data")).isNotEmpty();
        storage.restartAfterPowerLoss();
        assertAllBatches();
    }

    @Test
    void sortFreesTheSharedFilesAndMakesAReplaySequential() throws IOException {
        writeLogs(_ -> {});
        int sharedFileCount = storage.listFiles(".data").size();

        AtomicLong readBytes = restartAndCountSharedBytes();
        storage.scheduler.runForMs(2_000);

        assertThat(storage.listFiles(".data")).hasSizeLessThan(sharedFileCount / 2);
        assertThat(sumFileBytes(".copy")).isBetween(1L, LOG_COUNT * BATCH_COUNT * BATCH_SIZE * 11L / 10);
        readBytes.set(0);
        assertAllBatches();
        assertThat(readBytes).hasValue(0);
        assertThat(storage.directory.getDamagedPartitions()).isEmpty();
    }

    @Test
    void sortReadsTheSharedFilesOnceForAllLogs() throws IOException {
        writeLogs(_ -> {});
        long sharedBytes = sumFileBytes(".data");

        AtomicLong readBytes = restartAndCountSharedBytes();
        storage.scheduler.runForMs(2_000);

        assertThat(readBytes.get()).isBetween(sharedBytes / 2, sharedBytes);
    }

    @Test
    void unsortedReadsAreChargedToTheBackgroundBudget() {
        writeLogs(_ -> {});

        AtomicLong readCount = restartAndCountSharedReads(PERMANENT_DEFERRAL, sizeBytes -> 1);
        storage.readOnce(storage.findLog(0), 100, 100 * BATCH_SIZE, Unpooled.buffer());

        assertThat(readCount.get()).isPositive();
        assertThat(storage.directory.getBackgroundLimit().grantedBytes().get(WorkClass.REPLAY))
                .isGreaterThanOrEqualTo(readCount.get() * BackgroundBudget.computeOperationCost(0));
    }

    @Test
    void segmentWithAReaderIsSortedDuringADeferral() {
        writeLogs(_ -> {});
        long unsortedBytes = storage.directory.getUnsortedBytes();
        assertThat(storage.findLog(0).getRanges().isUnsorted(200)).isTrue();

        storage.restartAfterPowerLoss();
        storage.readOnce(storage.findLog(0), 200, 1, Unpooled.buffer());
        storage.scheduler.runForMs(1_000);

        assertThat(storage.directory.getDeferralLevel()).isEqualTo(DeferralLevel.ALL);
        assertThat(storage.findLog(0).getRanges().isUnsorted(200)).isFalse();
        assertThat(storage.findLog(1).getRanges().isUnsorted(200)).isTrue();
        assertThat(storage.directory.getUnsortedBytes()).isBetween(1L, unsortedBytes - 1);
        assertAllBatches();
    }

    @Test
    void sortBufferIsPinnedOnlyDuringAPass() {
        writeLogs(_ -> {});
        long bufferBytes = storage.config.memory().getSortBufferBytes();
        storage.losePower();
        storage.config = storage.config.withDeferral(StorageConfig.Deferral.DISABLED);
        AtomicLong minPinnedBytes = new AtomicLong(Long.MAX_VALUE);
        AtomicBoolean isOpen = new AtomicBoolean();
        ReadInterceptor disk = new ReadInterceptor(storage.fileSystem, (file, _, _) -> {
            if (isOpen.get() && file.toString().endsWith(".data")) {
                minPinnedBytes.accumulateAndGet(storage.directory.getPinnedBytes(), Math::min);
            }
        });
        storage.directory = storage.scheduler.runUntilComplete(storage.beginOpen(disk));
        isOpen.set(true);

        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
        storage.scheduler.runForMs(20_000);

        assertThat(storage.directory.getUnsortedBytes()).isZero();
        assertThat(minPinnedBytes.get() - storage.directory.getPinnedBytes())
                .isBetween(bufferBytes, storage.config.memory().getPinnedLimitBytes());
    }

    @Test
    void scrubCompletesPassesDuringADeferralWithoutReadingUnsortedBatches() {
        writeLogs(_ -> {});
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(1 << 20, 60_000));

        AtomicLong readCount = restartAndCountSharedReads(PERMANENT_DEFERRAL, sizeBytes -> 1);
        storage.scheduler.runForMs(5_000);

        assertThat(storage.getStore(0).getScrubPassCount()).isPositive();
        assertThat(readCount).hasValue(0);
    }

    @Test
    void powerLossAtAnyPointOfASortLosesNothing() {
        boolean hasCrashed = true;
        for (int operationCount = 0; hasCrashed; operationCount += 7) {
            writeLogs(_ -> {});
            restartWithoutDeferral();
            storage.fileSystem.getFaults().crashAfterOperations(operationCount);
            storage.scheduler.runForMs(2_000);
            hasCrashed = storage.fileSystem.getFaults().hasCrashed();

            storage.restartAfterPowerLoss();
            assertAllBatches();
            storage.scheduler.runForMs(2_000);
            assertThat(storage.listFiles(".sort")).isEmpty();
            storage.restartAfterPowerLoss();
            assertAllBatches();
        }
    }

    @Test
    void sortDoesNotStartWithoutSpaceForItsCopies() throws IOException {
        for (int seed = 1; seed <= 16; seed++) {
            assertThat(startsSort(seed, 600 * 1024)).isFalse();
            assertThat(storage.listFiles(".copy")).isEmpty();
            assertAllBatches();
        }
    }

    /** Whether the copies fit into this space depends on the sizes of the flushes. */
    @Test
    void sortAtTheSpaceLimitStartsOnlyIfItCanFinish() throws IOException {
        for (int seed = 1; seed <= 16; seed++) {
            boolean hasStarted = startsSort(seed, 700 * 1024);
            storage.scheduler.runForMs(2_000);

            assertThat(storage.listFiles(".copy").isEmpty()).isEqualTo(!hasStarted);
            assertAllBatches();
        }
    }

    private boolean startsSort(long seed, int freeBytes) throws IOException {
        writeLogs(seed, _ -> {});
        storage.fileSystem.setCapacityBytes(sumFileBytes("") + freeBytes);
        restartWithoutDeferral();
        return storage.scheduler.tryRunUntil(() -> !storage.listFiles(".sort").isEmpty(), 2_000);
    }

    @Test
    void nearlyFullDirectorySortsWithoutBecomingFull() throws IOException {
        writeLogs(_ -> {});
        storage.fileSystem.setCapacityBytes(sumFileBytes("") + 850 * 1024);

        restartWithoutDeferral();
        for (int tick = 0; tick < 200; tick++) {
            storage.scheduler.runForMs(10);
            assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        }

        assertThat(storage.directory.getUnsortedBytes()).isZero();
        assertAllBatches();
    }

    @Test
    void fullDirectoryFreesADeletedLogWithFewReads() throws IOException {
        writeLogs(_ -> {});
        long sharedBytes = sumFileBytes(".data");
        storage.getStore(1).deleteLog(storage.findLog(1));
        storage.getStore(2).deleteLog(storage.findLog(2));
        storage.scheduler.runForMs(10);
        storage.fileSystem.setCapacityBytes(storage.fileSystem.getUsedBytes() + 256 * 1024);

        AtomicLong readCount = restartAndCountSharedReads(StorageConfig.Deferral.DISABLED, _ -> 1);
        storage.scheduler.runForMs(2_000);

        assertThat(sumFileBytes(".data")).isLessThan(sharedBytes * 3 / 4);
        assertThat(readCount.get()).isBetween(1L, BATCH_COUNT / 2L);
        storage.assertLogEndsWith(storage.findLog(0), batchesByLog.getFirst());
    }

    @Test
    void sortKeepsASharedFileThatItMayNotRead() {
        writeLogs(_ -> {});
        Path file = storage.listFiles(".data").get(2);
        storage.config = storage.config.withDeferral(StorageConfig.Deferral.DISABLED);
        storage.losePower();
        new DeniedFiles(storage.fileSystem, Set.of(file)).startDirectory(storage);
        storage.scheduler.runForMs(2_000);
        assertThat(storage.directory.getUnsortedBytes()).isZero();

        storage.restartAfterPowerLoss();
        storage.scheduler.runForMs(20_000);

        assertAllBatches();
        assertThat(storage.listFiles(".data")).doesNotContain(file);
    }

    @Test
    void corruptBatchAffectsNoOtherInTheCopyFile() throws IOException {
        writeLogs(_ -> {});
        storage.fileSystem.corruptByte(storage.listFiles(".data").get(2), 400);

        restartWithoutDeferral();
        storage.scheduler.runForMs(2_000);

        int failedCount = 0;
        for (int index = 0; index < LOG_COUNT; index++) {
            for (TestBatch batch : batchesByLog.get(index)) {
                ReadStatus status = storage.readOnce(storage.findLog(index), batch.baseOffset(), 1, Unpooled.buffer());
                failedCount += status == ReadStatus.OK ? 0 : 1;
            }
        }
        assertThat(failedCount).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sortReportsExactlyTheUnreadableBatches(boolean isFileMissing) throws IOException {
        writeLogs(_ -> {});
        storage.config = storage.config.withScrub(StorageConfig.Scrub.DISABLED);
        Path sharedFile = storage.listFiles(".data").get(2);
        if (isFileMissing) {
            storage.fileSystem.deleteIfExists(sharedFile);
            storage.fileSystem.syncDirectory(sharedFile.getParent());
        } else {
            storage.fileSystem.corruptByte(sharedFile, 400);
        }

        restartWithoutDeferral();
        storage.scheduler.runForMs(2_000);

        assertThat(storage.directory.getUnsortedBytes()).isZero();
        assertThat(storage.directory.getDamagedPartitions()).isNotEmpty();
        for (int index = 0; index < LOG_COUNT; index++) {
            PartitionLog log = storage.findLog(index);
            for (TestBatch batch : batchesByLog.get(index)) {
                OffsetRange range = log.getDamage().findCorruptRange(batch.baseOffset());
                boolean isReported = range != null && range.containsOffset(batch.baseOffset());
                assertThat(storage.readOnce(log, batch.baseOffset(), 1, Unpooled.buffer()))
                        .isEqualTo(isReported ? ReadStatus.FAILED : ReadStatus.OK);
            }
        }
    }

    /** The first and the truncated batch share one WAL entry. */
    @Test
    void locationOfATruncatedBatchIsNotUsedForItsSuccessor() {
        writeLogs(_ -> {});
        PartitionLog log = storage.findLog(0);
        List<TestBatch> batches = batchesByLog.getFirst();
        for (int count = 0; count < 20; count++) {
            batches.add(storage.appendBatch(log, 300));
            LogPosition position = log.getEndPosition();
            storage.appendBatch(log, 300);
            storage.waitUntilDurable(log);
            log.truncateTo(position);
            log.appendEpochMarker(log.getEndEpoch() + 1 + count);
            batches.addAll(storage.appendCommittedBatches(log, 1, 400));
        }
        batches.addAll(storage.appendCommittedBatches(log, 200, BATCH_SIZE));

        storage.restartAfterPowerLoss();
        assertAllBatches();
    }

    @Test
    void segmentGetsNoReferenceOnceItsSortHasStarted() {
        writeLogs(_ -> {});
        storage.losePower();
        storage.config = storage.config.withDeferral(new StorageConfig.Deferral(256, 0.3, 20));
        storage.startDirectory();

        for (int round = 0; round < 30; round++) {
            appendBatches(100);
            storage.scheduler.runForMs(37L * round);
        }

        storage.restartAfterPowerLoss();
        assertAllBatches();
    }

    /** The sorter's window reaches into shared files that get their batches while it is in use. */
    @Test
    void segmentThatJoinsARunningPassIsCopiedFromCurrentFiles() {
        writeLogs(_ -> {});
        storage.config = storage.config
                .withMemoryBudget(32 << 20)
                .withTiming(new StorageConfig.Timing(5, 500, 5_000, 2_500, 3_000, 86_400_000));
        storage.restartAfterPowerLoss();

        for (int round = 0; round < 150; round++) {
            appendBatches(20);
            storage.scheduler.runForMs(round % 10 == 0 ? 500 : round / 5);
            for (int index = 0; index < LOG_COUNT; index++) {
                LogRanges ranges = storage.findLog(index).getRanges();
                OffsetRange newest = ranges.listHeldRanges().getLast().range();
                ranges.readRange(
                        newest.startOffset(), newest.endOffset(), RangeEncoding.BATCHES, WorkClass.BACKFILL, _ -> {});
            }
        }
        restartWithoutDeferral();
        storage.scheduler.runForMs(20_000);

        assertThat(storage.directory.getUnsortedBytes()).isZero();
        assertAllBatches();
    }

    private void writeLogs(Consumer<PartitionLog> configurer) {
        writeLogs(6, configurer);
    }

    private void writeLogs(long seed, Consumer<PartitionLog> configurer) {
        storage = new SimulatedStorage(seed);
        storage.config =
                storage.config.withSharing(new StorageConfig.Sharing(4_096, 0.8, 8, 1 << 30, PERMANENT_DEFERRAL));
        // With tiny runs, a flush of references would be mostly padding.
        StorageConfig tiny = storage.config.withMemoryBudget(512 * 1024);
        StorageConfig.Segments segments = new StorageConfig.Segments(8_192, 32_768, 1_024, 4, 2_048, 65_536);
        storage.config =
                new StorageConfig(tiny.memory(), tiny.wal(), segments, tiny.sharing(), tiny.timing(), tiny.scrub());
        storage.startDirectory();
        storage.scheduler.runForMs(300);
        batchesByLog = IntStream.range(0, LOG_COUNT)
                .<List<TestBatch>>mapToObj(_ -> new ArrayList<>())
                .toList();
        IntStream.range(0, LOG_COUNT).mapToObj(storage::createLog).forEach(configurer);
        appendBatches(BATCH_COUNT);
        storage.scheduler.runForMs(500);
    }

    /** The logs alternate, so each shared file holds batches of all. */
    private void appendBatches(int batchCount) {
        for (int count = 1; count <= batchCount; count++) {
            for (int index = 0; index < LOG_COUNT; index++) {
                batchesByLog.get(index).add(storage.appendBatch(storage.findLog(index), BATCH_SIZE));
            }
            for (int index = 0; index < LOG_COUNT && count % 20 == 0; index++) {
                PartitionLog log = storage.findLog(index);
                storage.waitUntilDurable(log);
                log.advanceCommittedOffset(log.getEndOffset());
            }
        }
    }

    private void restartWithoutDeferral() {
        storage.config = storage.config.withDeferral(StorageConfig.Deferral.DISABLED);
        storage.restartAfterPowerLoss();
    }

    private void assertAllBatches() {
        for (int index = 0; index < LOG_COUNT; index++) {
            storage.assertLogEndsWith(storage.findLog(index), batchesByLog.get(index));
        }
    }

    /** Restarts without deferral, and returns the bytes read from shared files after the recovery. */
    private AtomicLong restartAndCountSharedBytes() {
        return restartAndCountSharedReads(StorageConfig.Deferral.DISABLED, sizeBytes -> sizeBytes);
    }

    private AtomicLong restartAndCountSharedReads(StorageConfig.Deferral deferral, LongUnaryOperator readWeight) {
        AtomicLong readBytes = new AtomicLong();
        storage.losePower();
        storage.config = storage.config.withDeferral(deferral);
        ReadInterceptor disk = new ReadInterceptor(
                storage.fileSystem,
                (file, _, sizeBytes) ->
                        readBytes.addAndGet(file.toString().endsWith(".data") ? readWeight.applyAsLong(sizeBytes) : 0));
        storage.directory = storage.scheduler.runUntilComplete(storage.beginOpen(disk));
        readBytes.set(0);
        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
        return readBytes;
    }

    private long sumFileBytes(String suffix) throws IOException {
        long sizeBytes = 0;
        for (Path file : storage.listFiles(suffix)) {
            sizeBytes += storage.fileSystem.getFileSize(file);
        }
        return sizeBytes;
    }
}
