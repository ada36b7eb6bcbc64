package io.runflat.storage;

import static io.runflat.storage.LogConfig.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All replicas delete what the leader finds, so a bypass that lasts must not suspend retention. */
final class BypassRetentionTest {
    private static final int BATCH_SIZE = 200;
    private static final int SEGMENT_BATCH_COUNT = 50;

    private final SimulatedStorage storage = new SimulatedStorage(7).startDirectory();
    private final PartitionLog log = storage.createLog(0);

    @BeforeEach
    void startBypass() {
        storage.walLoop.setStalled(true);
        storage.backgroundLoop.setStalled(true);
        log.getBypass().startBypass();
        log.getBypass().allowDrops();
    }

    @Test
    void droppedBatchesCountForRetentionBytes() {
        log.setConfig(new LogConfig(UNLIMITED, 300 * BATCH_SIZE, SEGMENT_BATCH_COUNT * BATCH_SIZE, Long.MAX_VALUE));
        commitBatches(1_000, 0);
        storage.scheduler.runForMs(1_000);

        assertThat(log.getStartOffset()).isBetween(700L - SEGMENT_BATCH_COUNT, 700L);
    }

    @Test
    void droppedBatchesExpireWhileAppendsContinue() {
        log.setConfig(new LogConfig(3_000, UNLIMITED, 1 << 30, 500));
        commitBatches(1_000, 10);

        assertThat(log.getStartOffset()).isBetween(500L, 700L);
    }

    @Test
    void deletionsDuringAStallPinNoCommittedBatches() {
        for (int count = 0; count < 1_000; count++) {
            commitBatches(3, 0);
            log.advanceStartOffset(log.getCommittedOffset() - 1, () -> {});
        }

        assertThat(storage.getStore(0).hasCapacity(BATCH_SIZE)).isTrue();
    }

    @Test
    void deletionsDuringAStallPinNoUncommittedBatches() {
        for (int count = 0; count < 1_000; count++) {
            TestBatch.createNext(log, 10 * BATCH_SIZE, 0).appendTo(log);
            log.advanceStartOffset(log.getCommittedOffset(), () -> {});
            log.advanceCommittedOffset(log.getEndOffset());
        }

        assertThat(storage.getStore(0).hasCapacity(BATCH_SIZE)).isTrue();
    }

    @Test
    void deletionsDuringAStallQueueNoSnapshots() {
        long unsyncedBytes = storage.getStore(0).getUnsyncedBytes();
        for (int count = 0; count < 100; count++) {
            commitBatches(3, 10);
            log.advanceStartOffset(log.getCommittedOffset() - 1, () -> {});
        }

        assertThat(log.getStartOffset()).isEqualTo(299);
        assertThat(storage.getStore(0).getUnsyncedBytes()).isLessThanOrEqualTo(unsyncedBytes);
    }

    @Test
    void deferredLogStartBecomesDurableWhileTheBypassContinues() {
        List<Long> durableStartOffsets = new ArrayList<>();
        for (long startOffset : List.of(2L, 5L)) {
            commitBatches(3, 10);
            log.advanceStartOffset(startOffset, () -> durableStartOffsets.add(startOffset));
        }
        storage.scheduler.runForMs(100);
        assertThat(durableStartOffsets).isEmpty();

        storage.walLoop.setStalled(false);
        storage.backgroundLoop.setStalled(false);
        storage.scheduler.runForMs(1_000);

        assertThat(durableStartOffsets).containsExactly(2L, 5L);
        assertThat(log.getDurableOffset()).isEqualTo(6);
        assertThat(log.getBypass().isActive()).isTrue();
    }

    private void commitBatches(int batchCount, long intervalMs) {
        for (int count = 0; count < batchCount; count++) {
            TestBatch.createNext(log, BATCH_SIZE, 0).appendTo(log);
            log.advanceCommittedOffset(log.getEndOffset());
            storage.scheduler.runForMs(intervalMs);
        }
    }
}
