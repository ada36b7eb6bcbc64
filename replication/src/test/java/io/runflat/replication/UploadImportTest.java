package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ControlBatches;
import io.runflat.common.LogPosition;
import io.runflat.common.ReadRequester;
import io.runflat.common.RecordBatches;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.TransactionalProducer;
import io.runflat.testkit.store.SimulatedObjectStore;
import io.runflat.testkit.store.SimulatedObjectStore.Condition;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The winner of a forced election continues its log with the uploaded records. */
class UploadImportTest {
    private final TestCluster cluster = new TestCluster();
    private final SimulatedObjectStore store = new SimulatedObjectStore(cluster.scheduler);
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker third = cluster.getBroker(3);
    private final List<TestBroker> replicas = List.of(first, cluster.getBroker(2), third);

    @BeforeEach
    void enableTiering() {
        for (TestBroker broker : replicas) {
            broker.renewsLease = true;
            broker.connectObjectStore(store);
        }
        cluster.topicConfig = TopicConfig.create(
                Map.of(
                        "remote.storage.enable", "true",
                        "local.retention.ms", "1000",
                        "segment.bytes", Integer.toString(20 * TestBroker.BATCH_SIZE)),
                Map.of());
        cluster.publishImage();
    }

    @Test
    void emptyWinnerServesTheUploadedRecordsOfAllEpochs() {
        uploadRange(0, 100);
        cluster.repeatElection(2);
        uploadRange(100, 200);
        LogPosition end = first.getLog().getEndPosition();

        wipeDisks(replicas);
        assertThat(forceElection()).isEqualTo(end);
        waitForIsr();
        uploadRange(200, 250);

        for (TestBroker broker : replicas) {
            assertThat(broker.readCommitted()).isEqualTo(listRange(0, 250));
        }
    }

