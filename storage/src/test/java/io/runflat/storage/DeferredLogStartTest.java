package io.runflat.storage;

import static io.runflat.storage.LogConfig.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Crashes while a bypass journals a log start that it has deferred. */
final class DeferredLogStartTest {
    private static final int BATCH_SIZE = 500;
    private static final int BATCH_COUNT = 40;

    private final SimulatedStorage storage = new SimulatedStorage(7).startDirectory();

    static IntStream listTaskCounts() {
        return IntStream.range(0, 30);
    }

    @ParameterizedTest
    @MethodSource("listTaskCounts")
    void logHasTheNewStartOrAllOfItsSegments(int taskCount) {
        PartitionLog log = storage.createLog(0);
        log.setConfig(new LogConfig(UNLIMITED, UNLIMITED, 4 * BATCH_SIZE, Long.MAX_VALUE));
        storage.appendCommittedBatches(log, BATCH_COUNT, BATCH_SIZE);
        storage.scheduler.runUntil(() -> !log.getRanges().requestFlush(BATCH_COUNT), SimulatedStorage.TIMEOUT_MS);
        // Causes a checkpoint, after which the records are only in the segments.
        storage.appendCommittedBatches(storage.createLog(1), 200, 2_000);
        // A running checkpoint would persist the new log start despite the stalled WAL.
        storage.scheduler.runForMs(1_000);
        assertThat(log.getRanges().listHeldRanges()).isNotEmpty();

        log.getBypass().startBypass();
        log.getBypass().allowDrops();
        AtomicBoolean isStartDurable = new AtomicBoolean();
        log.advanceStartOffset(BATCH_COUNT, () -> isStartDurable.set(true));
        TestBatch.createNext(log, BATCH_SIZE, 0).appendTo(log);
        AtomicInteger remainingCount = new AtomicInteger(taskCount);
        storage.scheduler.runUntil(() -> remainingCount.getAndDecrement() <= 0, SimulatedStorage.TIMEOUT_MS);
        storage.walLoop.setStalled(true);
        storage.scheduler.runForMs(100);
        // The file system keeps its unsynced changes, because a power loss could undo a premature deletion.
        storage.process.losePower();
        storage.fileSystem.crashProcess();
        storage.startDirectory();

        PartitionLog recovered = storage.findLog(0);
        if (isStartDurable.get() || recovered.getEndOffset() > BATCH_COUNT) {
            assertThat(recovered.getStartOffset()).isEqualTo(BATCH_COUNT);
        }
        assertThat(storage.readToEnd(recovered, recovered.getStartOffset()).readableBytes())
                .isEqualTo((recovered.getEndOffset() - recovered.getStartOffset()) * BATCH_SIZE);
    }
}
