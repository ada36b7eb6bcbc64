package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.file.FileSystem;
import io.runflat.testkit.SimulatedEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random operations against a model, with stalls, full disks, and crashes in the middle of random file operations.
 * {@code -Dstorage.firstSeed} and {@code -Dstorage.seedCount} select other seeds.
 */
final class CrashModelTest {
    private static final long FIRST_SEED = Long.getLong("storage.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("storage.seedCount", 100);
    private static final int RESTART_COUNT = 8;

    @Test
    void recoversAStateNoOlderThanTheDurableOne() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT).parallel().forEach(seed -> runSeed(seed, false));

        assertThat(CodeProbes.getCounts())
                .containsKeys(
                        "storage.block_read",
                        "storage.bypass_journaled_as_skip",
                        "storage.checkpoint",
                        "storage.cold_read",
                        "storage.copy_file_read",
                        "storage.range_replaced",
                        "storage.segment_copied",
                        "storage.skip",
                        "storage.sparse_wal_file",
                        "storage.shared_file_deleted",
                        "storage.shared_file_read",
                        "storage.incomplete_entry_dropped",
                        "storage.tail_eviction",
                        "storage.torn_tail",
                        "storage.volume_synced",
                        "storage.wal_without_free_file",
                        "storage.write_without_space");
    }

    @Test
    void recoversTheTransactionsOfItsBatches() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT / 2).parallel().forEach(seed -> runSeed(seed, true));

        assertThat(CodeProbes.getCounts())
                .containsKeys(
                        "storage.aborts_summarized",
                        "storage.control_batch_truncated",
                        "storage.first_batch_truncated");
    }

    @Test
    void recoversDeferredAndSortedBatches() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT).parallel().forEach(seed -> runSeed(seed, false, true));

        assertThat(CodeProbes.getCounts())
                .containsKeys(
                        "storage.deferral_probe",
                        "storage.deferral_raised",
                        "storage.segment_sorted",
                        "storage.sort_aborted",
                        "storage.sorted_batch_read",
                        "storage.unsorted_read");
    }

    @Test
    void replaysASeedExactly() {
        assertThat(runSeed(FIRST_SEED, false)).isEqualTo(runSeed(FIRST_SEED, false));
    }

    private static long runSeed(long seed, boolean hasTransactions) {
        return runSeed(seed, hasTransactions, false);
    }

    private static long runSeed(long seed, boolean hasTransactions, boolean defersWrites) {
        try {
            return new Run(seed, hasTransactions, defersWrites).runRestarts();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("Seed " + seed + " failed: " + e.getMessage(), e);
        }
    }

    private static final class Run {
        private final SimulatedStorage storage;
        private final RandomGenerator random;
        private final List<ModelledLog> logs = new ArrayList<>();
        private final boolean defersWrites;
        private int lastEpoch;

        Run(long seed, boolean hasTransactions, boolean defersWrites) {
            this.defersWrites = defersWrites;
            storage = new SimulatedStorage(seed);
            random = storage.scheduler.createRandom();
            for (int count = random.nextInt(1, 7); logs.size() < count; ) {
                logs.add(new ModelledLog(storage, random, logs.size(), () -> ++lastEpoch, hasTransactions));
            }
        }

        long runRestarts() {
            DirectoryId id = storage.startDirectory().directory.getId();
            for (int restart = 0; restart < RESTART_COUNT; restart++) {
                boolean closesCleanly = random.nextInt(6) == 0;
                if (!closesCleanly) {
                    storage.fileSystem.getFaults().crashAfterOperations(random.nextInt(900));
                }
                applyOperations(!closesCleanly && random.nextInt(3) == 0);
                logs.forEach(ModelledLog::observeStartOffset);
                long sequence = storage.directory.getDurableSequence();
                storage.fileSystem.setFull(false);
                if (closesCleanly) {
                    closeDirectory();
                }
                crashProcess();
                if (random.nextInt(4) == 0) {
                    crashDuringRecovery();
                }
                storage.shardCount = random.nextInt(1, 4);
                storage.config = StorageConfig.createTiny()
                        .withMemoryBudget(random.nextInt(64, 192) * 1024L)
                        .withMaxWalFileCount(random.nextBoolean() ? 8 : 16)
                        .withScrub(new StorageConfig.Scrub(1 << 20, 500))
                        .withSharing(new StorageConfig.Sharing(
                                random.nextInt(61, 1_000),
                                random.nextDouble(0.3),
                                random.nextInt(1, 5),
                                random.nextInt(200_000)));
                if (defersWrites) {
                    enableDeferral();
                }
                storage.openDirectory();

                assertThat(storage.directory.getId()).isEqualTo(id);
                assertThat(storage.directory.getDurableSequence()).isGreaterThanOrEqualTo(sequence);
                logs.forEach(ModelledLog::checkRecoveredState);
                assertThat(storage.directory.getDamagedPartitions()).isEmpty();
                storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
            }
            return storage.scheduler.getFingerprint();
        }

        /** Most batches count as small, and an ordinary WAL size starts a deferral. */
        private void enableDeferral() {
            StorageConfig.Sharing sharing = storage.config.sharing();
            storage.config = storage.config.withSharing(new StorageConfig.Sharing(
                    random.nextInt(1_000, 8_000),
                    sharing.minFraction(),
                    sharing.spanFileCount(),
                    sharing.maxGarbageBytes(),
                    new StorageConfig.Deferral(
                            random.nextInt(1, 200), random.nextDouble(0.1, 0.5), random.nextInt(1, 300))));
        }

        /**
         * Most file operations belong to segments, so {@code crashesInLargeCommit} aims the crash at a write of several
         * blocks to the WAL.
         */
        private void applyOperations(boolean crashesInLargeCommit) {
            for (int step = 0; step < 400 && storage.process.isRunning(); step++) {
                // The minimum of two draws makes the low indexes hot.
                ModelledLog log = logs.get(Math.min(random.nextInt(logs.size()), random.nextInt(logs.size())));
                log.applyRandomOperation();
                log.observeDurablePosition();
                if (crashesInLargeCommit
                        && step > 50
                        && storage.getStore(0).getUnsyncedBytes() > 2 * FileSystem.BLOCK_SIZE) {
                    storage.fileSystem.getFaults().crashAfterOperations(random.nextInt(3));
                    storage.scheduler.runForMs(5);
                }
                if (!storage.process.isRunning()) {
                    break;
                }
                if (random.nextInt(3) == 0) {
                    storage.scheduler.runForMs(random.nextInt(50) == 0 ? 300 : random.nextInt(4));
                    logs.forEach(ModelledLog::observeDurablePosition);
                }
                if (random.nextInt(10) == 0) {
                    interleaveWithTasks(log);
                }
                if (random.nextInt(200) == 0) {
                    injectTemporaryFault();
                }
            }
            assertThat(storage.directory.getHealth()).isNotEqualTo(DirectoryHealth.FAILED);
        }

        /** Operations fall between the tasks of one loop turn, such as a checkpoint's capture and the WAL hand-off. */
        private void interleaveWithTasks(ModelledLog log) {
            for (int count = 0; count < 8 && storage.process.isRunning(); count++) {
                log.applyRandomOperation();
                long eventCount = storage.scheduler.getEventCount();
                storage.scheduler.tryRunUntil(() -> storage.scheduler.getEventCount() > eventCount, 1);
                logs.forEach(ModelledLog::observeDurablePosition);
            }
        }

        private void injectTemporaryFault() {
            if (random.nextInt(4) == 0) {
                storage.fileSystem.setFull(true);
                storage.scheduler.scheduleMs(random.nextInt(200), () -> storage.fileSystem.setFull(false));
            } else {
                SimulatedEventLoop loop = random.nextBoolean() ? storage.walLoop : storage.backgroundLoop;
                loop.setStalled(true);
                storage.scheduler.scheduleMs(random.nextInt(800), () -> loop.setStalled(false));
            }
        }

        private void closeDirectory() {
            logs.forEach(ModelledLog::endBypass);
            storage.closeDirectory();
            storage.scheduler.runForMs(1_000);
            logs.forEach(ModelledLog::observeDurablePosition);
            logs.forEach(ModelledLog::expectLastState);
            assertThat(storage.process.getAllocatedBytes())
                    .as("unreleased bytes")
                    .isZero();
            assertThat(storage.fileSystem.getOpenHandleCount()).as("open files").isZero();
        }

        private void crashDuringRecovery() {
            storage.fileSystem.getFaults().crashAfterOperations(random.nextInt(12));
            CompletableFuture<DataDirectory> opened = storage.beginOpen(storage.fileSystem);
            storage.scheduler.runUntil(
                    () -> opened.isDone() || !storage.process.isRunning(), SimulatedStorage.TIMEOUT_MS);
            crashProcess();
        }

        private void crashProcess() {
            storage.process.crash();
            storage.fileSystem.setFull(false);
            if (random.nextInt(3) == 0) {
                storage.fileSystem.crashProcess();
            } else {
                storage.fileSystem.losePower();
            }
        }
    }
}
