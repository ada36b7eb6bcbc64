package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recent confirmation proves the high watermark, because a successor delays its first commit. */
class HighWatermarkLeaseTest {
    private final TestCluster cluster = new TestCluster();

    @BeforeEach
    void commitRecord() {
        cluster.commitValues(1);
        cluster.scheduler.runForMs(100);
    }

    @ParameterizedTest
    @CsvSource({"4, true", "3, false"})
    void responsesThatCommitARecordConfirmTheHighWatermarkOfALaterRequest(int clusterVersion, boolean isConfirmed) {
        cluster.clusterVersion = clusterVersion;
        cluster.publishImage();
        cluster.commitValues(2);
        cluster.scheduler.runForMs(5);

        assertThat(confirmHighWatermarkNow(1)).isEqualTo(isConfirmed);
    }

    /** With two elections, the previous leader resigns at once, while the first one still has its lease. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replacedLeaderConfirmsNoHighWatermarkAfterACommitOfItsSuccessor(int electionCount) {
        cluster.commitValues(2);
        cluster.isolate(1);
        assertThat(confirmHighWatermarkNow(1)).isTrue();
        for (int index = 0; index < electionCount; index++) {
            startElection(2 + index, List.of(2, 3), 2, 3);
            cluster.scheduler.runForMs(1);
        }

        waitForMarkerCommit();

        assertThat(confirmHighWatermarkNow(1)).isFalse();
    }

    @Test
    void successorShowsNoHighWatermarkDuringItsWait() {
        cluster.isolate(1);
        startElection(2, List.of(2, 3), 2, 3);
        cluster.scheduler.runForMs(30);
        assertThat(cluster.getBroker(2).getPartition().getReadBounds().hasHighWatermark())
                .isFalse();

        assertThat(waitForMarkerCommit()).isLessThan(20);
        assertThat(cluster.getBroker(2).getPartition().getReadBounds().highWatermark())
                .isEqualTo(1);
    }

    /** A stopping broker leaves the ISR with its leadership. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorOfAResignedLeaderDoesNotWait(boolean leavesIsr) {
        startElection(2, leavesIsr ? List.of(2, 3) : List.of(1, 2, 3));

        assertThat(waitForMarkerCommit()).isLessThan(20);
    }

    /** A reassignment removes the replica of the previous leader, which therefore never subscribes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 8, 13})
    void successorWaitsOnlyUntilARemovedLeaderHasResigned(int resignationDelayMs) {
        cluster.replicas = List.of(2, 3);
        startElection(2, List.of(2, 3), 2, 3);
        cluster.scheduler.runForMs(resignationDelayMs);
        assertThat(cluster.getBroker(2).getPartition().isEpochMarkerCommitted()).isFalse();

        cluster.sendImage(1);

        assertThat(waitForMarkerCommit()).isLessThan(8);
    }

    private void startElection(int leaderId, List<Integer> isr, int... informedBrokerIds) {
        cluster.leader = leaderId;
        cluster.leaderEpoch++;
        cluster.isr = isr;
        cluster.sendImage(informedBrokerIds);
    }

    /** Returns the duration in milliseconds. */
    private long waitForMarkerCommit() {
        long startMs = cluster.scheduler.getNowMs();
        cluster.waitUntil(() -> cluster.getBroker(cluster.leader).getPartition().isEpochMarkerCommitted());
        return cluster.scheduler.getNowMs() - startMs;
    }

    private boolean confirmHighWatermarkNow(int brokerId) {
        TestBroker broker = cluster.getBroker(brokerId);
        return broker.getPartition().confirmHighWatermarkAt(broker.process.getMonotonicNanos());
    }
}
