package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.ClusterClock;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker learns from the other nodes of a clock step during its downtime. */
class ClockStepTest {
    private static final long RETENTION_MS = 60_000;
    private static final long STEP_MS = 1_000 * RETENTION_MS;

    private final TestCluster cluster = new TestCluster(3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedBrokerLearnsOfAStep(boolean isReportedByControllers) {
        cluster.createPartition("orders", 1, 2, 3);
        cluster.scheduler.runForMs(2_000);
        long writeTimeMs = getClock().getWriteTimeMs();
        cluster.crashBroker(1);
        List<Integer> peerIds = List.of(2, 3);
        if (isReportedByControllers) {
            peerIds.forEach(cluster::crashBroker);
        } else {
            peerIds.forEach(brokerId -> cluster.getBroker(brokerId).process.shiftWallClock(STEP_MS));
        }
        cluster.controllerProcesses.values().forEach(process -> process.shiftWallClock(STEP_MS));
        cluster.scheduler.runForMs(2_000);
        if (!isReportedByControllers) {
            cluster.restartControllers(cluster.log, TestCluster.CLUSTER_ID);
        }

        cluster.restartBroker(1);
        cluster.scheduler.runForMs(5_000);

        assertThat(getClock().isRetainedBeforeStep(writeTimeMs, RETENTION_MS)).isTrue();
        cluster.scheduler.runForMs(RETENTION_MS);
        assertThat(getClock().isRetainedBeforeStep(writeTimeMs, RETENTION_MS)).isFalse();
    }

    private ClusterClock getClock() {
        return cluster.getBroker(1).lifecycle.getClusterClock();
    }
}
