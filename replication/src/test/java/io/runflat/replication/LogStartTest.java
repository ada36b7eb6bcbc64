package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients see a log start only once no replica can serve the records below it again. */
class LogStartTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);
    private final List<PartitionError> results = new ArrayList<>();

    @BeforeEach
    void commitRecords() {
        cluster.commitValues(1, 2, 3);
        List.of(2, 3).forEach(cluster::waitForCatchUp);
    }

    @Test
    void expiryThatAnElectionUndoesWasNeverVisible() {
        cluster.isolate(1);
        expireRecordsBelow(first, 2);
        assertThat(first.getLog().getStartOffset()).isEqualTo(2);
        assertThat(first.getPartition().getCommittedLogStartOffset()).isZero();

        cluster.electLeader(2, List.of(2, 3), 2, 3);
        assertThat(second.readCommitted()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void expiryOnAnIdlePartitionCommits() {
        expireRecordsBelow(first, 2);
        assertThat(first.getPartition().getCommittedLogStartOffset()).isEqualTo(2);
        assertThat(List.of(second, third)).allMatch(broker -> broker.getLog().getStartOffset() == 2);
    }

    @Test
    void expiryCommitsWithALaterRecordDespiteAStalledDisk() {
        third.setDiskStalled(true);
        expireRecordsBelow(first, 2);
        assertThat(first.getPartition().getCommittedLogStartOffset()).isZero();

        cluster.commitValues(4);
        cluster.scheduler.runForMs(50);
        assertThat(first.getPartition().getCommittedLogStartOffset()).isEqualTo(2);
    }

    @Test
    void newLeadersOwnExpiryCommitsWithItsMarker() {
        expireRecordsBelow(second, 2);
        cluster.electLeader(2, List.of(1, 2, 3), 2);
        assertThat(second.getPartition().getCommittedLogStartOffset()).isEqualTo(Partition.UNKNOWN_OFFSET);

        cluster.publishImage();
        cluster.waitUntil(() -> second.getPartition().isEpochMarkerCommitted());
        assertThat(second.getPartition().getCommittedLogStartOffset()).isEqualTo(2);
        assertThat(List.of(first, third)).allMatch(broker -> broker.getLog().getStartOffset() == 2);
    }

    @Test
    void deletionWaitsForTheLeaseOfARemovedFollower() {
        List.of(first, third).forEach(broker -> broker.grantLease(2_000));
        cluster.isolate(3);
        cluster.isr = List.of(1, 2);
        cluster.publishImage(1, 2);

        first.execute(() -> first.getPartition().advanceLogStartOffset(2, 5_000, results::add));
        cluster.scheduler.runForMs(2_000);
        assertThat(results).isEmpty();
        assertThat(third.getLog().getStartOffset()).isZero();
        cluster.scheduler.runForMs(500);
        assertThat(results).containsExactly(PartitionError.NONE);
    }

    @Test
    void deletionWaitsForTheLeaseOfTheFormerLeader() {
        cluster.isolate(1);
        cluster.electLeader(2, List.of(2, 3), 2, 3);
        assertThat(first.getPartition().isLeadershipConfirmed()).isTrue();

        second.execute(() -> second.getPartition().advanceLogStartOffset(2, 5_000, results::add));
        cluster.waitUntil(() -> !results.isEmpty());
        assertThat(results).containsExactly(PartitionError.NONE);
        assertThat(first.getPartition().isLeadershipConfirmed()).isFalse();
    }

    /** Broker 2 has the log start of an epoch that the former leader has missed. */
    @Test
    void newLeaderShowsItsLogStartOnlyAfterTheLeaseOfTheFormerLeader() {
        cluster.isolate(1);
        expireRecordsBelow(second, 2);
        cluster.electLeader(2, List.of(2, 3), 2, 3);
        cluster.waitUntil(() -> second.getPartition().isEpochMarkerCommitted());
        assertThat(first.getPartition().isLeadershipConfirmed()).isTrue();
        assertThat(second.getPartition().getCommittedLogStartOffset()).isEqualTo(Partition.UNKNOWN_OFFSET);

        cluster.waitUntil(() -> second.getPartition().getCommittedLogStartOffset() == 2);
        assertThat(first.getPartition().isLeadershipConfirmed()).isFalse();
    }

    @Test
    void handoverDoesNotEndTheWaitForTheLeaseOfARemovedFollower() {
        cluster.isolate(3);
        cluster.isr = List.of(1, 2);
        cluster.publishImage(1, 2);
        expireRecordsBelow(first, 2);
        cluster.electLeader(2, List.of(1, 2), 1, 2);
        cluster.waitUntil(() -> second.getPartition().isEpochMarkerCommitted());
        assertThat(second.getPartition().getCommittedLogStartOffset()).isEqualTo(Partition.UNKNOWN_OFFSET);

        cluster.scheduler.runForMs(3_000);
        assertThat(second.getPartition().getCommittedLogStartOffset()).isEqualTo(2);
    }

    @Test
    void failoverDoesNotDelayALogStartThatTheFormerLeaderHas() {
        cluster.scheduler.runForMs(3_000);
        expireRecordsBelow(first, 2);
        cluster.isolate(1);
        cluster.electLeader(2, List.of(2, 3), 2, 3);
        cluster.waitUntil(() -> second.getPartition().isEpochMarkerCommitted());

        assertThat(second.getPartition().getCommittedLogStartOffset()).isEqualTo(2);
    }

    /** A fetch at the offsets between the committed log start and the local one records its wait. */
    @Test
    void expiredOffsetIsReadableOrReportedAsDeletedWhileNothingCommits() {
        second.setDiskStalled(true);
        third.setDiskStalled(true);

        expireRecordsBelow(first, 2);
        first.execute(() -> first.getPartition().recordLogStartWait());
        cluster.scheduler.runForMs(2_000);

        assertThat(first.getPartition().getCommittedLogStartOffset())
                .isEqualTo(first.getLog().getStartOffset());
    }

    @Test
    void deletedPrefixCommitsWithoutAFollowerAfterOneLease() {
        cluster.isolate(1);
        cluster.storeDeletedPrefix(new LogPosition(0, 2));
        cluster.publishImage(1);
        assertThat(first.getLog().getStartOffset()).isEqualTo(2);

        cluster.scheduler.runForMs(1_000);
        assertThat(first.getPartition().getCommittedLogStartOffset()).isZero();
        cluster.scheduler.runForMs(2_000);
        assertThat(first.getPartition().getCommittedLogStartOffset()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leaderWhoseMarkerCannotCommitShowsItsLogStartThroughTheMetadata(boolean isInMetadata) {
        if (isInMetadata) {
            cluster.storeDeletedPrefix(new LogPosition(0, 2));
            cluster.publishImage();
        }
        expireRecordsBelow(first, 2);
        first.crash();
        third.crash();
        cluster.electLeader(2, List.of(2, 3), 2);
        second.execute(() -> second.getPartition().recordLogStartWait());
        cluster.scheduler.runForMs(500);
        assertThat(cluster.deletedPrefixes.positions()).hasSize(isInMetadata ? 1 : 0);
        assertThat(second.getPartition().getCommittedLogStartOffset()).isEqualTo(Partition.UNKNOWN_OFFSET);

        second.execute(() -> second.getPartition().recordLogStartWait());
        cluster.scheduler.runForMs(3_000);

        assertThat(second.getPartition().isEpochMarkerCommitted()).isFalse();
        assertThat(second.getPartition().getCommittedLogStartOffset()).isEqualTo(2);
    }

    @Test
    void followerServesNoReadsUntilItHasAppliedTheDeletedPrefix() {
        second.rack = "rack";
        second.renewsLease = true;
        cluster.publishImage();
        cluster.waitUntil(() -> second.getPartition().canServeFollowerReads("rack"));

        cluster.storeDeletedPrefix(new LogPosition(0, 2));
        cluster.publishImage(2);
        assertThat(second.getPartition().canServeFollowerReads("rack")).isFalse();

        cluster.publishImage();
        assertThat(second.getPartition().canServeFollowerReads("rack")).isTrue();
    }

    /** Raises the log start in the storage layer, as retention does. */
    private void expireRecordsBelow(TestBroker broker, long offset) {
        broker.execute(() -> {
            broker.getLog().advanceStartOffset(offset, () -> {});
            broker.getPartition().getCommittedLogStartOffset();
        });
        cluster.scheduler.runForMs(100);
    }
}
