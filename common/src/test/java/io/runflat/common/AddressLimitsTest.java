package io.runflat.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressLimitsTest {
    @ParameterizedTest
    @ValueSource(strings = {"[fe80::5%absent0]:100", "fe80::5%absent0:100", "[fe80::5%7]:100", "[fe80::5]:100"})
    void resultDoesNotDependOnTheInterfacesOfTheHost(String text) {
        assertThat(AddressLimits.parseLimits(text)).isEqualTo(Map.of(InetAddress.ofLiteral("fe80::5"), 100));
    }
}
