package io.runflat.storage;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.runflat.common.DirectoryHealth;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UnreadableBlockTest {
    private final SimulatedStorage storage = new SimulatedStorage(3).startDirectory();
    private BiPredicate<Path, Long> errorCondition = (_, _) -> false;
    private List<TestBatch> batches;
    private PartitionLog log;
    private Path segment;

    @BeforeEach
    void writeSegment() {
        batches = storage.appendCommittedBatches(storage.createLog(0), 1_000, 500);
        storage.closeDirectory();
        segment = storage.listFiles(".log").getFirst();
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(1 << 20, 1_000));
        new ReadInterceptor(storage.fileSystem, (file, position, sizeBytes) -> {
                    for (long index = position / BLOCK_SIZE; index * BLOCK_SIZE < position + sizeBytes; index++) {
                        if (errorCondition.test(file, index)) {
                            throw new IOException("Unreadable block " + index + " of " + file);
                        }
                    }
                })
                .startDirectory(storage);
        log = storage.findLog(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2, 50})
    void rangeOfAnUnreadableBlockIsRepaired(long blockIndex) {
        errorCondition = (file, index) -> file.equals(segment) && index == blockIndex;
        storage.scheduler.runForMs(100_000);
        OffsetRange range = log.getDamage().findCorruptRange(0);
        assertThat(range).isNotNull();
        assertThat(range.endOffset() - range.startOffset()).isLessThan(30);

        storage.repairRange(log, batches.subList((int) range.startOffset(), (int) range.endOffset()));
        storage.scheduler.runForMs(5_000);

        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        assertThat(storage.directory.getDamagedPartitions()).isEmpty();
        storage.assertLogEndsWith(log, batches);
    }

    @Test
    void unreadableIndexOnlySlowsLookups() {
        errorCondition = (file, _) -> file.toString().endsWith(".index");
        storage.scheduler.runForMs(5_000);

        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        storage.assertLogEndsWith(log, batches.subList(500, 1_000));
    }

    @Test
    void indexWithAPendingSectorIsReplaced() throws IOException {
        Path index = storage.listFiles(".index").getFirst();
        long sizeBytes = storage.fileSystem.getFileSize(index);
        storage.fileSystem.markBlockUnreadable(index, 0);
        storage.scheduler.runForMs(100_000);
        long errorCount = storage.fileSystem.getFaults().getErrorCount();
        storage.scheduler.runForMs(10_000);

        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        assertThat(storage.fileSystem.getFaults().getErrorCount()).isPositive().isEqualTo(errorCount);
        assertThat(storage.fileSystem.getFileSize(index)).isBetween(sizeBytes / 2, sizeBytes);
        storage.assertLogEndsWith(log, batches);
    }

    @Test
    void flushToAnIndexWithAPendingSectorSucceeds() throws IOException {
        storage.closeDirectory();
        storage.config = storage.config.withScrub(StorageConfig.Scrub.DISABLED);
        log = storage.startDirectory().createLog(1);
        List<Path> otherIndexes = storage.listFiles(".index");
        storage.appendCommittedBatches(log, 50, 500);
        for (Path index : storage.listFiles(".index")) {
            if (!otherIndexes.contains(index)) {
                storage.fileSystem.markBlockUnreadable(index, 0);
            }
        }

        batches = storage.appendCommittedBatches(log, 50, 500);

        assertThat(storage.fileSystem.getFaults().getErrorCount()).isPositive();
        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        storage.assertLogEndsWith(log, batches);
    }

    @Test
    void manyUnreadableBlocksFailTheDirectory() {
        errorCondition = (file, index) -> file.equals(segment) && index % 4 > 0;
        storage.scheduler.runForMs(5_000);

        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.FAILED);
    }

    @Test
    void unreadableVolumeFailsTheDirectoryWithoutRecordingCorruption() {
        errorCondition = (_, _) -> true;

        assertReadFailsTheDirectory();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void intermittentErrorFailsTheDirectoryWithoutRecordingCorruption(int errorCount) {
        AtomicInteger remainingCount = new AtomicInteger(errorCount);
        errorCondition = (file, _) -> file.equals(segment) && remainingCount.getAndDecrement() > 0;

        assertReadFailsTheDirectory();
    }

    private void assertReadFailsTheDirectory() {
        assertThat(storage.readOnce(log, 0, 100, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);
        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.FAILED);
        assertThat(log.getDamage().findCorruptRange(0)).isNull();
    }
}
