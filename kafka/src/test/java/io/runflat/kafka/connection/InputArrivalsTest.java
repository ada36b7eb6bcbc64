package io.runflat.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.ArrivalInterval;
import org.junit.jupiter.api.Test;

final class InputArrivalsTest {
    @Test
    void readsBeyondTheLimitShareAnIntervalThatContainsEachOfThem() {
        int readCount = 2 * InputArrivals.FREE_RANGE_COUNT;
        InputArrivals arrivals = new InputArrivals();
        for (int timeNanos = 1; timeNanos <= readCount; timeNanos++) {
            ArrivalInterval arrival = ArrivalInterval.createExact(timeNanos);
            arrivals.recordRead(1, arrival, arrival);
        }

        for (int timeNanos = 1; timeNanos <= readCount; timeNanos++) {
            arrivals.recordConsumption(readCount - timeNanos, true);
            boolean isExact = timeNanos < InputArrivals.FREE_RANGE_COUNT || timeNanos == readCount;
            assertThat(arrivals.getArrival())
                    .isEqualTo(
                            isExact
                                    ? ArrivalInterval.createExact(timeNanos)
                                    : new ArrivalInterval(InputArrivals.FREE_RANGE_COUNT, readCount));
        }
    }

    @Test
    void anyNumberOfQueuedRequestsKeepTheirOwnTimes() {
        int requestCount = 1_000;
        InputArrivals arrivals = new InputArrivals();
        for (int timeNanos = 1; timeNanos <= requestCount; timeNanos++) {
            recordExactRead(arrivals, InputArrivals.BYTES_PER_RANGE, timeNanos);
        }

        for (int timeNanos = 1; timeNanos <= requestCount; timeNanos++) {
            arrivals.recordConsumption((long) (requestCount - timeNanos) * InputArrivals.BYTES_PER_RANGE, true);
            assertThat(arrivals.getArrival()).isEqualTo(ArrivalInterval.createExact(timeNanos));
        }
    }

    @Test
    void requestIsAsOldAsItsFirstByte() {
        InputArrivals arrivals = new InputArrivals();
        recordExactRead(arrivals, 10, 1);
        arrivals.recordConsumption(0, false);
        recordExactRead(arrivals, 30, 2);

        arrivals.recordConsumption(20, true);
        assertThat(arrivals.getArrival()).isEqualTo(ArrivalInterval.createExact(1));
        arrivals.recordConsumption(0, true);
        assertThat(arrivals.getArrival()).isEqualTo(ArrivalInterval.createExact(2));
    }

    private static void recordExactRead(InputArrivals arrivals, int byteCount, long timeNanos) {
        ArrivalInterval arrival = ArrivalInterval.createExact(timeNanos);
        arrivals.recordRead(byteCount, arrival, arrival);
    }
}
