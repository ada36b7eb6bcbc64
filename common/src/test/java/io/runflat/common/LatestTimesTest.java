package io.runflat.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatestTimesTest {
    private final LatestTimes times = new LatestTimes(2);

    @Test
    void keepsTheLatestTimeOfEachKey() {
        times.recordTime("a", 20);
        times.recordTime("a", 10);

        assertThat(times.getLatestTimeMs("a")).isEqualTo(20);
        assertThat(times.getLatestTimeMs("b")).isEqualTo(Long.MIN_VALUE);
    }

    @Test
    void returnsAnUpperBoundForAnEvictedKey() {
        times.recordTime("a", 10);
        times.recordTime("b", 20);
        times.recordTime("a", 30);
        times.recordTime("c", 40);

        assertThat(times.getLatestTimeMs("a")).isEqualTo(30);
        assertThat(times.getLatestTimeMs("b")).isEqualTo(20);
        assertThat(times.getLatestTimeMs("unknown")).isEqualTo(20);
    }
}
