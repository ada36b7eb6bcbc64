package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories that send the same requests and need opposite results. */
class AmbiguousBatchTest {
    private static final long PRODUCER_ID = 42;
    private static final int BASE_TIMESTAMP_INDEX = 27;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    /** A protocol limit: new, equal records in a new producer epoch look like a renumbered batch. */
    @Test
    void equalRecordsInANewProducerEpochAreStored() {
        sendBatch(leader.createBatch(1, PRODUCER_ID, 0, 0));

        assertThat(sendBatch(leader.createBatch(1, PRODUCER_ID, 1, 0)).baseOffset)
                .isEqualTo(1);
        assertThat(leader.readCommitted()).containsExactly(1L, 1L);
    }

    /** A protocol limit: a batch that is renumbered in a new producer epoch looks like new, equal records. */
    @Test
    void batchThatIsRenumberedAfterAnUnknownOutcomeIsStoredTwice() {
        ByteBuf renumbered = leader.createBatch(1, PRODUCER_ID, 1, 0);
        sendUntilTimeout(leader.createBatch(1, PRODUCER_ID, 0, 0));

        assertThat(sendBatch(renumbered).baseOffset).isEqualTo(1);
        assertThat(leader.readCommitted()).containsExactly(1L, 1L);
    }

    @Test
    void timedOutBatchOfAnIdempotentProducerIsNotStoredAfterLaterOnes() {
        ByteBuf delayed = leader.createBatch(1, PRODUCER_ID, 0, 0);
        cluster.waitForResult(leader.append(2, PRODUCER_ID, 1, 0, 2));

        assertThat(sendBatch(delayed).error).isEqualTo(PartitionError.INVALID_PRODUCER_EPOCH);
        assertThat(leader.readCommitted()).containsExactly(2L);
    }

    /**
     * A protocol limit. Connection 1 is an earlier one of the same producer, or belongs to another producer that sends
     * later.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchesWithoutIdempotenceOnTwoConnectionsAreStoredInArrivalOrder(boolean isTimedOutSend) {
        ByteBuf delayed = leader.createBatch(1, RecordBatches.NO_PRODUCER_ID, -1, -1);
        cluster.scheduler.runForMs(31_000);
        cluster.waitForResult(leader.appendFromClient(2, 2));
        sendBatch(isTimedOutSend ? delayed : leader.createBatch(1, RecordBatches.NO_PRODUCER_ID, -1, -1));

        assertThat(leader.readCommitted()).containsExactly(2L, 1L);
    }

    @Test
    void equalRecordAfterARestartOfTheSequenceIsASequenceErrorIfRetriesKeepTheirTimestamps() {
        leader.clientsKeepTimestamps = true;
        ByteBuf first = leader.createBatch(1, PRODUCER_ID, 0, 0);
        sendBatch(first);

        assertThat(sendBatch(first).baseOffset).isZero();
        assertThat(sendBatch(first.copy().setByte(TestBroker.BATCH_SIZE - 1, 1)).baseOffset)
                .isZero();
        assertThat(sendBatch(first.setLong(BASE_TIMESTAMP_INDEX, 60_000)).error)
                .isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    /** A protocol limit: a retry with new timestamps looks like equal records under a reused sequence. */
    @Test
    void retryWithNewTimestampsGetsTheOldOffset() {
        ByteBuf batch = leader.createBatch(1, PRODUCER_ID, 0, 0);
        sendUntilTimeout(batch);

        assertThat(sendBatch(batch.setLong(BASE_TIMESTAMP_INDEX, 60_000)).baseOffset)
                .isZero();
        assertThat(leader.readCommitted()).containsExactly(1L);
    }

    /** A protocol limit: equal records under a reused sequence look like a retry with new timestamps. */
    @Test
    void equalRecordAfterARestartOfTheSequenceGetsTheOldOffsetIfRetriesMayHaveNewTimestamps() {
        sendBatch(leader.createBatch(1, PRODUCER_ID, 0, 0));
        ByteBuf later = leader.createBatch(1, PRODUCER_ID, 0, 0).setLong(BASE_TIMESTAMP_INDEX, 60_000);

        assertThat(sendBatch(later).baseOffset).isZero();
        assertThat(leader.readCommitted()).containsExactly(1L);
    }

    @Test
    void restartOfTheSequenceAfterSeveralBatchesIsASequenceError() {
        ByteBuf first = leader.createBatch(1, PRODUCER_ID, 0, 0);
        sendBatch(first);
        sendBatch(leader.createBatch(1, PRODUCER_ID, 0, 1));

        assertThat(sendBatch(first).baseOffset).isZero();
        assertThat(sendBatch(first.setLong(BASE_TIMESTAMP_INDEX, 60_000)).error)
                .isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void abandonedBatchDoesNotDelayALaterOne() {
        storeAbandonedBatch();
        TestBroker.AppendResult result = leader.appendFromClient(2, 1);
        cluster.scheduler.runForMs(20);

        assertThat(result.baseOffset).isEqualTo(1);
    }

    @Test
    void newBatchThatIsIdenticalToAnAbandonedOneKeepsItsOrder() {
        ByteBuf batch = storeAbandonedBatch();
        cluster.waitForResult(leader.appendFromClient(2, 1));
        sendBatch(batch);

        assertThat(leader.readCommitted()).containsExactly(1L, 2L, 1L);
    }

    /** The batch fails after its append, and its client does not retry it. */
    private ByteBuf storeAbandonedBatch() {
        leader.clientsReverseRetries = true;
        ByteBuf batch = leader.createBatch(1, RecordBatches.NO_PRODUCER_ID, -1, -1);
        sendUntilTimeout(batch);
        return batch;
    }

    /** The batch fails after its append, and commits later. */
    private void sendUntilTimeout(ByteBuf batch) {
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(true));
        TestBroker.AppendResult result = leader.appendBatch(batch.copy(), 1);
        cluster.scheduler.runForMs(31_000);
        assertThat(result.error).isNotNull().isNotEqualTo(PartitionError.NONE);
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(false));
        cluster.scheduler.runForMs(30_000);
    }

    private TestBroker.AppendResult sendBatch(ByteBuf batch) {
        return cluster.waitForResult(leader.appendBatch(batch.copy(), 1));
    }
}
