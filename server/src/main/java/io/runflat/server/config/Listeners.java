package io.runflat.server.config;

import io.runflat.common.Endpoint;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The sockets of a node, by listener name.
 *
 * @param bound an empty host means all interfaces
 * @param internalName the listener that accepts internal RPC
 */
public record Listeners(
        NavigableMap<String, Endpoint> bound, NavigableMap<String, Endpoint> advertised, String internalName) {
    static final String PLAINTEXT = "PLAINTEXT";

    static final String LOOPBACK_HOST = "127.0.0.1";

    public Endpoint getInternalEndpoint() {
        return Objects.requireNonNull(advertised.get(internalName));
    }

    static Listeners createForBroker(SettingValues values) {
        values.deriveDefault(Settings.LISTENERS, PLAINTEXT + "://" + LOOPBACK_HOST + ":9092");
        NavigableMap<String, Endpoint> configured = toMap(values.getValue(Settings.LISTENERS));
        if (values.getValue(Settings.CONTROLLER_LISTENER_NAMES).stream().anyMatch(configured::containsKey)) {
            throw values.createConflict(
                    Settings.LISTENERS, "a broker must not have a listener that is in controller.listener.names");
        }
        Optional<SecurityProtocol> protocol = values.findValue(Settings.INTER_BROKER_PROTOCOL);
        values.deriveDefault(
                Settings.INTER_BROKER_LISTENER_NAME,
                configured.size() == 1 ? configured.firstKey() : protocol.orElse(SecurityProtocol.PLAINTEXT));
        String internalName = values.getValue(Settings.INTER_BROKER_LISTENER_NAME);
        if (!configured.containsKey(internalName)) {
            throw values.createConflict(
                    Settings.INTER_BROKER_LISTENER_NAME, "expected one of the listeners " + configured.keySet());
        }
        if (protocol.isPresent() && protocol.get() != resolveProtocol(values, internalName)) {
            throw values.createConflict(
                    Settings.INTER_BROKER_PROTOCOL,
                    "the inter-broker listener " + internalName + " has another protocol");
        }
        return createListeners(values, configured, resolveAdvertised(values, configured), internalName);
    }

    static Listeners createForController(SettingValues values, Endpoint voterEndpoint) {
        List<String> names = values.getValue(Settings.CONTROLLER_LISTENER_NAMES);
        values.deriveDefault(Settings.LISTENERS, names.getFirst() + "://:" + voterEndpoint.port());
        NavigableMap<String, Endpoint> configured = toMap(values.getValue(Settings.LISTENERS));
        String name = configured.firstKey();
        if (configured.size() != 1 || !names.contains(name)) {
            throw values.createConflict(
                    Settings.LISTENERS,
                    "a controller has one listener, with a name in controller.listener.names " + names);
        }
        return createListeners(values, configured, new TreeMap<>(Map.of(name, voterEndpoint)), name);
    }

    /** As in Kafka, a listener that is named after a protocol uses that protocol unless it is mapped. */
    static SecurityProtocol resolveProtocol(SettingValues values, String listenerName) {
        Map<String, String> mapping =
                toMap(values.findValue(Settings.LISTENER_SECURITY_PROTOCOL_MAP).orElse(List.of()));
        String protocolName = mapping.getOrDefault(listenerName, listenerName);
        if (Arrays.stream(SecurityProtocol.values())
                .anyMatch(protocol -> protocol.name().equals(protocolName))) {
            return SecurityProtocol.valueOf(protocolName);
        }
        if (mapping.values().stream().allMatch(PLAINTEXT::equals)) {
            return SecurityProtocol.PLAINTEXT;
        }
        // In a secured cluster, a forgotten entry must not open a plaintext port.
        throw values.createConflict(
                Settings.LISTENER_SECURITY_PROTOCOL_MAP, "it has no entry for listener " + listenerName);
    }

    static <K extends Comparable<K>, V> NavigableMap<K, V> toMap(List<Map.Entry<K, V>> entries) {
        NavigableMap<K, V> map = new TreeMap<>();
        entries.forEach(entry -> map.put(entry.getKey(), entry.getValue()));
        return map;
    }

    private static NavigableMap<String, Endpoint> resolveAdvertised(
            SettingValues values, NavigableMap<String, Endpoint> configured) {
        NavigableMap<String, Endpoint> advertised = new TreeMap<>(configured);
        values.findValue(Settings.ADVERTISED_LISTENERS).ifPresent(entries -> advertised.putAll(toMap(entries)));
        advertised.replaceAll((name, endpoint) -> {
            if (!configured.containsKey(name)) {
                throw values.createConflict(
                        Settings.ADVERTISED_LISTENERS, name + " is not one of the listeners " + configured.keySet());
            }
            if (AddressFormats.isWildcardHost(endpoint.host())) {
                throw values.createConflict(
                        Settings.ADVERTISED_LISTENERS,
                        "clients cannot connect to " + endpoint + "; expected " + name + "://HOST:" + endpoint.port()
                                + " with this machine's host name or address");
            }
            return endpoint.host().isEmpty() ? new Endpoint(LOOPBACK_HOST, endpoint.port()) : endpoint;
        });
        return advertised;
    }

    private static Listeners createListeners(
            SettingValues values,
            NavigableMap<String, Endpoint> configured,
            NavigableMap<String, Endpoint> advertised,
            String internalName) {
        if (configured.values().stream().distinct().count() < configured.size()) {
            throw values.createConflict(Settings.LISTENERS, "two listeners have the same address");
        }
        NavigableMap<String, Endpoint> bound = new TreeMap<>();
        configured.forEach((name, endpoint) -> {
            String advertisedHost = Objects.requireNonNull(advertised.get(name)).host();
            boolean bindsLoopback = endpoint.host().isEmpty() && isLoopbackHost(advertisedHost);
            bound.put(name, bindsLoopback ? new Endpoint(advertisedHost, endpoint.port()) : endpoint);
        });
        return new Listeners(bound, advertised, internalName);
    }

    static boolean isLoopbackHost(String host) {
        return host.equalsIgnoreCase("localhost") || host.matches("127(\\.\\d+){3}") || host.equals("::1");
    }
}
