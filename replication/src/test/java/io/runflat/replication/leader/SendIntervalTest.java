package io.runflat.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendIntervalTest {
    @ParameterizedTest
    @CsvSource({
        "8100, 0, 8100",
        "8100, 2999, 8100",
        "8100, 3000, 9000",
        "8100, 6000, 10000",
        "9900, 11000, 10000",
        "8000, 12000, 12000",
        "8100, 500000, 12000",
        "-8100, 12000, -8000"
    })
    void nextSendIsAtOnceOrAtAMultipleOfTheInterval(long lastSendMicros, long delayMicros, long expectedMicros) {
        assertThat(SendInterval.computeNextSendNanos(lastSendMicros * 1_000, delayMicros * 1_000))
                .isEqualTo(expectedMicros * 1_000);
    }
}
