package io.runflat.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Clock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadMeterTest implements Clock {
    private static final long NANOS_PER_PERCENT = 10_000_000;

    private long nowNanos;
    private long processCpuNanos;

    @ParameterizedTest
    @CsvSource({"60, 40, 60", "100, 20, 40", "30, 90, 90"})
    void loadIsThatOfTheProcessBetweenOnceAndTwiceThatOfItsShards(
            int processPercent, int shardPercent, int expectedPercent) {
        LoadMeter meter = new LoadMeter(this);
        for (int second = 1; second <= 2; second++) {
            nowNanos += 100 * NANOS_PER_PERCENT;
            processCpuNanos += NANOS_PER_PERCENT * processPercent * getCoreCount();
            meter.takeSample(NANOS_PER_PERCENT * shardPercent * second, 0);
        }

        assertThat(meter.getCpuPercent()).isEqualTo(expectedPercent);
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallClockMs() {
        return 0;
    }

    @Override
    public long getProcessCpuNanos() {
        return processCpuNanos;
    }

    @Override
    public int getCoreCount() {
        return 4;
    }
}
