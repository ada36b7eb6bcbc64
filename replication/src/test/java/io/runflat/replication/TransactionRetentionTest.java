package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ControlBatches;
import io.runflat.common.RecordBatches;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.PartitionLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The {@code retention.bytes} of a {@code compact,delete} log count neither open nor aborted transactions. The limit is
 * 100 batches.
 */
class TransactionRetentionTest {
    private static final long PRODUCER_ID = TransactionalProducerIds.createId(0, 1);
    private static final int LONG_LAG_MS = 1_000_000;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);
    private final List<TestBroker> replicas = List.of(leader, cluster.getBroker(2), cluster.getBroker(3));

    @ParameterizedTest
    @ValueSource(ints = {0, LONG_LAG_MS})
    void openTransactionDeletesNothingAfterAnElection(int minLagMs) {
        configureTopic(minLagMs, Map.of());
        commitKeys(0, 70);
        appendTransaction(1_000, 1_150);
        cluster.repeatElection(1);

        assertAbortKeepsAllRecords();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, LONG_LAG_MS})
    void openTransactionDeletesNothingAfterAChangeOfSettings(int minLagMs) {
        configureTopic(minLagMs, Map.of());
        commitKeys(0, 70);
        appendTransaction(1_000, 1_150);
        configureTopic(minLagMs, Map.of("max.message.bytes", "100000"));

        assertAbortKeepsAllRecords();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void committedTransactionWithinTheMinimumLagCounts(boolean hasElection) {
        configureTopic(LONG_LAG_MS, Map.of());
        commitKeys(0, 70);
        appendTransaction(1_000, 1_150);
        cluster.repeatElection(hasElection ? 1 : 0);
        cluster.scheduler.runForMs(20_000);
        assertThat(leader.getLog().getStartOffset()).isZero();

        endTransaction(true);
        cluster.scheduler.runForMs(20_000);
        assertThat(leader.getLog().getStartOffset()).isBetween(70L, 122L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, LONG_LAG_MS})
    void recordsBelowAnOpenTransactionCount(int minLagMs) {
        configureTopic(minLagMs, Map.of("retention.bytes", "-1"));
        commitKeys(0, 200);
        appendTransaction(1_000, 1_150);
        cluster.repeatElection(1);
        configureTopic(minLagMs, Map.of());
        cluster.scheduler.runForMs(20_000);

        assertThat(leader.getLog().getStartOffset()).isBetween(60L, 100L);
    }

    private void assertAbortKeepsAllRecords() {
        cluster.scheduler.runForMs(20_000);
        endTransaction(false);
        cluster.scheduler.runForMs(20_000);
        assertThat(replicas).map(broker -> broker.getLog().getStartOffset()).containsOnly(0L);
    }

    private void configureTopic(int minLagMs, Map<String, String> overrides) {
        replicas.forEach(broker -> broker.renewsLease = true);
        Map<String, String> settings = new HashMap<>(Map.of(
                "cleanup.policy", "compact,delete",
                "segment.bytes", "4096",
                "retention.bytes", "20000",
                "min.compaction.lag.ms", Integer.toString(minLagMs)));
        settings.putAll(overrides);
        cluster.topicConfig = TopicConfig.create(settings, Map.of());
        cluster.publishImage();
        cluster.scheduler.runForMs(2_000);
    }

    private void commitKeys(int firstKey, int endKey) {
        cluster.commitValues(IntStream.range(firstKey, endKey)
                .mapToLong(key -> encodeRecord(key, 0))
                .toArray());
    }

    private void appendTransaction(int firstKey, int endKey) {
        for (int key = firstKey; key < endKey; key++) {
            ByteBuf batch = leader.createBatch(encodeRecord(key, 0), PRODUCER_ID, 0, key - firstKey);
            RecordBatches.setAttributesAndMaxTimestamp(batch, 0, RecordBatches.TRANSACTIONAL_FLAG, 0);
            appendToLog(batch);
        }
        commitKeys(0, 1);
    }

    private void endTransaction(boolean isCommit) {
        long firstOffset = leader.getLog()
                .getTransactionHistory()
                .findProducer(PRODUCER_ID)
                .firstOffset();
        appendToLog(ControlBatches.writeBatch(Unpooled.buffer(), PRODUCER_ID, (short) 0, isCommit, 1, firstOffset, 0));
        commitKeys(0, 1);
    }

    private void appendToLog(ByteBuf batch) {
        PartitionLog log = leader.getLog();
        RecordBatches.setPosition(batch, 0, log.getEndEpoch(), log.getEndOffset());
        log.appendBatch(batch, 0, batch.readableBytes());
    }
}
