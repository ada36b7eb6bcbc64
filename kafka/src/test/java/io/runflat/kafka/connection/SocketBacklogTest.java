package io.runflat.kafka.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SocketBacklogTest {
    private static final int MIB = 1 << 20;

    private int receiveBufferBytes = 128 << 10;
    private final SocketBacklog backlog = new SocketBacklog(0, () -> receiveBufferBytes);
    private long nowMs;
    private long polledMs;

    @ParameterizedTest
    @ValueSource(ints = {6, 32})
    void pauseDatesAllInputThatBothSocketBuffersCanHold(int receiveBufferMib) {
        receiveBufferBytes = receiveBufferMib * MIB;
        pauseLoop(10_000);

        for (int mib = 0; mib < receiveBufferMib + SocketBacklog.MAX_SEND_BUFFER_BYTES / MIB; mib++) {
            assertThat(readSocket(MIB, true)).isEqualTo(10_000);
        }
        assertThat(readSocket(MIB, true)).isZero();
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
        pauseLoop(900);
        long delayMs = readSocket(byteCount, false);
        for (int readCount = 0; readCount < 10; readCount++) {
            suspendReads(suspensionMs);
            runLoop(idleMs);
            delayMs = readSocket(laterByteCount, false);
        }

        assertThat(delayMs).isEqualTo(continues ? nowMs : suspensionMs);
    }

    @ParameterizedTest
    @CsvSource({"100000, 1900", "1000, 900"})
    void secondDelayContinuesOnlyALargeBacklog(int byteCount, long expectedDelayMs) {
        pauseLoop(900);
        readSocket(byteCount, false);
        runLoop(100);
        pauseLoop(900);

        assertThat(readSocket(1, false)).isEqualTo(expectedDelayMs);
    }

    @Test
    void requestBehindAFullWindowIsAsOldAsThePause() {
        pauseLoop(900);
        readSocket(128 << 10, false);
        runLoop(1);

        assertThat(readSocket(100, false)).isEqualTo(901);
        assertThat(backlog.isSendTimeOfLastByte(MILLISECONDS.toNanos(nowMs))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, 0, 3000", "false, 0, 300", "true, 100, 0"})
    void shortSuspensionsAddUpIfInputWaitsAfterEach(boolean isBufferFull, long idleMs, long expectedDelayMs) {
        long delayMs = readSocket(2_048, isBufferFull);
        for (int readCount = 0; readCount < 10; readCount++) {
            suspendReads(300);
            runLoop(idleMs);
            delayMs = readSocket(2_048, isBufferFull);
        }

        assertThat(delayMs).isEqualTo(expectedDelayMs);
    }

    @Test
    void inputAfterTheDrainOfALongSuspensionIsNew() {
        suspendReads(5_000);
        assertThat(readSocket(100, false)).isEqualTo(5_000);
        runLoop(1);

        assertThat(readSocket(100, false)).isZero();
    }

    @Test
    void largeReadsWithoutADelayStartNoBacklog() {
        for (int readCount = 0; readCount < 100; readCount++) {
            runLoop(5);
            assertThat(readSocket(MIB, true)).isZero();
            assertThat(readSocket(40_000, false)).isZero();
        }
    }

    /** The socket buffers hold the input of 5 s. */
    @Test
    void throttledBacklogKeepsABoundedAgeBeyondTheByteLimit() {
        for (int second = 0; second < 100; second++) {
            assertThat(readSocket(MIB, true) / 1_000).isBetween(Math.min(second, 5L), 34L);
            suspendReads(1_000);
        }
    }

    @Test
    void receiveTimeIsNoSendTimeWithUnreadInputOrAfterTheWindowHasOpened() {
        pauseLoop(1_000);
        readSocket(2_048, true);
        assertThat(backlog.isSendTimeOfLastByte(MILLISECONDS.toNanos(500))).isFalse();

        pauseLoop(100);
        readSocket(1, false);
        assertThat(backlog.isSendTimeOfLastByte(MILLISECONDS.toNanos(500))).isTrue();
        assertThat(backlog.isSendTimeOfLastByte(MILLISECONDS.toNanos(1_050))).isFalse();
    }

    private void pauseLoop(long durationMs) {
        nowMs += durationMs;
    }

    private void runLoop(long durationMs) {
        nowMs += durationMs;
        polledMs = nowMs;
    }

    private void suspendReads(long durationMs) {
        runLoop(0);
        backlog.setReading(false, MILLISECONDS.toNanos(nowMs), MILLISECONDS.toNanos(polledMs));
        runLoop(durationMs);
        backlog.setReading(true, MILLISECONDS.toNanos(nowMs), MILLISECONDS.toNanos(polledMs));
    }

    /** Returns the delay of the input in milliseconds. */
    private long readSocket(int byteCount, boolean isBufferFull) {
        long nowNanos = MILLISECONDS.toNanos(nowMs);
        backlog.recordRead(nowNanos, MILLISECONDS.toNanos(polledMs), byteCount, isBufferFull);
        return NANOSECONDS.toMillis(backlog.getDelayNanos(nowNanos));
    }
}
