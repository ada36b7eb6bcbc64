package io.runflat.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.testkit.SimulationScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickerTest {
    private static final int TICK_COUNT = 40;

    private record Visit(int taskIndex, long timeMs) {}

    @ParameterizedTest
    @CsvSource({"100, 100, 40", "256, 128, 20", "4000, 1000, 10"})
    void spreadsALargeRoundOverAtMostFourTicks(int taskCount, long visitsPerTick, long visitsPerTask) {
        SimulationScheduler scheduler = new SimulationScheduler(1);
        Ticker ticker = new Ticker(scheduler.createProcess("broker").createLoop("shard"));
        List<Visit> visits = new ArrayList<>();
        for (int index = 0; index < taskCount; index++) {
            int taskIndex = index;
            ticker.createTask(() -> visits.add(new Visit(taskIndex, ticker.getTimeMs())))
                    .activate();
        }

        scheduler.runForMs(TICK_COUNT * Ticker.INTERVAL_MS + Ticker.INTERVAL_MS / 2);

        assertThat(visits.stream()
                        .collect(Collectors.groupingBy(Visit::timeMs, Collectors.counting()))
                        .values())
                .hasSize(TICK_COUNT)
                .containsOnly(visitsPerTick);
        assertThat(visits.stream()
                        .collect(Collectors.groupingBy(Visit::taskIndex, Collectors.counting()))
                        .values())
                .hasSize(taskCount)
                .containsOnly(visitsPerTask);
    }
}
