package io.runflat.storage;

import static io.runflat.storage.LogConfig.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Truncation, retention, snapshots and deletion. */
final class LogLifecycleTest {
    private final SimulatedStorage storage = new SimulatedStorage(5).startDirectory();
    private final PartitionLog log = storage.createLog(0);

    @Test
    void writeInFlightCannotRaiseTheDurablePositionAboveATruncation() {
        storage.appendCommittedBatches(log, 1, 100);
        long sequence = storage.directory.getDurableSequence();
        storage.appendBatch(log, 100);
        storage.appendBatch(log, 100);
        storage.scheduler.runUntil(() -> storage.directory.getDurableSequence() > sequence, 1_000);
        storage.walLoop.setStalled(true);

        log.truncateTo(new LogPosition(1, 2));
        log.appendEpochMarker(2);
        storage.appendBatch(log, 100);
        storage.scheduler.runForMs(100);

        assertThat(SimulatedStorage.getDurablePosition(log)).isEqualTo(new LogPosition(1, 2));
    }

    @Test
    void retentionBySizeKeepsAtLeastTheLimit() {
        log.setConfig(new LogConfig(UNLIMITED, 50_000, 10_000, Long.MAX_VALUE));
        List<TestBatch> batches = storage.appendCommittedBatches(log, 400, 500);
        storage.scheduler.runForMs(1_000);

        assertThat(log.getSizeBytes()).isBetween(50_000L, 60_000L);
        assertThat(storage.listFiles(".log")).hasSizeBetween(5, 7);
        storage.assertLogEndsWith(log, batches.subList((int) log.getStartOffset(), 400));
    }

    @Test
    void retentionByTimeEmptiesAnIdleLogButKeepsItsHistory() {
        log.setConfig(new LogConfig(2_000, UNLIMITED, 10_000, Long.MAX_VALUE));
        new TestBatch(1, 0, 3, 100, storage.process.getWallClockMs(), 8, 0).appendTo(log);
        log.advanceCommittedOffset(3);
        storage.scheduler.runForMs(1_900);
        assertThat(log.getStartOffset()).isZero();

        storage.scheduler.runForMs(1_500);
        assertThat(storage.listFiles(".log")).isEmpty();
        storage.restartAfterPowerLoss();
        PartitionLog recovered = storage.findLog(0);
        assertThat(recovered.getStartOffset()).isEqualTo(3);
        assertThat(recovered.getEndPosition()).isEqualTo(new LogPosition(1, 3));
        assertThat(recovered.getProducerHistory().classifyBatch(8, (short) 0, 0, 3))
                .isZero();
    }

    @Test
    void retentionNeverPassesTheCommittedOffset() {
        log.setConfig(new LogConfig(1, 1, 1_000, 1));
        storage.appendCommittedBatches(log, 5, 500);
        TestBatch uncommitted = storage.appendBatch(log, 500);
        storage.scheduler.runForMs(10_000);

        assertThat(log.getStartOffset()).isEqualTo(5);
        storage.assertLogEndsWith(log, List.of(uncommitted));
    }

    @Test
    void deletionFreesFilesAndMemoryAndFailsLookups() {
        storage.appendCommittedBatches(log, 400, 500);
        CompletableFuture<BatchLookup> lookup = new CompletableFuture<>();
        log.findBatchByTimestamp(0, 0, lookup::complete);
        storage.getStore(0).deleteLog(log);
        storage.scheduler.runForMs(500);

        assertThat(lookup).isCompletedWithValue(new BatchLookup.Failed());
        assertThat(storage.listFiles(".log")).isEmpty();
        assertThat(storage.listFiles(".index")).isEmpty();
        assertThat(storage.process.getAllocatedBytes()).isZero();
        storage.restartAfterPowerLoss();
        assertThat(storage.findLog(0)).isNull();
    }

    @Test
    void followerContinuesFromASnapshot() {
        List<TestBatch> batches = List.of(
                new TestBatch(1, 0, 5, 100, 0, 8, 0),
                new TestBatch(1, 5, 5, 100, 0, 8, 5),
                new TestBatch(1, 10, 5, 100, 0, 8, 10),
                new TestBatch(1, 15, 5, 100, 0, 8, 15));
        batches.forEach(batch -> batch.appendTo(log));
        log.appendEpochMarker(2);
        log.advanceCommittedOffset(15);
        log.advanceStartOffset(7, () -> {});
        PartitionLog follower = storage.createLog(1);
        storage.appendCommittedBatches(follower, 1, 100);

        LogSnapshot snapshot = log.createSnapshot();
        follower.resetTo(snapshot);

        assertThat(snapshot.start()).isEqualTo(new LogPosition(1, 5));
        assertThat(follower.getProducerHistory().classifyBatch(8, (short) 0, 5, 5))
                .isEqualTo(ProducerHistory.NEXT_IN_SEQUENCE);
        batches.subList(1, 4).forEach(batch -> batch.appendTo(follower));
        storage.waitUntilDurable(follower);
        storage.restartAfterPowerLoss();
        storage.assertLogEndsWith(storage.findLog(1), batches.subList(1, 4));
        for (TestBatch batch : batches) {
            assertThat(storage.findLog(1).getProducerHistory().classifyBatch(8, (short) 0, batch.baseSequence(), 5))
                    .isEqualTo(batch.baseOffset());
        }
    }
}
