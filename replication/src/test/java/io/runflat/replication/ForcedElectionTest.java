package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.OffsetRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the other replicas keep when a forced leader lacks some of their records. */
class ForcedElectionTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);
    private final TestBroker fourth = cluster.getBroker(4);

    @Test
    void matchingPrefixSuppliesAnIncompleteLeader() throws IOException {
        commitRange(0, 500);
        third.crash();
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.substitutes = List.of(new Substitute(4, 3, Substitute.Role.TEMPORARY));
        cluster.commitIsr(1, 2);
        cluster.waitForCatchUp(4);
        commitRange(500, 510);
        cluster.waitUntil(() -> fourth.getLog().getDurableOffset() == 510);
        fourth.crash();
        cluster.publishImage();
        commitRange(510, 800);
        fourth.start();
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of());
        cluster.waitUntil(() -> findReply(4) != null);
        assertThat(findReply(4).missingRanges()).containsExactly(new OffsetRange(0, 500));

        List.of(first, second).forEach(TestBroker::crash);
        forceElection(4);
        List.of(first, second).forEach(TestBroker::start);
        cluster.publishImage();
        admitSecond();

        assertThat(second.getLog().getRanges().isComplete()).isTrue();
        assertThat(second.readCommitted()).isEqualTo(listValues(0, 510));
        assertThat(fourth.readCommitted()).isEqualTo(listValues(0, 510));
        assertThat(readQuarantine(second)).isEqualTo(listValues(510, 800));
    }

    /** Broker 2 never learned that the last record was acknowledged. */
    @Test
    void recordsAboveTheCommittedOffsetAreQuarantinedToo() throws IOException {
        commitWithoutThird(10, 11);
        cluster.waitUntil(() -> second.getLog().getDurableOffset() == 11);
        second.crash();
        second.start();
        assertThat(second.getLog().getCommittedOffset()).isLessThan(11);

        forceElectionOfThird();
        admitSecond();

        assertThat(second.readCommitted()).isEqualTo(listValues(0, 10));
        assertThat(readQuarantine(second)).containsExactly(10L);
        assertThat(second.directory.getQuarantinedFileCount()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"15, 0, 10", "20, 0, 10", "25, 0, 10", "15, 100, 0", "20, 100, 0", "25, 100, 0"})
    void recordsAreQuarantinedAfterTheLeaderDeletedTheirOffsets(long startOffset, int electionCount, long firstValue)
            throws IOException {
        commitWithoutThird(10, 20);
        cluster.waitUntil(() -> second.getLog().getDurableOffset() == 20);
        second.crash();
        forceElectionOfThird();
        first.start();
        cluster.publishImage();
        cluster.waitUntil(() -> first.getLog() != null && first.getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.commitIsr(3, 1);
        cluster.repeatElection(electionCount);
        commitRange(100, 120);
        third.execute(() -> third.getPartition().advanceLogStartOffset(startOffset, 5_000, _ -> {}));
        cluster.waitUntil(() -> third.getLog().getStartOffset() == startOffset);
        cluster.scheduler.runForMs(1_000);

        second.start();
        cluster.publishImage();
        cluster.waitUntil(() -> second.getLog() != null);
        admitSecond();

        assertThat(readQuarantine(second)).isEqualTo(listValues(firstValue, 20));
    }

    @Test
    void logIsQuarantinedIfItsBrokerIsReplacedBeforeItReturns() throws IOException {
        commitWithoutThird(10, 20);
        second.crash();
        forceElectionOfThird();
        cluster.replicas = List.of(1, 3);

        second.start();
        cluster.publishImage();
        cluster.waitUntil(() -> second.getLog() == null);

        assertThat(readQuarantine(second)).isEqualTo(listValues(0, 20));
    }

    /** Broker 2 has removed the only value that survives the election. */
    @Test
    void prefixIsNotKeptIfItWasCompactedAgainstDiscardedRecords() {
        enableCompaction();
        long oldValue = TestRecordFilter.encodeRecord(1, 1);
        cluster.commitValues(oldValue);
        stopThird();
        cluster.commitValues(LongStream.range(2, 50)
                .map(value -> TestRecordFilter.encodeRecord(1, (int) value))
                .toArray());
        cluster.waitUntil(() -> second.getLog().getRanges().getCompactedEndOffset() > 1);

        forceElectionOfThird();
        admitSecond();

        ByteBuffer value = ByteBuffer.allocate(Long.BYTES);
        cluster.waitUntil(() -> {
            second.getPartition().read(0, 1 << 20, true, (source, index, _, _) -> {
                assertThat(RecordBatches.isGap(source, index)).isFalse();
                value.putLong(0, source.getLong(index + RecordBatches.HEADER_SIZE));
            });
            return value.getLong(0) == oldValue;
        });
    }

    /**
     * The peers have not learned of the election, so they still serve ranges that are clean in the discarded history.
     */
    @Test
    void backfilledRangeIsCompactedAgainstRecordsAtReusedOffsets() {
        enableCompaction();
        cluster.waitForCatchUp(3);
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        commitKeys(0, 100, 1);
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1_000, 0);
        commitKeys(100, 600, 1);
        cluster.scheduler.runForMs(10_000);
        assertThat(first.getLog().getRanges().getCompactedEndOffset()).isGreaterThan(500);

        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3), 3);
        cluster.network.unblockAllLinks();
        cluster.waitUntil(third.getLog().getRanges()::isComplete);
        assertThat(third.readRange(0, 1)).containsExactly(TestRecordFilter.encodeRecord(0, 1));
        cluster.publishImage();
        admitSecond();
        third.renewsLease = true;
        commitKeys(0, 100, TestRecordFilter.TOMBSTONE);
        cluster.scheduler.runForMs(1_000);
        commitKeys(100, 101, 2);
        cluster.scheduler.runForMs(10_000);

        List<Boolean> gapFlags = new ArrayList<>();
        cluster.waitUntil(() -> {
            third.getPartition()
                    .read(0, 1, true, (source, index, _, _) -> gapFlags.add(RecordBatches.isGap(source, index)));
            return !gapFlags.isEmpty();
        });
        assertThat(gapFlags).containsExactly(true);
    }

    /** The backfill copies the newest segment first, and each earlier one must be clean up to its purge offset. */
    @Test
    void purgedRangesAreBackfilledFromAPeerThatMissedTheElection() {
        cluster.replicas = List.of(1, 2);
        cluster.commitIsr(1, 2);
        enableCompaction();
        cluster.isolate(3);
        for (int key = 0; key < 600; key++) {
            commitKeys(key, key + 1, key % 10 == 0 ? TestRecordFilter.TOMBSTONE : 1);
        }
        cluster.scheduler.runUntil(() -> first.getLog().getRanges().getPurgeOffset() > 400, 120_000);
        cluster.replicas = List.of(1, 2, 3);
        cluster.publishImage();
        cluster.waitUntil(() -> third.getLog() != null);
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 100_000, 0);

        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(3, List.of(3), 3);
        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(30_000);

        assertThat(third.getLog().getRanges().listAbsentRanges()).isEmpty();
        assertThat(third.getLog().getRanges().isComplete()).isTrue();
    }

    private void enableCompaction() {
        List.of(first, second).forEach(broker -> broker.renewsLease = true);
        cluster.topicConfig = TopicConfig.create(
                Map.of(
                        "cleanup.policy",
                        "compact",
                        "segment.bytes",
                        "4096",
                        "delete.retention.ms",
                        "100",
                        "segment.ms",
                        "500",
                        "min.cleanable.dirty.ratio",
                        "0"),
                Map.of());
        cluster.publishImage();
    }

    private void commitKeys(int startKey, int endKey, int value) {
        for (int key = startKey; key < endKey; key++) {
            cluster.commitValues(TestRecordFilter.encodeRecord(key, value));
        }
    }

    private void commitWithoutThird(long sharedCount, long totalCount) {
        commitRange(0, sharedCount);
        stopThird();
        commitRange(sharedCount, totalCount);
    }

    private void stopThird() {
        cluster.waitUntil(
                () -> third.getLog().getDurableOffset() == first.getLog().getEndOffset());
        third.crash();
        cluster.commitIsr(1, 2);
    }

    private void admitSecond() {
        cluster.waitUntil(() -> second.getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.commitIsr(cluster.leader, 2);
        cluster.waitForCatchUp(2);
    }

    private void forceElectionOfThird() {
        first.crash();
        third.start();
        forceElection(3);
    }

    private void forceElection(int brokerId) {
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(brokerId, List.of(brokerId));
    }

    private void commitRange(long startValue, long endValue) {
        cluster.commitValues(LongStream.range(startValue, endValue).toArray());
    }

    private ReportPositionsRequest.Reply findReply(int brokerId) {
        return cluster.positionReports.stream()
                .filter(report -> report.brokerId() == brokerId)
                .map(report -> report.replies().getFirst())
                .findFirst()
                .orElse(null);
    }

    private static List<Long> listValues(long startValue, long endValue) {
        return LongStream.range(startValue, endValue).boxed().toList();
    }

    private static List<Long> readQuarantine(TestBroker broker) throws IOException {
        List<Long> values = new ArrayList<>();
        for (Path path : broker.fileSystem.listFiles()) {
            if (path.startsWith("/data/quarantine")) {
                try (FileHandle file = broker.fileSystem.openFile(path, FileSystem.OpenMode.BUFFERED_READ)) {
                    ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
                    file.read(content, 0);
                    for (int index = 0; index < content.capacity(); index += TestBroker.BATCH_SIZE) {
                        values.add(content.getLong(index + RecordBatches.HEADER_SIZE));
                    }
                }
            }
        }
        return values;
    }
}
