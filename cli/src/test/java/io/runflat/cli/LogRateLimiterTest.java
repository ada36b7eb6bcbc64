package io.runflat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogRateLimiterTest {
    @Test
    void admitsABurstAndThenOneEventPerIntervalOfEachKind() {
        LogRateLimiter limiter = new LogRateLimiter();
        long admittedCount = IntStream.range(0, LogRateLimiter.BURST_COUNT + 30)
                .filter(_ -> limiter.admitEvent("frequent", 0) != LogRateLimiter.SUPPRESSED)
                .count();
        assertThat(admittedCount).isEqualTo(LogRateLimiter.BURST_COUNT);
        assertThat(limiter.admitEvent("rare", 0)).isZero();
        assertThat(limiter.admitEvent("frequent", LogRateLimiter.INTERVAL_MS)).isEqualTo(30);
        assertThat(limiter.admitEvent("frequent", LogRateLimiter.INTERVAL_MS)).isEqualTo(LogRateLimiter.SUPPRESSED);
    }
}
