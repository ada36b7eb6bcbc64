package io.runflat.storage;

import static io.runflat.storage.ModelledTransactions.checkHistory;
import static io.runflat.storage.ModelledTransactions.getProducerId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.runflat.common.ControlBatches;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.history.HistoryBuilder;
import io.runflat.storage.history.ProducerTable;
import io.runflat.storage.history.SummaryScan;
import io.runflat.storage.history.TransactionTable;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link CrashModelTest} covers truncation, crashes, skips and the WAL bypass. */
final class TransactionHistoryTest {
    private static final long PRODUCER_ID = getProducerId(0);
    private static final long OTHER_PRODUCER_ID = getProducerId(1);

    private final SimulatedStorage storage = new SimulatedStorage(1).startDirectory();
    private final RandomGenerator random = new SplittableRandom(1);
    private PartitionLog log = storage.createLog(0);
    private final List<TestBatch> batches = new ArrayList<>();

    @Test
    void logWithoutTransactionsHasNoTableAndNoFurtherPiece() {
        storage.appendCommittedBatches(log, 10, 100);

        assertThat(log.getTransactionHistory()).isSameAs(TransactionTable.EMPTY);
        assertThat(log.createCommittedSnapshot().getPieceCount()).isOne();
    }

    @Test
    void indexOfManyPiecesSurvivesASkipAndARestart() {
        // This budget allows 16,384 entries without summaries.
        storage.config = storage.config.withMemoryBudget(64 << 20);
        storage.waitUntilDurable(log);
        storage.restartAfterPowerLoss();
        log = storage.findLog(0);
        appendData(getProducerId(3));
        while (batches.size() < 20_000) {
            appendData(PRODUCER_ID);
            appendControl(PRODUCER_ID, random.nextInt(10) == 0);
        }
        appendControl(getProducerId(3), false);
        LogSnapshot snapshot = log.createCommittedSnapshot();
        assertThat(snapshot.getPieceCount()).isGreaterThan(2);

        PartitionLog follower = storage.createLog(1);
        follower.skipTo(snapshot, 1_000, 0);
        List.of(log, follower).forEach(storage::waitUntilDurable);
        storage.restartAfterPowerLoss();

        storage.findLog(0).advanceCommittedOffset(snapshot.start().offset());
        checkHistory(storage.findLog(0), batches);
        checkHistory(storage.findLog(1), batches);
    }

    @Test
    void summariesBoundTheIndexAndTheirScansFindTheOmittedAborts() {
        while (batches.size() < 5_000) {
            appendBatch(ModelledTransactions.createBatch(random, batches, log.getEndPosition(), 70));
        }
        storage.scheduler.runForMs(2_000);

        checkHistory(log, batches);
        TransactionTable exact = new TransactionTable();
        batches.forEach(batch -> exact.recordBatch(batch.encodeBatch(), 0, 0));
        exact.advanceCommittedOffset(Long.MAX_VALUE);
        assertThat(((TransactionTable) log.getTransactionHistory()).countUnsummarizedAborts())
                .isLessThanOrEqualTo(32);
        assertThat(batches.stream().filter(batch -> isAborted(log, batch)).count() * 2)
                .isLessThan(batches.stream()
                        .filter(batch -> exact.isAborted(batch.producerId(), batch.baseOffset()))
                        .count());
        for (int index = 0; index < batches.size(); index++) {
            TestBatch batch = batches.get(index);
            OffsetRange summary = log.getTransactionHistory().findSummary(batch.baseOffset());
            if (batch.control() == null && summary != null && summary.containsOffset(batch.baseOffset())) {
                assertThat(log.getRanges().estimateBytes(summary.startOffset(), summary.endOffset()))
                        .isLessThan(9 << 10);
                SummaryScan scan = new SummaryScan(new OffsetRange(batch.baseOffset(), summary.endOffset()));
                for (int next = index; !scan.isComplete(); next++) {
                    TestBatch scanned = batches.get(next);
                    scan.acceptBatches(scanned.encodeBatch(), 0, scanned.sizeBytes(), scanned.getEndOffset());
                }
                assertThat(isAborted(log, batch) || scan.isAborted(batch.producerId(), batch.baseOffset()))
                        .isEqualTo(exact.isAborted(batch.producerId(), batch.baseOffset()));
            }
        }
    }

    /** The loss of a whole segment then leaves no earlier transaction undecided. */
    @Test
    void summaryEndsWithItsSegment() {
        log.setConfig(new LogConfig(LogConfig.UNLIMITED, LogConfig.UNLIMITED, 20_000, Long.MAX_VALUE));
        while (batches.size() < 5_000) {
            appendBatch(ModelledTransactions.createBatch(random, batches, log.getEndPosition(), 70));
        }
        storage.scheduler.runForMs(2_000);

        List<HeldRange> segments = log.getRanges().listHeldRanges();
        assertThat(segments).hasSizeGreaterThan(5);
        assertThat(log.getTransactionHistory()
                        .findSummary(segments.get(2).range().endOffset()))
                .isNotNull();
        for (HeldRange segment : segments.subList(0, 3)) {
            long endOffset = segment.range().endOffset();
            assertThat(log.getTransactionHistory().findSummary(endOffset).startOffset())
                    .isGreaterThanOrEqualTo(endOffset);
        }
    }

