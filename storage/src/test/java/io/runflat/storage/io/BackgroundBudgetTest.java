package io.runflat.storage.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.runflat.storage.BackgroundLimit.Reason;
import io.runflat.storage.WorkClass;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulationScheduler;
import java.util.EnumMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BackgroundBudgetTest {
    private static final int REQUEST_BYTES = 1_000_000;
    /** Each requester asks at most once per ms. */
    private static final int UNLIMITED_MB_PER_SECOND = 1_000;

    private static final long MILLISECOND = 1_000_000;

    private final SimulationScheduler simulation = new SimulationScheduler(1);
    private final SimulatedEventLoop loop = simulation.createProcess("broker").createLoop("shard");
    private final BackgroundBudget budget = new BackgroundBudget(loop.getClock());
    private final Map<WorkClass, Integer> waitingCounts = new EnumMap<>(WorkClass.class);
    private long walWaitNanos;
    private boolean hasBacklog;
    private int grantCount;
    private final DelayProbe probe = new DelayProbe(budget, loop, _ -> walWaitNanos);

    @Test
    void workStartsSlowlyAndIsThenUnlimitedOnAResponsiveShard() {
        for (int round = 0; round < 2; round++) {
            startAppends(100);
            assertThat(runWork(100, WorkClass.REPLAY)).isBetween(3, 8);
            runWork(2_000, WorkClass.REPLAY);
            assertThat(runWork(1_000, WorkClass.REPLAY)).isCloseTo(UNLIMITED_MB_PER_SECOND, withinPercentage(1));
            assertThat(budget.getLimit().reason()).isEqualTo(Reason.DEMAND);
        }
    }

    @Test
    void nothingIsLimitedWithoutAppends() {
        startAppends(100);
        hasBacklog = true;
        runWork(10_000, WorkClass.BACKFILL);
        assertThat(runWork(1_000, WorkClass.BACKFILL)).isBetween(7, 9);
        assertThat(budget.getLimit().reason()).isEqualTo(Reason.WRITE_BACKLOG);

        probe.setAppending(false);
        runWork(1_000, WorkClass.BACKFILL);
        assertThat(runWork(1_000, WorkClass.BACKFILL)).isEqualTo(UNLIMITED_MB_PER_SECOND);
        assertThat(budget.getLimit().reason()).isEqualTo(Reason.NO_LIVE_TRAFFIC);
    }

    /** The model: a token bucket of {@code burstMs} that pauses all I/O for {@code pauseMs} when it is empty. */
    @ParameterizedTest
    @CsvSource({
        "262, 100, 100, 50, 0.01",
        "262, 150, 1000, 100, 0.02",
        "131, 80, 100, 100, 0.02",
        "1000, 150, 1000, 100, 0.02"
    })
    void workSettlesBelowABandwidthCapThatIsNotConfigured(
            int capMbPerSecond, int liveMbPerSecond, int burstMs, int pauseMs, double maxPausedShare) {
        startAppends(300);
        double capacityMb = capMbPerSecond * burstMs / 1000.0;
        double balanceMb = capacityMb;
        int durationMs = 300_000;
        int pausedMs = 0;
        int remainingPauseMs = 0;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            walWaitNanos = remainingPauseMs > 0 ? walWaitNanos + MILLISECOND : 0;
            int grantedMb = remainingPauseMs > 0 ? runWork(1) : runWork(1, WorkClass.BACKFILL);
            balanceMb = Math.min(capacityMb, balanceMb + (capMbPerSecond - liveMbPerSecond) / 1000.0 - grantedMb);
            if (remainingPauseMs > 0) {
                remainingPauseMs--;
                pausedMs++;
            } else if (balanceMb < 0) {
                remainingPauseMs = pauseMs;
            }
        }

        assertThat((double) pausedMs / durationMs)
                .as("paused share of the time")
                .isLessThan(maxPausedShare);
        assertThat(grantCount / (durationMs / 1000.0 * (capMbPerSecond - liveMbPerSecond)))
                .as("share of the spare bandwidth")
                .isGreaterThan(0.8);
    }

    /** The model: each MB/s of the last 100 ms adds 10 µs to the delay, so 80 MB/s reach the target. */
    @Test
    void workSettlesWhereItDelaysTheEventLoop() {
        startAppends(600);
        for (int step = 0; step < 600; step++) {
            int mbPerSecond = 10 * runWork(100, WorkClass.REPLAY);
            setLoopDelayMicros(600 + 10L * mbPerSecond);
            if (step >= 100) {
                assertThat(mbPerSecond).isBetween(50, 150);
            }
        }
        assertThat(budget.getLimit().reason()).isEqualTo(Reason.EVENT_LOOP_DELAY);
    }

    @Test
    void pausesOfTheEventLoopThatTheWorkDoesNotCauseLeaveItFast() {
        startAppends(100);
        for (int round = 0; round < 12; round++) {
            setLoopDelayMicros(9_000);
            runWork(100, WorkClass.BACKFILL);
            setLoopDelayMicros(100);
            runWork(5_000, WorkClass.BACKFILL);
        }
        assertThat(runWork(1_000, WorkClass.BACKFILL)).isGreaterThan(500);
    }

    /** The model: a busy machine, whose delay takes a new value from 3 to 6 ms every 500 ms, whatever the work. */
    @Test
    void varyingDelayThatTheWorkDoesNotCauseLeavesItFast() {
        startAppends(4_500);
        Random random = new Random(1);
        for (int step = 0; step < 240; step++) {
            setLoopDelayMicros(random.nextLong(3_000, 6_000));
            runWork(500, WorkClass.BACKFILL);
        }
        assertThat(grantCount / 120).as("MB/s").isGreaterThan(200);
    }

    /** The model: above 100 MB/s a queue builds on the link, and each further MB/s adds 0.2 ms to the round trip. */
    @Test
    void workSettlesWhereItFillsTheNetwork() {
        startAppends(100);
        for (int step = 0; step < 600; step++) {
            int mbPerSecond = 10 * runWork(100, WorkClass.BACKFILL);
            long delayNanos = MILLISECOND + Math.max(0, mbPerSecond - 100) * 200_000L;
            probe.setPeerDelaySource(() -> delayNanos);
            if (step >= 100) {
                assertThat(mbPerSecond).isBetween(60, 170);
            }
        }
        assertThat(budget.getLimit().reason()).isEqualTo(Reason.PEER_DELAY);
    }

    /** The model: live traffic alone makes the round trip 36 ms, and each MB/s of the work adds 0.3 ms. */
    @Test
    void replayYieldsToANetworkThatLiveTrafficSaturates() {
        probe.setPeerDelaySource(() -> 36 * MILLISECOND);
        startAppends(100);
        for (int step = 0; step < 600; step++) {
            int mbPerSecond = 10 * runWork(100, WorkClass.REPLAY);
            probe.setPeerDelaySource(() -> 36 * MILLISECOND + mbPerSecond * 300_000L);
        }
        assertThat(grantCount / 60).as("MB/s").isBetween(7, 30);
    }

    @Test
    void longRoundTripThatTheWorkDoesNotRaiseLeavesItFast() {
        probe.setPeerDelaySource(() -> 60 * MILLISECOND);
        startAppends(100);
        runWork(20_000, WorkClass.BACKFILL);
        assertThat(runWork(1_000, WorkClass.BACKFILL)).isGreaterThan(500);
    }

    @Test
    void delayThatPrecedesTheWorkIsNotChargedToIt() {
        startAppends(3_000);
        runWork(5_000, WorkClass.REPLAY);
        assertThat(budget.getLimit().reason()).isEqualTo(Reason.DEMAND);
    }

    @Test
    void delayThatPersistsAtTheMinimumRateBecomesTheBaseline() {
        startAppends(100);
        runWork(3_000, WorkClass.REPLAY);
        walWaitNanos = 15 * MILLISECOND;
        runWork(5_000, WorkClass.REPLAY);
        assertThat(runWork(1_000, WorkClass.REPLAY)).isLessThan(20);
        assertThat(budget.getLimit().reason()).isEqualTo(Reason.DISK_DELAY);

        runWork(60_000, WorkClass.REPLAY);
        assertThat(runWork(1_000, WorkClass.REPLAY)).isGreaterThan(500);
    }

    /** The model: a burst of appends waits {@code burstWaitMs} for the disk, and each MB/s of replay adds 1 ms. */
    @ParameterizedTest
    @CsvSource({"20", "60", "100", "200"})
    void replayYieldsThroughoutABurstOfAppends(long burstWaitMs) {
        startAppends(100);
        runWork(3_000, WorkClass.REPLAY);
        for (int step = 0; step < 600; step++) {
            int mbPerSecond = 10 * runWork(100, WorkClass.REPLAY);
            walWaitNanos = (burstWaitMs + mbPerSecond) * MILLISECOND;
            if (step >= 100) {
                assertThat(walWaitNanos / MILLISECOND)
                        .as("wait in ms at step %d", step)
                        .isLessThan(3 * burstWaitMs + 20);
            }
        }
    }

    /** A wait of 60 ms also looks like the pause of a capped volume. */
    @ParameterizedTest
    @CsvSource({"15", "60"})
    void replayReturnsToItsRateSoonAfterABurstOfAppends(long burstWaitMs) {
        startAppends(100);
        runWork(8_000, WorkClass.REPLAY);
        walWaitNanos = burstWaitMs * MILLISECOND;
        runWork(1_500, WorkClass.REPLAY);
        assertThat(runWork(500, WorkClass.REPLAY)).isLessThan(UNLIMITED_MB_PER_SECOND / 8);
        walWaitNanos = 0;
        runWork(3_000, WorkClass.REPLAY);

        assertThat(runWork(1_000, WorkClass.REPLAY)).isGreaterThan(UNLIMITED_MB_PER_SECOND * 2 / 3);
    }

    /** The compiler delays the event loop while the first reads run. */
    @Test
    void delayAtTheStartOfAReplayLimitsItOnlyBriefly() {
        startAppends(100);
        setLoopDelayMicros(4_000);
        runWork(500, WorkClass.REPLAY);
        setLoopDelayMicros(100);
        runWork(2_000, WorkClass.REPLAY);

        assertThat(runWork(1_000, WorkClass.REPLAY)).isGreaterThan(300);
    }

    @Test
    void oneStallCausesOnlyOneReduction() {
        startAppends(100);
        runWork(3_000, WorkClass.REPLAY);
        for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs++) {
            walWaitNanos += MILLISECOND;
            runWork(1, WorkClass.REPLAY);
        }
        walWaitNanos = 0;

        assertThat(runWork(1_000, WorkClass.REPLAY)).isGreaterThan(UNLIMITED_MB_PER_SECOND * 3 / 4);
    }

    @Test
    void waitingClassesShareTheLimitByWeight() {
        startAppends(100);
        hasBacklog = true;
        runWork(10_000, WorkClass.REPLAY);
        long replayBytes = getGrantedBytes(WorkClass.REPLAY);

        runWork(130_000, WorkClass.REPLAY, WorkClass.BACKFILL, WorkClass.SCRUB);

        long scrubBytes = getGrantedBytes(WorkClass.SCRUB);
        assertThat(scrubBytes).isCloseTo(80L * REQUEST_BYTES, withinPercentage(5));
        assertThat(getGrantedBytes(WorkClass.BACKFILL)).isCloseTo(4 * scrubBytes, withinPercentage(5));
        assertThat(getGrantedBytes(WorkClass.REPLAY) - replayBytes).isCloseTo(8 * scrubBytes, withinPercentage(5));
    }

    @Test
    void neededCatchUpNeverWaitsAndTheOthersResumeAfterIt() {
        startAppends(100);
        hasBacklog = true;
        runWork(10_000, WorkClass.NEEDED_CATCH_UP, WorkClass.REPLAY);
        assertThat(getGrantedBytes(WorkClass.NEEDED_CATCH_UP)).isEqualTo(10_000L * REQUEST_BYTES);
        assertThat(runWork(1_000, WorkClass.REPLAY)).isGreaterThan(5);
    }

    private long getGrantedBytes(WorkClass workClass) {
        return budget.getLimit().grantedBytes().get(workClass);
    }

    private void startAppends(long loopDelayMicros) {
        setLoopDelayMicros(loopDelayMicros);
        probe.setAppending(true);
        simulation.runForMs(60_000);
    }

    private void setLoopDelayMicros(long delayMicros) {
        loop.setLatencyNanos(1_000 * delayMicros, 1_000 * delayMicros + 1);
    }

    /** Keeps up to two requests of each class waiting, and returns the number of grants. */
    private int runWork(int durationMs, WorkClass... workClasses) {
        int initialCount = grantCount;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            for (WorkClass workClass : workClasses) {
                if (waitingCounts.getOrDefault(workClass, 0) < 2) {
                    waitingCounts.merge(workClass, 1, Integer::sum);
                    budget.requestBytes(workClass, REQUEST_BYTES, () -> {
                        waitingCounts.merge(workClass, -1, Integer::sum);
                        grantCount++;
                    });
                }
            }
            if (hasBacklog) {
                budget.recordWriteBacklog();
            }
            simulation.runForMs(1);
        }
        return grantCount - initialCount;
    }
}