    @Test
    void replicaThatRejoinsAfterAForcedElectionKeepsItsCopyOfTheUploads() {
        cluster.topicConfig = TopicConfig.create(
                Map.of("remote.storage.enable", "true", "segment.bytes", Integer.toString(20 * TestBroker.BATCH_SIZE)),
                Map.of());
        cluster.publishImage();
        uploadRange(0, 100);
        wipeDisks(List.of(third));
        cluster.unadmittedReplicas = List.of(1, 2);

        forceElection();
        cluster.waitUntil(() -> first.getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.scheduler.runForMs(20_000);

        assertThat(first.getLog().getRanges().findRemoteRange(0)).isNull();
        cluster.unadmittedReplicas = List.of();
        waitForIsr();
        store.setCondition(Condition.DOWN);
        assertThat(first.readCommitted()).isEqualTo(listRange(0, 100));
    }

    @Test
    void outdatedWinnerKeepsItsLogAndLeavesNothingToQuarantine() {
        uploadRange(0, 50);
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        uploadRange(50, 200);

        assertThat(forceElection().offset()).isEqualTo(200);
        cluster.network.unblockAllLinks();
        waitForIsr();

        assertThat(third.readCommitted()).isEqualTo(listRange(0, 200));
        assertThat(first.fileSystem.listFiles())
                .noneMatch(file -> file.toString().contains("_discarded"));
    }

    @Test
    void winnerReplacesItsUncommittedSuffix() {
        cluster.electLeader(3, List.of(1, 2, 3));
        uploadRange(0, 50);
        cluster.isolate(3);
        third.append(1_000);
        cluster.electLeader(1, List.of(1, 2));
        uploadRange(50, 100);
        assertThat(third.getLog().getEndOffset()).isEqualTo(51);

        forceElection();
        cluster.network.unblockAllLinks();
        waitForIsr();

        assertThat(third.readCommitted()).isEqualTo(listRange(0, 100));
    }

    @Test
    void importsNoRecordThatAnEarlierElectionHasDiscarded() {
        uploadRange(0, 200);
        cluster.deletedPrefixes = cluster.deletedPrefixes.withFork(++cluster.leaderEpoch, new LogPosition(0, 50));

        wipeDisks(replicas);
        assertThat(forceElection()).isEqualTo(new LogPosition(0, 50));
        waitForIsr();
        uploadRange(1_000, 1_050);

        assertThat(third.readRange(0, 50)).isEqualTo(listRange(0, 50));
        assertThat(third.readRange(50, 100)).isEqualTo(listRange(1_000, 1_050));
    }

    @Test
    void importsNoDeletedRecord() {
        uploadRange(0, 200);
        cluster.storeDeletedPrefix(new LogPosition(0, 130));
        cluster.publishImage();
        store.getObjects()
                .keySet()
                .removeIf(name -> name.contains("/data/") && parseKey(name).endOffset() <= 130);

        wipeDisks(replicas);
        forceElection();
        waitForIsr();

        assertThat(third.readCommitted()).isEqualTo(listRange(130, 200));
        assertThat(third.getLog().getRemoteHead().lostRanges()).isEmpty();
    }

    @Test
    void derivesTransactionsAndProducersFromTheUploadedBatches() {
        long abortedOffset = appendTransactionalRecord(1);
        endTransaction(1, abortedOffset, false);
        long committedOffset = appendTransactionalRecord(2);
        cluster.waitForResult(first.append(7, 42, 0, 0));
        long splitOffset = appendTransactionalRecord(3);
        // The last stable offset, and so the upload, ends before the abort batch of the third producer.
        long stableOffset = appendTransactionalRecord(4);
        endTransaction(2, committedOffset, true);
        endTransaction(3, splitOffset, false);
        waitForUpload(stableOffset);

        wipeDisks(replicas);
        forceElection();
        cluster.waitUntil(() -> third.getLog().getEndEpoch() == cluster.leaderEpoch);

        var transactions = third.getLog().getTransactionHistory();
        assertThat(transactions.isAborted(createProducerId(1), abortedOffset)).isTrue();
        assertThat(transactions.listOpenTransactions())
                .extracting(TransactionalProducer::firstOffset)
                .containsExactly(committedOffset, splitOffset);
        assertThat(third.getLog().getProducerHistory().containsProducer(42)).isTrue();
    }

    @Test
    void missingObjectBecomesALostRangeAndAbortsTheOpenTransaction() {
        long firstOffset = appendTransactionalRecord(1);
        long laterOffset = appendTransactionalRecord(2);
        endTransaction(1, firstOffset, false);
        waitForUpload(laterOffset);
        endTransaction(2, laterOffset, false);
        waitForUpload(first.getLog().getEndOffset());
        long lostEndOffset = first.getLog().getEndOffset();
        uploadRange(0, 30);
        store.getObjects()
                .keySet()
                .removeIf(name -> name.contains("/data/")
                        && parseKey(name).baseOffset() >= laterOffset
                        && parseKey(name).endOffset() <= lostEndOffset);

        wipeDisks(replicas);
        forceElection();
        waitForIsr();

        PartitionLog log = third.getLog();
        cluster.waitUntil(() -> log.getDamage().findLostRange(0) != null);
        assertThat(log.getDamage().findLostRange(0)).isEqualTo(new OffsetRange(laterOffset, lostEndOffset));
        assertThat(log.getTransactionHistory().isAborted(createProducerId(1), firstOffset))
                .isTrue();
        assertThat(third.readRange(lostEndOffset, Long.MAX_VALUE)).isEqualTo(listRange(0, 30));
    }

    @Test
    void rangeThatAPeerSuppliesAfterTheImportKeepsItsAborts() {
        long abortedOffset = appendTransactionalRecord(1);
        endTransaction(1, abortedOffset, false);
        long committedOffset = appendTransactionalRecord(2);
        endTransaction(2, committedOffset, true);

        importWithoutTheObjectsFrom(0);

        assertThat(isAborted(1, abortedOffset)).isTrue();
        assertThat(isAborted(2, committedOffset)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "check-tiered-2-repaired-import-serves-aborted-records",
            withExceptions = AssertionError.class)
    void rangeThatAPeerSuppliesAfterTheImportKeepsTheCommitOfAnEarlierTransaction() {
        long firstOffset = appendTransactionalRecord(1);
        long laterOffset = appendTransactionalRecord(2);
        endTransaction(1, firstOffset, true);
        waitForUpload(laterOffset);
        endTransaction(2, laterOffset, true);

        importWithoutTheObjectsFrom(laterOffset);

        assertThat(isAborted(1, firstOffset)).isFalse();
    }

    @Test
    void transactionWhoseAbortIsInAnotherUnreadRangeIsNotServed() {
        long abortedOffset = appendTransactionalRecord(1);
        long readableOffset = appendTransactionalRecord(2);
        long laterOffset = appendTransactionalRecord(3);
        endTransaction(1, abortedOffset, false);
        waitForUpload(readableOffset);
        endTransaction(2, readableOffset, false);
        waitForUpload(laterOffset);
        endTransaction(3, laterOffset, true);
        waitForUpload(first.getLog().getEndOffset());

        importWithoutObjects(baseOffset -> baseOffset != readableOffset);

        Partition leader = third.getPartition();
        cluster.waitUntil(
                () -> leader.lookUpAborts(abortedOffset, ReadRequester.INTERNAL).status() != ReadStatus.PENDING);
        assertThat(leader.lookUpAborts(abortedOffset, ReadRequester.INTERNAL).status())
                .isEqualTo(ReadStatus.LOST);
        assertThat(isAborted(3, laterOffset)).isFalse();
    }

    private void importWithoutTheObjectsFrom(long lostOffset) {
        importWithoutObjects(baseOffset -> baseOffset >= lostOffset);
    }

    /** Broker 1 keeps its segments, and rejoins after the import of the empty broker 3. */
    private void importWithoutObjects(LongPredicate isLostBaseOffset) {
        cluster.topicConfig = TopicConfig.create(
                Map.of("remote.storage.enable", "true", "segment.bytes", Integer.toString(20 * TestBroker.BATCH_SIZE)),
                Map.of());
        cluster.publishImage();
        uploadRange(0, 30);
        long lostEndOffset = first.getLog().getEndOffset();
        uploadRange(30, 60);
        store.getObjects()
                .keySet()
                .removeIf(name -> name.contains("/data/")
                        && isLostBaseOffset.test(parseKey(name).baseOffset())
                        && parseKey(name).endOffset() <= lostEndOffset);
        wipeDisks(List.of(third));
        forceElection();
        waitForIsr();
        assertThat(third.getLog().getRemoteHead().lostRanges()).isNotEmpty();
        cluster.waitUntil(() -> third.getLog().getRanges().isComplete());
    }

    private boolean isAborted(int producerIndex, long offset) {
        Partition leader = third.getPartition();
        cluster.waitUntil(
                () -> leader.lookUpAborts(offset, ReadRequester.INTERNAL).status() == ReadStatus.OK);
        AbortLookup lookup = leader.lookUpAborts(offset, ReadRequester.INTERNAL);
        long producerId = createProducerId(producerIndex);
        return lookup.index().isAborted(producerId, offset)
                || (lookup.scan() != null && lookup.scan().isAborted(producerId, offset));
    }

    @Test
    void replicaReportsNoUploadedEndDuringAnOutage() {
        uploadRange(0, 100);
        store.setCondition(Condition.DOWN);
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        cluster.scheduler.runForMs(10_000);
        assertThat(findUploadedEnd()).isNull();

        store.setCondition(Condition.HEALTHY);
        cluster.waitUntil(() -> findUploadedEnd() != null);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 80, 100, 150})
    void winnerRepeatsItsImportAfterAPowerLoss(int delayMs) {
        uploadRange(0, 100);
        wipeDisks(replicas);
        forceElection();
        cluster.scheduler.runForMs(delayMs);
        third.crash();
        third.fileSystem.losePower();
        third.start();
        store.setCondition(Condition.DOWN);
        cluster.electLeader(3, List.of(3));
        cluster.scheduler.runForMs(5_000);
        store.setCondition(Condition.HEALTHY);
        waitForIsr();

        assertThat(third.readCommitted()).isEqualTo(listRange(0, 100));
    }

    private void wipeDisks(List<TestBroker> brokers) {
        for (TestBroker broker : brokers) {
            broker.crash();
            broker.fileSystem.wipeDisk();
        }
        brokers.forEach(TestBroker::start);
    }

    /** Elects broker 3 as the controller does, and returns the base of the fork. */
    private LogPosition forceElection() {
        cluster.positionReports.clear();
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        cluster.waitUntil(() -> findUploadedEnd() != null);
        LogPosition base = findUploadedEnd();
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.deletedPrefixes = cluster.deletedPrefixes.withFork(cluster.forcedElectionEpoch, base);
        cluster.electLeader(3, List.of(3));
        return base;
    }

    private LogPosition findUploadedEnd() {
        return cluster.positionReports.reversed().stream()
                .filter(report -> report.brokerId() == 3)
                .findFirst()
                .map(report -> report.replies().getFirst().uploadedEnd())
                .orElse(null);
    }

    private void waitForIsr() {
        cluster.waitUntil(
                () -> replicas.stream().allMatch(broker -> broker.getLog().getEndEpoch() == cluster.leaderEpoch));
        cluster.commitIsr(3, 1, 2);
        cluster.waitUntil(() -> third.getPartition().isEpochMarkerCommitted());
    }

    private void uploadRange(long startValue, long endValue) {
        cluster.commitValues(LongStream.range(startValue, endValue).toArray());
        waitForUpload(cluster.getBroker(cluster.leader).getLog().getEndOffset());
    }

    private void waitForUpload(long endOffset) {
        Partition leader = cluster.getBroker(cluster.leader).getPartition();
        cluster.waitUntil(() -> leader.getRemoteEndOffset() == endOffset);
        cluster.scheduler.runForMs(200);
    }

    private long appendTransactionalRecord(int producerIndex) {
        ByteBuf batch = first.createBatch(0, createProducerId(producerIndex), 0, 0);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, RecordBatches.TRANSACTIONAL_FLAG, 0);
        return appendToLog(batch);
    }

    private void endTransaction(int producerIndex, long firstOffset, boolean isCommit) {
        appendToLog(ControlBatches.writeBatch(
                Unpooled.buffer(), createProducerId(producerIndex), (short) 0, isCommit, 1, firstOffset, 0));
    }

    /** A filler follows, whose append makes the leader replicate both. */
    private long appendToLog(ByteBuf batch) {
        PartitionLog log = first.getLog();
        long offset = log.getEndOffset();
        RecordBatches.setPosition(batch, 0, log.getEndEpoch(), offset);
        log.appendBatch(batch, 0, batch.readableBytes());
        cluster.commitValues(0);
        return offset;
    }

    private static long createProducerId(int producerIndex) {
        return TransactionalProducerIds.createId(0, producerIndex);
    }

    private static ObjectKey parseKey(String name) {
        return ObjectKey.parseName(name.substring(name.lastIndexOf('/') + 1));
    }

    private static List<Long> listRange(long startValue, long endValue) {
        return LongStream.range(startValue, endValue).boxed().toList();
    }
}
