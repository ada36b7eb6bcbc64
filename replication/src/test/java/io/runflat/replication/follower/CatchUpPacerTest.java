package io.runflat.replication.follower;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Clock;
import org.junit.jupiter.api.Test;

class CatchUpPacerTest {
    private static final long NANOS_PER_MS = 1_000_000;

    private long nowMs;
    private final CatchUpPacer pacer = new CatchUpPacer(new Clock() {
        @Override
        public long getMonotonicNanos() {
            return nowMs * NANOS_PER_MS;
        }

        @Override
        public long getWallClockMs() {
            return nowMs;
        }
    });

    private void processMessage(long durationMs) {
        long startMs = nowMs;
        nowMs += durationMs;
        pacer.recordWork(startMs * NANOS_PER_MS);
    }

    /** Processes messages of 1 ms whenever there is budget, checked once per tick, and returns their total time. */
    private int catchUpFor(long durationMs) {
        int busyMs = 0;
        long endMs = nowMs + durationMs;
        while (nowMs < endMs) {
            if (pacer.hasBudget()) {
                processMessage(1);
                busyMs++;
            } else {
                nowMs += 20 - nowMs % 20;
            }
        }
        return busyMs;
    }

    @Test
    void risesToAnEighthOfTheTimeAfterEachIdlePeriod() {
        for (int round = 0; round < 2; round++) {
            assertThat(catchUpFor(500)).isBetween(15, 20);
            catchUpFor(1_500);
            assertThat(catchUpFor(10_000)).isBetween(1_240, 1_260);
            nowMs += 60_000;
        }
    }

    @Test
    void resumesSoonAfterProcessWasPausedInMessage() {
        processMessage(30_000);
        assertThat(pacer.hasBudget()).isFalse();
        nowMs += 200;
        assertThat(pacer.hasBudget()).isTrue();
    }
}
