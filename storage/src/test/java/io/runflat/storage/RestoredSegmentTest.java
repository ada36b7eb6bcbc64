package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.ForwardingFileSystem;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of the newest segment get another owner while the broker runs, after a flush that is not yet synced. */
final class RestoredSegmentTest {
    private static final long CHECKPOINT_INTERVAL_MS = 5_000;

    private final SimulatedStorage storage = new SimulatedStorage(3);
    private final Set<Path> foreignFiles = new HashSet<>();
    private final List<TestBatch> batches = new ArrayList<>();
    private boolean allowsReads = true;
    private DirectoryId originalId;
    private PartitionLog log;

    @BeforeEach
    void writeSegment() {
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(0, CHECKPOINT_INTERVAL_MS));
        storage.directory =
                storage.scheduler.runUntilComplete(storage.beginOpen(new ForwardingFileSystem(storage.fileSystem) {
                    @Override
                    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
                        if (foreignFiles.contains(file) && !(allowsReads && mode.isReadOnly())) {
                            throw new AccessDeniedException(file.toString());
                        }
                        return super.openFile(file, mode);
                    }
                }));
        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
        originalId = storage.directory.getId();
        log = storage.createLog(0);
        while (storage.listFiles(".log").isEmpty()) {
            batches.addAll(storage.appendCommittedBatches(log, 1, 3_000));
        }
        foreignFiles.addAll(storage.listFiles(".log"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void appendsContinueInANewSegment(boolean isReadable) {
        allowsReads = isReadable;

        batches.addAll(storage.appendCommittedBatches(log, 200, 3_000));

        assertBatchesSurviveACheckpoint();
    }

    @Test
    void checkpointSyncsASegmentThatItCannotWrite() {
        assertBatchesSurviveACheckpoint();
    }

    private void assertBatchesSurviveACheckpoint() {
        storage.scheduler.runForMs(2 * CHECKPOINT_INTERVAL_MS);
        assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        storage.restartAfterPowerLoss();
        assertThat(storage.directory.getId()).isEqualTo(originalId);
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }
}
