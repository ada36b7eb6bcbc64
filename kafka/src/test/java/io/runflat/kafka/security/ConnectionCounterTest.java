package io.runflat.kafka.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Clock;
import java.net.InetAddress;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionCounterTest {
    private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.1");
    private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.2");
    private static final InetAddress THIRD = InetAddress.ofLiteral("127.0.0.3");

    @Test
    void appliesTheTotalLimitTheAddressLimitAndOverrides() {
        ConnectionCounter counter =
                new ConnectionCounter(new SecurityConfig.Limits(3, 1, Map.of(SECOND, 2), 0, 0, 0, 0), Clock.SYSTEM);
        assertThat(Stream.of(FIRST, FIRST, SECOND, SECOND, THIRD).map(counter::tryAddConnection))
                .containsExactly(true, false, true, true, false);

        counter.removeConnection(FIRST);
        assertThat(Stream.of(SECOND, FIRST).map(counter::tryAddConnection)).containsExactly(false, true);
    }
}
