package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LaggingReaderTest {
    private static final int BATCH_BYTES = 30_000;
    private static final int BATCHES_PER_SECOND = 200;

    private final SimulatedStorage storage = new SimulatedStorage(1);

    /** The log grows by 6 MB/s, so three readers need more than the budget's minimum of 8 MB/s. */
    @Test
    void threeReadersCatchUpWhileTheDelayStaysAboveItsTarget() {
        storage.config = StorageConfig.createDefault(1L << 30, 2L << 30).withMemoryBudget(8 << 20);
        storage.shardCount = 1;
        PartitionLog log = storage.startDirectory().createLog(0);
        for (int step = 0; step < 4 * BATCHES_PER_SECOND; step++) {
            appendBatch(log);
        }
        storage.walLoop.setLatencyNanos(30_000_000, 30_000_000);

        long[] offsets = {0, 100, 200};
        for (int step = 0; step < 10 * BATCHES_PER_SECOND; step++) {
            appendBatch(log);
            for (int index = 0; index < offsets.length; index++) {
                int readerIndex = index;
                log.read(
                        offsets[index],
                        log.getEndOffset(),
                        1 << 20,
                        true,
                        (_, _, _, end) -> offsets[readerIndex] = end);
            }
            if (step == 2 * BATCHES_PER_SECOND) {
                assertThat(offsets[0]).as("paced offset after 2 s").isBetween(400L, 900L);
            }
        }

        assertThat(offsets).containsOnly(log.getEndOffset());
    }

    private void appendBatch(PartitionLog log) {
        storage.appendBatch(log, BATCH_BYTES);
        log.advanceCommittedOffset(log.getEndOffset());
        storage.scheduler.runForMs(1_000 / BATCHES_PER_SECOND);
    }
}
