package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.replication.admission.AdmissionRules;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs. In each, another client sends the same requests and needs the opposite result. */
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
    @ExpectedToFail(value = "reversed-retries", withExceptions = AssertionError.class)
    void batchesThatAreRefusedForTooFewReplicasKeepTheirOrder() {
        leader.clientsReverseRetries = true;
        leader.grantLease(60_000);
        List<ByteBuf> batches = List.of(
                leader.createBatch(1, RecordBatches.NO_PRODUCER_ID, -1, -1),
                leader.createBatch(2, RecordBatches.NO_PRODUCER_ID, -1, -1));
        cluster.commitIsr(1);
        batches.forEach(this::sendBatch);
        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runForMs(100);
        batches.reversed().forEach(this::sendBatch);

        assertThat(leader.readCommitted()).containsExactly(1L, 2L);
    }

    private TestBroker.AppendResult sendBatch(ByteBuf batch) {
        return cluster.waitForResult(leader.appendBatch(batch.copy(), 1));
    }
}
