package io.runflat.controller;

import static io.runflat.controller.TestCluster.FIRST_CONTROLLER;
import static io.runflat.controller.TestCluster.SECOND_CONTROLLER;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.ClusterClock;
import io.runflat.common.ClusterTime;
import io.runflat.common.Endpoint;
import io.runflat.control.log.MetadataLog;
import io.runflat.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ages that brokers derive from the controllers' time never exceed the true ages. */
class ClusterTimeTest {
    private static final long YEAR_MS = 365 * 86_400_000L;
    private static final long STORE_INTERVAL_MS = ControllerConfig.DEFAULT_WITNESS_INTERVAL_MS;

    /** The store interval, and the heartbeats that deliver the time. */
    private static final long MAX_LAG_MS = STORE_INTERVAL_MS + 500;

    private static final List<Integer> BROKER_IDS = List.of(1, 2, 3);

    private record Write(long writeTimeMs, long trueTimeMs) {}

    private final TestCluster cluster = new TestCluster(BROKER_IDS.size());
    private final List<Write> writes = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {0, YEAR_MS, -YEAR_MS})
    void followsTheMonotonicClock(long stepMs) {
        Write write = recordWrite(1);
        listProcesses().forEach(process -> process.shiftWallClock(stepMs));

        runAndCheckAges(60_000);

        assertThat(getMinAgeMs(2, write)).isGreaterThan(60_000 - MAX_LAG_MS);
    }

    @Test
    void countsTheDowntimeOfABroker() {
        Write write = recordWrite(1);
        cluster.crashBroker(1);
        cluster.scheduler.runForMs(60_000);
        cluster.restartBroker(1);

        runAndCheckAges(1_000);

        assertThat(getMinAgeMs(1, write)).isGreaterThan(61_000 - MAX_LAG_MS);
    }

    @Test
    void eachElectionOmitsAtMostTheStoreInterval() {
        Write write = recordWrite(1);
        for (int index = 0; index < 4; index++) {
            runAndCheckAges(10_000);
            cluster.electController(index % 2 == 0 ? SECOND_CONTROLLER : FIRST_CONTROLLER);
        }
        runAndCheckAges(10_000);

        assertThat(getMinAgeMs(1, write)).isGreaterThan(50_000 - 4 * STORE_INTERVAL_MS - MAX_LAG_MS);
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR_MS, -YEAR_MS})
    void continuesAfterAFullOutageWithAClockStep(long stepMs) {
        Write write = recordWrite(1);
        runAndCheckAges(10_000);
        listProcesses().forEach(SimulatedProcess::crash);
        cluster.scheduler.runForMs(60_000);
        restartAllNodes(cluster.log);
        listProcesses().forEach(process -> process.shiftWallClock(stepMs));

        runAndCheckAges(10_000);

        assertThat(getMinAgeMs(1, write)).isBetween(20_000 - STORE_INTERVAL_MS - MAX_LAG_MS, 21_000L);
    }

    /** Broker 1 reaches only the deposed controller, whose time is ahead of its successor's. */
    @Test
    void deposedControllerOverstatesNoAge() {
        waitForStoredTime();
        runAndCheckAges(STORE_INTERVAL_MS - 500);
        cluster.network.blockLink(new Endpoint("broker-1", 9092), TestCluster.VOTERS.get(SECOND_CONTROLLER));
        cluster.log.getMember(FIRST_CONTROLLER).isolate();
        cluster.electController(SECOND_CONTROLLER);

        runAndCheckAges(10_000);

        assertThat(getTime(1).committedMs()).isLessThan(getTime(2).committedMs());
    }

    @Test
    void leaderWithoutAQuorumAdvancesNoAge() {
        waitForStoredTime();
        long committedMs = getTime(1).committedMs();
        cluster.log.setCommitsStalled(true);

        runAndCheckAges(10 * STORE_INTERVAL_MS);

        assertThat(getTime(1).committedMs()).isEqualTo(committedMs);
        assertThat(cluster.electController(SECOND_CONTROLLER)).hasSize(1);
    }

    /** The first acceptance continues from an old backup, and the second from the log that it had replaced. */
    @Test
    void eachAcceptedLossStartsATimeline() {
        TestLog oldBackup = copyLog();
        runAndCheckAges(60_000);
        TestLog newBackup = copyLog();

        acceptLoss(oldBackup);
        Write write = recordWrite(1);
        runAndCheckAges(10_000);
        assertThat(getMinAgeMs(2, write)).isGreaterThan(10_000 - MAX_LAG_MS);

        acceptLoss(newBackup);
        runAndCheckAges(10_000);
        assertThat(getTime(1).isOnTimeline(write.writeTimeMs())).isFalse();
    }

    @Test
    void timelineOutlastsAnElectionAfterAnAcceptedLoss() {
        acceptLoss(copyLog());
        Write write = recordWrite(1);

        cluster.electController(SECOND_CONTROLLER);
        runAndCheckAges(10_000);

        assertThat(getMinAgeMs(1, write)).isGreaterThan(10_000 - MAX_LAG_MS);
    }

    @Test
    void runningBrokerIgnoresTheTimeOfRestoredControllers() {
        TestLog backup = copyLog();
        runAndCheckAges(60_000);
        long committedMs = getTime(1).committedMs();

        cluster.restartControllers(backup, TestCluster.CLUSTER_ID);
        runAndCheckAges(10_000);

        assertThat(getTime(1).committedMs()).isEqualTo(committedMs);
    }

    @Test
    void wallClockTimeImpliesNoAge() {
        runAndCheckAges(1_000);

        assertThat(List.of(Long.MIN_VALUE, 0L, SimulatedProcess.START_WALL_CLOCK_MS, 10_000 * YEAR_MS, Long.MAX_VALUE))
                .noneMatch(getTime(1)::isOnTimeline);
    }

    private void acceptLoss(TestLog backup) {
        cluster.acceptedLossVersion = cluster.getImage().version() + 1_000;
        cluster.acceptedLossBrokerIds = BROKER_IDS;
        listProcesses().forEach(SimulatedProcess::crash);
        restartAllNodes(backup);
    }

    private void restartAllNodes(TestLog log) {
        cluster.restartControllers(log, TestCluster.CLUSTER_ID);
        BROKER_IDS.forEach(cluster::restartBroker);
    }

    private TestLog copyLog() {
        TestLog copy = new TestLog(cluster.scheduler);
        copy.committed.addAll(cluster.log.committed);
        copy.electLeader(MetadataLog.NO_LEADER);
        return copy;
    }

    private void waitForStoredTime() {
        long committedMs = getTime(1).committedMs();
        cluster.waitUntil(() -> getTime(1).committedMs() > committedMs, MAX_LAG_MS);
    }

    /** Every broker writes periodically, and judges the earlier writes of all brokers. */
    private void runAndCheckAges(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
            BROKER_IDS.forEach(this::recordWrite);
            cluster.scheduler.runForMs(100);
            for (int brokerId : BROKER_IDS) {
                assertThat(writes)
                        .allMatch(write ->
                                getMinAgeMs(brokerId, write) <= cluster.scheduler.getNowMs() - write.trueTimeMs());
            }
        }
    }

    private Write recordWrite(int brokerId) {
        cluster.waitUntil(() -> getClock(brokerId).getTime() != null, 1_000);
        writes.add(new Write(getClock(brokerId).estimateWriteTimeMs(), cluster.scheduler.getNowMs()));
        return writes.getLast();
    }

    private long getMinAgeMs(int brokerId, Write write) {
        return getTime(brokerId).getMinAgeMs(write.writeTimeMs());
    }

    private ClusterTime getTime(int brokerId) {
        return getClock(brokerId).getTime();
    }

    private ClusterClock getClock(int brokerId) {
        return cluster.getBroker(brokerId).lifecycle.getClusterClock();
    }

    private List<SimulatedProcess> listProcesses() {
        return Stream.concat(
                        cluster.controllerProcesses.values().stream(),
                        BROKER_IDS.stream().map(brokerId -> cluster.getBroker(brokerId).process))
                .toList();
    }
}
