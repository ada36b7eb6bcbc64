package io.runflat.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.TopicConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that the checks fail on histories that break a promise. */
class HistoryCheckerTest {
    private static final long RETENTION_MS = 1_000;
    private static final PartitionId PARTITION = new PartitionId(new TopicId(1, 1), 0);

    private long nowMs;
    private final HistoryChecker history = new HistoryChecker(() -> nowMs);
    private final DeletionChecker deletions = new DeletionChecker(history, () -> nowMs);
    private final BatchStream stream = history.createStream("topic", 0, "producer");

    @BeforeEach
    void registerTopic() {
        history.registerTopic(PARTITION.topicId(), "topic", 1);
    }

    @Test
    void rejectsAcknowledgmentWithOneDurableCopy() {
        ProducedBatch batch = createBatch(1);

        assertThatThrownBy(() -> acknowledgeBatch(batch, 0)).hasMessageStartingWith("P6");
    }

    @Test
    void rejectsDuplicateOfIdempotentBatch() {
        stream.startEpoch(1, (short) 0);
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
    void rejectsReorderingOnOneConnection() {
        ProducedBatch first = createBatch(2);
        acknowledgeBatch(createBatch(2), 0);
        acknowledgeBatch(first, 2);

        assertThatThrownBy(() -> history.checkCompleteHistory(false)).hasMessageContaining("reordered");
    }

    @Test
    void rejectsReorderingOfSingleAttemptsAcrossConnections() {
        ProducedBatch first = createBatch(2);
        first.lastConnectionId = 2;
        acknowledgeBatch(createBatch(2), 0);
        acknowledgeBatch(first, 2);
        assertThatThrownBy(() -> history.checkCompleteHistory(false)).hasMessageContaining("reordered");

        first.exemptFromBarrier();
        history.checkCompleteHistory(false);
    }

    @Test
    void rejectsOvertakenRetryOnlyIfRetriesKeepOrder() {
        ProducedBatch first = createBatch(2);
        first.recordAttempt(1);
        acknowledgeBatch(createBatch(2), 0);
        acknowledgeBatch(first, 2);

        history.checkCompleteHistory(false);
        assertThatThrownBy(() -> history.checkCompleteHistory(true)).hasMessageContaining("reordered");
    }

    @Test
    void rejectsDuplicateSequenceErrorForMissingBatch() {
        acknowledgeBatch(createBatch(2), 0);
        ProducedBatch missing = createBatch(2);
        acknowledgeBatch(createBatch(2), 2);

        assertThatThrownBy(() -> history.recordProduceResult(missing, Errors.DUPLICATE_SEQUENCE_NUMBER, -1))
                .hasMessageStartingWith("P1");
    }

    @Test
    void permitsDeletionOnlyAfterRetentionTime() {
        setConfig("retention.ms", RETENTION_MS);
        acknowledgeBatch(createBatch(2), 0);
        nowMs = 1;
        acknowledgeBatch(createBatch(2), 2);

        nowMs = RETENTION_MS - 1;
        assertStartOffsetIsRejected(2);
        nowMs = RETENTION_MS;
        deletions.checkStartOffset("broker", PARTITION, 2);
        assertStartOffsetIsRejected(4);
    }

    @Test
    void rejectsDeletionByReplacedSettings() {
        setConfig("retention.ms", RETENTION_MS);
        acknowledgeBatch(createBatch(2), 0);
        nowMs = RETENTION_MS - 1;
        setConfig("retention.ms", -1);
        nowMs = 2 * RETENTION_MS;

        assertStartOffsetIsRejected(2);
    }

    @Test
    void permitsDeletionOnlyAboveRetentionBytes() {
        ProducedBatch first = createBatch(2);
        setConfig("retention.bytes", first.encodings.getLast().length + 1);
        acknowledgeBatch(first, 0);
        acknowledgeBatch(createBatch(2), 2);
        assertStartOffsetIsRejected(2);

        acknowledgeBatch(createBatch(2), 4);
        deletions.checkStartOffset("broker", PARTITION, 2);
    }

    private void setConfig(String name, long value) {
        deletions.recordConfig(PARTITION, TopicConfig.create(Map.of(name, Long.toString(value)), Map.of()));
    }

    private void assertStartOffsetIsRejected(long offset) {
        assertThatThrownBy(() -> deletions.checkStartOffset("broker", PARTITION, offset))
                .hasMessageStartingWith("P1");
    }

    @Test
    void rejectsCommitOfRejectedBatch() {
        ProducedBatch batch = createBatch(2);
        history.recordProduceResult(batch, Errors.NOT_ENOUGH_REPLICAS, -1);

        assertThatThrownBy(() -> acknowledgeBatch(batch, 0)).hasMessageContaining("refused");
    }

    @Test
    void findsBatchIdWhereverABlockBoundarySplitsTheBatch() {
        createBatch(0);
        ProducedBatch batch = createBatch(0);
        for (int split = 0; split < batch.encodings.getLast().length; split++) {
            List<Integer> batchIds = new ArrayList<>();
            BatchEncoding.findBatchIds(Arrays.copyOfRange(batch.encodings.getLast(), 0, split), batchIds::add);
            BatchEncoding.findBatchIds(
                    Arrays.copyOfRange(batch.encodings.getLast(), split, batch.encodings.getLast().length),
                    batchIds::add);

            assertThat(batchIds).as("split at %d", split).containsOnly(batch.id);
        }
    }

    /** The batch has two records. */
    private ProducedBatch createBatch(int durableCopyCount) {
        ProducedBatch batch = history.createBatch(stream, 2, 10, 0, false);
        stream.encodeBatch(batch);
        batch.recordAttempt(1);
        for (int brokerId = 1; brokerId <= durableCopyCount; brokerId++) {
            history.recordDurableBlock(brokerId, batch.encodings.getLast());
        }
        return batch;
    }

    private void acknowledgeBatch(ProducedBatch batch, long offset) {
        history.recordProduceResult(batch, Errors.NONE, offset);
    }
}
