package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.TestBroker.AppendResult;
import io.runflat.replication.admission.DuplicateDetector;
import io.runflat.testkit.ChecksumCollisions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Retries that arrive after elections, after the removal of their original, or after the loss of their producer's row.
 */
class LateRetryTest {
    private static final long PRODUCER_ID = 42;
    private static final int BASE_TIMESTAMP_INDEX = 27;

    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @ValueSource(strings = {"none", "restart", "rebuild"})
    void deletedBatchKeepsItsResultAfterSeveralElections(String lastLeaderFault) {
        useLogAppendTime();
        ByteBuf batch = createBatch(1);
        sendBatch(createBatch(0));
        AppendResult original = sendBatch(batch);
        int sequence = 2;
        for (int leaderId : List.of(2, 1, 2)) {
            cluster.electLeader(leaderId, List.of(1, 2, 3));
            for (int count = 0; count < 10; count++) {
                sendBatch(createBatch(sequence++));
            }
        }
        deleteRecords();
        TestBroker lastLeader = cluster.getBroker(3);
        if (!lastLeaderFault.equals("none")) {
            lastLeader.crash();
            if (lastLeaderFault.equals("rebuild")) {
                lastLeader.fileSystem.wipeDisk();
            }
            lastLeader.start();
            cluster.publishImage();
            cluster.waitForCatchUp(3);
        }
        cluster.electLeader(3, List.of(1, 2, 3));
        lastLeader.clientsHaveUniqueSequences = true;

        assertThat(sendBatch(batch)).usingRecursiveComparison().isEqualTo(original);
        assertThat(lastLeader.getLog().getEndOffset()).isEqualTo(sequence);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "election", "restart"})
    void deletedBatchSucceedsWithoutAnOffsetAfterNewBatchesFollowedItsRetry(String fault) {
        ByteBuf batch = createBatch(1);
        retryAheadOfNewBatches(batch);
        deleteRecords();
        if (fault.equals("restart")) {
            cluster.replicas.forEach(brokerId -> cluster.getBroker(brokerId).crash());
            cluster.replicas.forEach(brokerId -> cluster.getBroker(brokerId).start());
        }
        if (!fault.equals("none")) {
            cluster.electLeader(2, List.of(1, 2, 3));
            cluster.getBroker(2).clientsHaveUniqueSequences = true;
        }

        assertSuccessWithoutOffset(sendBatch(batch));
        assertThat(sendBatch(createBatch(10)).baseOffset).isEqualTo(10);
    }

    @Test
    void successWithoutAnOffsetWaitsUntilTheLogEndIsCommitted() {
        ByteBuf batch = createBatch(1);
        retryAheadOfNewBatches(batch);
        deleteRecords();
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(true));
        cluster.getBroker(1).appendBatch(createBatch(10), 1);
        AppendResult result = cluster.getBroker(1).appendBatch(batch, 1);
        cluster.scheduler.runForMs(30);
        assertThat(result.isDone()).isFalse();

        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(false));

        assertSuccessWithoutOffset(cluster.waitForResult(result));
    }

    @Test
    void otherRecordsAtTheSequenceOfADeletedBatchAreRejectedIfTheClientMayReuseSequences() {
        retryAheadOfNewBatches(createBatch(1));
        deleteRecords();
        cluster.getBroker(1).clientsHaveUniqueSequences = false;

        assertThat(sendBatch(cluster.getBroker(1).createBatch(-1, PRODUCER_ID, 0, 1)).error)
                .isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherRecordsAtTheSequenceOfARetainedBatchAreRejectedForAnyClient(boolean isExpired) {
        retryAheadOfNewBatches(createBatch(1));
        if (isExpired) {
            expireProducers();
        }

        assertThat(sendBatch(cluster.getBroker(1).createBatch(-1, PRODUCER_ID, 0, 1)).error)
                .isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void lastRetrySurvivesARestartOfAllReplicas() {
        ByteBuf batch = createBatch(1);
        retryAheadOfNewBatches(batch);
        deleteRecords();
        cluster.replicas.forEach(brokerId -> cluster.getBroker(brokerId).crash());
        cluster.replicas.forEach(brokerId -> cluster.getBroker(brokerId).start());
        cluster.electLeader(1, List.of(1, 2, 3));

        assertThat(sendBatch(batch).error).isEqualTo(PartitionError.NONE);
    }

    /**
     * Like a Java producer that gets no success for sequence 1, but for the four after it, and sends four more behind
     * the retry.
     */
    private void retryAheadOfNewBatches(ByteBuf batch) {
        cluster.getBroker(1).clientsHaveUniqueSequences = true;
        sendBatch(createBatch(0));
        sendBatch(batch);
        for (int sequence = 2; sequence < 10; sequence++) {
            if (sequence == 6) {
                sendBatch(batch);
            }
            sendBatch(createBatch(sequence));
        }
    }

    @Test
    void deletedBatchKeepsItsLogAppendTime() {
        useLogAppendTime();
        ByteBuf batch = createBatch(0);
        AppendResult original = sendBatch(batch);
        deleteRecords();

        assertThat(original.logAppendTimeMs).isPositive();
        assertThat(sendBatch(batch)).usingRecursiveComparison().isEqualTo(original);
    }

    @Test
    void otherContentWithTheSameChecksumIsASequenceError() {
        ByteBuf batch = createBatch(0);
        sendBatch(batch);
        ByteBuf other = batch.copy().setLong(RecordBatches.HEADER_SIZE, 99);
        int checksum = ChecksumCollisions.computeChecksum(batch, RecordBatches.HEADER_SIZE, TestBroker.BATCH_SIZE);
        ChecksumCollisions.forceChecksum(other, RecordBatches.HEADER_SIZE, checksum);

        assertThat(sendBatch(other).error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void retryOfAnExpiredProducerIsFoundInTheLog(int sequence, boolean hasLogAppendTime) {
        if (hasLogAppendTime) {
            useLogAppendTime();
        }
        cluster.commitValues(new long[1_000]);
        List<ByteBuf> batches = List.of(createBatch(0), createBatch(1));
        List<AppendResult> originals = batches.stream().map(this::sendBatch).toList();
        cluster.commitValues(new long[1_000]);
        expireProducers();

        assertThat(sendUntilAccepted(batches.get(sequence)))
                .usingRecursiveComparison()
                .isEqualTo(originals.get(sequence));
        assertThat(sendUntilAccepted(createBatch(2)).baseOffset).isEqualTo(2_002);
    }

    @ParameterizedTest
    @CsvSource({"true, NONE", "false, OUT_OF_ORDER_SEQUENCE_NUMBER"})
    void retriesOfAnExpiredProducerAreFoundAfterOneWhoseOriginalIsDeleted(
            boolean hasUniqueSequences, PartitionError expectedError) {
        cluster.getBroker(1).clientsHaveUniqueSequences = hasUniqueSequences;
        List<ByteBuf> batches =
                IntStream.range(0, 5).mapToObj(this::createBatch).toList();
        batches.subList(0, 2).forEach(this::sendBatch);
        deleteRecords();
        batches.subList(2, 5).forEach(this::sendBatch);
        expireProducers();

        assertThat(batches.subList(0, 2).stream().map(this::sendUntilAccepted))
                .allMatch(result -> result.error == expectedError && result.baseOffset == -1);
        assertThat(batches.subList(2, 5).stream().map(batch -> sendBatch(batch).baseOffset))
                .containsExactly(2L, 3L, 4L);
        assertThat(sendBatch(createBatch(6)).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(sendBatch(createBatch(5)).baseOffset).isEqualTo(5);
        assertThat(sendBatch(createBatch(6)).baseOffset).isEqualTo(6);
    }

    /** The Java producer sends new batches behind its retry, and may then lose the retry's response again. */
    @Test
    void retryIsRecognizedAfterItsExpiredProducerHasContinued() {
        cluster.getBroker(1).clientsHaveUniqueSequences = true;
        ByteBuf batch = createBatch(0);
        sendBatch(batch);
        expireProducers();
        assertThat(sendBatch(createBatch(1)).baseOffset).isEqualTo(1);

        assertThat(sendBatch(batch))
                .returns(PartitionError.NONE, result -> result.error)
                .returns(0L, result -> result.baseOffset);
        deleteRecords();
        assertSuccessWithoutOffset(sendBatch(batch));
    }

    @Test
    void retryIsFoundAfterTheNewRowOfItsExpiredProducerWasTruncated() {
        ByteBuf batch = createBatch(0);
        sendBatch(batch);
        expireProducers();
        List.of(2, 3).forEach(id -> cluster.getBroker(id).crash());
        cluster.getBroker(1).appendBatch(createBatch(1), 2);
        cluster.waitUntil(() -> cluster.getBroker(1).getLog().getEndOffset() == 2);
        List.of(2, 3).forEach(id -> cluster.getBroker(id).start());
        cluster.electLeader(2, List.of(2, 3));
        cluster.waitUntil(() -> cluster.getBroker(1).getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.electLeader(1, List.of(1, 2, 3));

        assertThat(sendBatch(batch).baseOffset).isZero();
        assertThat(cluster.getBroker(1).getLog().getEndOffset()).isEqualTo(1);
    }

    @Test
    void expiredProducerDoesNotReturnToAnEarlierEpoch() {
        ByteBuf abandoned = createBatch(0);
        sendBatch(cluster.getBroker(1).createBatch(1, PRODUCER_ID, 1, 0));
        expireProducers();

        assertThat(sendBatch(abandoned).error).isEqualTo(PartitionError.INVALID_PRODUCER_EPOCH);
    }

    /** A protocol limit: a retry and a new batch are the same request once the log has nothing of their producer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchOfAnExpiredProducerIsStoredIfAllItsBatchesAreDeleted(boolean isRetry) {
        cluster.getBroker(1).clientsHaveUniqueSequences = true;
        sendBatch(createBatch(0));
        ByteBuf batch = createBatch(1);
        sendBatch(isRetry ? batch : cluster.getBroker(1).createBatch(7, PRODUCER_ID + 1, 0, 0));
        deleteRecords();
        expireProducers();

        assertThat(sendUntilAccepted(batch).baseOffset).isEqualTo(2);
        assertThat(cluster.getBroker(1).readCommitted()).containsExactly(1L);
    }

    @Test
    void rebuiltReplicaKnowsThatProducersHaveExpired() {
        cluster.commitValues(7);
        deleteRecords();
        ByteBuf batch = createBatch(0);
        sendBatch(batch);
        expireProducers();
        TestBroker nextLeader = cluster.getBroker(3);
        nextLeader.crash();
        nextLeader.fileSystem.wipeDisk();
        nextLeader.start();
        cluster.publishImage();
        cluster.waitForCatchUp(3);
        cluster.electLeader(3, List.of(1, 2, 3));

        assertThat(sendBatch(batch).baseOffset).isEqualTo(1);
    }

    @Test
    void expiredProducerThatRestartsItsSequencesIsStored() {
        sendBatch(createBatch(0));
        expireProducers();

        assertThat(sendBatch(createBatch(0)).baseOffset).isEqualTo(1);
    }

    @Test
    void expiredProducerContinuesIfItsBatchesAreDeleted() {
        sendBatch(createBatch(0));
        deleteRecords();
        expireProducers();

        assertThat(sendUntilAccepted(createBatch(1)).baseOffset).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_000, 300_000})
    void unknownProducersContinueWithAnyBackoff(long backoffMs) {
        List<AppendResult> results = new ArrayList<>();
        for (int attempt = 0; attempt < DuplicateDetector.REQUIRED_ATTEMPT_COUNT; attempt++) {
            results.clear();
            for (long producerId = 0; producerId < 10; producerId++) {
                results.add(cluster.getBroker(1).append(producerId, producerId, 0, 7));
            }
            cluster.scheduler.runForMs(backoffMs);
        }

        assertThat(results).allMatch(result -> result.error == PartitionError.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storedRetrySucceedsAlthoughTheTopicRulesNowForbidIt(boolean isExpired) {
        ByteBuf batch = createBatch(0);
        sendBatch(batch);
        if (isExpired) {
            expireProducers();
        }
        cluster.getBroker(1).batchesViolateTopicRules = true;

        assertThat(sendBatch(batch).baseOffset).isZero();
        assertThat(sendBatch(createBatch(1)).error).isEqualTo(PartitionError.TOPIC_RULE_VIOLATED);
    }

    @Test
    void nextBatchOfAnExpiredProducerIsAcceptedAtTheFirstAttempt() {
        sendBatch(createBatch(0));
        expireProducers();

        assertThat(sendBatch(createBatch(1)).error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void batchOfAnExpiredProducerDoesNotOvertakeItsPredecessor() {
        sendBatch(createBatch(0));
        expireProducers();

        assertThat(sendBatch(createBatch(2)).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    /** A partition runs one search at a time, so a read for each returning producer would delay all of them. */
    @Test
    void newBatchOfAnExpiredProducerReadsNothingFromALargeLog() {
        for (int megabyteCount = 0; megabyteCount < 20; megabyteCount++) {
            cluster.commitValues(LongStream.range(0, 5_000).toArray());
        }
        sendBatch(createBatch(0));
        expireProducers();
        cluster.getBroker(1).setReadsStalled(true);

        assertThat(sendUntilAccepted(createBatch(1)).error).isEqualTo(PartitionError.NONE);
    }

    /** Sarama 1.50 can hang after two rejections. */
    @Test
    void expiredProducerWhoseBatchesAreDeletedIsAcceptedAtTheFirstAttempt() {
        sendBatch(createBatch(0));
        deleteRecords();
        ProducerTables.evictProducers(cluster.getBroker(1));

        assertThat(sendBatch(createBatch(1)).error).isEqualTo(PartitionError.NONE);
    }

    private static void assertSuccessWithoutOffset(AppendResult result) {
        assertThat(result.error).isEqualTo(PartitionError.NONE);
        assertThat(result.baseOffset).isEqualTo(AppendCallback.UNKNOWN_OFFSET);
    }

    private void useLogAppendTime() {
        cluster.topicConfig = TopicConfig.create(Map.of("message.timestamp.type", "LogAppendTime"), Map.of());
        cluster.publishImage();
    }

    private void deleteRecords() {
        TestBroker leader = cluster.getBroker(cluster.leader);
        leader.execute(() ->
                leader.getPartition().advanceLogStartOffset(leader.getLog().getCommittedOffset(), 5_000, _ -> {}));
        cluster.scheduler.runForMs(2_000);
    }

    private void expireProducers() {
        cluster.scheduler.runForMs(TimeUnit.SECONDS.toMillis(10));
        ProducerTables.forgetProducers(cluster.getBroker(1));
        assertThat(cluster.getBroker(1).getLog().getProducerHistory().containsProducer(PRODUCER_ID))
                .isFalse();
    }

    private ByteBuf createBatch(int sequence) {
        ByteBuf batch = cluster.getBroker(1).createBatch(sequence, PRODUCER_ID, 0, sequence);
        long timestampMs = RecordBatches.getMaxTimestamp(batch, 0);
        RecordBatches.setAttributesAndMaxTimestamp(
                batch.setLong(BASE_TIMESTAMP_INDEX, timestampMs), 0, (short) 0, timestampMs);
        return batch;
    }

    private AppendResult sendBatch(ByteBuf batch) {
        return cluster.waitForResult(cluster.getBroker(cluster.leader).appendBatch(batch.copy(), 1));
    }

    private AppendResult sendUntilAccepted(ByteBuf batch) {
        AppendResult result = sendBatch(batch);
        for (int attempt = 1;
                attempt < DuplicateDetector.REQUIRED_ATTEMPT_COUNT && result.error != PartitionError.NONE;
                attempt++) {
            result = sendBatch(batch);
        }
        return result;
    }
}
