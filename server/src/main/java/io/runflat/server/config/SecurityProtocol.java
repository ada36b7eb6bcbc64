package io.runflat.server.config;

import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** A value of {@code listener.security.protocol.map}. */
enum SecurityProtocol {
    PLAINTEXT,
    SSL,
    SASL_PLAINTEXT,
    SASL_SSL;

    boolean usesTls() {
        return this == SSL || this == SASL_SSL;
    }

    boolean usesSasl() {
        return this == SASL_PLAINTEXT || this == SASL_SSL;
    }

    /** As in Kafka, a listener that is named after a protocol uses that protocol unless it is mapped. */
    static SecurityProtocol resolveProtocol(SettingValues values, String listenerName) {
        Map<String, String> mapping = Listeners.toMap(
                values.findValue(Settings.LISTENER_SECURITY_PROTOCOL_MAP).orElse(List.of()));
        String protocolName = mapping.getOrDefault(listenerName, listenerName);
        if (Arrays.stream(values()).anyMatch(protocol -> protocol.name().equals(protocolName))) {
            return valueOf(protocolName);
        }
        if (mapping.values().stream().allMatch(PLAINTEXT.name()::equals)) {
            return PLAINTEXT;
        }
        // In a secured cluster, a forgotten entry must not open a plaintext port.
        throw values.createConflict(
                Settings.LISTENER_SECURITY_PROTOCOL_MAP, "it has no entry for listener " + listenerName);
    }
}
