package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The log start rises during a bypass that no controller has recorded yet. */
final class BypassWithoutDropsTest {
    private static final int BATCH_SIZE = 200;
    private static final int BATCHES_PER_DELETION = 3;

    private final SimulatedStorage storage = new SimulatedStorage(7).startDirectory();
    private final PartitionLog log = storage.createLog(0);

    static IntStream listTaskCounts() {
        return IntStream.range(0, 30);
    }

    @BeforeEach
    void startBypass() {
        storage.scheduler.runForMs(100);
        storage.walLoop.setStalled(true);
        log.getBypass().startBypass();
    }

    @Test
    void deletionsQueueNothingForTheStalledWal() {
        long unsyncedBytes = storage.getStore(0).getUnsyncedBytes();
        appendAndDelete(100);

        assertThat(storage.getStore(0).getUnsyncedBytes()).isEqualTo(unsyncedBytes);
    }

    @Test
    void memoryIsReleasedOnceDropsAreAllowed() {
        while (log.getBypass().hasCapacity(BATCHES_PER_DELETION * BATCH_SIZE)) {
            appendAndDelete(1);
        }
        log.getBypass().allowDrops();

        assertThat(storage.getStore(0).hasCapacity(BATCH_SIZE)).isTrue();
    }

    @ParameterizedTest
    @MethodSource("listTaskCounts")
    void recoveredLogHasEachStartThatPrecedesItsLastBatch(int taskCount) {
        appendAndDelete(100);
        storage.walLoop.setStalled(false);
        log.getBypass().endBypass();
        AtomicInteger remainingCount = new AtomicInteger(taskCount);
        storage.scheduler.runUntil(() -> remainingCount.getAndDecrement() <= 0, SimulatedStorage.TIMEOUT_MS);
        storage.process.losePower();
        storage.fileSystem.crashProcess();
        storage.startDirectory();

        PartitionLog recovered = storage.findLog(0);
        long endOffset = recovered.getEndOffset();
        assertThat(recovered.getStartOffset())
                .isBetween(Math.floorDiv(endOffset - 1, BATCHES_PER_DELETION) * BATCHES_PER_DELETION - 1, endOffset);
        assertThat(storage.readToEnd(recovered, recovered.getStartOffset()).readableBytes())
                .isEqualTo((endOffset - recovered.getStartOffset()) * BATCH_SIZE);
    }

    private void appendAndDelete(int deletionCount) {
        for (int count = 0; count < deletionCount; count++) {
            for (int index = 0; index < BATCHES_PER_DELETION; index++) {
                TestBatch.createNext(log, BATCH_SIZE, 0).appendTo(log);
            }
            log.advanceCommittedOffset(log.getEndOffset());
            log.advanceStartOffset(log.getCommittedOffset() - 1, () -> {});
            storage.scheduler.runForMs(1);
        }
    }
}
