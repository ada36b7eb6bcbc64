package io.runflat.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoopDelaySamplerTest {
    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedProcess process = scheduler.createProcess("broker");
    private final EventLoop loop = process.createLoop("shard");
    private final List<Long> delaysMs = new ArrayList<>();

    @Test
    void listenersShareTheShortestIntervalUntilItsListenerIsCancelled() {
        ScheduledTask frequent = loop.getDelaySampler().addListener(20, _ -> {});
        addListener(100);
        scheduler.runForMs(90);
        assertThat(delaysMs).hasSize(4);

        frequent.cancel();
        scheduler.runForMs(200);
        assertThat(delaysMs).hasSize(6);
    }

    @Test
    void pauseGivesOneLateSample() {
        addListener(20);
        process.pause();
        scheduler.runForMs(500);
        process.resume();
        scheduler.runForMs(30);

        assertThat(delaysMs).containsExactly(480L, 0L);
    }

    private void addListener(long maxIntervalMs) {
        loop.getDelaySampler()
                .addListener(maxIntervalMs, delayNanos -> delaysMs.add(TimeUnit.NANOSECONDS.toMillis(delayNanos)));
    }
}
