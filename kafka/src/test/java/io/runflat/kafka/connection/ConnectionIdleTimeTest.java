package io.runflat.kafka.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class ConnectionIdleTimeTest {
    @Test
    void responseToAPossiblyDelayedRequestCountsOnlyFromItsCloseDeadline() {
        ConnectionIdleTime idleTime = new ConnectionIdleTime(0);
        idleTime.recordRead(MILLISECONDS.toNanos(3_000));
        idleTime.recordResponse(ApiKeys.HEARTBEAT, MILLISECONDS.toNanos(3_001));

        idleTime.recordRead(MILLISECONDS.toNanos(3_499));

        assertThat(idleTime.getLengthNanos()).isEqualTo(MILLISECONDS.toNanos(3_499));
        idleTime.recordResponse(ApiKeys.HEARTBEAT, MILLISECONDS.toNanos(3_500));

        idleTime.recordRead(MILLISECONDS.toNanos(3_510));

        assertThat(idleTime.getLengthNanos()).isEqualTo(MILLISECONDS.toNanos(10));
    }
}
