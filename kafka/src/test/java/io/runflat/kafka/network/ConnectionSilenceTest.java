package io.runflat.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class ConnectionSilenceTest {
    @Test
    void responseToAPossiblyDelayedRequestCountsOnlyFromItsCloseDeadline() {
        ConnectionSilence silence = new ConnectionSilence(0, 7);
        silence.recordRead(MILLISECONDS.toNanos(3_000));
        silence.recordResponse(ApiKeys.HEARTBEAT, MILLISECONDS.toNanos(3_001), 8);

        silence.recordRead(MILLISECONDS.toNanos(3_499));
        assertThat(silence.getStartVersion()).isEqualTo(7);
        assertThat(silence.getLengthNanos()).isEqualTo(MILLISECONDS.toNanos(3_499));
        silence.recordResponse(ApiKeys.HEARTBEAT, MILLISECONDS.toNanos(3_500), 9);

        silence.recordRead(MILLISECONDS.toNanos(3_510));
        assertThat(silence.getStartVersion()).isEqualTo(9);
        assertThat(silence.getLengthNanos()).isEqualTo(MILLISECONDS.toNanos(10));
    }
}
