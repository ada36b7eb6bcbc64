package io.runflat.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class SocketBacklogTest {
    private final SocketBacklog backlog = new SocketBacklog();

    @Test
    void backlogOfASocketThatStaysFullEndsAtTheByteLimit() {
        backlog.recordRead(1_000, 900, SocketBacklog.MAX_BYTES - 1, true, false);
        backlog.recordRead(1_001, 0, 1, true, true);
        assertThat(backlog.getDelayNanos(1_001)).isEqualTo(901);

        backlog.recordRead(1_002, 0, 1, true, true);
        assertThat(backlog.getDelayNanos(1_002)).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "100000, 0, 40, 1, true",
        "100000, 900, 40, 100000, true",
        "100000, 900, 0, 1000, false",
        "100000, 0, 60, 1, false",
        "1000, 0, 1, 1, false"
    })
    void backlogThatMayHaveFilledTheWindowLastsUntilTheSocketWasIdle(
            int byteCount, long suspensionMs, long idleMs, int laterByteCount, boolean continues) {
        SimulationScheduler scheduler = new SimulationScheduler(1);
        SimulatedProcess process = scheduler.createProcess("broker");
        long startNanos = process.getMonotonicNanos() - 900;
        backlog.recordRead(process.getMonotonicNanos(), 900, byteCount, false, false);
        for (int readCount = 0; readCount < 10; readCount++) {
            backlog.setReading(false, process);
            scheduler.runForMs(suspensionMs);
            backlog.setReading(true, process);
            scheduler.runForMs(idleMs);
            backlog.recordRead(process.getMonotonicNanos(), 0, laterByteCount, false, false);
        }

        long nowNanos = process.getMonotonicNanos();
        assertThat(backlog.getDelayNanos(nowNanos)).isEqualTo(continues ? nowNanos - startNanos : 0);
    }

    @Test
    @ExpectedToFail(value = "busy-connection-keeps-backlog-age", withExceptions = AssertionError.class)
    void newRequestsThatKeepHalfOfTheWindowInFlightEndTheBacklog() {
        backlogThatMayHaveFilledTheWindowLastsUntilTheSocketWasIdle(100_000, 900, 0, 40_000, false);
    }

    @ParameterizedTest
    @CsvSource({"100000, 1900", "1000, 900"})
    void secondDelayContinuesOnlyALargeBacklog(int byteCount, long expectedNanos) {
        backlog.recordRead(1_000, 900, byteCount, false, false);
        backlog.recordRead(2_000, 900, 1, false, false);

        assertThat(backlog.getDelayNanos(2_000)).isEqualTo(expectedNanos);
    }

    /** The client sends at 950, and the rest of its request arrives when the window opens. */
    @Test
    @ExpectedToFail(value = "large-request-loses-its-age", withExceptions = AssertionError.class)
    void requestAboveTheWindowFromTheEndOfAPauseIsNewerThanThePause() {
        backlog.recordRead(1_000, 900, 64 << 10, false, false);
        backlog.recordRead(1_001, 0, 64 << 10, false, true);

        assertThat(backlog.getDelayNanos(1_001)).isLessThan(901);
    }

    @ParameterizedTest
    @CsvSource({"true, 0, 3000", "false, 0, 0", "true, 100, 0"})
    void shortSuspensionsAddUpIfInputWaitsAfterEach(boolean isBufferFull, long idleMs, long expectedDelayMs) {
        SimulationScheduler scheduler = new SimulationScheduler(1);
        SimulatedProcess process = scheduler.createProcess("broker");
        backlog.recordRead(process.getMonotonicNanos(), 0, 2_048, isBufferFull, false);
        for (int readCount = 0; readCount < 10; readCount++) {
            backlog.setReading(false, process);
            scheduler.runForMs(300);
            backlog.setReading(true, process);
            scheduler.runForMs(idleMs);
            backlog.recordRead(process.getMonotonicNanos(), 0, 2_048, isBufferFull, false);
        }

        assertThat(backlog.getDelayNanos(process.getMonotonicNanos())).isEqualTo(expectedDelayMs * 1_000_000);
    }

    /** The socket buffers hold the input of 5 s. */
    @Test
    void throttledBacklogKeepsABoundedAgeBeyondTheByteLimit() {
        SimulationScheduler scheduler = new SimulationScheduler(1);
        SimulatedProcess process = scheduler.createProcess("broker");
        for (int second = 0; second < 100; second++) {
            backlog.recordRead(process.getMonotonicNanos(), 0, 1 << 20, true, true);
            assertThat(backlog.getDelayNanos(process.getMonotonicNanos()) / 1_000_000_000)
                    .isBetween(Math.min(second, 5L), 32L);
            backlog.setReading(false, process);
            scheduler.runForMs(1_000);
            backlog.setReading(true, process);
        }
    }

    @Test
    void receiveTimeIsNoSendTimeWithUnreadInputOrAfterTheWindowHasOpened() {
        backlog.recordRead(1_000, 900, 2_048, true, false);
        assertThat(backlog.isSendTimeOfLastByte(500)).isFalse();

        backlog.recordRead(1_100, 0, 1, false, false);
        assertThat(backlog.isSendTimeOfLastByte(500)).isTrue();
        assertThat(backlog.isSendTimeOfLastByte(1_050)).isFalse();
    }
}
