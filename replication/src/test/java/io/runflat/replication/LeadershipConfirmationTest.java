package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A leader that may have been replaced must not serve reads: its topic may have been deleted and recreated. */
class LeadershipConfirmationTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @Test
    void replacedLeaderIsNotConfirmedForALaterRequest() {
        cluster.scheduler.runForMs(10);
        long earlierNanos = leader.process.getMonotonicNanos();
        assertThat(confirmLeadershipAfter(earlierNanos)).isFalse();
        assertThat(confirmLeadershipAfter(earlierNanos)).isTrue();

        cluster.isolate(1);
        cluster.electLeader(2, List.of(2, 3), 2, 3);
        cluster.commitValues(1, 2);
        long laterNanos = leader.process.getMonotonicNanos();
        assertThat(isConfirmed()).isTrue();
        assertThat(confirmLeadershipAfter(laterNanos)).isFalse();
        assertThat(confirmLeadershipAfter(laterNanos)).isFalse();
    }

    private boolean confirmLeadershipAfter(long timeNanos) {
        AtomicBoolean result = new AtomicBoolean();
        leader.execute(() -> result.set(leader.getPartition().confirmLeadershipAfter(timeNanos)));
        cluster.scheduler.runForMs(20);
        return result.get();
    }

    @Test
    void idleIsrConfirmsTheLeaderWithoutAController() {
        for (int step = 0; step < 500; step++) {
            cluster.scheduler.runForMs(10);
            assertThat(isConfirmed()).isTrue();
        }
    }

    @Test
    void isolatedLeaderIsConfirmedOnlyByALease() {
        cluster.isolate(1);
        cluster.scheduler.runForMs(1_000);
        assertThat(isConfirmed()).isFalse();

        leader.grantLease(1_000);
        assertThat(isConfirmed()).isTrue();
        cluster.scheduler.runForMs(1_000);
        assertThat(isConfirmed()).isFalse();
    }

    @Test
    void stoppingBrokerIsConfirmedByNeitherLeaseNorIsr() {
        leader.grantLease(1_000);
        assertThat(isConfirmed()).isTrue();

        leader.stopReads();

        assertThat(isConfirmed()).isFalse();
    }

    @Test
    void followersConfirmALaterLeadershipWithinARoundTrip() {
        cluster.scheduler.runForMs(100);
        long timeNanos = leader.process.getMonotonicNanos();
        assertThat(leader.getPartition().confirmLeadershipAfter(timeNanos)).isFalse();
        // Less than the time for which a follower delays a report for its disk.
        cluster.scheduler.runForMs(3);
        assertThat(leader.getPartition().confirmLeadershipAfter(timeNanos)).isTrue();
    }

    @Test
    void withoutFollowersOnlyALaterLeaseConfirmsALaterLeadership() {
        leader.grantLease(1_000);
        cluster.isolate(1);
        cluster.scheduler.runForMs(10);
        long timeNanos = leader.process.getMonotonicNanos();
        for (int step = 0; step < 10; step++) {
            assertThat(leader.getPartition().confirmLeadershipAfter(timeNanos)).isFalse();
            cluster.scheduler.runForMs(10);
        }
        assertThat(isConfirmed()).isTrue();

        leader.grantLease(1_000);
        assertThat(leader.getPartition().confirmLeadershipAfter(timeNanos)).isTrue();
    }

    @Test
    void isrDoesNotConfirmABrokerThatKnowsOfItsFencing() {
        leader.setIsolated(true);
        assertThat(isConfirmed()).isFalse();
        TestBroker.AppendResult refused = leader.append(1);
        cluster.scheduler.runForMs(500);
        assertThat(refused.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);

        leader.setIsolated(false);
        assertThat(isConfirmed()).isTrue();
        cluster.commitValues(2);
    }

    @Test
    void oneFollowerThatAppliedTheDeletionEndsTheConfirmation() {
        cluster.topicDeleted = true;
        cluster.publishImage(3);
        assertThat(isConfirmed()).isFalse();
    }

    private boolean isConfirmed() {
        return leader.getPartition().isLeadershipConfirmed();
    }
}
