package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.admission.DuplicateDetector;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.LogConfig;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.TimestampQuery;
import io.runflat.testkit.store.SimulatedObjectStore;
import io.runflat.testkit.store.SimulatedObjectStore.Condition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tiered partition with segments of 20 batches. */
class TieringTest {
    private static final int SEGMENT_BYTES = 20 * TestBroker.BATCH_SIZE;
    /** So many batches displace the first ones from the memory and the WAL. */
    private static final int UNCACHED_COUNT = 4_000;

    private static final int BASE_TIMESTAMP_INDEX = 27;

    private final TestCluster cluster = new TestCluster();
    private final SimulatedObjectStore store = new SimulatedObjectStore(cluster.scheduler);
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);
    private final Map<String, String> settings =
            new HashMap<>(Map.of("remote.storage.enable", "true", "segment.bytes", Integer.toString(SEGMENT_BYTES)));

    @BeforeEach
    void enableTiering() {
        for (TestBroker broker : List.of(first, second, third)) {
            broker.renewsLease = true;
            broker.connectObjectStore(store);
        }
        changeSetting("local.retention.ms", 1_000);
    }

    @Test
    void everyReplicaEvictsAndStillServesAllRecords() {
        commitRange(0, 300);
        waitForEviction(first, second, third);

        for (TestBroker broker : List.of(first, second, third)) {
            assertThat(broker.readCommitted()).isEqualTo(listRange(0, 300));
            assertThat(broker.getPartition().getLocalStartOffset()).isEqualTo(300);
        }
        assertThat(first.getUploadBacklogBytes()).isZero();
    }

    @Test
    void outageDelaysUploadsAndEvictsNothing() {
        store.setCondition(Condition.STALLED);
        commitRange(0, 300);
        cluster.scheduler.runForMs(20_000);
        assertThat(first.getLog().getRemoteHead()).isNull();
        assertThat(first.getUploadBacklogBytes()).isEqualTo(300 * TestBroker.BATCH_SIZE);
        assertThat(first.readCommitted()).isEqualTo(listRange(0, 300));

        store.setCondition(Condition.HEALTHY);
        waitForEviction(first, second, third);
    }

    /** With no missed record the head is within the follower's log. Otherwise it must skip to adopt it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 110})
    void fullFollowerEvictsAfterAnOutage(int missedCount) {
        store.setCondition(Condition.DOWN);
        commitRange(0, UNCACHED_COUNT);
        cluster.scheduler.runForMs(5_000);
        third.reduceFreeSpaceToReserve();
        cluster.waitUntil(() -> third.directory.getHealth() == DirectoryHealth.FULL);
        third.reportedHealth = DirectoryHealth.FULL;
        cluster.commitIsr(1, 2);
        commitRange(UNCACHED_COUNT, UNCACHED_COUNT + missedCount);

        store.setCondition(Condition.HEALTHY);

        cluster.scheduler.runUntil(() -> third.directory.getHealth() == DirectoryHealth.HEALTHY, 120_000);
        waitForEviction(third);
        assertThat(third.readCommitted()).isEqualTo(listRange(0, UNCACHED_COUNT + missedCount));
    }

    @Test
    void uploadsNoUncommittedRecord() {
        commitRange(0, 30);
        cluster.isolate(1);
        first.append(30);
        // Without a lease, no reading of the cluster time limits the upload.
        first.renewsLease = false;
        cluster.scheduler.runForMs(10_000);

        assertThat(first.getLog().getEndOffset()).isEqualTo(31);
        assertThat(first.getLog().getRemoteHead().getEndOffset()).isEqualTo(30);
        assertThat(store.getObjects().keySet()).noneMatch(key -> key.contains("/data/%019d-".formatted(31)));
    }

    @Test
    void joiningReplicaBecomesCompleteWithoutACopy() {
        changeSetting("local.retention.ms", 3_600_000);
        joinThirdAfter(() -> commitRange(0, 310));
        cluster.incompleteReplicas = List.of(3);
        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runUntil(third.getLog().getRanges()::isComplete, 5_000);

        assertThat(third.getLog().getSizeBytes()).isZero();
        assertThat(third.readCommitted()).isEqualTo(listRange(0, 310));
    }

    @Test
    void joiningReplicaCopiesWhatAnOutageKeepsFromTheStore() {
        joinThirdAfter(() -> {
            commitRange(0, 200);
            waitForEviction(first, second);
            store.setCondition(Condition.DOWN);
            commitRange(200, 300);
        });
        cluster.waitUntil(third.getLog().getRanges()::isComplete);

        assertThat(third.getLog().getRanges().findRemoteRange(0)).isEqualTo(new OffsetRange(0, 200));
        assertThat(third.readRange(200, 300)).isEqualTo(listRange(200, 300));
    }

    @Test
    void followerSkipsOffsetsThatTheLeaderHasEvicted() {
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        commitRange(0, UNCACHED_COUNT);
        waitForEviction(first);
        cluster.network.unblockAllLinks();
        cluster.electLeader(1, List.of(1, 2));

        cluster.scheduler.runUntil(() -> third.getLog().getEndOffset() == UNCACHED_COUNT, 900);
    }

    @Test
    void leaderLearnsTheHeadFromThePeersThatHaveEvicted() {
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        commitRange(0, 300);
        waitForEviction(first, second);
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        cluster.incompleteReplicas = List.of(3);
        cluster.electLeader(3, List.of(1, 2, 3));
        cluster.network.unblockAllLinks();
        cluster.waitUntil(third.getLog().getRanges()::isComplete);

        assertThat(third.readCommitted()).isEqualTo(listRange(0, 300));
    }

    @Test
    void replicaThatCannotAdoptAHeadDeclaresNoLoss() {
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        commitRange(0, 100);
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        commitRange(100, 300);
        waitForEviction(first, second);
        cluster.electLeader(-1, List.of(1, 2));
        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(30_000);

        assertThat(third.getLog().getRemoteHead()).isNull();
        assertThat(third.getLog().getDamage().findLostRange(0)).isNull();
    }

    @Test
    void headCarriesTheLogStartOfItsUploader() {
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        store.setCondition(Condition.DOWN);
        commitRange(0, 300);
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        first.execute(() -> first.getPartition().advanceLogStartOffset(100, 1_000, _ -> {}));
        cluster.scheduler.runForMs(1_000);
        store.setCondition(Condition.HEALTHY);
        waitForEviction(first);

        assertThat(third.getLog()
                        .getRanges()
                        .getRemote()
                        .adoptHead(first.getLog().getRemoteHead()))
                .isTrue();
        assertThat(third.readCommitted()).isEqualTo(listRange(100, 300));
    }

    @Test
    void storeErrorIsRetriable() {
        commitRange(0, UNCACHED_COUNT);
        waitForEviction(first, second, third);
        restartBroker(first);
        cluster.electLeader(1, List.of(1, 2, 3));
        store.setCondition(Condition.DOWN);

        cluster.waitUntil(() -> first.getPartition().read(0, 1, true, (_, _, _, _) -> {}) == ReadStatus.FAILED);
        assertThat(lookUp(callback -> first.getPartition().findBatchByTimestamp(0, 0, callback)))
                .isInstanceOf(BatchLookup.Failed.class);
        store.setCondition(Condition.HEALTHY);
        assertThat(first.readRange(0, 300)).isEqualTo(listRange(0, 300));
    }

    @Test
    void peersServeWhatTheyHoldDuringAnOutage() {
        changeSetting("local.retention.ms", 3_600_000);
        joinThirdAfter(() -> commitRange(0, 300));
        cluster.waitUntil(third.getLog().getRanges()::isComplete);
        cluster.electLeader(3, List.of(1, 2, 3));
        store.setCondition(Condition.STALLED);
        long startMs = cluster.scheduler.getNowMs();

        assertThat(third.getLog().getRanges().findRemoteRange(0)).isNotNull();
        assertThat(third.readCommitted()).isEqualTo(listRange(0, 300));
        assertThat(cluster.scheduler.getNowMs() - startMs).isLessThan(SimulatedObjectStore.TIMEOUT_MS);
    }

    @Test
    void leaderWithADegradedDiskReadsWhatItsPeersHaveEvictedFromTheStore() {
        first.getLog().getRanges().getRemote().setLocalRetention(LogConfig.UNLIMITED, LogConfig.UNLIMITED);
        commitRange(0, UNCACHED_COUNT);
        waitForEviction(second, third);
        first.setReadsStalled(true);
        first.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.publishImage();

        assertThat(first.getLog().getRanges().findRemoteRange(0)).isNull();
        assertThat(first.readRange(0, 300)).isEqualTo(listRange(0, 300));
        assertThat(getBaseOffset(lookUp(callback -> first.getPartition().findBatchByTimestamp(0, 0, callback))))
                .isZero();
    }

    @Test
    void retryIsNotStoredAgainWhileItsOriginalIsUnreadable() {
        cluster.waitForResult(first.append(0, 7, 0, 0));
        commitRange(1, UNCACHED_COUNT);
        waitForEviction(first, second, third);
        restartBroker(first);
        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.waitUntil(first.getPartition()::isEpochMarkerCommitted);
        store.setCondition(Condition.DOWN);

        assertThat(cluster.waitForResult(first.append(0, 7, 0, 0)).error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
        assertThat(cluster.waitForResult(first.append(-1, 7, 0, 0)).error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
        store.setCondition(Condition.HEALTHY);
        cluster.scheduler.runForMs(2_000);
        assertThat(cluster.waitForResult(first.append(0, 7, 0, 0)).baseOffset).isZero();
        assertThat(first.getLog().getEndOffset()).isEqualTo(UNCACHED_COUNT);
    }

    /** A refusal before the last attempt is the usual one for a batch whose predecessor is not read. */
    @ParameterizedTest
    @EnumSource(names = {"DOWN", "STALLED"})
    void expiredProducerContinuesDuringAnOutage(Condition condition) {
        first.clientsKeepTimestamps = true;
        expireEvictedProducer(condition);
        ByteBuf batch = createCurrentBatch();
        long readCount = store.getReadCount();

        assertThat(sendAttempts(batch))
                .containsExactly(
                        PartitionError.NOT_LEADER_OR_FOLLOWER,
                        PartitionError.NOT_LEADER_OR_FOLLOWER,
                        PartitionError.NONE);
        assertThat(store.getReadCount()).isEqualTo(readCount);
    }

    /** The batch is newer than every evicted record, but by less than the tolerated clock skew. */
    @Test
    void expiredProducerContinuesDuringAnOutageWithLogAppendTime() {
        first.clientsKeepTimestamps = true;
        settings.put("message.timestamp.type", "LogAppendTime");
        changeSetting("local.retention.ms", 1_000);
        cluster.waitForResult(first.append(0, 7, 0, 0));
        cluster.waitForResult(first.append(1, 9, 0, 0));
        commitRange(2, UNCACHED_COUNT);
        waitForEviction(first, second, third);
        ProducerTables.evictProducers(first);
        store.setCondition(Condition.DOWN);

        assertThat(sendAttempts(createCurrentBatch())).containsOnly(PartitionError.NONE);
        assertThat(cluster.waitForResult(first.append(0, 8, 0, 0)).error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void retryOfAnExpiredProducerWhoseClockIsAheadIsStoredOnceWithLogAppendTime() {
        first.clientsKeepTimestamps = true;
        settings.put("message.timestamp.type", "LogAppendTime");
        changeSetting("local.retention.ms", 1_000);
        cluster.waitForResult(first.append(-1, 7, 0, 0));
        ByteBuf batch = createCurrentBatch();
        long timestampMs = first.process.getWallClockMs() + 1_800_000;
        batch.setLong(BASE_TIMESTAMP_INDEX, timestampMs);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, timestampMs);
        assertThat(cluster.waitForResult(first.appendBatch(batch.copy(), 1)).error)
                .isEqualTo(PartitionError.NONE);
        evictAndExpireProducers(2, Condition.HEALTHY);

        assertThat(sendAttempts(batch)).endsWith(PartitionError.NONE);
        assertThat(first.getLog().getEndOffset()).isEqualTo(UNCACHED_COUNT);
    }

    /** A protocol limit: only the evicted records show whether such a batch is a retry. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void possibleRetryOfAnExpiredProducerWaitsForTheStore(boolean isRetry, boolean keepsTimestamps) {
        first.clientsKeepTimestamps = keepsTimestamps;
        ByteBuf backdated = first.createBatch(isRetry ? 0 : UNCACHED_COUNT, 7, 0, isRetry ? 1 : 2);
        cluster.waitForResult(first.append(-1, 7, 0, 0));
        cluster.waitForResult(first.append(0, 7, 0, 1));
        evictAndExpireProducers(2, Condition.DOWN);
        assertThat(sendAttempts(backdated)).containsOnly(PartitionError.REQUEST_TIMED_OUT);

        store.setCondition(Condition.HEALTHY);
        cluster.scheduler.runForMs(2_000);
        assertThat(sendAttempts(backdated)).endsWith(PartitionError.NONE);
        assertThat(first.getLog().getEndOffset()).isEqualTo(UNCACHED_COUNT + (isRetry ? 0 : 1));
    }

    /** Returns the second batch of the expired producer, with the current time as its timestamps. */
    private ByteBuf createCurrentBatch() {
        ByteBuf batch = first.createBatch(UNCACHED_COUNT, 7, 0, 1);
        batch.setLong(BASE_TIMESTAMP_INDEX, first.process.getWallClockMs());
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, first.process.getWallClockMs());
        return batch;
    }

    private void expireEvictedProducer(Condition condition) {
        cluster.waitForResult(first.append(0, 7, 0, 0));
        evictAndExpireProducers(1, condition);
    }

    private void evictAndExpireProducers(long nextValue, Condition condition) {
        commitRange(nextValue, UNCACHED_COUNT);
        waitForEviction(first, second, third);
        ProducerTables.forgetProducers(first);
        store.setCondition(condition);
    }

    private List<PartitionError> sendAttempts(ByteBuf batch) {
        return IntStream.range(0, DuplicateDetector.REQUIRED_ATTEMPT_COUNT)
                .mapToObj(_ -> cluster.waitForResult(first.appendBatch(batch.copy(), 1)).error)
                .toList();
    }

    @Test
    void readerWithLongIntervalsGetsEvictedRecords() {
        commitRange(0, UNCACHED_COUNT);
        waitForEviction(first, second, third);
        List<ReadStatus> statuses = new ArrayList<>();

        for (int fetchCount = 0; fetchCount < 3; fetchCount++) {
            statuses.add(first.getPartition().read(0, 1, true, (_, _, _, _) -> {}));
            cluster.scheduler.runForMs(15_000);
        }

        assertThat(statuses).contains(ReadStatus.OK);
    }

    @Test
    void rebuiltFollowerServesRecordsOfTheLeadersDiskDuringAnOutage() {
        changeSetting("local.retention.ms", 3_600_000);
        joinThirdAfter(() -> commitRange(0, 310));
        cluster.incompleteReplicas = List.of(3);
        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runUntil(third.getLog().getRanges()::isComplete, 5_000);
        store.setCondition(Condition.STALLED);

        assertThat(third.readCommitted()).isEqualTo(listRange(0, 310));
    }

    @Test
    void rebuiltLeaderAsksItsPeersForALookupOnceAReadHasStalled() {
        changeSetting("local.retention.ms", 3_600_000);
        joinThirdAfter(() -> commitRange(0, 300));
        cluster.waitUntil(third.getLog().getRanges()::isComplete);
        cluster.electLeader(3, List.of(1, 2, 3));
        store.setCondition(Condition.STALLED);
        third.getPartition().findBatchByTimestamp(0, 0, _ -> {});
        cluster.scheduler.runForMs(600);
        long startMs = cluster.scheduler.getNowMs();

        assertThat(getBaseOffset(lookUp(callback -> third.getPartition().findBatchByTimestamp(0, 0, callback))))
                .isZero();
        assertThat(cluster.scheduler.getNowMs() - startMs).isLessThan(200);
    }

    /** ListOffsets has a separate queue for the lookups that may. */
    @Test
    void onlyALookupOfEvictedTimestampsMayNeedTheStore() {
        commitRange(0, UNCACHED_COUNT);
        waitForEviction(first);
        changeSetting("local.retention.ms", 3_600_000);
        long timestampMs = first.process.getWallClockMs();
        commitRange(UNCACHED_COUNT, UNCACHED_COUNT + 100);
        cluster.waitUntil(() -> first.getPartition().getRemoteEndOffset() > UNCACHED_COUNT);
        store.setCondition(Condition.DOWN);

        assertThat(first.getPartition().mayNeedRemoteStore(new TimestampQuery.AtLeast(0, 0)))
                .isTrue();
        assertThat(first.getPartition().mayNeedRemoteStore(new TimestampQuery.AtLeast(timestampMs, 0)))
                .isFalse();
        assertThat(getBaseOffset(
                        lookUp(callback -> first.getPartition().findBatchByTimestamp(timestampMs, 0, callback))))
                .isEqualTo(UNCACHED_COUNT);
    }

    @Test
    void lookupsSpanTheStoreAndTheLog() {
        commitRange(0, 100);
        waitForEviction(first);
        long timestampMs = first.process.getWallClockMs();
        commitRange(100, UNCACHED_COUNT);
        waitForEviction(first);
        commitRange(UNCACHED_COUNT, UNCACHED_COUNT + 1);

        assertThat(getBaseOffset(
                        lookUp(callback -> first.getPartition().findBatchByTimestamp(timestampMs, 0, callback))))
                .isEqualTo(100);
        assertThat(getBaseOffset(lookUp(callback -> first.getPartition().findBatchWithMaxTimestamp(0, callback))))
                .isEqualTo(UNCACHED_COUNT);
    }

    @Test
    void sizeRetentionCountsEachByteOnce() {
        changeSetting("local.retention.ms", 3_600_000);
        changeSetting("local.retention.bytes", 30_000);
        changeSetting("retention.bytes", 60_000);
        commitRange(0, 600);
        cluster.scheduler.runForMs(10_000);

        assertThat((600 - first.getLog().getStartOffset()) * TestBroker.BATCH_SIZE)
                .isBetween(60_000L, 60_000L + 3 * SEGMENT_BYTES);
    }

    @Test
    void objectsExpireOneByOne() {
        changeSetting("retention.ms", 60_000);
        commitRange(0, 100);
        cluster.scheduler.runForMs(30_000);
        commitRange(100, 200);
        cluster.scheduler.runForMs(25_000);
        assertThat(first.getLog().getStartOffset()).isZero();

        cluster.scheduler.runForMs(15_000);
        assertThat(first.getLog().getStartOffset()).isEqualTo(100);
        assertThat(first.getLog().createOutline().firstBatchOffset()).isEqualTo(100);
    }

    @Test
    void objectWithoutACommitTimeExpiresWithALaterOne() {
        changeSetting("retention.ms", 60_000);
        first.renewsLease = false;
        cluster.scheduler.runForMs(2_000);
        commitRange(0, 5);
        waitForEviction(first);
        first.renewsLease = true;
        commitRange(5, 100);
        cluster.scheduler.runForMs(30_000);
        commitRange(100, 200);
        cluster.scheduler.runForMs(40_000);

        assertThat(first.getLog().getStartOffset()).isEqualTo(100);
    }

    @Test
    void lostRangeDoesNotStopTheUploads() {
        cluster.isolate(3);
        store.setCondition(Condition.DOWN);
        cluster.commitIsr(1, 2);
        commitRange(0, 100);
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        cluster.replicas = List.of(3);
        cluster.minInsyncReplicas = 1;
        cluster.recoveryMinInsyncReplicas = 1;
        store.setCondition(Condition.HEALTHY);
        cluster.electLeader(3, List.of(3));
        commitRange(100, 200);
        waitForEviction(third);

        assertThat(third.getLog().getRemoteHead().lostRanges()).containsExactly(new OffsetRange(0, 100));
        assertThat(third.getPartition().read(50, 1, true, (_, _, _, _) -> {})).isEqualTo(ReadStatus.LOST);
        assertThat(third.readRange(100, 200)).isEqualTo(listRange(100, 200));
    }

    @Test
    void forcedElectionRollsTheHeadBack() {
        commitRange(0, 50);
        cluster.waitForCatchUp(3);
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        commitRange(50, UNCACHED_COUNT);
        waitForEviction(first, second);
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3));
        cluster.network.unblockAllLinks();
        cluster.waitUntil(() -> first.getLog().getEndPosition().equals(new LogPosition(cluster.leaderEpoch, 50)));
        assertThat(first.fileSystem.listFiles())
                .anyMatch(file -> file.toString().endsWith("_discarded.remote"));
        cluster.commitIsr(3, 1, 2);
        commitRange(1_000, 1_100);
        waitForEviction(first, second, third);

        assertThat(first.readRange(0, 50)).isEqualTo(listRange(0, 50));
        assertThat(first.readRange(50, 150)).isEqualTo(listRange(1_000, 1_100));
    }

    @Test
    void outageLeavesTheLastFreeSpaceToOtherTopics() {
        store.setCondition(Condition.DOWN);
        commitRange(0, 100);
        cluster.scheduler.runForMs(3_000);
        first.setFreeSpace(190);
        cluster.scheduler.runForMs(1_000);

        assertThat(first.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        assertThat(cluster.waitForResult(first.append(100)).error).isEqualTo(PartitionError.STORAGE_ERROR);
        assertThat(first.readCommitted()).isEqualTo(listRange(0, 100));
        TestBroker.AppendResult[] result = {first.append(100)};
        store.setCondition(Condition.HEALTHY);
        cluster.waitUntil(() -> {
            if (result[0].error == PartitionError.STORAGE_ERROR) {
                result[0] = first.append(100);
            }
            return result[0].isDone();
        });
        assertThat(result[0].error).isEqualTo(PartitionError.NONE);
        assertThat(first.getLog().getRanges().findRemoteRange(0)).isNotNull();
    }

    /** The third replica misses the writes of {@code action}, and then skips them. */
    private void joinThirdAfter(Runnable action) {
        first.maxCatchUpBytes = 1;
        restartBroker(first);
        cluster.isolate(3);
        cluster.electLeader(1, List.of(1, 2));
        action.run();
        cluster.network.unblockAllLinks();
        cluster.waitForCatchUp(3);
    }

    private void restartBroker(TestBroker broker) {
        broker.crash();
        broker.start();
    }

    private void changeSetting(String name, long value) {
        settings.put(name, Long.toString(value));
        cluster.topicConfig = TopicConfig.create(settings, Map.of());
        cluster.publishImage();
    }

    private void commitRange(long startValue, long endValue) {
        cluster.commitValues(LongStream.range(startValue, endValue).toArray());
    }

    private void waitForEviction(TestBroker... brokers) {
        for (TestBroker broker : brokers) {
            PartitionLog log = broker.getLog();
            cluster.waitUntil(() -> log.getSizeBytes() == 0 && log.getRemoteHead() != null);
        }
    }

    private BatchLookup lookUp(Consumer<Consumer<BatchLookup>> query) {
        CompletableFuture<BatchLookup> result = new CompletableFuture<>();
        query.accept(result::complete);
        return cluster.scheduler.runUntilComplete(result);
    }

    private static long getBaseOffset(BatchLookup result) {
        return RecordBatches.getBaseOffset(Unpooled.wrappedBuffer(((BatchLookup.Found) result).batch()), 0);
    }

    private static List<Long> listRange(long startValue, long endValue) {
        return LongStream.range(startValue, endValue).boxed().toList();
    }
}
