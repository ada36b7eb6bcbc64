package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The committed batches of logs that bypass a stalled WAL must not fill the memory reserve. */
final class BypassMemoryTest {
    private static final int LOG_COUNT = 100;
    private static final int BATCH_SIZE = 30_000;

    private final SimulatedStorage storage = new SimulatedStorage(7).startDirectory();

    @Test
    void lastBatchesOfIdleLogsLeaveTheReserveAvailable() {
        for (int partitionIndex = 0; partitionIndex < LOG_COUNT; partitionIndex++) {
            storage.createLog(partitionIndex);
        }
        storage.scheduler.runForMs(1_000);
        storage.walLoop.setStalled(true);
        storage.backgroundLoop.setStalled(true);

        for (int partitionIndex = 0; partitionIndex < LOG_COUNT; partitionIndex++) {
            PartitionLog log = storage.findLog(partitionIndex);
            log.getBypass().startBypass();
            log.getBypass().allowDrops();
            assertThat(log.getBypass().hasCapacity(BATCH_SIZE))
                    .as("capacity for partitionIndex=%s", partitionIndex)
                    .isTrue();
            TestBatch.createNext(log, BATCH_SIZE, 0).appendTo(log);
            log.advanceCommittedOffset(log.getEndOffset());
        }
    }
}
