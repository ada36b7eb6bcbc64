package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.replication.TestBroker.AppendResult;
import io.runflat.replication.admission.DuplicateDetector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client without idempotence retries batches 1 to 3, which were rejected for too few replicas, in another order. */
class RetryOrderTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);
    private final Map<Long, ByteBuf> batches = new HashMap<>();
    private long connectionId = 1;

    @BeforeEach
    void rejectBatches() {
        leader.clientsReverseRetries = true;
        leader.grantLease(60_000);
        cluster.commitIsr(1);
        assertThat(sendBatches(1, 2, 3)).doesNotContain(PartitionError.NONE);
    }

    @Test
    void pipelinedRetriesAreStoredInTheirOriginalOrder() {
        restoreIsr();

        assertThat(sendBatches(3, 2, 1, 4)).containsOnly(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void orderOutlastsFurtherRejections() {
        cluster.scheduler.runForMs(1_000);
        sendBatches(3, 2, 1, 4);
        for (int attempt = 0; attempt < 10; attempt++) {
            cluster.scheduler.runForMs(1_000);
            assertThat(sendBatches(4)).containsOnly(PartitionError.NOT_ENOUGH_REPLICAS);
        }
        restoreIsr();
        assertThat(sendBatches(4)).containsOnly(PartitionError.EARLIER_BATCH_REJECTED);
        sendBatches(4, 3, 2, 1);

        assertThat(leader.readCommitted()).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void retryIsRejectedUntilItsPredecessorsAreStored() {
        restoreIsr();
        assertThat(sendBatches(3)).containsOnly(PartitionError.EARLIER_BATCH_REJECTED);
        assertThat(sendBatches(2)).containsOnly(PartitionError.EARLIER_BATCH_REJECTED);
        LongStream.of(1, 2, 3).forEach(this::sendBatches);

        assertThat(leader.readCommitted()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void retryDoesNotPassAPredecessorWhoseBackoffHasNotEnded() {
        restoreIsr();
        for (int attempt = 0; attempt < 2 * DuplicateDetector.REQUIRED_ATTEMPT_COUNT; attempt++) {
            assertThat(sendBatches(3)).containsOnly(PartitionError.EARLIER_BATCH_REJECTED);
        }
        sendBatches(3, 2, 1);

        assertThat(leader.readCommitted()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void retriesPassAnAbandonedBatchInOrder() {
        restoreIsr();
        cluster.scheduler.runForMs(RejectionHistory.RETRY_TIMEOUT_MS);
        for (int attempt = 1; attempt < DuplicateDetector.REQUIRED_ATTEMPT_COUNT; attempt++) {
            assertThat(sendBatches(3)).containsOnly(PartitionError.EARLIER_BATCH_REJECTED);
        }

        assertThat(sendBatches(3, 2, 4)).containsOnly(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(2L, 3L, 4L);
    }

    @Test
    void newBatchDoesNotPassRetriesThatWaitForAnAbandonedBatch() {
        restoreIsr();

        assertThat(sendBatches(3, 2, 4, 5)).containsOnly(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(2L, 3L, 4L, 5L);
    }

    @Test
    void clientWithoutRetriesContinuesAtOnce() {
        restoreIsr();

        assertThat(sendBatches(4, 5)).containsOnly(PartitionError.NONE);
    }

    /** The response to batch 1 follows that to batch 2, so batch 2 cannot wait until it is written. */
    @Test
    void retryDoesNotWaitForAPredecessorThatIsRejectedPermanently() {
        restoreIsr();
        leader.writesResponsesInOrder = true;
        AppendResult second = leader.appendBatch(batches.get(2L).copy(), connectionId);
        cluster.scheduler.runForMs(5);
        leader.forbiddenBatch = batches.get(1L).copy();
        AppendResult first = leader.appendBatch(leader.forbiddenBatch, connectionId);
        cluster.scheduler.runForMs(500);

        assertThat(first.error).isEqualTo(PartitionError.TOPIC_RULE_VIOLATED);
        assertThat(second.error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void retryOfAnAppendedBatchKeepsItsOrder() {
        restoreIsr();
        sendBatches(1, 2, 3);
        List.of(2, 3).forEach(brokerId -> cluster.getBroker(brokerId).setDiskStalled(true));
        batches.put(4L, leader.createBatch(4, RecordBatches.NO_PRODUCER_ID, -1, -1));
        AppendResult appended = leader.appendBatch(batches.get(4L).copy(), connectionId);
        cluster.scheduler.runForMs(10);
        cluster.commitIsr(1);
        assertThat(cluster.waitForResult(appended).error).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
        assertThat(sendBatches(5, 6)).containsOnly(PartitionError.NOT_ENOUGH_REPLICAS);
        List.of(2, 3).forEach(brokerId -> cluster.getBroker(brokerId).setDiskStalled(false));
        restoreIsr();

        assertThat(sendBatches(6, 4, 5)).containsOnly(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(1L, 2L, 3L, 4L, 4L, 5L, 6L);
    }

    @Test
    void retriesOnAnotherConnectionKeepTheirOrder() {
        restoreIsr();
        connectionId++;
        sendBatches(3, 2, 1);

        assertThat(leader.readCommitted()).containsExactly(1L, 2L, 3L);
    }

    /**
     * A protocol limit. The broker receives the same requests whether the client retries two batches that a broken
     * connection lost, or sends two new ones.
     */
    @ParameterizedTest
    @CsvSource({"5,4", "4,5"})
    void batchesThatNoBrokerHasSeenAreStoredInTheOrderOfArrival(long firstValue, long secondValue) {
        restoreIsr();
        connectionId++;

        assertThat(sendBatches(firstValue, secondValue)).containsOnly(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(firstValue, secondValue);
    }

    @Test
    void retriesOnAnotherConnectionDoNotWaitForAStoredBatch() {
        restoreIsr();
        sendBatches(1);
        connectionId++;

        assertThat(sendBatches(3, 2)).containsOnly(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(1L, 2L, 3L);
    }

    private void restoreIsr() {
        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runForMs(100);
    }

    /** All batches are in flight together. */
    private List<PartitionError> sendBatches(long... values) {
        List<AppendResult> results = LongStream.of(values)
                .mapToObj(value -> batches.computeIfAbsent(
                        value, _ -> leader.createBatch(value, RecordBatches.NO_PRODUCER_ID, -1, -1)))
                .map(batch -> leader.appendBatch(batch.copy(), connectionId))
                .toList();
        return results.stream()
                .map(result -> cluster.waitForResult(result).error)
                .toList();
    }
}
