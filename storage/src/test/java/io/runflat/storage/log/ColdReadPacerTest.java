package io.runflat.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulationScheduler;
import org.junit.jupiter.api.Test;

final class ColdReadPacerTest {
    private static final int READ_BYTES = 1_000_000;
    private static final int UNPACED_MB_PER_SECOND = 1_000;

    private final SimulationScheduler simulation = new SimulationScheduler(1);
    private final SimulatedEventLoop loop = simulation.createProcess("broker").createLoop("shard");
    private long walWaitNanos;
    private long growthRate;
    private final ColdReadPacer pacer = new ColdReadPacer(loop, _ -> walWaitNanos);

    @Test
    void responsiveLoopDoesNotLimitReads() {
        startAppends(100);
        readForOneSecond();

        assertThat(readForOneSecond()).isEqualTo(UNPACED_MB_PER_SECOND);
    }

    @Test
    void readsAreNotPacedWithoutAppends() {
        startAppends(100);
        setLoopDelayMicros(3_000);
        readForOneSecond();
        pacer.setAppending(false);
        readForOneSecond();

        assertThat(readForOneSecond()).isEqualTo(UNPACED_MB_PER_SECOND);
    }

    /** The model: each MB/s of the last 100 ms adds 20 µs to a delay of 600 µs, so 40 MB/s reach the target. */
    @Test
    void rateSettlesWhereTheDelayMeetsTheTarget() {
        startAppends(600);
        for (int step = 0; step < 100; step++) {
            int mbPerSecond = 10 * readForMs(100);
            setLoopDelayMicros(600 + 20L * mbPerSecond);
            if (step >= 20) {
                assertThat(mbPerSecond).isBetween(30, 50);
            }
        }
    }

    @Test
    void overloadedLoopStillReadsFasterThanTheLogsGrow() {
        startAppends(100);
        growthRate = 40_000_000;
        setLoopDelayMicros(8_000);
        readForOneSecond();

        assertThat(readForOneSecond()).isBetween(59, 61);
    }

    @Test
    void slowWalLimitsReadsUntilItRecovers() {
        startAppends(100);
        walWaitNanos = 15_000_000;
        readForOneSecond();
        assertThat(readForOneSecond()).isEqualTo(8);

        walWaitNanos = 0;
        readForMs(2_000);
        assertThat(readForOneSecond()).isEqualTo(UNPACED_MB_PER_SECOND);
    }

    @Test
    void delayThatPrecedesTheReplayIsNotChargedToIt() {
        startAppends(3_000);
        readForMs(3_000);
        assertThat(readForOneSecond()).isBetween(55, 65);

        setLoopDelayMicros(9_000);
        readForMs(3_000);
        assertThat(readForOneSecond()).isEqualTo(8);
    }

    @Test
    void readsStartSlowlyAfterEachIdlePeriod() {
        for (int round = 0; round < 2; round++) {
            startAppends(100);
            assertThat(readForMs(100)).isBetween(3, 8);
            readForOneSecond();
            assertThat(readForOneSecond()).isEqualTo(UNPACED_MB_PER_SECOND);
        }
    }

    private void startAppends(long loopDelayMicros) {
        setLoopDelayMicros(loopDelayMicros);
        pacer.setAppending(true);
        simulation.runForMs(60_000);
    }

    private void setLoopDelayMicros(long delayMicros) {
        loop.setLatencyNanos(1_000 * delayMicros, 1_000 * delayMicros + 1);
    }

    private int readForOneSecond() {
        return readForMs(1_000);
    }

    /** Reads at most once per ms, and returns the count. */
    private int readForMs(int durationMs) {
        int readCount = 0;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            if (pacer.getWaitNanos() == 0) {
                pacer.recordRead(READ_BYTES, growthRate);
                readCount++;
            }
            simulation.runForMs(1);
        }
        return readCount;
    }
}
