package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.replication.admission.AdmissionRules;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In each test that is expected to fail, another client sends the same requests and needs the opposite result. */
class AmbiguousBatchTest {
    private static final long PRODUCER_ID = 42;
    private static final int BASE_TIMESTAMP_INDEX = 27;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    /** librdkafka reports the first batch as delivered when the second succeeds. */
    @Test
    @ExpectedToFail(value = "missing-first-batch", withExceptions = AssertionError.class)
    void secondBatchOfANewProducerIsNotStoredWithoutTheFirst() {
        for (int attempt = 0; attempt < AdmissionRules.REQUIRED_ATTEMPT_COUNT; attempt++) {
            sendBatch(leader.createBatch(2, PRODUCER_ID, 0, 1));
        }

        assertThat(leader.readCommitted()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "renumbered-batch", withExceptions = AssertionError.class)
    void batchThatIsRenumberedInANewProducerEpochIsStoredOnce() {
        sendBatch(leader.createBatch(1, PRODUCER_ID, 0, 0));
        sendBatch(leader.createBatch(1, PRODUCER_ID, 1, 0));

        assertThat(leader.readCommitted()).containsExactly(1L);
    }

    @Test
    @ExpectedToFail(value = "restarted-sequence", withExceptions = AssertionError.class)
    void equalRecordAfterARestartOfTheSequenceIsNotAcknowledgedAtTheOldOffset() {
        sendBatch(leader.createBatch(1, PRODUCER_ID, 0, 0));
        ByteBuf later = leader.createBatch(1, PRODUCER_ID, 0, 0).setLong(BASE_TIMESTAMP_INDEX, 60_000);

        assertThat(sendBatch(later).baseOffset).isNotZero();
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
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(true));
        TestBroker.AppendResult result = leader.appendBatch(batch.copy(), 1);
        cluster.scheduler.runForMs(31_000);
        assertThat(result.error).isNotNull().isNotEqualTo(PartitionError.NONE);
        List.of(2, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(false));
        cluster.scheduler.runForMs(30_000);
        return batch;
    }

    private TestBroker.AppendResult sendBatch(ByteBuf batch) {
        return cluster.waitForResult(leader.appendBatch(batch.copy(), 1));
    }
}
