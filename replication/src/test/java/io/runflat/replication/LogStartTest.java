package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    /** A fetch waits at the offsets between the committed log start and the local one. */
    @Test
    @ExpectedToFail(value = "expired-offsets-wait-for-commit", withExceptions = AssertionError.class)
    void expiredOffsetIsReadableOrReportedAsDeletedWhileNothingCommits() {
        second.setDiskStalled(true);
        third.setDiskStalled(true);

        expireRecordsBelow(first, 2);
        cluster.scheduler.runForMs(2_000);

        assertThat(first.getPartition().getCommittedLogStartOffset())
                .isEqualTo(first.getLog().getStartOffset());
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
