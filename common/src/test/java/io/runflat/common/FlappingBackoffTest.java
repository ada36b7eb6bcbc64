package io.runflat.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FlappingBackoffTest {
    @Test
    void doublesWithinTheWindowUpToTheLimitAndResetsAfterIt() {
        FlappingBackoff backoff = new FlappingBackoff(3, 100);

        LongStream periodsMs = LongStream.of(0, 99, 100, 101, 201, 202).map(timeMs -> {
            backoff.recordFailure(timeMs);
            backoff.recordRecovery(timeMs);
            return backoff.scalePeriodMs(10);
        });

        assertThat(periodsMs).containsExactly(10L, 20L, 30L, 30L, 10L, 20L);
    }
}
