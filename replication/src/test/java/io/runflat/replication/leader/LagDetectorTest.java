package io.runflat.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The follower was removed three times at time 0, so its readmission delay is 2 s. */
class LagDetectorTest {
    private final LagDetector lag = new LagDetector(0);

    @BeforeEach
    void recordRemovals() {
        for (int count = 0; count < 3; count++) {
            lag.recordRemoval(0);
        }
    }

    @Test
    void oneCatchUpDoesNotDelayTheReadmission() {
        lag.recordCatchUp(1_500);

        assertThat(lag.isReadmissionDue(2_000)).isTrue();
    }

    @Test
    void followerThatFallsBehindLessOftenThanOncePerDelayIsNotDueAfterASkip() {
        lag.recordCatchUp(100);
        for (long nowMs = 3_000; nowMs <= 60_000; nowMs += 3_000) {
            lag.recordCatchUp(nowMs);
            assertThat(lag.isReadmissionDue(nowMs + 1_999)).isFalse();
        }

        assertThat(lag.isReadmissionDue(62_000)).isTrue();
    }

    @Test
    void catchUpsAfterTheReadmissionDelayNothing() {
        lag.resetProbe(2_000);
        lag.recordCatchUp(3_000);
        lag.recordCatchUp(4_000);

        assertThat(lag.isReadmissionDue(4_000)).isTrue();
    }

    @Test
    void followerThatKeepsFallingBehindMustFollowForTheWholeDelay() {
        for (long nowMs = 0; nowMs <= 60_000; nowMs += 1_500) {
            assertThat(lag.isReadmissionDue(nowMs)).isFalse();
            lag.recordCatchUp(nowMs);
        }

        assertThat(lag.isReadmissionDue(61_999)).isFalse();
        assertThat(lag.isReadmissionDue(62_000)).isTrue();
    }
}
