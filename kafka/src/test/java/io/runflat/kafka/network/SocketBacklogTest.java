package io.runflat.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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

    @Test
    void receiveTimeIsNoSendTimeWithUnreadInputOrAfterTheWindowHasOpened() {
        backlog.recordRead(1_000, 900, 2_048, true, false);
        assertThat(backlog.isSendTimeOfLastByte(500)).isFalse();

        backlog.recordRead(1_100, 0, 1, false, false);
        assertThat(backlog.isSendTimeOfLastByte(500)).isTrue();
        assertThat(backlog.isSendTimeOfLastByte(1_050)).isFalse();
    }
}
