package io.runflat.kafka.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.testkit.SimulationScheduler;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionExpiryTest {
    /** Each second has one mute. The last row reaches the limit of the late bytes. */
    @ParameterizedTest
    @CsvSource({"5500, 10, 6", "8500, 10, 9", "9223372036854775807, 10, 36", "9223372036854775807, 8388608, 15"})
    void mutesNeverExtendASessionPastItsTokenOrTheirLimits(
            long tokenLifetimeMs, int bytesPerMute, int expectedSeconds) {
        SimulationScheduler scheduler = new SimulationScheduler(1);
        SessionExpiry expiry = new SessionExpiry(5_500, tokenLifetimeMs, scheduler.createProcess("broker"));
        int elapsedSeconds = 0;

        for (; !expiry.hasExpired() && elapsedSeconds < 100; elapsedSeconds++) {
            expiry.recordMute(TimeUnit.MILLISECONDS.toNanos(5_500), bytesPerMute);
            scheduler.runForMs(1_000);
        }

        assertThat(elapsedSeconds).isEqualTo(expectedSeconds);
    }
}
