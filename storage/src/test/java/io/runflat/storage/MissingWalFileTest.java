package io.runflat.storage;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A running directory finds and replaces the WAL files that another process has deleted or truncated. */
final class MissingWalFileTest {
    private static final long INTERVAL_MS = 5_000;

    private final SimulatedStorage storage = new SimulatedStorage(1);
    private final List<TestBatch> batches = new ArrayList<>();
    private DirectoryId originalId;
    private long initialCount;

    @BeforeEach
    void startDirectory() {
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(1 << 20, INTERVAL_MS));
        storage.startDirectory().createLog(0);
        originalId = storage.directory.getId();
        initialCount = countMissingFiles();
        storage.scheduler.runForMs(100);
    }

    /** The batches fill the first file, which has frames that no checkpoint has superseded. The last file is free. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void replacesARecycledFile(boolean isLive, boolean isDeleted) throws IOException {
        appendBatches(24, 200);
        List<Path> files = storage.listFiles(".wal").stream().sorted().toList();
        Path file = isLive ? files.getFirst() : files.getLast();

        damageFile(file, isDeleted);
        storage.scheduler.runForMs(3 * INTERVAL_MS);

        assertThat(storage.listFiles(".wal")).doesNotContain(file);
        assertRecoversWithItsId(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recreatesASpareSharedFile(boolean isDeleted) throws IOException {
        appendBatches(40, 5_000);
        Path file = storage.listFiles(".data").stream().sorted().toList().getLast();

        damageFile(file, isDeleted);
        storage.scheduler.runForMs(3 * INTERVAL_MS);

        assertThat(storage.listFiles(".data")).contains(file);
        assertRecoversWithItsId(1);
    }

    @Test
    void reportsNoIntactFile() {
        appendBatches(2_000, 200);
        appendBatches(2_000, 5_000);
        storage.scheduler.runForMs(3 * INTERVAL_MS);

        assertRecoversWithItsId(0);
    }

    private void appendBatches(int count, int sizeBytes) {
        batches.addAll(storage.appendCommittedBatches(storage.findLog(0), count, sizeBytes));
    }

    private void damageFile(Path file, boolean isDeleted) throws IOException {
        if (isDeleted) {
            storage.fileSystem.deleteIfExists(file);
            storage.fileSystem.syncDirectory(file.getParent());
        } else {
            try (FileHandle handle = storage.fileSystem.openFile(file, OpenMode.BUFFERED)) {
                handle.truncate(BLOCK_SIZE);
                handle.sync();
            }
        }
    }

    /** The second restart follows writes that reuse every file. */
    private void assertRecoversWithItsId(int expectedMissingCount) {
        assertThat(countMissingFiles() - initialCount).isEqualTo(expectedMissingCount);
        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        storage.restartAfterPowerLoss();
        assertThat(storage.directory.getId()).isEqualTo(originalId);
        appendBatches(300, 200);
        appendBatches(100, 5_000);
        storage.restartAfterPowerLoss();
        assertThat(storage.directory.getId()).isEqualTo(originalId);
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    private static long countMissingFiles() {
        return CodeProbes.getCounts().getOrDefault("storage.wal_file_missing", 0L);
    }
}
