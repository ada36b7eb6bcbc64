package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.TopicConfig;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.HeldRange;
import io.runflat.storage.LogConfig;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The third replica has the first 100 of 1,500 records and has skipped the rest. The others have several segments. */
class BackfillTest {
    private static final int RECORD_COUNT = 1_500;
    private static final int KEPT_COUNT = 100;
    private static final List<Long> VALUES =
            LongStream.range(0, RECORD_COUNT).boxed().toList();

    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @BeforeEach
    void skipRecords() {
        cluster.commitValues(LongStream.range(0, KEPT_COUNT).toArray());
        cluster.waitForCatchUp(3);
        cluster.isolate(3);
        cluster.commitIsr(1, 2);
        for (TestBroker broker : List.of(first, second)) {
            broker.getLog().setConfig(new LogConfig(LogConfig.UNLIMITED, LogConfig.UNLIMITED, 50_000, Long.MAX_VALUE));
        }
        cluster.commitValues(LongStream.range(KEPT_COUNT, RECORD_COUNT).toArray());
        third.getLog().skipTo(first.getLog().createCommittedSnapshot(), 1, 0);
        cluster.scheduler.runForMs(10_000);
        third.crash();
    }

    @Test
    void copiesOneSegmentPerSourceSegmentNewestFirstWithItsWriteTime() {
        List<HeldRange> sourceRanges = second.getLog().getRanges().listHeldRanges();
        startThird();
        long sequence = third.directory.getDurableSequence();
        cluster.waitUntil(() -> {
            List<AbsentRange> absent = third.getLog().getRanges().listAbsentRanges();
            assertThat(absent).allMatch(range -> range.range().startOffset() == KEPT_COUNT);
            return absent.isEmpty();
        });

        List<HeldRange> copies = third.getLog().getRanges().listHeldRanges();
        assertThat(sourceRanges).hasSizeGreaterThan(4);
        assertThat(copies)
                .containsAll(sourceRanges.subList(1, sourceRanges.size()))
                .hasSizeLessThanOrEqualTo(sourceRanges.size() + 1);
        assertThat(third.directory.getDurableSequence() - sequence)
                .as("WAL frames")
                .isLessThan(3L * copies.size());
        assertThirdHasAllRecords();
    }

    @Test
    void closedLogHasNoBacklogToMeasure() {
        cluster.commitValues(1, 2, 3);
        PartitionLog log = first.getLog();
        long endOffset = log.getEndOffset();

        cluster.scheduler.runUntilComplete(first.directory.close());

        assertThat(log.getRanges().estimateBytes(endOffset - 2, endOffset - 1)).isZero();
    }

