package io.runflat.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.replication.PartitionError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that the checks fail on histories that break a promise. */
class HistoryCheckerTest {
    private static final PartitionId PARTITION = new PartitionId(new TopicId(1, 1), 0);

    private final HistoryChecker history = new HistoryChecker();
    private final BatchStream stream = new BatchStream(PARTITION, RecordBatches.NO_PRODUCER_ID);

    @Test
    void rejectsAcknowledgmentWithOneDurableCopy() {
        ProducedBatch batch = createBatch(1);

        assertThatThrownBy(() -> acknowledgeBatch(batch, 0)).hasMessageStartingWith("P6");
    }

    @Test
    void rejectsDuplicate() {
        ProducedBatch batch = createBatch(2);
        acknowledgeBatch(batch, 0);

        assertThatThrownBy(() -> acknowledgeBatch(batch, 2)).hasMessageStartingWith("P3");
    }

    @Test
    void rejectsOverwrittenOffset() {
        acknowledgeBatch(createBatch(2), 0);

        assertThatThrownBy(() -> acknowledgeBatch(createBatch(2), 1)).hasMessageStartingWith("P1");
    }

    @Test
    void rejectsReordering() {
        ProducedBatch first = createBatch(2);
        acknowledgeBatch(createBatch(2), 0);

        assertThatThrownBy(() -> acknowledgeBatch(first, 2)).hasMessageContaining("reordered");
    }

    @Test
    void rejectsImplicitAcknowledgmentOfMissingBatch() {
        acknowledgeBatch(createBatch(2), 0);
        history.recordImplicitAcknowledgment(createBatch(2));
        acknowledgeBatch(createBatch(2), 2);

        assertThatThrownBy(history::checkImplicitAcknowledgments).hasMessageStartingWith("P1");
    }

    @Test
    void rejectsCommitOfRefusedBatch() {
        ProducedBatch batch = createBatch(2);
        history.recordAppendResult(batch, PartitionError.NOT_ENOUGH_REPLICAS, -1);

        assertThatThrownBy(() -> acknowledgeBatch(batch, 0)).hasMessageContaining("refused");
    }

    @Test
    void findsBatchIdWhereverABlockBoundarySplitsTheBatch() {
        createBatch(0);
        ProducedBatch batch = createBatch(0);
        for (int split = 0; split < batch.bytes.length; split++) {
            List<Integer> batchIds = new ArrayList<>();
            BatchEncoding.findBatchIds(Arrays.copyOfRange(batch.bytes, 0, split), batchIds::add);
            BatchEncoding.findBatchIds(Arrays.copyOfRange(batch.bytes, split, batch.bytes.length), batchIds::add);

            assertThat(batchIds).as("split at %d", split).containsOnly(batch.id);
        }
    }

    /** The batch has two records. */
    private ProducedBatch createBatch(int durableCopyCount) {
        ProducedBatch batch = history.createBatch(stream, 2, 10, 0);
        for (int brokerId = 1; brokerId <= durableCopyCount; brokerId++) {
            history.recordDurableBlock(brokerId, batch.bytes);
        }
        return batch;
    }

    private void acknowledgeBatch(ProducedBatch batch, long offset) {
        history.recordAppendResult(batch, PartitionError.NONE, offset);
    }
}
