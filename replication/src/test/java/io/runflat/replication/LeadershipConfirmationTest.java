package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A leader that may have been replaced must not serve reads: its topic may have been deleted and recreated. */
class LeadershipConfirmationTest {
    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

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
    void oneFollowerThatAppliedTheDeletionEndsTheConfirmation() {
        cluster.topicDeleted = true;
        cluster.publishImage(3);
        assertThat(isConfirmed()).isFalse();
    }

    private boolean isConfirmed() {
        return leader.getPartition().isLeadershipConfirmed();
    }
}
