package io.runflat.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.fault.PauseSchedule.Pause;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PauseScheduleTest {
    @Test
    void lastPauseEndsWithTheFault() {
        assertThat(PauseSchedule.listPauses(FaultKind.LONG_PAUSES, 1, Duration.ofMillis(2_300)))
                .containsExactly(new Pause(0, 140), new Pause(2_000, 2_300));
    }

    @Test
    void jitterTakesATenthOfEachNodeAtDifferentTimes() {
        Duration length = Duration.ofSeconds(1_000);
        List<Pause> pauses = PauseSchedule.listPauses(FaultKind.JITTER, 1, length);

        assertThat(pauses.stream()
                        .mapToLong(pause -> pause.endMs() - pause.startMs())
                        .sum())
                .isBetween(95_000L, 105_000L);
        assertThat(PauseSchedule.listPauses(FaultKind.JITTER, 1, length)).isEqualTo(pauses);
        assertThat(PauseSchedule.listPauses(FaultKind.JITTER, 2, length)).isNotEqualTo(pauses);
    }
}
