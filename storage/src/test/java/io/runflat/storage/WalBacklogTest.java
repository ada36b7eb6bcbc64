package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 16 logs have queued 2 MiB each for a disk of 10 MiB/s. */
final class WalBacklogTest {
    private static final int FLOODED_LOG_COUNT = 16;
    private static final int BATCH_COUNT = 32;
    private static final int QUIET_PARTITION = FLOODED_LOG_COUNT;

    private final SimulatedStorage storage = new SimulatedStorage(4);
    private List<PartitionLog> floodedLogs;
    private PartitionLog quietLog;

    @BeforeEach
    void queueBacklog() {
        storage.config = StorageConfig.createDefault(2L << 30, 8L << 30);
        storage.shardCount = 1;
        storage.startDirectory();
        floodedLogs = IntStream.range(0, FLOODED_LOG_COUNT)
                .mapToObj(storage::createLog)
                .toList();
        quietLog = storage.createLog(QUIET_PARTITION);
        storage.appendCommittedBatches(quietLog, 1, 200);
        storage.walLoop.setLatencyNanos(200_000_000, 200_000_000);
        for (int count = 0; count < BATCH_COUNT; count++) {
            floodedLogs.forEach(log -> storage.appendBatch(log, 1 << 16));
        }
        storage.scheduler.runForMs(10);
    }

    @Test
    void batchesThatOvertakeTheBacklogSurviveAPowerLoss() {
        List<TestBatch> batches = storage.appendCommittedBatches(quietLog, 3, 200);
        assertThat(floodedLogs).allMatch(log -> log.getDurableOffset() < BATCH_COUNT);

        storage.restartAfterPowerLoss();

        storage.assertLogEndsWith(storage.findLog(QUIET_PARTITION), batches);
    }

    @Test
    void barrierWaitsForAllEarlierEntries() {
        AtomicBoolean isDurable = new AtomicBoolean();
        quietLog.advanceStartOffset(1, () -> isDurable.set(true));

        storage.scheduler.runUntil(isDurable::get, 10_000);

        assertThat(floodedLogs).allMatch(log -> log.getDurableOffset() == BATCH_COUNT);
    }

    @Test
    void barrierDoesNotDelayLaterEntries() {
        quietLog.advanceStartOffset(1, () -> {});
        long startMs = storage.scheduler.getNowMs();

        storage.appendCommittedBatches(quietLog, 1, 200);

        assertThat(storage.scheduler.getNowMs() - startMs).isLessThan(1_000);
    }
}
