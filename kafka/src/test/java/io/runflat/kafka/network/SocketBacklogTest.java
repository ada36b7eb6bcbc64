package io.runflat.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    @CsvSource({"100000, 900, 1900", "100000, 0, 0", "1000, 900, 900"})
    void backlogThatMayHaveFilledTheWindowContinuesThroughTheNextDelay(
            int byteCount, long delayNanos, long expectedNanos) {
        backlog.recordRead(1_000, 900, byteCount, false, false);
        backlog.recordRead(2_000, delayNanos, 1, false, false);

        assertThat(backlog.getDelayNanos(2_000)).isEqualTo(expectedNanos);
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
