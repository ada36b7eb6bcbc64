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

    @Test
    void grantsAnEighthOfTheTimeWhenCheckedOncePerTick() {
        nowMs = 60_000;
        int busyMs = 0;
        while (nowMs < 70_000) {
            if (pacer.hasBudget()) {
                processMessage(1);
                busyMs++;
            } else {
                nowMs += 20 - nowMs % 20;
            }
        }
        assertThat(busyMs).isBetween(1_240, 1_260);
    }

    @Test
    void resumesSoonAfterProcessWasPausedInMessage() {
        processMessage(30_000);
        assertThat(pacer.hasBudget()).isFalse();
        nowMs += 200;
        assertThat(pacer.hasBudget()).isTrue();
    }
}
