package io.runflat.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationSchedulerTest {
    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedProcess process = scheduler.createProcess("node");
    private final SimulatedEventLoop loop = process.createLoop("main");
    private final List<String> events = new ArrayList<>();

    @Test
    void seedDeterminesTheInterleavingAndEachLoopKeepsItsOrder() {
        List<Integer> order = runTwoLoops(7);

        assertThat(order).isEqualTo(runTwoLoops(7)).isNotEqualTo(runTwoLoops(8));
        assertThat(order.stream().filter(value -> value % 2 == 0).toList()).isSorted();
        assertThat(order.stream().filter(value -> value % 2 == 1).toList()).isSorted();
    }

    @Test
    void pauseHoldsTasksAndHonorsCancellationOfAnExpiredTimer() {
        process.pause();
        ScheduledTask timer = loop.scheduleMs(5, () -> events.add("cancelled"));
        loop.scheduleMs(6, () -> events.add("timer"));
        loop.execute(timer::cancel);
        scheduler.runForMs(100);
        assertThat(events).isEmpty();

        process.resume();
        scheduler.runForMs(1);
        assertThat(events).containsExactly("timer");
    }

    @Test
    void crashErrorDropsAllTasksOfTheProcess() {
        loop.execute(() -> {
            throw new SimulatedCrashError("test");
        });
        loop.execute(() -> events.add("queued"));
        process.createLoop("other").scheduleMs(1, () -> events.add("timer"));
        scheduler.runForMs(10);

        assertThat(process.isRunning()).isFalse();
        assertThat(events).isEmpty();
    }

    @Test
    void runUntilNamesTheSeedOnTimeout() {
        assertThatThrownBy(() -> scheduler.runUntil(() -> false, 10)).hasMessageContaining("seed 1");
        assertThat(scheduler.getNowMs()).isEqualTo(10);
    }

    private static List<Integer> runTwoLoops(long seed) {
        SimulationScheduler scheduler = new SimulationScheduler(seed);
        SimulatedProcess process = scheduler.createProcess("node");
        List<EventLoop> loops = List.of(process.createLoop("even"), process.createLoop("odd"));
        List<Integer> order = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            int value = index;
            loops.get(index % 2).execute(() -> order.add(value));
        }
        scheduler.runUntil(() -> order.size() == 100, 100);
        return order;
    }
}
