package io.runflat.kafka.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class ConnectionIdleTimeTest {
    @Test
    void responseToAPossiblyDelayedRequestCountsOnlyFromItsCloseDeadline() {
        ConnectionIdleTime idleTime = new ConnectionIdleTime(0, 7);
        idleTime.recordRead(MILLISECONDS.toNanos(3_000));
        idleTime.recordResponse(ApiKeys.HEARTBEAT, MILLISECONDS.toNanos(3_001), 8);

        idleTime.recordRead(MILLISECONDS.toNanos(3_499));
        assertThat(idleTime.getStartVersion()).isEqualTo(7);
        assertThat(idleTime.getLengthNanos()).isEqualTo(MILLISECONDS.toNanos(3_499));
        idleTime.recordResponse(ApiKeys.HEARTBEAT, MILLISECONDS.toNanos(3_500), 9);

        idleTime.recordRead(MILLISECONDS.toNanos(3_510));
        assertThat(idleTime.getStartVersion()).isEqualTo(9);
        assertThat(idleTime.getLengthNanos()).isEqualTo(MILLISECONDS.toNanos(10));
    }
}
