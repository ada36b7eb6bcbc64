package io.runflat.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.EventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProbeRateTest {
    private static final int LATE_THRESHOLD_MS = 20;

    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedProcess process = scheduler.createProcess("broker");
    private final EventLoop loop = process.createLoop("control");
    private int linkCount = 6;
    private int probeCount;
    private final ProbeRate rate = new ProbeRate(loop, count -> probeCount += count);

    @BeforeEach
    void startTicks() {
        loop.schedulePeriodic(ControllerLink.TICK_MS, () -> rate.handleTick(linkCount, LATE_THRESHOLD_MS));
        scheduler.runForMs(1_010);
    }

    @Test
    void probesEachLinkEveryThirdTickWithoutADelay() {
        assertThat(countProbes(1_000)).isEqualTo(40);
        linkCount = 30;
        assertThat(countProbes(1_000)).isEqualTo(200);
    }

    @Test
    void usesTheFullRateUntilNoDelayIsRecent() {
        rate.recordDelay();
        assertThat(countProbes(2_000)).isGreaterThan(1_200);
        for (int second = 0; second < 2; second++) {
            rate.recordDelay();
            countProbes(1_000);
        }
        assertThat(countProbes(1_000)).isBetween(330, 340);

        countProbes(1_000);
        assertThat(rate.hasSeenDelay()).isFalse();
        assertThat(countProbes(1_000)).isEqualTo(40);
    }

    @Test
    void doesNotPassOnTheDelayOfAPeer() {
        rate.recordPeerDelay();
        assertThat(rate.hasSeenDelay()).isFalse();
        assertThat(countProbes(400)).isGreaterThan(150);
        assertThat(countProbes(1_000)).isEqualTo(40);
    }

    @Test
    void treatsItsOwnPauseAsADelay() {
        assertThat(rate.hasSeenDelay()).isFalse();
        process.pause();
        scheduler.runForMs(ControllerLink.TICK_MS + 2 * LATE_THRESHOLD_MS);
        process.resume();
        scheduler.runForMs(1);
        assertThat(rate.hasSeenDelay()).isTrue();
    }

    private int countProbes(long durationMs) {
        probeCount = 0;
        scheduler.runForMs(durationMs);
        return probeCount;
    }
}
