package io.runflat.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.testkit.SimulationScheduler;
import org.junit.jupiter.api.Test;

final class IoSchedulerTest {
    private static final int MIB = 1 << 20;
    private static final long MILLISECOND = 1_000_000;

    private final SimulationScheduler simulation = new SimulationScheduler(1);
    private final IoScheduler scheduler = new IoScheduler(simulation.createProcess("broker"), MILLISECOND);

    /** The model: a volume with a budget of 25 MiB per 100 ms pauses until the next period when it is exceeded. */
    @Test
    void readsSettleBelowABandwidthCapThatIsNotConfigured() {
        long capBytesPerPeriod = 25L * MIB;
        long usedBytes = 0;
        long readBytes = 0;
        long nextReadMs = 0;
        int pausedMs = 0;
        while (simulation.getNowMs() < 120_000) {
            long period = simulation.getNowMs() / 100;
            long latencyMs = usedBytes > capBytesPerPeriod ? 50 : 0;
            simulation.runForMs(latencyMs);
            pausedMs += (int) latencyMs;
            scheduler.recordCommit(100_000, latencyMs * MILLISECOND);
            usedBytes += 100_000;
            if (simulation.getNowMs() >= nextReadMs) {
                nextReadMs = simulation.getNowMs() + scheduler.reserveRead(MIB) / MILLISECOND;
                usedBytes += MIB;
                readBytes += MIB;
            }
            simulation.runForMs(1);
            usedBytes = period == simulation.getNowMs() / 100 && latencyMs == 0 ? usedBytes : 0;
        }

        double spareBytes = 120 * (10.0 * capBytesPerPeriod - 100e6);
        assertThat(pausedMs).as("paused ms out of 120,000").isLessThan(1_200);
        assertThat(readBytes / spareBytes).as("share of the spare bandwidth").isGreaterThan(0.7);
    }

    @Test
    void oneStallDoesNotLimitReads() {
        for (int index = 0; index < 1_000; index++) {
            simulation.runForMs(1);
            scheduler.reserveRead(MIB);
        }
        scheduler.recordCommit(MIB, 2_000 * MILLISECOND);
        scheduler.reserveRead(MIB);
        assertThat(scheduler.reserveRead(MIB)).isZero();
    }

    @Test
    void readsKeepAMinimumRateWhileAllCommitsAreSlow() {
        long readCount = 0;
        for (; simulation.getNowMs() < 60_000; readCount++) {
            simulation.runForMs(Math.max(1, scheduler.reserveRead(MIB) / MILLISECOND));
            scheduler.recordCommit(MIB, 100 * MILLISECOND);
        }

        assertThat(readCount / 60).isBetween(15L, 80L);
    }

    @Test
    void slowCommitsLengthenTheIntervalTemporarily() {
        for (int index = 0; index < 1_000; index++) {
            simulation.runForMs(1);
            scheduler.recordCommit(4_096, 0);
        }
        assertThat(scheduler.recordCommit(4_096, 80 * MILLISECOND)).isEqualTo(MILLISECOND);
        assertThat(scheduler.recordCommit(4_096, 80 * MILLISECOND)).isGreaterThan(MILLISECOND);

        simulation.runForMs(60_000);
        assertThat(scheduler.recordCommit(4_096, 0)).isEqualTo(MILLISECOND);
    }

    @Test
    void pressureEndsThePacingOfWrites() {
        scheduler.recordWrite(MIB);
        assertThat(scheduler.getWriteDelayNanos()).isPositive();

        simulation.runForMs(1_000);
        scheduler.setWritePressure(1);
        scheduler.recordWrite(MIB);
        assertThat(scheduler.getWriteDelayNanos()).isZero();
    }
}
