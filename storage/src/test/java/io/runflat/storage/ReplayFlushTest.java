package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.testkit.file.SimulatedDiskFaults.Operation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restart replays more than fits into its memory budget. */
final class ReplayFlushTest {
    private static final int IDLE_LOG_COUNT = 20;
    private static final int SMALL_BATCH_COUNT = 1_000;

    private final SimulatedStorage storage = new SimulatedStorage(4);

    private List<TestBatch> batches;

    @BeforeEach
    void writeLogs() {
        StorageConfig tiny = storage.config.withSharing(new StorageConfig.Sharing(1 << 20, 1, 2, 0));
        StorageConfig.Wal wal = new StorageConfig.Wal(1 << 20, 64, 64, 16 * 1024, 1_000_000);
        storage.config =
                new StorageConfig(tiny.memory(), wal, tiny.segments(), tiny.sharing(), tiny.timing(), tiny.scrub());
        storage.startDirectory();
        for (int index = 1; index <= IDLE_LOG_COUNT; index++) {
            storage.appendCommittedBatches(storage.createLog(index), 8, 1_000);
        }
        batches = storage.appendCommittedBatches(storage.createLog(0), SMALL_BATCH_COUNT, 100);
    }

    @Test
    void recoveryAfterAGracefulStopWritesNoSegment() {
        storage.scheduler.runUntilComplete(storage.directory.shortenReplay());
        storage.closeDirectory();
        storage.fileSystem.getFaults().failOperations((operation, _) -> operation == Operation.WRITE);

        storage.openDirectory();

        storage.fileSystem.getFaults().clearFaults();
        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void idleLogsDoNotCauseOneWritePerLaterEntry() {
        storage.closeDirectory();
        long previousCount = storage.fileSystem.getFaults().getOperationCount();

        storage.openDirectory();

        assertThat(storage.fileSystem.getFaults().getOperationCount() - previousCount)
                .isLessThan(SMALL_BATCH_COUNT / 4);
        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }
}
