package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** When a leader's acknowledgments show that its packets wait in queues. */
class PacingIntervalTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final TestCluster cluster = new TestCluster();

    private final TestBroker leader = cluster.getBroker(1);

    @Test
    void pacesOnlyWhileAllAcknowledgmentsAreDelayed() {
        assertThat(measureIntervalNanos()).isZero();

        cluster.network.setSlowdown(leader.endpoint, 15 * MILLISECOND_NANOS, 0);
        assertThat(measureIntervalNanos()).isEqualTo(2 * MILLISECOND_NANOS);

        cluster.network.clearSlowdowns();
        assertThat(measureIntervalNanos()).isZero();
    }

    @Test
    void oneSlowFollowerCausesNoPacing() {
        cluster.commitValues(1);

        cluster.network.setSlowdown(cluster.getBroker(3).endpoint, 15 * MILLISECOND_NANOS, 0);

        assertThat(measureIntervalNanos()).isZero();
    }

    @Test
    void distanceCausesNoPacing() {
        cluster.network.setSlowdown(leader.endpoint, 15 * MILLISECOND_NANOS, 0);
        cluster.network.resetConnections(leader.endpoint, 1);
        cluster.scheduler.runForMs(1_000);

        assertThat(measureIntervalNanos()).isZero();
    }

    private long measureIntervalNanos() {
        for (int value = 0; value < 60; value++) {
            cluster.commitValues(1);
            cluster.scheduler.runForMs(5);
        }
        return leader.getPacingIntervalNanos();
    }
}
