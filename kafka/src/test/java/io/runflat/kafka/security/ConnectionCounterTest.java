package io.runflat.kafka.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Clock;
import io.runflat.metadata.BrokerOverrides;
import java.net.InetAddress;
import java.util.Map;
import java.util.TreeMap;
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
        assertThat(Stream.of(FIRST, FIRST, SECOND, SECOND, THIRD)
                        .map(address -> counter.tryAddConnection(address, false)))
                .containsExactly(true, false, true, true, false);

        counter.removeConnection(FIRST);
        assertThat(Stream.of(SECOND, FIRST).map(address -> counter.tryAddConnection(address, false)))
                .containsExactly(false, true);
    }

    @Test
    void appliesDynamicLimitsUntilTheyAreRemoved() {
        ConnectionCounter counter =
                new ConnectionCounter(new SecurityConfig.Limits(4, 4, Map.of(), 0, 0, 0, 0), Clock.SYSTEM);
        counter.applyOverrides(
                new BrokerOverrides(new TreeMap<>(Map.of(
                        BrokerOverrides.CLUSTER_DEFAULT,
                        Map.of(
                                "max.connections",
                                "9",
                                "max.connections.per.ip",
                                "2",
                                "max.connections.per.ip.overrides",
                                "127.0.0.3:0"),
                        1,
                        Map.of("max.connections", "3")))),
                1,
                5);

        assertThat(Stream.of(THIRD, FIRST, FIRST, FIRST, SECOND, SECOND)
                        .map(address -> counter.tryAddConnection(address, false)))
                .containsExactly(false, true, true, false, true, false);
        assertThat(counter.tryAddConnection(SECOND, true)).isTrue();

        counter.removeConnection(SECOND);
        counter.applyOverrides(BrokerOverrides.EMPTY, 1, 5);
        assertThat(Stream.of(THIRD, THIRD).map(address -> counter.tryAddConnection(address, false)))
                .containsExactly(true, false);

        counter.applyOverrides(new BrokerOverrides(new TreeMap<>(Map.of(1, Map.of("max.connections", "9")))), 1, 5);
        assertThat(Stream.of(THIRD, THIRD).map(address -> counter.tryAddConnection(address, false)))
                .containsExactly(true, false);
    }
}
