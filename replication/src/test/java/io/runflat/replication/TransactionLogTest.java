package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.ControlBatches;
import io.runflat.common.ReadRequester;
import io.runflat.common.RecordBatches;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.TransactionHistory;
import io.runflat.storage.TransactionSpan;
import io.runflat.storage.TransactionalProducer;
import io.runflat.storage.history.TransactionTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compaction, lost ranges and forced elections in logs with transactions, whose batches bypass the admission. */
class TransactionLogTest {
    private static final long PRODUCER_ID = TransactionalProducerIds.createId(0, 1);
    private static final long OLD_VALUE = encodeRecord(100, 1);
    private static final long NEW_VALUE = encodeRecord(100, 2);
    private static final long FILLER = encodeRecord(0, 0);

    /** What {@link #readBatches} returns for control batches. */
    private static final long COMMIT = -1;

    private static final long ABORT = -2;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);
    private final List<TestBroker> replicas = List.of(first, second, third);

    @Test
    void committedRecordSupersedesOnlyAfterItsCommitBatch() {
        enableCompaction(2_000);
        cluster.commitValues(OLD_VALUE);
        appendRecord(NEW_VALUE);
        cluster.scheduler.runForMs(10_000);
        replicas.forEach(broker -> assertThat(readBatches(broker)).contains(OLD_VALUE, NEW_VALUE));

        endTransaction(true);
        cluster.scheduler.runForMs(10_000);
        replicas.forEach(broker -> assertThat(readBatches(broker)).containsExactly(NEW_VALUE, FILLER));
    }

    @Test
    void abortedRecordSupersedesNothingAndItsAbortExpiresLikeATombstone() {
        enableCompaction(20_000);
        cluster.commitValues(OLD_VALUE);
        long offset = appendRecord(NEW_VALUE);
        cluster.scheduler.runForMs(5_000);
        endTransaction(false);
        cluster.scheduler.runForMs(15_000);
        for (TestBroker broker : replicas) {
            assertThat(readBatches(broker)).containsExactly(OLD_VALUE, ABORT, FILLER);
            assertThat(isAborted(broker, offset)).isTrue();
        }

        cluster.scheduler.runForMs(45_000);
        for (TestBroker broker : replicas) {
            assertThat(readBatches(broker)).containsExactly(OLD_VALUE, FILLER);
            assertThat(isAborted(broker, offset)).isFalse();
        }
    }

    @Test
    void commitBatchStaysAtTheLogEnd() {
        enableCompaction(2_000);
        appendRecord(NEW_VALUE);
        appendToLog(createControlBatch(true));
        cluster.repeatElection(1);
        cluster.scheduler.runForMs(10_000);

        assertThat(first.getLog().getRanges().getCleanOffset())
                .isEqualTo(first.getLog().getEndOffset());
        assertThat(readBatches(first)).containsExactly(NEW_VALUE, FILLER, COMMIT);
    }

    @Test
    void abortStaysWhileAReplicaIsDown() {
        enableCompaction(2_000);
        cluster.commitValues(OLD_VALUE);
        long offset = appendRecord(NEW_VALUE);
        third.crash();
        cluster.commitIsr(1, 2);
        endTransaction(false);
        cluster.scheduler.runForMs(30_000);

        assertThat(readBatches(first)).containsExactly(OLD_VALUE, ABORT, FILLER);
        assertThat(isAborted(first, offset)).isTrue();
    }

    /** The skip gives it an index without the abort, and no peer can supply a clean copy for a while. */
    @Test
    void replicaThatMissedThePurgeNeitherServesNorCompactsItsAbortedRecord() {
        enableCompaction(2_000);
        cluster.commitValues(OLD_VALUE);
        appendRecord(NEW_VALUE);
        commitFillers(30);
        cluster.scheduler.runForMs(10_000);
        endTransaction(false);
        commitFillers(1);
        third.crash();
        cluster.commitIsr(1, 2);
        commitFillers(1);
        cluster.replicas = List.of(1, 2);
        cluster.publishImage(1, 2);
        cluster.scheduler.runForMs(40_000);
        assertThat(readBatches(first)).containsExactly(OLD_VALUE, FILLER);

        cluster.replicas = List.of(1, 2, 3);
        cluster.isolate(3);
        third.start();
        cluster.publishImage();
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        cluster.scheduler.runForMs(20_000);
        assertThat(third.getLog().getRanges().findStaleRange(0)).isNotNull();
        assertThat(third.getLog().getRanges().getCleanOffset()).isZero();

        cluster.network.unblockAllLinks();
        cluster.publishImage();
        cluster.waitForCatchUp(3);
        assertThat(readBatches(third)).containsExactly(OLD_VALUE, FILLER);
    }

    @Test
    void lookupAndCompactionFindTheAbortsOfASummary() {
        cluster.commitValues(OLD_VALUE);
        List<Long> offsets = new ArrayList<>();
        while (offsets.size() < 5) {
            offsets.add(appendRecord(NEW_VALUE));
            endTransaction(false);
        }
        ((TransactionTable) first.getLog().getTransactionHistory()).summarizeAborts(5, 8, _ -> true);
        long offset = offsets.get(2);
        assertThat(isAborted(first, offset)).isFalse();

        cluster.waitUntil(() -> lookUpAborts(offset).status() == ReadStatus.OK);
        assertThat(lookUpAborts(offset).scan().isAborted(PRODUCER_ID, offset)).isTrue();
        assertThat(lookUpAborts(0).endOffset()).isLessThanOrEqualTo(offsets.get(1));

        enableCompaction(2_000);
        cluster.scheduler.runForMs(60_000);
        assertThat(readBatches(first)).containsExactly(OLD_VALUE, FILLER);
        assertThat(first.getLog().getTransactionHistory().findSummary(0)).isNull();
        assertThat(first.getLog().getTransactionHistory().getPurgeOffset()).isGreaterThan(offsets.getLast());
    }

    @Test
    void readersOfMoreSummariesThanTheCacheHoldsAllProceed() {
        for (int count = 0; count < 200; count++) {
            appendRecord(NEW_VALUE);
            endTransaction(false);
            TransactionTable table = (TransactionTable) first.getLog().getTransactionHistory();
            if (table.countUnsummarizedAborts() == 2) {
                table.summarizeAborts(2, 2, _ -> true);
            }
        }
        commitFillers(1_500);
        List<Long> offsets = new ArrayList<>();
        TransactionHistory history = first.getLog().getTransactionHistory();
        for (OffsetRange summary = history.findSummary(0);
                summary != null;
                summary = history.findSummary(summary.endOffset())) {
            offsets.add(summary.startOffset());
        }

        cluster.waitUntil(() -> {
            offsets.removeIf(offset -> lookUpAborts(offset).status() == ReadStatus.OK);
            return offsets.isEmpty();
        });
        assertThat(CodeProbes.getCounts()).containsKey("replication.summary_scan_delayed");
    }

    @Test
    void lostRangeInASummaryHidesOnlyTheTransactionsThatItLeavesUndecided() throws IOException {
        List<Long> offsets = new ArrayList<>();
        while (offsets.size() < 40) {
            offsets.add(appendRecord(NEW_VALUE));
            endTransaction(/* isCommit= */ offsets.size() % 4 == 0);
        }
        ((TransactionTable) first.getLog().getTransactionHistory()).summarizeAborts(30, 30, _ -> true);
        OffsetRange lost = loseRange(15_000);
        assertThat(lost.startOffset()).isBetween(offsets.get(5), offsets.get(35));

        for (int index = 1; offsets.get(index) < lost.endOffset(); index++) {
            long offset = offsets.get(index);
            cluster.waitUntil(() -> lookUpAborts(offset).status() != ReadStatus.PENDING);
            AbortLookup lookup = lookUpAborts(offset);
            long controlOffset = offset + 2;
            if (controlOffset < lost.startOffset()) {
                assertThat(lookup.status()).isEqualTo(ReadStatus.OK);
                assertThat(lookup.endOffset()).isBetween(offset + 1, lost.startOffset());
                assertThat(lookup.scan().isAborted(PRODUCER_ID, offset)).isEqualTo(index % 4 != 3);
            } else {
                assertThat(lookup.status()).isEqualTo(ReadStatus.LOST);
            }
        }
    }

    @Test
    @ExpectedToFail(value = "txn-4-lost-range-hides-earlier-records", withExceptions = AssertionError.class)
    void summarizedTransactionKeepsItsOutcomeWhenItsControlBatchIsLost() throws IOException {
        appendRecord(NEW_VALUE);
        endTransaction(false);
        long offset = appendRecord(NEW_VALUE);
        commitFillers(82);
        long controlOffset = endTransaction(false);
        ((TransactionTable) first.getLog().getTransactionHistory()).summarizeAborts(2, 2, _ -> true);
        OffsetRange lost = loseRange(15_000);
        assertThat(lost.containsOffset(controlOffset)).isTrue();

        cluster.waitUntil(() -> lookUpAborts(offset).status() != ReadStatus.PENDING);

        assertThat(lookUpAborts(offset).status()).isEqualTo(ReadStatus.OK);
    }

    @Test
    void followerLearnsOfAnAbortInALostRange() throws IOException {
        long offset = appendRecord(NEW_VALUE);
        cluster.waitForCatchUp(3);
        third.crash();
        cluster.commitIsr(1, 2);
        long controlOffset = endTransaction(false);
        commitFillers(1_500);
        second.crash();
        RepairTest.corruptSegment(first, 100);
        cluster.waitUntil(() -> first.getLog().getDamage().findCorruptRange(0) != null);
        OffsetRange corrupt = first.getLog().getDamage().findCorruptRange(0);
        assertThat(corrupt.containsOffset(controlOffset)).isTrue();
        assertThat(first.getLog().getDamage().markLost(corrupt)).isTrue();

        third.start();
        cluster.publishImage(1, 3);
        cluster.waitUntil(() -> third.getLog() != null
                && third.getLog().getEndOffset() == first.getLog().getEndOffset());

        assertThat(third.getLog().getTransactionHistory().listOpenTransactions())
                .isEmpty();
        assertThat(isAborted(third, offset)).isTrue();
    }

    @Test
    void forcedElectionReopensATransactionWhoseCommitItDiscards() {
        long offset = appendRecord(NEW_VALUE);
        cluster.waitForCatchUp(3);
        third.crash();
        cluster.commitIsr(1, 2);
        endTransaction(true);
        cluster.commitValues(FILLER);
        assertThat(second.getLog().getTransactionHistory().getLastStableOffset(Long.MAX_VALUE))
                .isEqualTo(Long.MAX_VALUE);

        first.crash();
        third.start();
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3));
        cluster.waitUntil(() -> second.getLog().getEndEpoch() == cluster.leaderEpoch);

        assertThat(second.getLog().getTransactionHistory().listOpenTransactions())
                .extracting(TransactionalProducer::firstOffset)
                .containsExactly(offset);
    }

    @Test
    void forcedElectionReopensATransactionWhoseCommitIsUnreadable() throws IOException {
        long offset = appendRecord(NEW_VALUE);
        cluster.waitForCatchUp(3);
        third.crash();
        cluster.commitIsr(1, 2);
        long controlOffset = endTransaction(true);
        commitFillers(1_500);
        first.crash();
        RepairTest.corruptSegment(second, 200);
        cluster.waitUntil(() -> second.getLog().getDamage().findCorruptRange(0) != null);
        assertThat(second.getLog().getDamage().findCorruptRange(0).containsOffset(controlOffset))
                .isTrue();

        third.start();
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3));
        cluster.waitUntil(() -> second.getLog().getEndEpoch() == cluster.leaderEpoch);

        assertThat(second.getLog().getTransactionHistory().listOpenTransactions())
                .extracting(TransactionalProducer::firstOffset)
                .containsExactly(offset);
    }

    /** The first winner has aborted the transaction, and the second is elected before it has that abort batch. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatIsForcedToLeadAfterItsRollbackDoesNotTakeATransactionForCommitted(boolean isAbortCommitted)
            throws IOException {
        long offset = appendRecord(NEW_VALUE);
        cluster.waitForCatchUp(3);
        third.crash();
        cluster.commitIsr(1, 2);
        long controlOffset = endTransaction(true);
        commitFillers(1_500);
        first.crash();
        RepairTest.corruptSegment(second, 200);
        cluster.waitUntil(() -> second.getLog().getDamage().findCorruptRange(0) != null);

        third.start();
        cluster.isolate(2);
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3));
        ByteBuf abort = ControlBatches.writeBatch(Unpooled.buffer(), PRODUCER_ID, (short) 0, false, 1, offset, 0);
        RecordBatches.setPosition(
                abort, 0, third.getLog().getEndEpoch(), third.getLog().getEndOffset());
        third.getLog().appendBatch(abort, 0, abort.readableBytes());
        if (isAbortCommitted) {
            third.getLog().advanceCommittedOffset(third.getLog().getEndOffset());
        }
        assertThat(isAborted(third, offset)).isEqualTo(isAbortCommitted);
        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> second.getLog().getEndOffset() <= controlOffset);
        cluster.isolate(3);
        third.crash();
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(2, List.of(2));
        assertThat(second.getLog().getEndOffset()).isGreaterThan(offset).isLessThanOrEqualTo(controlOffset);

        assertThat(isAborted(second, offset)
                        || second.getLog().getTransactionHistory().getLastStableOffset(Long.MAX_VALUE) == offset)
                .as("the transaction without a control batch is open or aborted")
                .isTrue();
    }

    /** The abort follows an election, so the winner lists it. The follower keeps it, and must not reopen it. */
    @Test
    void forcedElectionKeepsAnAbortBelowTheRollback() {
        long offset = appendRecord(NEW_VALUE);
        cluster.electLeader(2, cluster.isr);
        cluster.waitUntil(() -> second.getPartition().isEpochMarkerCommitted());
        cluster.electLeader(1, cluster.isr);
        cluster.waitUntil(() -> first.getPartition().isEpochMarkerCommitted());
        endTransaction(false);
        cluster.waitForCatchUp(3);
        third.crash();
        cluster.commitIsr(1, 2);
        // The rollback of this transaction removes the producer's state, once the follower knows of its commit.
        appendRecord(OLD_VALUE);
        long controlOffset = endTransaction(true);
        cluster.waitUntil(() -> second.getLog().getCommittedOffset() > controlOffset);
        first.crash();

        third.start();
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3));
        cluster.waitUntil(() -> second.getLog().getEndEpoch() == cluster.leaderEpoch);

        assertThat(third.getLog()
                        .getTransactionHistory()
                        .listDivergentTransactions(third.getLog().getEpochHistory()))
                .extracting(TransactionSpan::firstOffset)
                .containsExactly(offset);
        assertThat(isAborted(second, offset)).isTrue();
        assertThat(second.getLog().getTransactionHistory().listOpenTransactions())
                .isEmpty();
    }

    /** The winner has the commit batch, but has not stored that it is committed. */
    @Test
    void forcedElectionKeepsATransactionWhoseCommitTheWinnerHas() {
        long offset = appendRecord(NEW_VALUE);
        cluster.waitForCatchUp(3);
        second.process.pause();
        long controlOffset = appendToLog(createControlBatch(true));
        cluster.waitUntil(() -> third.getLog().getDurableOffset() > controlOffset);
        third.crash();
        second.process.resume();
        cluster.commitIsr(1, 2);
        appendRecord(OLD_VALUE);
        endTransaction(true);
        cluster.commitValues(FILLER);
        first.crash();

        third.start();
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3));
        cluster.waitUntil(() -> second.getLog().getEndEpoch() == cluster.leaderEpoch);

        assertThat(third.getLog().getTransactionHistory().getLastStableOffset(Long.MAX_VALUE))
                .isEqualTo(offset);
        assertThat(second.getLog().getTransactionHistory().listOpenTransactions())
                .isEmpty();
    }

    private OffsetRange loseRange(long filePosition) throws IOException {
        commitFillers(1_500);
        second.crash();
        third.crash();
        RepairTest.corruptSegment(first, filePosition);
        cluster.waitUntil(() -> first.getLog().getDamage().findCorruptRange(0) != null);
        OffsetRange lost = first.getLog().getDamage().findCorruptRange(0);
        assertThat(first.getLog().getDamage().markLost(lost)).isTrue();
        return lost;
    }

    private AbortLookup lookUpAborts(long offset) {
        return first.getPartition().lookUpAborts(offset, ReadRequester.INTERNAL);
    }

    private void enableCompaction(long deleteRetentionMs) {
        replicas.forEach(broker -> broker.renewsLease = true);
        cluster.topicConfig = TopicConfig.create(
                Map.of(
                        "cleanup.policy", "compact",
                        "segment.bytes", "4096",
                        "segment.ms", "500",
                        "min.cleanable.dirty.ratio", "0",
                        "delete.retention.ms", Long.toString(deleteRetentionMs)),
                Map.of());
        cluster.publishImage();
    }

    private void commitFillers(int count) {
        for (int index = 0; index < count; index++) {
            cluster.commitValues(FILLER);
        }
    }

    /** A filler follows, whose append makes the leader replicate both. Returns the record's offset. */
    private long appendRecord(long value) {
        cluster.waitUntil(() -> first.getPartition().isEpochMarkerCommitted());
        ByteBuf batch = first.createBatch(value, PRODUCER_ID, 0, 0);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, RecordBatches.TRANSACTIONAL_FLAG, 0);
        long offset = appendToLog(batch);
        commitFillers(1);
        return offset;
    }

    /** Returns the offset of the control batch. */
    private long endTransaction(boolean isCommit) {
        long offset = appendToLog(createControlBatch(isCommit));
        commitFillers(1);
        return offset;
    }

    private ByteBuf createControlBatch(boolean isCommit) {
        long firstOffset =
                first.getLog().getTransactionHistory().findProducer(PRODUCER_ID).firstOffset();
        return ControlBatches.writeBatch(Unpooled.buffer(), PRODUCER_ID, (short) 0, isCommit, 1, firstOffset, 0);
    }

    private long appendToLog(ByteBuf batch) {
        PartitionLog log = first.getLog();
        long offset = log.getEndOffset();
        RecordBatches.setPosition(batch, 0, log.getEndEpoch(), offset);
        log.appendBatch(batch, 0, batch.readableBytes());
        return offset;
    }

    private static boolean isAborted(TestBroker broker, long offset) {
        return broker.getLog().getTransactionHistory().isAborted(PRODUCER_ID, offset);
    }

    /** Returns the value of each stored batch, {@link #COMMIT} or {@link #ABORT}. */
    private List<Long> readBatches(TestBroker broker) {
        return broker.readRecords((source, index) -> {
            if (RecordBatches.isControl(source, index)) {
                return ControlBatches.isCommit(source, index) ? COMMIT : ABORT;
            }
            return source.getLong(index + RecordBatches.HEADER_SIZE);
        });
    }
}
