package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.ForwardingFileSystem;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No test reads the log before the scrub has found its damage. */
final class ScrubTest {
    private static final int BATCH_SIZE = 333;
    private static final int BATCH_COUNT = 600;

    private static final long BYTES_PER_SECOND = 20_000;
    private static final long PASS_MS = 1_000L * BATCH_SIZE * BATCH_COUNT / BYTES_PER_SECOND;
    private static final long INTERVAL_MS = 600_000;

    private final SimulatedStorage storage = new SimulatedStorage(3).startDirectory();
    private List<TestBatch> batches;
    private List<Path> segments;

    @BeforeEach
    void writeSegments() {
        PartitionLog log = storage.createLog(0);
        log.setConfig(new LogConfig(LogConfig.UNLIMITED, LogConfig.UNLIMITED, 50_000, Long.MAX_VALUE));
        batches = storage.appendCommittedBatches(log, BATCH_COUNT, BATCH_SIZE);
        storage.closeDirectory();
        segments = storage.listFiles(".log").stream()
                .sorted(Comparator.comparingLong(
                        file -> Long.parseLong(file.getFileName().toString().replaceAll(".*_(\\d+)_[^_]*$", "$1"))))
                .toList();
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(BYTES_PER_SECOND, INTERVAL_MS));
    }

    @Test
    void findsCorruptionAndRemembersItAcrossRestartsUntilItIsRepaired() throws IOException {
        storage.fileSystem.corruptByte(segments.get(1), 100);
        storage.startDirectory();
        waitForPasses(1);
        assertThat(storage.directory.getDamagedPartitions()).containsExactly(SimulatedStorage.getPartitionId(0));
        OffsetRange range = getDamage().findCorruptRange(0);

        storage.config = storage.config.withScrub(StorageConfig.Scrub.DISABLED);
        storage.restartAfterPowerLoss();
        assertThat(storage.directory.getDamagedPartitions()).hasSize(1);
        storage.appendCommittedBatches(storage.createLog(1), 200, BATCH_SIZE); // Causes checkpoints.
        storage.restartAfterPowerLoss();
        assertThat(getDamage().findCorruptRange(0)).isEqualTo(range);

        // The power loss took the unsynced index, so the corruption now hides the rest of its segment too.
        repairAllRanges(() -> BATCH_COUNT / 10);
        assertThat(storage.directory.getDamagedPartitions()).isEmpty();
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void rateCountsStoredBytes() throws IOException {
        SimulatedStorage large = new SimulatedStorage(4);
        large.config = StorageConfig.createDefault(1L << 30, 8L << 30).withScrub(new StorageConfig.Scrub(1 << 20, 1));
        PartitionLog log = large.startDirectory().createLog(0);
        int batchBytes = 8_000 | TestBatch.COMPRESSIBLE_REMAINDER;
        large.appendCommittedBatches(log, 2_000, batchBytes);
        long passCount = large.getStore(0).getScrubPassCount();
        large.scheduler.runUntil(() -> large.getStore(0).getScrubPassCount() > passCount, INTERVAL_MS);
        long storedBytes = large.fileSystem.getFileSize(large.listFiles(".log").getFirst());
        assertThat(storedBytes).isLessThan(2_000L * batchBytes / 3);

        long startMs = large.scheduler.getNowMs();
        large.scheduler.runUntil(() -> large.getStore(0).getScrubPassCount() > passCount + 1, INTERVAL_MS);

        long expectedMs = 1_000 * storedBytes / (1 << 20);
        assertThat(large.scheduler.getNowMs() - startMs).isBetween(expectedMs * 8 / 10, expectedMs * 3 / 2);
    }

    @Test
    void restoredSegmentIsUsedWithoutAReadOrAScrub() throws IOException {
        Path backup = Path.of("/data/backup");
        storage.fileSystem.deleteIfExists(segments.get(0));
        storage.fileSystem.renameFile(segments.get(1), backup);
        storage.config = storage.config.withScrub(StorageConfig.Scrub.DISABLED);
        storage.startDirectory();
        OffsetRange missing = getDamage().findCorruptRange(0);
        getDamage().markLost(missing);
        storage.scheduler.runForMs(5_000);

        storage.fileSystem.renameFile(backup, segments.get(1));
        storage.scheduler.runForMs(3_000);

        OffsetRange firstSegment =
                storage.findLog(0).getRanges().listHeldRanges().getFirst().range();
        assertThat(missing.endOffset()).isGreaterThan(firstSegment.endOffset());
        assertThat(getDamage().findCorruptRange(0)).isEqualTo(firstSegment);
        assertThat(getDamage().findLostRange(0)).isEqualTo(firstSegment);
    }

    /** Like 19 TB with a retention of three days, the log takes over twice its retention at the base rate. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void defaultRateVerifiesAFullDirectoryWithinTheRetention(boolean isLimitedBySize) {
        long retentionMs = 200_000;

        long passMs = measurePassMs(StorageConfig.Scrub.DEFAULT.scalesWithRetention(), retentionMs, isLimitedBySize);

        assertThat(passMs).isBetween(retentionMs / 2, retentionMs);
    }

    /** The retention needs more than an eighth of the base rate, but less than all of it. */
    @Test
    void onlyShardWithDataScrubsAtTheBaseRateOfTheDirectory() {
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(BYTES_PER_SECOND / 10, 1_000, true));
        storage.shardCount = 8;
        long expectedMs = 10 * PASS_MS;
        storage.startDirectory()
                .findLog(0)
                .setConfig(new LogConfig(6 * expectedMs, LogConfig.UNLIMITED, 50_000, Long.MAX_VALUE));
        long startMs = storage.scheduler.getNowMs();

        waitForPasses(1);

        assertThat(storage.scheduler.getNowMs() - startMs).isBetween(expectedMs * 8 / 10, expectedMs * 12 / 10);
    }

    /** The other shard has little data, and would use the whole base rate for repeated passes. */
    @Test
    void shardGetsTheRateOfItsRetentionWhileAnotherUsesTheBaseRate() {
        int otherIndex = IntStream.range(1, 100)
                .filter(index -> SimulatedStorage.getPartitionId(index).getShardIndex(2)
                        != SimulatedStorage.getPartitionId(0).getShardIndex(2))
                .findFirst()
                .orElseThrow();
        storage.config = storage.config.withScrub(StorageConfig.Scrub.DISABLED);
        storage.startDirectory().appendCommittedBatches(storage.createLog(otherIndex), 200, BATCH_SIZE);
        storage.closeDirectory();
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(BYTES_PER_SECOND / 10, 1_000, true));
        long retentionMs = 15 * PASS_MS;
        storage.startDirectory()
                .findLog(0)
                .setConfig(new LogConfig(retentionMs, LogConfig.UNLIMITED, 50_000, Long.MAX_VALUE));
        long startMs = storage.scheduler.getNowMs();

        waitForPasses(1);

        assertThat(storage.findLog(0).getStartOffset()).isZero();
        assertThat(storage.scheduler.getNowMs() - startMs).isLessThan(retentionMs);
    }

    @Test
    void fixedRateIgnoresTheRetention() {
        assertThat(measurePassMs(false, 200_000, true)).isGreaterThan(400_000);
    }

    private long measurePassMs(boolean scalesWithRetention, long retentionMs, boolean isLimitedBySize) {
        storage.config = storage.config.withScrub(StorageConfig.Scrub.DISABLED);
        storage.startDirectory();
        storage.scheduler.runForMs(isLimitedBySize ? retentionMs : 1);
        storage.closeDirectory();
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(300, 1_000, scalesWithRetention));
        storage.shardCount = 1;
        storage.startDirectory()
                .findLog(0)
                .setConfig(new LogConfig(
                        isLimitedBySize ? LogConfig.UNLIMITED : retentionMs,
                        isLimitedBySize ? 160_000 : LogConfig.UNLIMITED,
                        50_000,
                        Long.MAX_VALUE));
        long startMs = storage.scheduler.getNowMs();
        storage.scheduler.runUntil(() -> storage.getStore(0).getScrubPassCount() > 0, 1_000_000);
        assertThat(storage.findLog(0).getStartOffset()).isZero();
        return storage.scheduler.getNowMs() - startMs;
    }

    @Test
    void filesOfAnotherOwnerAffectOnlyTheirRangeUntilThatIsCorrected() {
        Set<Path> deniedFiles = new HashSet<>(List.of(segments.get(1), getIndexPath(segments.get(2))));
        storage.directory =
                storage.scheduler.runUntilComplete(storage.beginOpen(new ForwardingFileSystem(storage.fileSystem) {
                    @Override
                    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
                        if (deniedFiles.contains(file)) {
                            throw new AccessDeniedException(file.toString());
                        }
                        return super.openFile(file, mode);
                    }

                    @Override
                    public void deleteIfExists(Path path) throws IOException {
                        deniedFiles.remove(path);
                        super.deleteIfExists(path);
                    }
                }));
        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
        waitForPasses(1);
        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        assertThat(getDamage().findCorruptRange(0))
                .isEqualTo(
                        storage.findLog(0).getRanges().listHeldRanges().get(1).range());

        deniedFiles.clear();
        storage.scheduler.runForMs(3_000);

        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void keepsItsRateAndInterval() throws IOException {
        storage.startDirectory();
        long startMs = storage.scheduler.getNowMs();
        waitForPasses(1);
        assertThat(storage.scheduler.getNowMs() - startMs).isBetween(PASS_MS * 8 / 10, PASS_MS * 3 / 2);

        storage.fileSystem.corruptByte(segments.getFirst(), 100);
        storage.scheduler.runForMs(INTERVAL_MS / 2);
        assertThat(storage.directory.getDamagedPartitions()).isEmpty();
        waitForPasses(2);
        assertThat(storage.directory.getDamagedPartitions()).hasSize(1);
    }

    @Test
    void scrubAndColdReadsAreChargedToTheirClassesOfTheBackgroundBudget() {
        PartitionLog log = storage.startDirectory().findLog(0);
        waitForPasses(1);
        assertThat(storage.directory.getBackgroundLimit().grantedBytes()).containsEntry(WorkClass.REPLAY, 0L);
        assertThat(storage.directory.getBackgroundLimit().grantedBytes().get(WorkClass.SCRUB))
                .isGreaterThanOrEqualTo(BATCH_SIZE * BATCH_COUNT / 2);

        storage.readOnce(log, 0, 1, Unpooled.buffer());
        assertThat(storage.directory.getBackgroundLimit().grantedBytes().get(WorkClass.REPLAY))
                .isPositive();
    }

    /** Each process lives for a third of a pass. */
    @Test
    void resumesAfterARestart() throws IOException {
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(BYTES_PER_SECOND / 10, INTERVAL_MS));
        storage.fileSystem.corruptByte(segments.get(2), 30_000);
        storage.startDirectory();
        int restartCount = 0;
        for (; restartCount < 5 && storage.directory.getDamagedPartitions().isEmpty(); restartCount++) {
            storage.restartAfterPowerLoss();
            storage.scheduler.runForMs(10 * PASS_MS / 3);
        }
        assertThat(storage.directory.getDamagedPartitions()).hasSize(1);
        assertThat(restartCount).isGreaterThan(1);
    }

    @Test
    void resumedPassAlsoCoversWhatTheLastProcessHadVerified() throws IOException {
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(BYTES_PER_SECOND / 10, INTERVAL_MS));
        storage.startDirectory().scheduler.runForMs(5 * PASS_MS);
        storage.closeDirectory();
        storage.fileSystem.corruptByte(segments.getFirst(), 100);
        storage.startDirectory();
        waitForPasses(1);

        assertThat(storage.directory.getDamagedPartitions()).hasSize(1);
    }

    /** A scan from the start of the old file would end at the corruption that the replacement has left there. */
    @Test
    void dataAfterAReplacedRangeStaysReadableWithoutTheIndex() throws IOException {
        storage.fileSystem.corruptByte(segments.get(1), 100);
        storage.startDirectory();
        waitForPasses(1);
        OffsetRange range = getDamage().findCorruptRange(0);
        storage.repairRange(storage.findLog(0), batches.subList((int) range.startOffset(), (int) range.endOffset()));
        storage.closeDirectory();
        storage.fileSystem.deleteIfExists(getIndexPath(segments.get(1)));
        storage.startDirectory();
        waitForPasses(2);

        assertThat(storage.directory.getDamagedPartitions()).isEmpty();
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void missingSegmentIsKnownBeforeTheDirectoryStarts() throws IOException {
        storage.fileSystem.deleteIfExists(segments.get(1));
        storage.openDirectory();

        assertThat(storage.directory.getDamagedPartitions()).hasSize(1);
    }

    @Test
    void rebuildsMissingAndDamagedIndexes() throws IOException {
        List<Path> indexes = segments.stream().map(ScrubTest::getIndexPath).toList();
        byte[] firstIndex = DirectoryImage.readFile(storage, indexes.get(0));
        byte[] secondIndex = DirectoryImage.readFile(storage, indexes.get(1));
        storage.fileSystem.deleteIfExists(indexes.get(0));
        for (long position = 30; position < secondIndex.length; position += 45) {
            storage.fileSystem.corruptByte(indexes.get(1), position);
        }
        storage.startDirectory();
        waitForPasses(1);

        assertThat(DirectoryImage.readFile(storage, indexes.get(0))).isEqualTo(firstIndex);
        assertThat(DirectoryImage.readFile(storage, indexes.get(1))).isEqualTo(secondIndex);
        assertThat(storage.directory.getDamagedPartitions()).isEmpty();
    }

    @Test
    void restoredFileEndsTheDamageWithoutAPeer() throws IOException {
        Path savedFile = SimulatedStorage.PATH.resolve("saved");
        storage.config = storage.config.withScrub(StorageConfig.Scrub.DISABLED);
        storage.fileSystem.renameFile(segments.getFirst(), savedFile);
        PartitionLog log = storage.startDirectory().findLog(0);
        assertThat(storage.readOnce(log, 0, 1, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);

        storage.fileSystem.renameFile(savedFile, segments.getFirst());
        storage.scheduler.runForMs(2_000);
        storage.readOnce(log, 0, 1, Unpooled.buffer());
        storage.scheduler.runForMs(200);

        assertThat(storage.directory.getDamagedPartitions()).isEmpty();
        storage.assertLogEndsWith(log, batches);
    }

    /** Index slots that a rebuild or a repair writes must agree with the batches that later repairs move. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void randomDamageOfSegmentsAndIndexesIsRepaired(boolean losesPowerAtOnce) throws IOException {
        RandomGenerator random = storage.scheduler.createRandom();
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(1 << 20, 100));
        storage.startDirectory();
        for (int round = 0; round < 40; round++) {
            for (int count = 0; count < 6; count++) {
                List<Path> files = storage.listFiles(count % 2 == 0 ? ".log" : ".index");
                Path file = files.get(random.nextInt(files.size()));
                long sizeBytes = storage.fileSystem.getFileSize(file);
                if (count > 3 && random.nextBoolean()) {
                    storage.fileSystem.deleteIfExists(file);
                } else if (sizeBytes > 0) {
                    storage.fileSystem.corruptByte(file, random.nextLong(sizeBytes));
                }
            }
            waitForPasses(storage.getStore(0).getScrubPassCount() + 2);
            repairAllRanges(() -> random.nextInt(1, 60));
            storage.scheduler.runForMs(losesPowerAtOnce ? 0 : 200);
            storage.restartAfterPowerLoss();
            if (losesPowerAtOnce) {
                // The restart may bring back a range that was cleared, but the data there must need no second repair.
                waitForPasses(1);
            }
            assertThat(getDamage().findCorruptRange(0)).isNull();
            storage.assertLogEndsWith(storage.findLog(0), batches);
        }
    }

    private void repairAllRanges(IntSupplier batchCountSource) {
        for (int count = 0; count < BATCH_COUNT && getDamage().findCorruptRange(0) != null; count++) {
            int startOffset = (int) getDamage().findCorruptRange(0).startOffset();
            int endOffset = Math.min(BATCH_COUNT, startOffset + batchCountSource.getAsInt());
            storage.repairRange(storage.findLog(0), batches.subList(startOffset, endOffset));
        }
    }

    private static Path getIndexPath(Path segment) {
        return Path.of(segment.toString().replace(".log", ".index"));
    }

    private LogDamage getDamage() {
        return storage.findLog(0).getDamage();
    }

    private void waitForPasses(long passCount) {
        storage.scheduler.runUntil(() -> storage.getStore(0).getScrubPassCount() >= passCount, 2 * INTERVAL_MS);
        storage.scheduler.runForMs(200);
    }
}