    @Test
    void summariesKeepAnAbortInALaterEpoch() {
        appendAborts(100);
        long firstOffset = log.getEndOffset();
        appendData(OTHER_PRODUCER_ID);
        log.appendEpochMarker(log.getEndEpoch() + 1);
        appendControl(OTHER_PRODUCER_ID, false);
        appendAborts(1_000);
        storage.scheduler.runForMs(2_000);

        assertThat(log.getTransactionHistory().isAborted(PRODUCER_ID, firstOffset - 2))
                .as("an adjacent abort is in the index")
                .isFalse();
        assertThat(log.getTransactionHistory().listDivergentTransactions(log.getEpochHistory()))
                .containsExactly(new TransactionSpan(OTHER_PRODUCER_ID, firstOffset, firstOffset + 1));
    }

    /** The follower must not count a transaction as ended before it has the control batch, nor forget an open one. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
    void followerThatContinuesFromTheLogStartHidesTheSameBatches(int seed) {
        RandomGenerator seededRandom = new SplittableRandom(seed);
        while (batches.size() < 150) {
            appendBatch(ModelledTransactions.createBatch(seededRandom, batches, log.getEndPosition(), 70));
        }
        int startIndex = seededRandom.nextInt(1, batches.size());
        log.advanceStartOffset(batches.get(startIndex).baseOffset(), () -> {});
        PartitionLog follower = storage.createLog(1);
        follower.resetTo(log.createSnapshot());

        for (TestBatch batch : batches) {
            if (batch.baseOffset() >= follower.getEndOffset()) {
                batch.appendTo(follower);
                follower.advanceCommittedOffset(follower.getEndOffset());
                long lastStableOffset = follower.getTransactionHistory().getLastStableOffset(follower.getEndOffset());
                assertThat(batches.stream()
                                .filter(stable -> stable.control() == null
                                        && stable.baseOffset() >= log.getStartOffset()
                                        && stable.baseOffset() < lastStableOffset))
                        .allMatch(stable -> isAborted(follower, stable) == isAborted(log, stable));
            }
        }
        checkHistory(follower, batches);
    }

    @Test
    void rollbackReopensTransactionsDurably() {
        appendData(PRODUCER_ID);
        appendData(OTHER_PRODUCER_ID);
        LogPosition position = log.getEndPosition();
        appendControl(PRODUCER_ID, false);
        appendControl(OTHER_PRODUCER_ID, true);
        appendData(PRODUCER_ID);
        appendData(getProducerId(2));

        log.rollBackTo(position, List.of(new OpenTransaction(OTHER_PRODUCER_ID, 1)));
        checkHistory(log, batches.subList(0, 2));
        log.appendEpochMarker(log.getEndEpoch() + 1);
        storage.waitUntilDurable(log);
        storage.restartAfterPowerLoss();

        checkHistory(storage.findLog(0), batches.subList(0, 2));
    }

    @Test
    void logStartKeepsAnOpenTransactionAndAnAbortWhoseControlBatchRemains() {
        appendData(OTHER_PRODUCER_ID);
        appendData(PRODUCER_ID);
        appendData(PRODUCER_ID);
        appendControl(PRODUCER_ID, false);

        log.advanceStartOffset(2, () -> {});
        checkHistory(log, batches);
        log.advanceStartOffset(4, () -> {});
        assertThat(isAborted(log, batches.get(2))).isFalse();
    }

    @Test
    void producerExpiresOnlyAfterItsTransactionHasEnded() {
        appendData(PRODUCER_ID);
        appendData(OTHER_PRODUCER_ID);
        appendControl(OTHER_PRODUCER_ID, false);
        TransactionTable table = (TransactionTable) log.getTransactionHistory();
        ProducerTable producers = (ProducerTable) log.getProducerHistory();

        table.expireProducers(table.findProducer(OTHER_PRODUCER_ID).controlTimeMs());
        ProducerTables.evictProducers(producers, Long.MAX_VALUE, Long.MAX_VALUE, table);
        assertThat(producers.getProducerCount()).isEqualTo(2);

        table.expireProducers(Long.MAX_VALUE);
        ProducerTables.evictProducers(producers, Long.MAX_VALUE, Long.MAX_VALUE, table);
        assertThat(table.listProducers())
                .extracting(TransactionalProducer::producerId)
                .containsExactly(PRODUCER_ID);
        assertThat(producers.containsProducer(PRODUCER_ID)).isTrue();
        assertThat(producers.containsProducer(OTHER_PRODUCER_ID)).isFalse();
        assertThat(producers.findExpiredEndOffset(OTHER_PRODUCER_ID)).isZero();
        assertThat(isAborted(log, batches.get(1))).isTrue();
    }

    @Test
    void sequencesContinueAcrossAControlBatch() {
        appendData(PRODUCER_ID);
        appendControl(PRODUCER_ID, true);

        assertThat(log.getProducerHistory().classifyBatch(PRODUCER_ID, (short) 0, 1, 1))
                .isEqualTo(ProducerHistory.NEXT_IN_SEQUENCE);
        assertThat(log.getProducerHistory().classifyBatch(PRODUCER_ID, (short) 0, 0, 1))
                .isZero();
    }

    @Test
    void rangeIsStaleIfASnapshotHasForgottenItsAborts() {
        appendData(PRODUCER_ID);
        PartitionLog follower = storage.createLog(1);
        batches.getFirst().appendTo(follower);
        appendControl(PRODUCER_ID, false);
        ((TransactionTable) log.getTransactionHistory()).purgeAborts(2);

        follower.skipTo(log.createCommittedSnapshot(), 100, 0);
        storage.waitUntilDurable(follower);
        storage.restartAfterPowerLoss();

        LogRanges ranges = storage.findLog(1).getRanges();
        assertThat(ranges.findStaleRange(0)).isEqualTo(new OffsetRange(0, 1));
        assertThat(ranges.admitRange(new OffsetRange(0, 2), CompactionState.NOT_COMPACTED))
                .isFalse();
        assertThat(ranges.admitRange(new OffsetRange(0, 2), new CompactionState(2, 0, 0)))
                .isTrue();
    }

    @Test
    void snapshotThatIsAheadOfItsStartIsRejected() {
        appendData(PRODUCER_ID);
        appendControl(PRODUCER_ID, false);
        byte[] history = ModelledTransactions.encodePieces(batches).getFirst();
        PartitionLog follower = storage.createLog(1);
        LogSnapshot snapshot = follower.receiveSnapshotPiece(
                new SnapshotPiece(new LogPosition(1, 1), true, true, FormatVersion.CURRENT, history));

        assertThatThrownBy(() -> follower.resetTo(snapshot)).isInstanceOf(MalformedDataException.class);
        assertThat(follower.getTransactionHistory()).isSameAs(TransactionTable.EMPTY);
    }

    @Test
    void mutatedPieceIsRejectedOrYieldsAUsableTable() {
        while (batches.size() < 40) {
            appendBatch(ModelledTransactions.createBatch(random, batches, log.getEndPosition(), 70));
        }
        ((TransactionTable) log.getTransactionHistory()).summarizeAborts(2, 8, _ -> true);
        byte[] piece = log.createCommittedSnapshot()
                .encodePiece(1, FormatVersion.CURRENT)
                .history();
        int rejectedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] mutated = piece.clone();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                mutated[random.nextInt(mutated.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(60));
            }
            int length = random.nextInt(8) == 0 ? random.nextInt(mutated.length) : mutated.length;
            try {
                useTable(new HistoryBuilder()
                        .addPiece(Unpooled.wrappedBuffer(mutated, 0, length), FormatVersion.CURRENT, 0)
                        .getTransactions(log.getEndOffset()));
            } catch (MalformedDataException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1_000, 19_000);
    }

    /** Any exception is an {@link AssertionError}, since a log performs these operations outside of any decoding. */
    private void useTable(TransactionTable table) {
        if (table == null) {
            return;
        }
        try {
            long endOffset = log.getEndOffset();
            table.recordBatch(createControl(PRODUCER_ID, false).encodeBatch(), 0, 0);
            table.advanceCommittedOffset(endOffset + 1);
            while (table.countUnsummarizedAborts() > 0) {
                table.summarizeAborts(1, 8, _ -> true);
            }
            table.captureImage(endOffset / 2, 0);
            table.rollBackTo(endOffset / 2, List.of());
            assertThat(table.getLastStableOffset(endOffset)).isBetween(0L, endOffset);
        } catch (RuntimeException e) {
            throw new AssertionError(e);
        }
    }

