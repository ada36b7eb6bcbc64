package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.EventLoop;
import io.runflat.replication.state.CoalescedTask;
import io.runflat.testkit.SimulationScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoalescedTaskTest {
    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final EventLoop loop = scheduler.createProcess("broker").createLoop("shard");
    private final long startNanos = loop.getClock().getMonotonicNanos();
    private final List<Long> runTimesMs = new ArrayList<>();
    private final CoalescedTask task = new CoalescedTask(
            loop, () -> runTimesMs.add((loop.getClock().getMonotonicNanos() - startNanos) / 1_000_000));

    @Test
    void runsOnceAtTheEarliestRequestedTime() {
        List.of(8, 3, 5).forEach(this::requestRunAtMs);
        scheduler.runForMs(20);
        assertThat(runTimesMs).containsExactly(3L);
    }

    @Test
    void timerOfAnEarlierRequestDoesNotRunALaterOneEarly() {
        requestRunAtMs(4);
        task.requestRun();
        scheduler.runForMs(2);
        requestRunAtMs(6);
        scheduler.runForMs(20);
        assertThat(runTimesMs).containsExactly(0L, 6L);
    }

    private void requestRunAtMs(int timeMs) {
        task.requestRunAt(startNanos + timeMs * 1_000_000L);
    }
}
