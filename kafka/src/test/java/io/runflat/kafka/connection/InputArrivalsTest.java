package io.runflat.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.ArrivalInterval;
import org.junit.jupiter.api.Test;

final class InputArrivalsTest {
    @Test
    void readsBeyondTheLimitShareAnIntervalThatContainsEachOfThem() {
        int readCount = 3 * InputArrivals.MAX_RANGE_COUNT;
        InputArrivals arrivals = new InputArrivals();
        for (int timeNanos = 1; timeNanos <= readCount; timeNanos++) {
            ArrivalInterval arrival = ArrivalInterval.createExact(timeNanos);
            arrivals.recordRead(1, arrival, arrival);
        }

        for (int timeNanos = 1; timeNanos <= readCount; timeNanos++) {
            arrivals.recordConsumption(readCount - timeNanos);
            boolean isExact = timeNanos < InputArrivals.MAX_RANGE_COUNT || timeNanos == readCount;
            assertThat(arrivals.getArrival())
                    .isEqualTo(
                            isExact
                                    ? ArrivalInterval.createExact(timeNanos)
                                    : new ArrivalInterval(InputArrivals.MAX_RANGE_COUNT, readCount));
        }
    }
}
