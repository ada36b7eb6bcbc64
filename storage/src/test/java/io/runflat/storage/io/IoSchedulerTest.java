package io.runflat.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Clock;
import io.runflat.testkit.SimulationScheduler;
import org.junit.jupiter.api.Test;

final class IoSchedulerTest {
    private static final int MIB = 1 << 20;
    private static final long MILLISECOND = 1_000_000;

    private final SimulationScheduler simulation = new SimulationScheduler(1);
    private final Clock clock = simulation.createProcess("broker");
    private final IoScheduler scheduler = new IoScheduler(clock, MILLISECOND, new BackgroundBudget(clock));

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
        assertThat(scheduler.startPause()).isPositive();

        simulation.runForMs(1_000);
        scheduler.setWritePressure(1);
        scheduler.recordWrite(MIB);
        assertThat(scheduler.startPause()).isZero();
    }
}
