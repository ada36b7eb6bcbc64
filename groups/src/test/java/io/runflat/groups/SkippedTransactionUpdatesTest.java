package io.runflat.groups;

import static io.runflat.coordinator.CoordinatorError.NONE;
import static io.runflat.groups.GroupCluster.AUDIT_0;
import static io.runflat.groups.GroupCluster.ORDERS_0;
import static io.runflat.groups.GroupCluster.ORDERS_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.replication.PartitionError;
import io.runflat.replication.transaction.TransactionRequest.ApplyDecision;
import io.runflat.storage.OffsetRange;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The transactions of a coordinator that lacks a part of its log. */
class SkippedTransactionUpdatesTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final FakeLog log = cluster.log;

    @BeforeEach
    void preventTrimming() {
        log.trimError = PartitionError.REQUEST_TIMED_OUT;
        cluster.defaultBrokerSettings = Map.of("offsets.skip.lost.ranges", "true");
    }

    @ParameterizedTest
    @CsvSource({"false, 0, false", "false, 1, false", "true, 0, false", "true, 1, false", "true, 1, true"})
    void commitAfterTheRangeReachesAllItsParticipants(boolean isV2, long lostStartOffset, boolean losesAddition) {
        TestProducer producer = TestProducer.startProducer(cluster, isV2);
        producer.commitTransaction(AUDIT_0);
        producer.commitTransaction(AUDIT_0);
        long lostEndOffset = log.highWatermark;
        cluster.router.unavailablePartitions.add(ORDERS_0);
        producer.addPartitions(ORDERS_0, ORDERS_1);
        lostEndOffset = losesAddition ? log.highWatermark : lostEndOffset;
        ProducerEpoch epoch = producer.epoch;
        assertThat(producer.endTransaction(true)).isEqualTo(NONE);

        skipRange(new OffsetRange(lostStartOffset, lostEndOffset));
        cluster.router.unavailablePartitions.clear();
        cluster.runForMs(100);

        assertThat(cluster.router.getDecisions(ORDERS_0))
                .containsExactly(new ApplyDecision(
                        epoch.producerId(),
                        epoch.epoch(),
                        producer.epoch.epoch(),
                        3,
                        true,
                        isV2,
                        log.getInfo().leaderEpoch()));
    }

    @Test
    void decisionWhoseDeliveryIsInTheRangeIsNotRepeated() {
        TestProducer producer = TestProducer.startProducer(cluster, false);
        producer.commitTransaction(ORDERS_0);
        long lostStartOffset = log.highWatermark;
        cluster.runForMs(1_000);
        long lostEndOffset = log.highWatermark;
        producer.addPartitions(ORDERS_0);
        cluster.router.decisions.clear();

        skipRange(new OffsetRange(lostStartOffset, lostEndOffset));

        assertThat(cluster.router.getDecisions(ORDERS_0))
                .extracting(ApplyDecision::isCommit)
                .containsExactly(false);
    }

    @Test
    void replicaThatHasAppliedTheRangeContinuesFromTheStateOfTheSkippingCoordinator() {
        TestProducer.startProducer(cluster, true).commitTransaction(AUDIT_0);
        cluster.runForMs(1_000);
        skipRange(new OffsetRange(1, log.highWatermark));
        TestProducer successor = TestProducer.startProducer(cluster, true);
        cluster.router.unavailablePartitions.add(ORDERS_0);
        successor.commitTransaction(ORDERS_0);

        cluster.moveCoordinator(0);
        cluster.router.unavailablePartitions.clear();
        cluster.runForMs(100);

        assertThat(cluster.router.getDecisions(ORDERS_0))
                .extracting(ApplyDecision::isCommit)
                .containsExactly(true);
        successor.commitTransaction(ORDERS_0);
    }

    /** The skipping coordinator has told the participants that their transaction is orphaned. */
    @Test
    void replicaThatHasAppliedTheRangeFencesItsProducers() {
        TestProducer producer = TestProducer.startProducer(cluster, true);
        producer.addPartitions(ORDERS_0);
        skipRange(new OffsetRange(0, log.highWatermark));

        cluster.moveCoordinator(0);

        assertThat(producer.endTransaction(true)).isEqualTo(CoordinatorError.PRODUCER_FENCED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void untrimmedSnapshotDoesNotHideTheLoss(boolean isV2) {
        TestProducer producer = TestProducer.startProducer(cluster, isV2);
        producer.addPartitions(ORDERS_0);
        long lostStartOffset = log.highWatermark;
        producer.addPartitions(ORDERS_1);
        long lostEndOffset = log.highWatermark;
        for (int offset = 0; offset < GroupCluster.SNAPSHOT_MIN_BYTES / 64; offset++) {
            cluster.commitOffset(AUDIT_0, offset);
        }

        skipRange(new OffsetRange(lostStartOffset, lostEndOffset));

        assertThat(producer.endTransaction(true)).isEqualTo(CoordinatorError.PRODUCER_FENCED);
    }

    /** Only the new coordinator lacks {@code range}, because the other replicas have applied it. */
    private void skipRange(OffsetRange range) {
        int brokerId = cluster.addBroker();
        log.replicas.get(brokerId).lostRange = range;
        cluster.moveCoordinator(brokerId);
        cluster.runForMs(2_000);
    }
}
