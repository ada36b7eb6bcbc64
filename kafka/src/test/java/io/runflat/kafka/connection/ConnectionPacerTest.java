package io.runflat.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionPacerTest {
    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedProcess process = scheduler.createProcess("broker");
    private final ConnectionPacer pacer = new ConnectionPacer(process.createLoop("shard"), /* shardCount= */ 2);
    private final List<Integer> startedIndexes = new ArrayList<>();

    @Test
    void startsABurstAndThenItsShareOf500PerSecondInOrder() {
        scheduleStarts(5_000);
        scheduler.runForMs(300);
        assertThat(startedIndexes).hasSizeBetween(290, 330).isSorted();

        scheduler.runForMs(1_000);
        startedIndexes.clear();
        scheduler.runForMs(1_000);
        assertThat(startedIndexes).hasSizeBetween(240, 260).isSorted();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 100})
    void keepsTheMinimumRateWhileTheLoopIsLateAndRecoversAfterIt(int cycleMs) {
        scheduleStarts(5_000);
        for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs += cycleMs) {
            process.pause();
            scheduler.runForMs(cycleMs - 1);
            process.resume();
            scheduler.runForMs(1);
        }
        assertThat(startedIndexes).hasSizeBetween(190, 230);

        startedIndexes.clear();
        scheduler.runForMs(300);
        assertThat(startedIndexes).hasSizeBetween(270, 330);
    }

    private void scheduleStarts(int connectionCount) {
        for (int count = 0; count < connectionCount; count++) {
            int index = count;
            pacer.scheduleStart(() -> startedIndexes.add(index));
        }
    }
}
