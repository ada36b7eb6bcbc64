package io.runflat.replication.state;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StepPacerTest {
    private final StepPacer pacer = new StepPacer(5, 3);

    private Map<Long, Long> countByDelayMs(long nowMs, int handoverCount) {
        return Stream.generate(() -> pacer.reserveStartMs(nowMs) - nowMs)
                .limit(handoverCount)
                .collect(groupingBy(delayMs -> delayMs, counting()));
    }

    @Test
    void startsAnyNumberOfHandoversInFourGrowingSteps() {
        assertThat(countByDelayMs(0, 1_000)).isEqualTo(Map.of(0L, 1L, 100L, 4L, 200L, 20L, 300L, 975L));
    }

    @Test
    void delaysNothingLateInSeriesAndRestartsAfterIt() {
        countByDelayMs(0, 1);
        assertThat(countByDelayMs(500, 50)).isEqualTo(Map.of(0L, 50L));
        assertThat(countByDelayMs(1_500, 5)).isEqualTo(Map.of(0L, 1L, 100L, 4L));
    }
}
