package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.TopicConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Broker 3 wins a forced election. Broker 2 rejoins the ISR from the discarded history, which appended further records and then
 * raised the log start, as the group log does after a snapshot.
 */
class DiscardedLogStartTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @Test
    void forcedLeaderKeepsTheRecordsBelowADiscardedLogStart() {
        commitRange(0, 10);
        discardDeletion(5);

        assertThat(third.readCommitted()).isEqualTo(listValues(0, 10));
    }

    @Test
    void nextLeaderKeepsTheRecordsBelowADiscardedLogStart() {
        commitRange(0, 10);
        discardDeletion(5);
        cluster.electLeader(2, List.of(2, 3));
        cluster.waitForCatchUp(3);

        assertThat(second.readCommitted()).isEqualTo(listValues(0, 10));
    }

    /** Broker 2 has removed the segments and epoch markers of the deleted records, and has its first batch only on disk. */
    @Test
    void restartedFollowerRestoresDeletedSegmentsAndEpochs() {
        cluster.topicConfig = TopicConfig.create(Map.of("segment.bytes", "4096"), Map.of());
        cluster.publishImage();
        for (int offset = 0; offset < 2_000; offset += 20) {
            commitRange(offset, offset + 20);
            cluster.repeatElection(1);
        }
        stopThird();
        commitRange(2_000, 3_000);
        deleteRecords(1_900);
        assertThat(second.getLog().getEpochHistory().findEpochEnd(0)).isNull();
        restartSecond();
        forceElectionOfThird();
        restartSecond();

        assertThat(second.getLog().getRanges().isComplete()).isTrue();
        assertThat(second.readCommitted()).isEqualTo(listValues(0, 2_000));
    }

    @Test
    void compactedFollowerRestoresTheDeletedKeys() {
        cluster.replicas.forEach(brokerId -> cluster.getBroker(brokerId).renewsLease = true);
        cluster.topicConfig =
                TopicConfig.create(Map.of("cleanup.policy", "compact,delete", "segment.ms", "500"), Map.of());
        cluster.publishImage();
        long[] records =
                LongStream.range(0, 100).map(key -> encodeRecord((int) key, 1)).toArray();
        cluster.commitValues(records);
        cluster.waitUntil(() -> second.getLog().getRanges().getCompactedEndOffset() > 50);
        stopThird();
        deleteRecords(50);
        forceElectionOfThird();

        assertThat(second.getLog().getRanges().isComplete()).isTrue();
        assertThat(second.readCommitted())
                .isEqualTo(LongStream.of(records).boxed().toList());
    }

    /** No replica has the deleted records, so a lower log start would make them a lost range. */
    @Test
    void incompleteLeaderAdoptsTheDeletionOfItsAbsentOffsets() {
        commitRangeThatThirdSkips();
        deleteRecords(5);
        forceElectionOfThird();

        assertThat(third.readCommitted()).isEqualTo(listValues(5, 10));
        assertThat(second.readCommitted()).isEqualTo(listValues(5, 10));
    }

    /** Otherwise a replica that has missed the deletion could supply the leader, but not broker 2. */
    @Test
    void incompleteLeaderAdoptsTheDeletionWithoutABackfill() {
        commitRangeThatThirdSkips();
        deleteRecords(5);
        second.fenced = true;
        forceElectionOfThird();

        assertThat(third.getLog().getStartOffset()).isEqualTo(5);
        assertThat(second.getLog().getStartOffset()).isEqualTo(5);
    }

    private void commitRangeThatThirdSkips() {
        cluster.waitForCatchUp(3);
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        commitRange(0, 10);
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1_000, 0);
        stopThird();
        cluster.network.unblockAllLinks();
    }

    private void discardDeletion(long startOffset) {
        stopThird();
        commitRange(10, 20);
        deleteRecords(startOffset);
        forceElectionOfThird();
    }

    private void stopThird() {
        cluster.waitUntil(
                () -> third.getLog().getDurableOffset() == first.getLog().getEndOffset());
        third.crash();
        cluster.commitIsr(1, 2);
    }

    private void restartSecond() {
        second.crash();
        second.start();
        cluster.publishImage();
    }

    private void deleteRecords(long startOffset) {
        List<PartitionError> results = new ArrayList<>();
        first.execute(() -> first.getPartition().advanceLogStartOffset(startOffset, 5_000, results::add));
        cluster.waitUntil(() -> !results.isEmpty());
        assertThat(results).containsExactly(PartitionError.NONE);
    }

    private void forceElectionOfThird() {
        first.crash();
        third.start();
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3));
        cluster.waitUntil(() -> second.getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.commitIsr(3, 2);
        cluster.waitForCatchUp(2);
        cluster.scheduler.runForMs(10_000);
    }

    private void commitRange(long startValue, long endValue) {
        cluster.commitValues(LongStream.range(startValue, endValue).toArray());
    }

    private static List<Long> listValues(long startValue, long endValue) {
        return LongStream.range(startValue, endValue).boxed().toList();
    }
}
