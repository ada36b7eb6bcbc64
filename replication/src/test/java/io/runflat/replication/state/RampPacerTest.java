package io.runflat.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RampPacerTest {
    private final RampPacer pacer = new RampPacer(/* maxDelayMs= */ 1_200, /* halfDelayCount= */ 2);

    private List<Long> listDelaysMs(long nowMs, int changeCount) {
        return Stream.generate(() -> pacer.reserveStartMs(nowMs) - nowMs)
                .limit(changeCount)
                .toList();
    }

    @Test
    void startsAnyNumberOfChangesAtARisingRateWithinTheMaximumDelay() {
        assertThat(listDelaysMs(-5_000, 10_000))
                .startsWith(0L, 400L, 600L, 720L)
                .isSorted()
                .allMatch(delayMs -> delayMs < 1_200);
    }

    @Test
    void delaysLessLateInASeriesAndRestartsAfterIt() {
        listDelaysMs(0, 1);
        assertThat(listDelaysMs(500, 2)).containsExactly(0L, 100L);
        assertThat(listDelaysMs(1_700, 2)).containsExactly(0L, 400L);
    }
}
