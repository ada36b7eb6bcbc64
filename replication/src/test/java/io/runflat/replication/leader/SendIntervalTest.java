package io.runflat.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendIntervalTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            one partition,                        1000,   1, true,   500
            a producer that waits for its flush,  1000, 100, false,  500
            a few busy partitions,                1000,   8, true,  2000
            many busy partitions,                 1000, 100, true,  4000
            a slow network,                      40000, 100, true,  5000
            """)
    void growsWithTheDelayAndWithConcurrentStreams(
            String name, long delayMicros, int streamCount, boolean isAwaitingResponse, long expectedMicros) {
        assertThat(SendInterval.computeNanos(delayMicros * 1000, streamCount, isAwaitingResponse))
                .isEqualTo(expectedMicros * 1000);
    }
}