    @Test
    void continuesWithAnotherPeer() {
        startThird();
        cluster.waitUntil(() -> third.getLog().getRanges().listHeldRanges().size() > 2);
        second.crash();

        assertThirdHasAllRecords();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leavesAnUnresponsivePeerOnceTheMetadataShowsItsFailure(boolean isFenced) {
        startThird();
        cluster.waitUntil(() -> third.getLog().getRanges().listHeldRanges().size() > 2);
        cluster.isolate(2);
        cluster.scheduler.runForMs(500);
        assertThat(third.getLog().getRanges().isComplete()).isFalse();

        second.fenced = isFenced;
        second.reportedHealth = isFenced ? DirectoryHealth.HEALTHY : DirectoryHealth.DEGRADED;
        cluster.publishImage();
        cluster.scheduler.runUntil(third.getLog().getRanges()::isComplete, 2_000);
        assertThirdHasAllRecords();
    }

    @Test
    void combinesPeersThatEachLackOtherOffsets() throws IOException {
        first.fileSystem.deleteIfExists(findSegmentFile(first, 1));
        second.fileSystem.deleteIfExists(findSegmentFile(second, 3));
        startThird();

        assertThirdHasAllRecords();
    }

    /** An image that showed it as complete and undamaged would release the quarantine, which may have the last copy. */
    @Test
    void leaderWithALostRangeIsCompleteOnlyOnceItsDamageIsInTheMetadata() throws IOException {
        first.fileSystem.deleteIfExists(findSegmentFile(first, 1));
        second.crash();
        startThird();
        cluster.incompleteReplicas = List.of(3);
        cluster.electLeader(3, List.of(1, 3));
        second.fileSystem.wipeDisk();
        second.start();
        cluster.publishImage();
        cluster.waitUntil(() -> third.getLog().getDamage().findLostRange(0) != null);
        cluster.scheduler.runForMs(20_000);
        assertThat(third.getLog().getRanges().isComplete()).isTrue();
        // Settles the open admission of broker 2, which blocks other proposals.
        cluster.commitIsr(1, 2, 3);
        cluster.scheduler.runForMs(1_000);
        assertThat(cluster.proposals).noneMatch(BackfillTest::declaresThirdComplete);

        third.reportedDamage = List.of(TestCluster.PARTITION_ID);
        cluster.publishImage();
        cluster.waitUntil(() -> cluster.proposals.stream().anyMatch(BackfillTest::declaresThirdComplete));
    }

    private static boolean declaresThirdComplete(Proposal proposal) {
        return proposal.incompleteReplicas() != null
                && proposal.isr().contains(3)
                && !proposal.incompleteReplicas().contains(3);
    }

    @Test
    void throttleThatExceedsTheWriteTimeoutDiscardsNoData() {
        int bytesPerSecond = 200;
        cluster.topicConfig = TopicConfig.create(Map.of("follower.replication.throttled.replicas", "*"), Map.of());
        cluster.overrides = new BrokerOverrides(new TreeMap<>(
                Map.of(3, Map.of("follower.replication.throttled.rate", String.valueOf(bytesPerSecond)))));
        startThird();

        cluster.scheduler.runForMs(60_000);
        assertThat(third.getLog().getRanges().listAbsentRanges()).isNotEmpty();
        cluster.scheduler.runUntil(
                () -> third.getLog().getRanges().listAbsentRanges().isEmpty(),
                1_000 * first.getLog().getSizeBytes() / bytesPerSecond);

        assertThirdHasAllRecords();
    }

    @Test
    void declaresALossOnlyOnceEveryPeerHasResponded() throws IOException {
        OffsetRange range = first.getLog().getRanges().listHeldRanges().get(1).range();
        first.fileSystem.deleteIfExists(findSegmentFile(first, 1));
        second.crash();
        startThird();
        cluster.scheduler.runForMs(20_000);
        assertThat(third.getLog().getRanges().listAbsentRanges())
                .map(AbsentRange::range)
                .containsExactly(range);
        assertThat(third.getLog().getDamage().findLostRange(0)).isNull();

        second.fileSystem.wipeDisk();
        second.start();
        cluster.commitIsr(1);
        cluster.waitUntil(third.getLog().getRanges()::isComplete);
        assertThat(third.getLog().getDamage().findLostRange(0)).isEqualTo(range);
    }

    @Test
    void copiesARestoredSegmentAfterDeclaringItsRangeLost() throws IOException {
        Path segmentPath = findSegmentFile(first, 1);
        Path backupPath = segmentPath.resolveSibling("backup");
        first.fileSystem.renameFile(segmentPath, backupPath);
        second.crash();
        second.fileSystem.wipeDisk();
        second.start();
        startThird();
        cluster.commitIsr(1);
        cluster.waitUntil(() -> third.getLog().getDamage().findLostRange(0) != null);
        cluster.scheduler.runForMs(20_000);

        first.fileSystem.renameFile(backupPath, segmentPath);
        cluster.scheduler.runForMs(10_000);

        assertThat(first.getLog().getDamage().findLostRange(0)).isNull();
        assertThat(third.getLog().getDamage().findLostRange(0)).isNull();
        assertThirdHasAllRecords();
    }

    @Test
    void adoptsAStartOffsetWithinTheAbsentRange() {
        for (TestBroker broker : List.of(first, second)) {
            broker.getLog().advanceStartOffset(777, () -> {});
        }
        startThird();
        cluster.waitUntil(third.getLog().getRanges()::isComplete);

        assertThat(third.readCommitted()).isEqualTo(VALUES.subList(777, RECORD_COUNT));
    }

    private void startThird() {
        cluster.network.unblockAllLinks();
        third.start();
        cluster.sendImage();
    }

    private void assertThirdHasAllRecords() {
        cluster.waitUntil(() -> third.getLog().getRanges().getContiguousDurableOffset() == RECORD_COUNT);
        first.crash();
        second.crash();
        assertThat(third.readCommitted()).isEqualTo(VALUES);
    }

    private static Path findSegmentFile(TestBroker broker, int index) {
        long offset =
                broker.getLog().getRanges().listHeldRanges().get(index).range().startOffset();
        return broker.fileSystem.listFiles().stream()
                .filter(file -> file.toString().matches(".*_" + offset + "_\\w+\\.log"))
                .findFirst()
                .orElseThrow();
    }
}
