package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.TopicConfig;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention on broker 3, which has a full directory and misses a forced election of broker 1. */
class FullFollowerElectionTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);

    @BeforeEach
    void commitCommonPrefix() {
        List.of(first, second, third).forEach(broker -> broker.renewsLease = true);
        cluster.topicConfig = TopicConfig.create(Map.of("segment.bytes", "4096"), Map.of());
        cluster.publishImage();
        commitValues(100);
        waitUntilDurable(first, third);
    }

    @ParameterizedTest
    @ValueSource(longs = {80, 105, 115})
    void laggingFollowerAdoptsTheLogStart(long startOffset) {
        fillThird();
        commitValues(10);
        forceElectionOfFirst();
        commitValues(10);
        startThird();

        deleteRecords(startOffset);

        assertThat(third.getLog().getStartOffset()).isBetween(Math.min(startOffset, 100), startOffset);
    }

    @Test
    void divergedFollowerDeletesOnlyTheCommonPrefix() {
        divergeThird();
        startThird();

        deleteRecords(80);
        assertThat(third.getLog().getStartOffset()).isEqualTo(80);
        deleteRecords(115);
        assertThat(third.getLog().getStartOffset()).isEqualTo(100);

        third.fileSystem.setFull(false);
        cluster.waitForCatchUp(3);
        assertThat(third.directory.getQuarantinedFileCount()).isOne();
        assertThat(third.readCommitted()).isEqualTo(first.readCommitted());
    }

    /** The leader has deleted the epoch in which the logs diverge. */
    @ParameterizedTest
    @ValueSource(longs = {115, 150, 155})
    void divergedFollowerAdoptsALogStartThatPrecedesItsReturn(long startOffset) {
        divergeThird();
        commitValues(40);
        deleteRecords(startOffset);

        startThird();

        assertThirdRetainsRecordsFrom(100);
    }

    @Test
    void laggingFollowerAdoptsALogStartThatPrecedesItsReturn() {
        fillThird();
        commitValues(10);
        forceElectionOfFirst();
        commitValues(10);
        deleteRecords(115);

        startThird();

        assertThat(third.getLog().getStartOffset()).isBetween(100L, 115L);
        assertThat(third.directory.getQuarantinedFileCount()).isZero();
    }

    @Test
    void followerDeletesNothingIfTheLeaderLacksTheHistoryForAComparison() {
        divergeThird();
        cluster.repeatElection(100);
        commitValues(40);
        deleteRecords(155);

        startThird();

        assertThirdRetainsRecordsFrom(0);
    }

    /** Broker 3 has epochs 0, 1 and 3, and the leader 0, 1, 2 and 4. Their epoch 1 ends at 120 and 110. */
    @Test
    void commonPrefixEndsInTheLastEpochThatBothLogsHave() {
        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.waitUntil(second.getPartition()::isEpochMarkerCommitted);
        commitValues(10);
        waitUntilDurable(first);
        first.crash();
        cluster.commitIsr(2, 3);
        commitValues(10);
        waitUntilDurable(third);
        List.of(second, third).forEach(TestBroker::crash);
        first.start();
        forceElection(1);
        cluster.scheduler.runForMs(1_000);
        first.crash();
        List.of(second, third).forEach(TestBroker::start);
        forceElection(2);
        cluster.waitUntil(() -> third.getLog() != null && third.getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.commitIsr(2, 3);
        divergeThirdAfter(30);
        startThird();

        deleteRecords(125);

        assertThirdRetainsRecordsFrom(110);
    }

    /** The records stay in the log while the directory is full, and then move to the quarantine. */
    private void assertThirdRetainsRecordsFrom(long startOffset) {
        assertThat(third.getLog().getStartOffset()).isEqualTo(startOffset);
        assertThat(third.getLog().getEndOffset()).isEqualTo(150);
        third.fileSystem.setFull(false);
        cluster.waitUntil(() -> third.getLog().getEndEpoch() == cluster.leaderEpoch);
        assertThat(third.fileSystem.listFiles())
                .anyMatch(path -> path.toString().matches(".*_" + startOffset + "_150_\\d+_discarded.log"));
    }

    /** Broker 3 ends at offset 150 and the leader at 120. They match below 100. */
    private void divergeThird() {
        first.crash();
        cluster.electLeader(2, List.of(2, 3));
        cluster.waitUntil(second.getPartition()::isEpochMarkerCommitted);
        divergeThirdAfter(50);
    }

    private void divergeThirdAfter(int valueCount) {
        commitValues(valueCount);
        waitUntilDurable(third);
        fillThird();
        second.crash();
        second.fileSystem.wipeDisk();
        second.start();
        first.start();
        forceElectionOfFirst();
        commitValues(20);
    }

    private void fillThird() {
        third.fileSystem.setFull(true);
        cluster.waitUntil(() -> third.directory.getHealth() == DirectoryHealth.FULL);
        third.crash();
        cluster.commitIsr(cluster.isr.stream().filter(brokerId -> brokerId != 3).toArray(Integer[]::new));
    }

    private void forceElection(int brokerId) {
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(brokerId, List.of(brokerId));
    }

    private void forceElectionOfFirst() {
        forceElection(1);
        cluster.waitUntil(() -> second.getLog() != null && second.getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.commitIsr(1, 2);
        cluster.waitForCatchUp(2);
    }

    /** The broker receives the image only after it has found its directory full. */
    private void startThird() {
        third.start();
        cluster.waitUntil(() -> third.directory.getHealth() == DirectoryHealth.FULL);
        cluster.publishImage();
        cluster.scheduler.runForMs(5_000);
    }

    private void deleteRecords(long startOffset) {
        first.execute(() -> first.getPartition().advanceLogStartOffset(startOffset, 5_000, _ -> {}));
        cluster.scheduler.runForMs(5_000);
        assertThat(first.getLog().getStartOffset()).isEqualTo(startOffset);
    }

    private void commitValues(int valueCount) {
        cluster.commitValues(LongStream.range(0, valueCount).toArray());
    }

    /** The further second lets the brokers learn and store the committed offset. */
    private void waitUntilDurable(TestBroker... brokers) {
        for (TestBroker broker : brokers) {
            cluster.waitForCatchUp(broker.id);
        }
        cluster.scheduler.runForMs(1_000);
    }
}