    private static boolean isAborted(PartitionLog source, TestBatch batch) {
        return source.getTransactionHistory().isAborted(batch.producerId(), batch.baseOffset());
    }

    private void appendAborts(int count) {
        for (int index = 0; index < count; index++) {
            appendData(PRODUCER_ID);
            appendControl(PRODUCER_ID, false);
        }
    }

    private void appendData(long producerId) {
        appendBatch(new TestBatch(log.getEndEpoch(), log.getEndOffset(), 1, 70, 0, producerId, 0));
    }

    private void appendControl(long producerId, boolean isCommit) {
        appendBatch(createControl(producerId, isCommit));
    }

    private TestBatch createControl(long producerId, boolean isCommit) {
        TestBatch.Control control = new TestBatch.Control(
                isCommit, ModelledTransactions.findFirstOffset(batches, producerId, Long.MAX_VALUE));
        return new TestBatch(log.getEndEpoch(), log.getEndOffset(), 1, ControlBatches.SIZE, 0, producerId, -1, control);
    }

    private void appendBatch(TestBatch batch) {
        storage.scheduler.runUntil(
                () -> storage.getStore(0).hasCapacity(batch.sizeBytes()), SimulatedStorage.TIMEOUT_MS);
        batch.appendTo(log);
        log.advanceCommittedOffset(log.getEndOffset());
        batches.add(batch);
    }
}
