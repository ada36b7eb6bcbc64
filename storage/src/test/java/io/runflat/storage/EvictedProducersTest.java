package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.history.ProducerPage;
import io.runflat.storage.history.ProducerTable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pages of evicted producer rows, from their eviction to their deletion. */
final class EvictedProducersTest {
    private static final int PRODUCER_COUNT = 1_200;
    private static final long EXPIRATION_MS = TimeUnit.SECONDS.toMillis(20);

    private final SimulatedStorage storage = startStorage();
    private final PartitionLog log = storage.createLog(0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsSurviveAPowerLoss(boolean hasCheckpoint) {
        appendProducers(0);
        waitForEviction(log);
        if (hasCheckpoint) {
            forceCheckpoints();
        }

        storage.restartAfterPowerLoss();

        assertRows(storage.findLog(0), 0);
        assertThat(readSequence(storage.findLog(0), 1, 0)).isEqualTo(ProducerHistory.NEXT_IN_SEQUENCE);
    }

    @Test
    void replacedAndDeletedPagesLeaveNoFiles() {
        appendProducers(0);
        waitForEviction(log);
        appendProducers(1);
        waitForEviction(log);
        forceCheckpoints();

        assertThat(countFiles()).isEqualTo(listPages(log).size()).isGreaterThan(1);
        assertRows(log, 1);

        storage.getStore(0).deleteLog(log);
        forceCheckpoints();
        assertThat(countFiles()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotContainsThePages(boolean checkpointsBetweenPieces) {
        appendProducers(0);
        waitForEviction(log);

        PartitionLog follower = storage.createLog(1);
        follower.resetTo(sendSnapshot(follower, FormatVersion.CURRENT, checkpointsBetweenPieces));
        storage.getStore(0).deleteLog(log);
        storage.waitUntilDurable(follower);
        storage.restartAfterPowerLoss();
        forceCheckpoints();
        storage.restartAfterPowerLoss();

        assertThat(listPages(storage.findLog(1)))
                .allMatch(page -> page.content().getUnwrittenBytes() == null);
        assertThat(storage.findLog(1).getProducerHistory().hasForgottenTransactionalProducers())
                .isFalse();
        assertRows(storage.findLog(1), 0);
    }

    @Test
    void earlierFormatTreatsEvictedProducersAsForgotten() {
        appendProducers(0);
        waitForEviction(log);

        PartitionLog follower = storage.createLog(1);
        follower.resetTo(sendSnapshot(follower, FormatVersion.FOURTH, false));
        forceCheckpoints();
        storage.restartAfterPowerLoss();

        ProducerHistory history = storage.findLog(1).getProducerHistory();
        assertThat(List.of(history.findExpiredEndOffset(0), history.findExpiredEndOffset(2 * PRODUCER_COUNT - 2)))
                .containsOnly((long) PRODUCER_COUNT);
        assertThat(history.findExpiredEndOffset(2 * PRODUCER_COUNT)).isZero();
        assertThat(history.hasForgottenTransactionalProducers()).isTrue();
    }

    @Test
    void rollbackRemovesEvictedBatches() {
        appendProducers(0);
        appendProducers(1);
        waitForEviction(log);

        log.rollBackTo(new LogPosition(1, PRODUCER_COUNT));
        forceCheckpoints();
        storage.restartAfterPowerLoss();

        assertRows(storage.findLog(0), 0);
    }

    @Test
    void fullDiskKeepsTheRowsUntilItHasSpace() {
        appendProducers(0);
        storage.fileSystem.setFull(true);
        storage.scheduler.runForMs(2 * EXPIRATION_MS);
        assertThat(countFiles()).isZero();
        assertRows(log, 0);

        storage.fileSystem.setFull(false);
        waitForEviction(log);

        assertThat(countFiles()).isPositive();
        assertRows(log, 0);
    }

    /** The limit is one page, so two may stay while their batches are retained. */
    @Test
    void pagesBeyondTheLimitAreForgottenFirstIfTheirBatchesAreDeleted() {
        appendProducers(0);
        waitForEviction(log);
        forceCheckpoints();
        storage.getStore(2).deleteLog(storage.findLog(2));
        int pageCount = listPages(log).size();
        assertThat(pageCount).isGreaterThan(2);
        storage.closeDirectory();
        storage.config = storage.config.withMaxProducerCount(8);
        PartitionLog limited = storage.startDirectory().findLog(0);

        storage.scheduler.runForMs(EXPIRATION_MS);
        assertThat(listPages(limited)).hasSize(2);

        limited.advanceStartOffset(limited.getEndOffset(), () -> {});
        storage.scheduler.runForMs(EXPIRATION_MS);
        assertThat(listPages(limited)).hasSize(1);
        ProducerHistory history = limited.getProducerHistory();
        assertThat(LongStream.range(0, PRODUCER_COUNT).map(EvictedProducersTest::getProducerId))
                .allMatch(id -> history.mayHaveEvictedBatches(id) || history.findExpiredEndOffset(id) > 0);
    }

    private static SimulatedStorage startStorage() {
        SimulatedStorage storage = new SimulatedStorage(1);
        StorageConfig.Timing timing = storage.config.timing();
        storage.config = storage.config.withTiming(new StorageConfig.Timing(
                timing.tickMs(),
                timing.retentionCheckMs(),
                timing.idleFlushMs(),
                timing.stallTimeoutMs(),
                timing.healthyPeriodMs(),
                EXPIRATION_MS));
        return storage.startDirectory();
    }

    private LogSnapshot sendSnapshot(PartitionLog follower, int formatVersion, boolean checkpointsBetweenPieces) {
        LogSnapshot snapshot = log.createCommittedSnapshot();
        LogSnapshot received = null;
        for (int index = 0; index < snapshot.getPieceCount(); index++) {
            int pieceIndex = index;
            storage.scheduler.runUntil(
                    () -> snapshot.loadPiece(pieceIndex, formatVersion, () -> {}) == ReadStatus.OK,
                    SimulatedStorage.TIMEOUT_MS);
            received = follower.receiveSnapshotPiece(snapshot.encodePiece(index, formatVersion));
            if (checkpointsBetweenPieces) {
                forceCheckpoints();
            }
        }
        return received;
    }

    /** The IDs are even, and their order is not that of the offsets. */
    private static long getProducerId(long index) {
        return index * 7 % PRODUCER_COUNT * 2;
    }

    private void appendProducers(int sequence) {
        for (int index = 0; index < PRODUCER_COUNT; index++) {
            storage.scheduler.runUntil(() -> storage.getStore(0).hasCapacity(100), SimulatedStorage.TIMEOUT_MS);
            new TestBatch(log.getEndEpoch(), log.getEndOffset(), 1, 70, 0, getProducerId(index), sequence)
                    .appendTo(log);
            log.advanceCommittedOffset(log.getEndOffset());
        }
        storage.waitUntilDurable(log);
    }

    private void assertRows(PartitionLog target, int lastSequence) {
        assertThat(LongStream.range(0, PRODUCER_COUNT))
                .allMatch(index -> readSequence(target, getProducerId(index), 0) == index)
                .allMatch(index -> readSequence(target, getProducerId(index), lastSequence + 1)
                        == ProducerHistory.NEXT_IN_SEQUENCE);
    }

    private long readSequence(PartitionLog target, long producerId, int sequence) {
        ProducerLookup lookup = target.createProducerLookup(producerId);
        storage.scheduler.runUntil(() -> lookup.resumeLookup(() -> {}), SimulatedStorage.TIMEOUT_MS);
        return target.getProducerHistory().classifyBatch(producerId, (short) 0, sequence, 1);
    }

    private void waitForEviction(PartitionLog target) {
        storage.scheduler.runForMs(2 * EXPIRATION_MS);
        assertThat(target.getProducerHistory().listProducers()).isEmpty();
    }

    private void forceCheckpoints() {
        PartitionLog filler = storage.findLog(2) == null ? storage.createLog(2) : storage.findLog(2);
        storage.appendCommittedBatches(filler, 600, 1_000);
        storage.scheduler.runForMs(1_000);
    }

    private static List<ProducerPage> listPages(PartitionLog target) {
        return ((ProducerTable) target.getProducerHistory()).listPages();
    }

    private long countFiles() {
        return storage.listFiles(".producers").size();
    }
}
